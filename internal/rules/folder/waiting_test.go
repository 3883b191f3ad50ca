package folder

import (
	"testing"
)

func (d *device) wantText(path, want string) {
	d.Helper()
	if e, err := d.Lookup(path); err != nil || textOf(&e.Meta) != want {
		d.Fatalf("%s has %q and %v, want %q", path, textOf(&e.Meta), err, want)
	}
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

func TestRecededVersionsWaitAndShowAgain(t *testing.T) {
	a, _ := pair(t)
	a.put("f", "first")
	a.put("f", "second")
	first, second := a.log[0].Dot, a.log[1].Dot
	a.Recede(a.Get(second))
	a.Recede(a.Get(first))
	if _, err := a.Lookup("f"); err == nil || Check(a.Tree) != nil {
		t.Fatalf("the file is listed: %v; the tree: %v", err == nil, Check(a.Tree))
	}
	a.Show(a.Get(first))
	a.wantText("f", "first")
	a.Show(a.Get(second))
	a.wantText("f", "second")
	a.check()
}
