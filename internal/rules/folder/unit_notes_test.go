package folder

import (
	"fmt"
	"slices"
	"testing"

	"lockbox/internal/rules/causal"
)

func TestAUnitIsRestoredWhoseDeletionCameAsBareHeaders(t *testing.T) {
	const files = 2 * maxTrail
	a, b := sharedRepository(t, files)
	remove := func(path string, op uint32) {
		a.stamping(func(p *Plan) error {
			p.intent = causal.Intent{Op: op}
			return p.Remove(path, false)
		})
	}
	remove(".git/0", 1)
	b.pull(a)
	sent := len(a.log)
	remove(".git/1", 2)
	want := a.listing()
	for i := 2; i < files; i++ {
		remove(fmt.Sprint(".git/", i), 3)
	}
	remove(".git", 3)
	for _, v := range a.log[sent : len(a.log)-1] {
		b.has[v.ID] = true
		b.Add(&Version{Header: v.Header}, false)
	}
	b.pull(a)
	b.want()
	var report []Undone
	b.stamping(func(p *Plan) error {
		p.Bound(nil, func(step Undone) { report = append(report, step) })
		return p.Restore(".git", "")
	})
	if slices.ContainsFunc(report, func(step Undone) bool { return step.Action == Beyond }) {
		t.Errorf("it lists %v", report)
	}
	b.want(want...)
}
