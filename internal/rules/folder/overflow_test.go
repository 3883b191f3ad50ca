package folder

import (
	"fmt"
	"testing"

	"lockbox/internal/rules/causal"
)

func TestNamesMadeApartAllStay(t *testing.T) {
	const each = MaxLinks/2 + 10
	a, b := pair(t, "f")
	for prefix, d := range map[string]*device{"a": a, "b": b} { // all but the last at once, for speed
		e := d.stat("f")
		m, names := e.Meta, e.Names()
		for i := range each - 1 {
			names = append(names, Link{Name: fmt.Sprint(prefix, i)})
		}
		m.Role = Move
		m.setNames(names)
		d.commit([]Draft{{Meta: m, Needs: []causal.Dot{e.Dot}}})
		d.link("f", prefix)
	}
	b.put("f", "new") // Its names are then in an edit, which no move replaces.
	a.pull(b)
	b.pull(a)
	a.tidy()
	b.tidy()
	a.pull(b)
	a.wantText("b98", "new")
	a.remove("a0")
	a.remove("b99")
	if a.tidy(); len(a.listing()) != 2*each-1 {
		t.Errorf("%d of %d names are left", len(a.listing()), 2*each-1)
	}
}
