package hub_test

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"lockbox/internal/base/disk"
	"lockbox/internal/fleet/admin"
	"lockbox/test/hubtest"
)

func healthy(o *hubtest.Org, h *hubtest.Hub) bool {
	code, _ := get(o, "http://"+h.Host+":9400/healthz")
	return code == http.StatusOK
}

func listedAsReady(t *testing.T, o *hubtest.Org, h *hubtest.Hub) bool {
	return slices.ContainsFunc(o.Admin.Fleet.Health(t.Context()), func(told admin.HubHealth) bool { return told.Addr == h.Addr && told.State == "ready" })
}

// hungShares is a disk on which no file of a share can be made until it is let go.
type hungShares struct {
	disk.FS
	letGo chan struct{}
}

func (d hungShares) Create(name string) (disk.File, error) {
	if strings.HasPrefix(name, "shares/") {
		<-d.letGo
	}
	return d.FS.Create(name)
}

func TestAHubThatCannotWriteItsSharesIsNotReady(t *testing.T) {
	hubtest.Run(t, 3, func(t *testing.T, o *hubtest.Org) {
		g := guard(t, o, o.Circle("ann", "laptop")...)
		h := o.Ranked(g.Device)[0]
		hung := hungShares{h.Disk, make(chan struct{})}
		h.Disk = hung
		restart(o, h)
		o.Pass(time.Minute)
		g.expectOpens(true)
		if o.Pass(10 * time.Second); healthy(o, h) || listedAsReady(t, o, h) {
			t.Error("it passes for ready")
		}
		close(hung.letGo)
		if o.Pass(time.Second); !healthy(o, h) {
			t.Error("it stays unhealthy")
		}
	})
}

func TestAnOwnersEvictionPassesAHungDisk(t *testing.T) {
	for _, hubs := range []int{2, 3} {
		t.Run(fmt.Sprint(hubs), func(t *testing.T) {
			hubtest.Run(t, hubs, func(t *testing.T, o *hubtest.Org) {
				d := o.Circle("ann", "desk", "lost")
				d[1].Stop()
				hung := o.Ranked(d[0])[0]
				gate := gateDisk(o, hung)
				o.Pass(2 * time.Minute)
				func() {
					gate <- struct{}{}
					defer func() { <-gate }()
					d[0].Stop()
					o.Start(d[0])
					ownerEvicts(o, d[0], d[1])
					ctx, cancel := context.WithTimeout(t.Context(), 15*time.Second)
					defer cancel()
					o.Check(d[0].Flush(ctx))
					for _, h := range o.Admin.Fleet.Health(t.Context()) {
						if (h.State == "ready") == (h.Addr == hung.Addr) {
							t.Errorf("with the disk of %s hung: %+v", hung.Addr, h)
						}
					}
					if o.Pass(3 * time.Minute); healthy(o, hung) || !d[0].Connected() || d[0].Status().Hub == hung.Addr {
						t.Errorf("the hub is healthy: %v, and the desk has %+v", healthy(o, hung), d[0].Status())
					}
				}()
				if o.Pass(3 * time.Minute); !healthy(o, hung) || d[0].Status().Hub != hung.Addr {
					t.Errorf("with the disk back, the desk has %+v", d[0].Status())
				}
			})
		})
	}
}

func TestARefillDoesWithoutAHungDisk(t *testing.T) {
	hubtest.Run(t, 3, func(t *testing.T, o *hubtest.Org) {
		gate := gateDisk(o, o.Hubs[0])
		o.Circle("ann", "desk", "lost")
		gate <- struct{}{}
		defer func() { <-gate }()
		o.Evict("ann", "lost")
		ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
		defer cancel()
		hubs, err := o.Admin.Operator.Refill(ctx)
		if partial, _ := admin.SplitPartial(err); hubs != 2 || partial == nil || !slices.Equal(partial.Absent, []string{"hub1:7400"}) {
			t.Fatalf("got %d, %v", hubs, err)
		}
	})
}

func TestRelaysLeaveFilesForAdminsAndDevices(t *testing.T) {
	hubtest.Run(t, 1, func(t *testing.T, o *hubtest.Org) {
		const files = 200
		o.Limits.Files, o.Limits.Stripes = files, files
		restart(o, o.Hubs...)
		d, used := o.Circle("ann", "a", "b"), 2
		for ; used < files; used += 2 {
			near, err := d[0].DialRelay(t.Context(), d[1].ID)
			if err != nil {
				break
			}
			far := <-d[1].Streams
			t.Cleanup(func() { _, _ = near.Close(), far.Close() })
		}
		if late := o.Circle("bob", "pc")[0]; used < files/2 || used > files-64 || !late.Connected() {
			t.Fatalf("%d of %d files are used, and a late device has %+v", used, files, late.Status())
		}
	})
}

