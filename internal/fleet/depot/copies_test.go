package depot_test

import (
	"bufio"
	"context"
	"errors"
	"io"
	"net/http"
	"os"
	"sync/atomic"
	"testing"
	"time"

	"lockbox/internal/base/disk"
	"lockbox/internal/base/must"
	"lockbox/internal/fleet/depot/blob"
	"lockbox/test/hubtest"
	"lockbox/test/parceltest"
)

func TestALargeFileIsPassedOnAsItComes(t *testing.T) {
	run(t, 3, func(t *testing.T, w *world) {
		c := must.Get(w.dial(w.Hubs[0], w.a, true))
		s := c.NewSave(4*large, chunkSize)
		for i, chunk := range s.Content {
			if c.Send(chunk); (i+1)%(2*large) != 0 {
				continue
			}
			w.Pass(5 * time.Second)
			for _, h := range w.Hubs {
				if got, want := w.size(home(h)+"/depot/packs"), (i+1)*chunkSize; got < want || got >= want+chunkSize { // Runs are padded to whole pages.
					t.Fatalf("%s has %d bytes of the first %d", h.Host, got, want)
				}
			}
		}
		w.Check(c.Deposit(parceltest.Save{Sealed: s.Sealed}))
		w.Pass(0)
		w.Hubs[0].Stop()
		w.holds(w.Hubs[1], s)
	})
}

func TestDamageThatNobodyReadsIsMended(t *testing.T) {
	run(t, 2, func(t *testing.T, w *world) {
		saves := []parceltest.Save{w.save(w.Hubs[0], 1), w.save(w.Hubs[0], large)}
		w.Pass(time.Second)
		for _, h := range w.Hubs { // Without a scrub, the last sound copy would go.
			w.restart(h, func() {
				for path, data := range w.files(home(h) + "/depot/packs") {
					for i := 0; i < len(data); i += chunkSize / 2 {
						data[i]++
					}
					w.Check(os.WriteFile(path, data, 0o600))
				}
			})
			w.Pass(2 * time.Minute)
		}
		for _, h := range w.Hubs {
			w.holds(h, saves...)
		}
	})
}

// An unreadableStore fails its reads while it is shut.
type unreadableStore struct {
	blob.Store
	shut atomic.Bool
}

func (s *unreadableStore) Read(ctx context.Context, name string, b []byte, offset int64) error {
	if s.shut.Load() {
		return errors.New("the store is down")
	}
	return s.Store.Read(ctx, name, b, offset)
}

func (w *world) healthy(h *hubtest.Hub) bool {
	conn := must.Get(w.Host("monitor").Dial(w.t.Context(), h.Host+":9400"))
	defer conn.Close()
	must.Get(io.WriteString(conn, "GET /healthz HTTP/1.0\r\n\r\n"))
	answer, err := http.ReadResponse(bufio.NewReader(conn), nil)
	w.Check(err)
	defer answer.Body.Close()
	return answer.StatusCode == http.StatusOK
}

func TestAHubIsNotHealthyUntilItsDepotHasRefilled(t *testing.T) {
	run(t, 2, func(t *testing.T, w *world) {
		first, second := w.Hubs[0], w.Hubs[1]
		store := &unreadableStore{Store: blob.Dir(disk.Dir(t.TempDir()), "packs")}
		s := w.save(second, large)
		w.restart(second, func() { second.Depot.Store = store })
		store.shut.Store(true)
		if w.restart(first, first.Empty); w.healthy(first) || w.healthy(second) {
			t.Fatalf("healthy: the hub without the parcel %v, the one that cannot read it %v", w.healthy(first), w.healthy(second))
		}
		second.Stop()
		if w.Pass(time.Minute); w.healthy(first) {
			t.Fatal("it is healthy because the hub with the only copy has stopped")
		}
		store.shut.Store(false)
		second.Start()
		for deadline := time.Now().Add(10 * time.Minute); !w.healthy(first); w.Pass(time.Second) {
			if time.Now().After(deadline) {
				t.Fatal("it never becomes healthy")
			}
		}
		w.restart(second, second.Empty)
		w.holds(first, s)
	})
}

func TestACircleThatIsNewerThanAKeepersDeathIsNotPartial(t *testing.T) {
	run(t, 3, func(t *testing.T, w *world) {
		w.Pass(5 * time.Second)
		w.Hubs[2].Stop()
		w.Pass(10 * time.Second)
		w.save(w.Hubs[0], 1)
		w.Pass(time.Second)
		c := w.call(w.Hubs[1], w.b)
		if listed, err := c.Listed(); err != nil || len(listed) != 1 || c.Partial.Load() {
			t.Fatalf("it lists %d parcels, as partial: %v, %v", len(listed), c.Partial.Load(), err)
		}
	})
}

