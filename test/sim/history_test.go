package sim

import (
	"testing"

	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/folder"
)

func TestHistoryMayNotListAVersionAheadOfItsDescendant(t *testing.T) {
	at := func(seq uint32) causal.Dot { return causal.Dot{Seq: seq} }
	headers := twin{at(1): {}}
	for _, seq := range []uint32{2, 3} {
		headers[at(seq)] = twinHeader{Header: causal.Header{Replaces: []causal.Ref{{Dot: at(seq - 1)}}}}
	}
	for _, c := range []struct {
		listed          [2]uint32
		misdated, wrong bool
	}{{[2]uint32{3, 1}, false, false}, {[2]uint32{1, 3}, false, true}, {[2]uint32{1, 3}, true, false}, {[2]uint32{1, 2}, true, true}} {
		var history []folder.Revision
		for _, seq := range c.listed {
			history = append(history, folder.Revision{Entry: folder.Entry{Dot: at(seq), Version: new(folder.Version)}})
		}
		if problem := headers.checkOrder(newRecord().a, history, c.misdated); (problem != nil) != c.wrong {
			t.Errorf("%+v: %v", c, problem)
		}
	}
}
