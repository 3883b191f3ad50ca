package depot_test

import (
	"testing"
	"time"

	"lockbox/internal/base/disk"
	"lockbox/internal/rules/parcel"
	"lockbox/test/parceltest"
)

// poll returns the answer to one, and what had been listed by then.
func (w *world) poll(t *testing.T, c *parceltest.Caller, number uint64) (short bool, listed int) {
	t.Helper()
	c.Send(&parcel.Poll{Number: number})
	f, err := c.Answer()
	polled, ok := f.(*parcel.Polled)
	if !ok || polled.Number != number {
		t.Fatalf("a poll is answered with %+v, %v", f, err)
	}
	entries, err := c.Listed()
	w.Check(err)
	return polled.Short, len(entries)
}

func TestAPollBringsWhatAFarKeeperHasJustTaken(t *testing.T) {
	run(t, 3, func(t *testing.T, w *world) {
		far, near := w.Hubs[0], w.Hubs[1]
		w.Distance(far.Host, near.Host, time.Second)
		w.Distance(far.Host, w.Hubs[2].Host, time.Second)
		for _, h := range w.Hubs {
			h.Stop()
			h.Start()
		}
		w.Pass(time.Minute)
		c := w.call(near, w.b)
		for i, chunks := range []int{1, large} {
			w.save(far, chunks)
			if listed, err := c.Listed(); len(listed) != i {
				t.Fatalf("the parcel is no later than the question: %v", err)
			}
			if short, listed := w.poll(t, c, uint64(i+1)); short || listed != i+1 {
				t.Errorf("after a poll it lists %d of %d parcels, as short: %t", listed, i+1, short)
			}
		}
	})
}

func TestAPollSaysThatAKeeperCouldNotBeAsked(t *testing.T) {
	for name, lose := range map[string]func(*world){
		"stopped": func(w *world) { w.Hubs[0].Stop() },
		"frozen":  func(w *world) { w.Freeze(w.Hubs[0].Host) },
		"cut off": func(w *world) { w.Cut(w.Hubs[0].Host, w.Hubs[1].Host) },
	} {
		t.Run(name, func(t *testing.T) {
			run(t, 3, func(t *testing.T, w *world) {
				c := w.call(w.Hubs[1], w.b)
				w.Pass(5 * time.Second)
				lose(w)
				for number := range uint64(2) {
					if short, _ := w.poll(t, c, number+1); !short {
						t.Error("the answer is not short")
					}
				}
			})
		})
	}
}

func TestAPollBringsWhatWasDepositedBeforeTheSizeFell(t *testing.T) {
	for name, now := range map[string]struct {
		size    int64
		refusal parcel.Code
	}{"off": {0, parcel.Off}, "too small": {large * chunkSize / 2, parcel.Full}} {
		t.Run(name, func(t *testing.T) {
			run(t, 3, func(t *testing.T, w *world) {
				far, near := w.Hubs[0], w.Hubs[1]
				d := &tightDisk{Dir: near.Disk.(disk.Dir), under: "depot"}
				w.restart(near, func() { near.Disk = d })
				first := w.save(near, 1)
				w.Pass(time.Second)
				d.tight.Store(true) // So the keepers differ as the size falls.
				small, big := w.save(far, 1), w.save(far, large)
				w.Check(w.Admin.Operator.SetDepotSize(t.Context(), now.size))
				w.Pass(5 * time.Second)
				w.holds(near, first)
				d.tight.Store(false)

				c := w.call(near, w.b)
				defer time.AfterFunc(10*time.Minute, c.Close).Stop()
				if short, listed := w.poll(t, c, 1); short || listed != 3 || c.Partial.Load() {
					t.Errorf("after a poll it lists %d of 3 parcels, as short: %t, as partial: %t", listed, short, c.Partial.Load())
				}
				w.holds(near, first, small, big)
				if _, err := w.try(near, 1); !refused(err, now.refusal) {
					t.Errorf("a new deposit gets %v", err)
				}
			})
		})
	}
}
