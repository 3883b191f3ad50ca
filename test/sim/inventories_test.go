package sim

import "testing"

func TestMishapsGetIntoTrouble(t *testing.T) {
	report := sweep(t, Sweep{Scene: "mishap-two", First: 101, Seeds: 20})
	for _, what := range []string{"inventory taken", "inventory begun afresh", "check of a kept file", "stolen", "time too late", "old disk", "last rescue"} {
		if report.Counts[what] == 0 {
			t.Errorf("no schedule had a %q", what)
		}
	}
}

func TestAKeeperThatLosesManyInventoriesTakesAnother(t *testing.T) {
	sweep(t, Sweep{Scene: "stocked", First: 1116, Seeds: 1})
}
