package hub_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"lockbox/internal/rules/keepers"
	"lockbox/test/hubtest"
)

// counted returns one of a hub's metrics.
func counted(o *hubtest.Org, h *hubtest.Hub, name string) (n int) {
	_, metrics := get(o, "http://"+h.Host+":9400/metrics")
	_, rest, _ := strings.Cut(metrics, "\nlockbox_hub_"+name+" ")
	_, err := fmt.Sscan(rest, &n)
	o.Check(err)
	return n
}

func TestARestartCostsOtherHubsOnlyWhatTheyShareWithIt(t *testing.T) {
	hubtest.Run(t, 6, func(t *testing.T, o *hubtest.Org) {
		restarted, others := o.Hubs[0], o.Hubs[1:]
		shared, awake := map[*hubtest.Hub]int{}, map[*hubtest.Hub]int{}
		for i := 0; i < 16 || shared[restarted] == 0; i++ {
			g := guard(t, o, o.Circle(fmt.Sprint("user", i), fmt.Sprint("pc", i))...)
			kept := keepers.First(o.Ranked(g.Device))
			stays := kept[0] != restarted // A device that moves is advised on arrival.
			if g.Guarded.Store(true); stays {
				o.Start(g.Device)
			}
			for _, h := range kept {
				if slices.Contains(kept, restarted) {
					if shared[h]++; stays && h == kept[0] {
						awake[h]++
					}
				}
			}
		}
		o.Pass(5 * time.Second)
		reads, calls := map[*hubtest.Hub]int{}, map[*hubtest.Hub]int{}
		for _, h := range others {
			reads[h], calls[h] = counted(o, h, "piece_reads_total"), counted(o, h, "piece_calls_total")
		}
		restart(o, restarted)
		for _, h := range others {
			// Each hub of a pair asks the other, and a device's hub asks for it too.
			if got, want := counted(o, h, "piece_reads_total")-reads[h], 2*shared[h]+awake[h]; got != want {
				t.Errorf("%s shares %d homes, of which %d are attached to it, and read %d files, not %d", h.Host, shared[h], awake[h], got, want)
			}
			if got, want := counted(o, h, "piece_calls_total")-calls[h], min(shared[h], 1); got != want {
				t.Errorf("%s answered %d calls, not %d", h.Host, got, want)
			}
		}
		if got := counted(o, restarted, "piece_calls_total"); got > 2*len(others) {
			t.Errorf("the restarted hub answered %d calls", got)
		}
	})
}

func TestAPieceIsMendedOnceTheOtherTwoKeepersMeet(t *testing.T) {
	hubtest.Run(t, 3, func(t *testing.T, o *hubtest.Org) {
		g := guard(t, o, o.Circle("ann", "laptop")...)
		o.Cut(o.Hubs[0].Host, o.Hubs[1].Host)
		o.Pass(30 * time.Second)
		empty(o, o.Hubs[2])
		o.Pass(30 * time.Second)
		o.Heal() // The two that meet hold the same.
		o.Pass(30 * time.Second)
		o.Hubs[0].Stop()
		g.expectOpens(true)
	})
}

func TestADeviceIsToldOfKeepersThatReturnEmpty(t *testing.T) {
	hubtest.Run(t, 4, func(t *testing.T, o *hubtest.Org) {
		g := guard(t, o, o.Circle("ann", "laptop")...)
		g.Guarded.Store(true)
		o.Start(g.Device)
		if o.Pass(5 * time.Second); g.Advice.Load().Lacking != nil {
			t.Fatal("a keeper lacks its piece already")
		}
		empty(o, o.Ranked(g.Device)[1:3]...) // One piece is too few to mend from.
		if lacking := g.Advice.Load().Lacking; len(lacking) != 2 {
			t.Fatalf("the device was told of %d keepers", len(lacking))
		}
	})
}

func TestAPieceIsMendedAfterAStallThatBreaksNoLink(t *testing.T) {
	hubtest.Run(t, 3, func(t *testing.T, o *hubtest.Org) {
		g := guard(t, o, o.Circle("ann", "laptop")...)
		o.Cut(o.Hubs[0].Host, o.Hubs[2].Host)
		empty(o, o.Hubs[2])
		o.Pass(5 * time.Second)
		o.Heal()
		o.Cut(o.Hubs[1].Host, o.Hubs[2].Host) // So each offer comes while the other part cannot.
		o.Pass(3500 * time.Millisecond)
		o.Heal()
		o.Pass(3 * time.Minute)
		o.Hubs[0].Stop()
		g.expectOpens(true)
	})
}

func TestAListThatMovesNoCircleHasNoPieceCompared(t *testing.T) {
	hubtest.Run(t, 4, func(t *testing.T, o *hubtest.Org) {
		g := guard(t, o, o.Circle("ann", "laptop")...)
		g.Guarded.Store(true)
		o.Start(g.Device)
		reads := func() (n int) {
			o.Pass(time.Minute)
			for _, h := range o.Hubs {
				n += counted(o, h, "piece_reads_total")
			}
			return n
		}
		before := reads()
		o.Check(o.Admin.Operator.SetSite(t.Context(), o.Hubs[0].Addr, "north"))
		if n := reads() - before; n > 2*keepers.Count { // The admin asks for them before and after.
			t.Errorf("the hubs have read %d files", n)
		}
	})
}