// A device that is told twice that a depot is unavailable takes it to hold nothing.
func TestAHubThatIsOutOfFilesDoesNotDenyItsDepot(t *testing.T) {
	hubtest.Run(t, 1, func(t *testing.T, o *hubtest.Org) {
		o.Limits.Files, o.Limits.Devices = 8, 4
		restart(o, o.Hubs...)
		d := o.Circle("ann", "a", "b", "c", "d")[0]
		pipe, err := d.DialDepot(t.Context(), d.Keepers()[0])
		o.Check(err)
		defer pipe.Close()
		if frame, err := pipe.Receive(nil); err == nil {
			t.Errorf("the hub answered %x", frame)
		}
	})
}

func TestHubsCanBeEmptiedAsSoonAsEachIsHealthy(t *testing.T) {
	for _, hubs := range []int{2, 3, 5} {
		t.Run(fmt.Sprint(hubs), func(t *testing.T) {
			hubtest.Run(t, hubs, func(t *testing.T, o *hubtest.Org) {
				oldest := guard(t, o, o.Circle("ann", "desk", "laptop")...)
				older := oldest.startCopy()
				homes := []*guarded{oldest, older, older.startCopy()}
				for _, h := range o.Hubs {
					h.Stop()
					h.Empty()
					h.Start()
					deadline := time.Now().Add(time.Minute)
					for o.Pass(time.Millisecond); !healthy(o, h); o.Pass(10 * time.Millisecond) {
						if time.Now().After(deadline) {
							t.Fatalf("%s stays unhealthy", h.Addr)
						}
					}
				}
				for _, g := range homes {
					g.expectOpens(true)
				}
				o.Evict("ann", "laptop")
				empty(o, o.Hubs[0])
				for _, g := range homes {
					g.expectOpens(false)
				}
			})
		})
	}
}

func TestAHubIsUnhealthyWhileAPieceAwaitsAnAbsentKeeper(t *testing.T) {
	hubtest.Run(t, 3, func(t *testing.T, o *hubtest.Org) {
		guard(t, o, o.Circle("ann", "laptop")...)
		o.Hubs[1].Stop()
		empty(o, o.Hubs[0])
		if o.Pass(time.Minute); healthy(o, o.Hubs[0]) || listedAsReady(t, o, o.Hubs[0]) {
			t.Fatal("it is healthy without its piece")
		}
		restart(o, o.Hubs[1])
		if o.Pass(10 * time.Second); !healthy(o, o.Hubs[0]) {
			t.Fatal("it stays unhealthy")
		}
	})
}

func TestAHubCountsThePiecesThatItLearnsOfLate(t *testing.T) {
	for name, lose := range map[string]func(*guarded){
		"it starts first": func(g *guarded) {
			g.o.Hubs[2].Stop()
			empty(g.o, g.o.Hubs[0])
			g.o.Pass(time.Minute)
			restart(g.o, g.o.Hubs[2])
		},
		"it restarts with a plea": func(g *guarded) {
			empty(g.o, g.o.Hubs[0])
			g.expectOpens(false)
			restart(g.o, g.o.Hubs[0])
		},
	} {
		t.Run(name, func(t *testing.T) {
			hubtest.Run(t, 3, func(t *testing.T, o *hubtest.Org) {
				g := guard(t, o, o.Circle("ann", "laptop")...)
				o.Hubs[1].Stop()
				lose(g)
				if o.Pass(time.Minute); healthy(o, o.Hubs[0]) {
					t.Fatal("it is healthy without its piece")
				}
				restart(o, o.Hubs[1])
				if o.Pass(10 * time.Second); !healthy(o, o.Hubs[0]) {
					t.Fatal("it stays unhealthy")
				}
				o.Hubs[2].Stop()
				g.expectOpens(true)
			})
		})
	}
}

func TestAnEmptiedHubIsUnhealthyUntilItHasHeardEnoughOthers(t *testing.T) {
	for _, hubs := range []int{2, 3, 5} {
		t.Run(fmt.Sprint(hubs), func(t *testing.T) {
			hubtest.Run(t, hubs, func(t *testing.T, o *hubtest.Org) {
				g := guard(t, o, o.Circle("ann", "laptop")...)
				ranked := o.Ranked(g.Device)
				h := ranked[0]
				for _, keeper := range ranked[1:min(hubs, 3)] {
					o.Cut(h.Host, keeper.Host)
				}
				empty(o, h)
				for range 2 {
					if o.Pass(time.Minute); healthy(o, h) {
						t.Fatal("it is healthy without its piece")
					}
					restart(o, h)
				}
				o.Heal()
				if o.Pass(time.Minute); !healthy(o, h) {
					t.Fatal("it stays unhealthy")
				}
				for _, other := range ranked[1:] {
					other.Stop()
				}
				restart(o, h)
				if o.Pass(time.Minute); !healthy(o, h) {
					t.Fatal("it has lost nothing, and is unhealthy for being alone")
				}
			})
		})
	}
}
