package folder

import (
	"testing"

	"lockbox/internal/rules/causal"
)

func everywhere(causal.Dot) bool { return true }

// await gives d a version whose content has not come.
func (d *device) await(v Version) {
	d.has[v.ID] = true
	d.Add(&v, !d.Hides(&v, everywhere))
	if !d.Waiting.Has(v.Dot) {
		d.Fatal("the version does not wait")
	}
}

func (d *device) wantText(path, want string) {
	d.Helper()
	if e, err := d.Lookup(path); err != nil || textOf(&e.Meta) != want {
		d.Fatalf("%s has %q and %v, want %q", path, textOf(&e.Meta), err, want)
	}
}

func TestEditWaitsNoLongerThanWhatItWouldHide(t *testing.T) {
	a, b := pair(t, "f")
	a.put("f", "new")
	b.await(a.log[len(a.log)-1])
	b.do(func(p *Plan) error { return p.Remove("f", false) })
	if !b.MayWaitInVain() {
		t.Fatal("the tree has not noticed that the edit hides nothing")
	}
	b.EndVainWaits(b.id, everywhere)
	b.wantText("f", "new")
}

func TestVersionThatArrivesAfterItsWaitingSuccessorShowsMeanwhile(t *testing.T) {
	for _, withdrawn := range []bool{false, true} {
		a, b := pair(t)
		a.put("f", "first")
		a.put("f", "second")
		first, second := a.log[0], a.log[1]
		b.Add(&second, false)
		if withdrawn {
			b.Withdraw(b.Get(second.Dot))
		}
		b.receive(first)
		if b.wantText("f", "first"); !withdrawn {
			b.Show(b.Get(second.Dot))
			b.wantText("f", "second")
		}
		b.check()
	}
}
