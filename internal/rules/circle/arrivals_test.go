package circle

import "testing"

func TestOnlyTheFirstWitnessCanCallAJoinLate(t *testing.T) {
	const lost = 100
	for _, c := range []struct {
		name string
		a, b Arrival
		late bool
	}{
		{"one had it in time", 99, 200, false},
		{"neither had it in time", 101, 200, true},
		{"an earlier release had it, and then a new hub", Unnoted(150), 200, false},
		{"a new hub had it, and then an earlier release", 150, Unnoted(200), true},
		{"both had it in one second", 150, Unnoted(150), true},
		{"only an earlier release has had it", Unnoted(150), 0, false},
	} {
		for _, words := range [][]Arrival{{c.a, c.b}, {c.b, c.a}} {
			all := Arrivals{}
			for _, at := range words {
				all.Include(Arrivals{RecordID{}: at})
			}
			if all[RecordID{}].After(lost) != c.late {
				t.Errorf("%s: %v come to %v", c.name, words, all)
			}
		}
	}
}
