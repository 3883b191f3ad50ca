package heap

import "testing"

func TestAHeapGrowsByItsRoomWithinThePercentages(t *testing.T) {
	g := Growth{Room: 512, Least: 40, Most: 100}
	for live, want := range map[int64]int{0: 100, 512: 100, 1024: 50, 1 << 40: 40} {
		if got := g.Percent(live); got != want {
			t.Errorf("%d live bytes may grow by %d%%, want %d", live, got, want)
		}
	}
}
