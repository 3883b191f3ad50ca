package outside

import (
	"bytes"
	"encoding/hex"
	"errors"
	"slices"

	"lockbox/test/trace"
)

type inspection struct {
	trace.Envelope
	Wraps map[string]string
}

func (r *run) inspect(m *machine, path string) (in inspection) {
	if !m.get(&in, "inspect/"+path) {
		r.t.Fatalf("%s lists %s, and cannot inspect it", m.Name, path)
	}
	return in
}

// sampleWraps returns the ends of the wraps that a member has for some of its files.
func (r *run) sampleWraps(m *machine, files []trace.File) (wraps [][]byte) {
	const needle, sample = 16, 8
	for i := 0; i < len(files); i += len(files)/sample + 1 {
		wrap, err := hex.DecodeString(r.inspect(m, files[i].Name).Wraps[r.members[len(wraps)%len(r.members)].id])
		if r.check(err); len(wrap) > needle { // The judge reports a missing one.
			wraps = append(wraps, wrap[len(wrap)-needle:])
		}
	}
	return wraps
}

// searchWraps looks on a member's disk for old wraps, and for a sample of its current
// ones, which it returns. A device that compacts its store makes every wrap anew, so the
// search is repeated if the sample has changed meanwhile. An old wrap counts whenever it is found.
func (r *run) searchWraps(m *machine, v trace.View, old [][]byte) (wraps [][]byte) {
	r.world.Eventually(m.Name+" has stopped rewriting its wraps", func() error {
		wraps = r.sampleWraps(m, v.Files)
		m.freeze() // or a file that is renamed during the walk would be missed
		m.ReadDisk(func(_ string, data []byte) {
			holds := func(wrap []byte) bool { return bytes.Contains(data, wrap) }
			v.Answers.FoundWrap = v.Answers.FoundWrap || slices.ContainsFunc(wraps, holds)
			v.Answers.OldWraps += len(slices.DeleteFunc(slices.Clone(old), func(wrap []byte) bool { return !holds(wrap) }))
		})
		if m.thaw(); !slices.EqualFunc(wraps, r.sampleWraps(m, v.Files), bytes.Equal) {
			return errors.New("they changed during the search")
		}
		return nil
	})
	return wraps
}
