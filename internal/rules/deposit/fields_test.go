package deposit

import (
	"reflect"
	"slices"
	"testing"

	"lockbox/internal/base/must"
	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/content"
	"lockbox/internal/rules/copies"
)

func noteWithFields() *Label {
	l := note(1, 2, 3, copies.Nonce{4}, 5)
	l.Report.Asks = Asks{
		Checkpoints: []causal.ID{{1}, {2}}, TakesParts: true, TakesKeys: true, First: upTo(2).Dots(), unknown: []field{{9, "of a later release"}},
		Ranges: []Unfinished{{upTo(5)[0].Dot, content.Ranges{{From: 0, To: 1 << 20}, {From: 1 << 30, To: 1 << 40}}}},
	}
	return l
}

func TestLaterFieldsTravelAmongTheCheckpoints(t *testing.T) {
	l := noteWithFields()
	if got := must.Get(ParseLabel(l.Append(nil))).Report.Asks; !reflect.DeepEqual(got, l.Report.Asks) {
		t.Fatalf("a note gives %+v", got)
	}
	if got := LoadMember((&Member{Asks: l.Report.Asks}).Append(nil)).Asks; !reflect.DeepEqual(got, l.Report.Asks) {
		t.Fatalf("a stored member gives %+v", got)
	}
	if ids := l.Report.listed(); !slices.Equal(ids[:2], l.Report.Checkpoints) {
		t.Fatalf("0.3.1 finds the checkpoints %v", ids)
	}
	m := &Member{Asks: Asks{Checkpoints: []causal.ID{fieldsID, {1}}}, Before: upTo(3).Dots()}
	if got := LoadMember(m.Append(nil)); got.Before.Len() != 3 {
		t.Fatal("a peer that names the fixed id as a checkpoint spoils its row")
	}
}
