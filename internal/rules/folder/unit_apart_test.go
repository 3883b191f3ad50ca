package folder

import "testing"

// founders returns two devices, of which the first has made a unit of p while they were apart.
func founders(t *testing.T, common ...string) (maker, other *device) {
	maker, other = newDevice(t, "A"), newDevice(t, "B")
	for _, path := range common {
		maker.putStamped(path)
	}
	other.pull(maker)
	maker.putStamped("p/.lockboxunit")
	return maker, other
}

func TestNeitherOfTwoLateEditsEntersAUnit(t *testing.T) {
	maker, other := founders(t, "p/f")
	for _, text := range []string{"first", "second"} {
		other.do(func(p *Plan) error { return p.Put("p/f", Write{Content: ref(text)}) })
	}
	maker.pull(other)
	maker.thaw(maker.units.all[0])
	if e, err := maker.Lookup("p/f"); err != nil || e.Content != ref("p/f") || len(maker.ConflictCopies()) > 0 {
		t.Errorf("the maker's side has changed: %v", err)
	}
}

func TestRevivingWhatAnOuterUnitsEndTookIsNotLate(t *testing.T) {
	maker, other := founders(t, "p/u/d/old", "p/u/.lockboxunit")
	other.do(func(p *Plan) error { return p.Rename("p/u", "u", RenameOptions{}) })
	inner := other.units.all[0]
	revival := Draft{Meta: inner.top.subs["d"][0].meta()}
	maker.do(func(p *Plan) error {
		p.endShown(maker.root.subs["p"][0].unit)
		return nil
	})
	other.pull(maker)
	other.commit([]Draft{revival})
	maker.pull(other)
	u := maker.dirs[inner.top.id].unit
	if maker.isNewTo(u, u.foundings[0], &other.log[len(other.log)-1]) {
		t.Error("the directory passes for work that was made apart")
	}
}