func TestAKeeperThatWasCutOffSaysSoUntilItHasCaughtUp(t *testing.T) {
	run(t, 3, func(t *testing.T, w *world) {
		c := w.call(w.Hubs[2], w.b)
		w.Pass(5 * time.Second)
		w.Cut("hub3", "hub1", "hub2")
		w.save(w.Hubs[0], 1)
		w.Pass(2 * time.Minute)
		w.Heal()
		for healed := time.Now(); ; w.Pass(100 * time.Millisecond) {
			partial := c.Partial.Load() // First, since a listing may come between the two.
			listed := must.Get(c.Listed())
			if len(listed) == 1 && !partial {
				break
			} else if !partial || time.Since(healed) > time.Minute {
				t.Fatalf("after %v it lists %d parcels, as partial: %v", time.Since(healed), len(listed), partial)
			}
		}
	})
}

func TestKeepersThatStayedTogetherSayThatTheThirdMayHaveMore(t *testing.T) {
	run(t, 3, func(t *testing.T, w *world) {
		c := w.call(w.Hubs[0], w.b)
		if w.Pass(5 * time.Second); c.Short.Load() {
			t.Fatal("it is short before the cut")
		}
		w.Cut("hub3", "hub1", "hub2")
		w.Pass(10 * time.Second)
		w.save(w.Hubs[2], 1)
		w.Pass(2 * time.Minute)
		w.Heal()
		for healed := time.Now(); ; w.Pass(100 * time.Millisecond) {
			short := c.Short.Load() // First, since a listing may come between the two.
			listed := must.Get(c.Listed())
			if len(listed) == 1 && !short {
				break
			} else if !short || c.Partial.Load() || time.Since(healed) > time.Minute {
				t.Fatalf("after %v it lists %d parcels, as short: %v", time.Since(healed), len(listed), short)
			}
		}
	})
}

func TestKeepersThatRestartWithoutTheThirdAwaitNoOther(t *testing.T) {
	run(t, 3, func(t *testing.T, w *world) {
		w.Pass(5 * time.Second)
		w.Hubs[2].Stop()
		for _, h := range w.Hubs[:2] {
			h.Stop()
			h.Start()
			w.Pass(time.Minute)
		}
		w.save(w.Hubs[1], 1)
		c := w.call(w.Hubs[0], w.b)
		expect := func(partial, short bool) {
			t.Helper()
			w.Pass(time.Minute)
			if listed := must.Get(c.Listed()); len(listed) != 1 || c.Partial.Load() != partial || c.Short.Load() != short {
				t.Fatalf("it lists %d parcels, as partial: %v, as short: %v", len(listed), c.Partial.Load(), c.Short.Load())
			}
		}
		expect(true, true)
		w.Hubs[1].Stop()
		expect(true, true)
		w.Hubs[1].Start()
		w.Hubs[2].Start()
		expect(false, false)
	})
}

func TestKeepersUnderANewListAwaitNoDeadOne(t *testing.T) {
	run(t, 3, func(t *testing.T, w *world) {
		w.Pass(5 * time.Second)
		w.Hubs[2].Stop()
		w.Check(w.Admin.Operator.SetSite(t.Context(), w.Hubs[0].Addr, "west"))
		_ = w.Admin.Operator.Announce(t.Context()) // The dead one does not hear.
		w.Pass(time.Minute)
		w.save(w.Hubs[0], 1)
		w.Pass(time.Second)
		c := w.call(w.Hubs[1], w.b)
		if listed := must.Get(c.Listed()); len(listed) != 1 || !c.Short.Load() {
			t.Fatalf("it lists %d parcels, as short: %v", len(listed), c.Short.Load())
		}
	})
}

func TestTheLastKeeperOfThreeAwaitsNoOther(t *testing.T) {
	run(t, 3, func(t *testing.T, w *world) {
		w.save(w.Hubs[0], 1)
		w.Pass(5 * time.Second)
		w.Hubs[0].Stop()
		w.Hubs[1].Stop()
		w.Pass(10 * time.Second)
		c := w.call(w.Hubs[2], w.b)
		if listed := must.Get(c.Listed()); len(listed) != 1 || !c.Partial.Load() || !c.Short.Load() {
			t.Fatalf("it lists %d parcels, as partial: %v, as short: %v", len(listed), c.Partial.Load(), c.Short.Load())
		}
	})
}
