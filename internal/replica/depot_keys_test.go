package replica

import (
	"testing"
	"time"

	"lockbox/internal/rules/deposit"
	"lockbox/internal/rules/parcel"
)

func TestANewcomerFreesWhatALostLaptopLeftForASpare(t *testing.T) {
	for name, deleted := range map[string]bool{"current files": false, "history": true} {
		t.Run(name, func(t *testing.T) {
			w, n := tightTown(t, "laptop", "desktop", "spare")
			laptop, desktop := n[0], n[1]
			old := laptop.photos(9)
			w.sit(laptop, desktop, laptop)
			w.remove(desktop, laptop)
			for name := range old {
				if deleted {
					old[name] = random(10)
					desktop.put(name, old[name])
				}
			}
			fresh := w.newcomer(desktop, 0)
			w.sit(fresh, desktop, fresh)
			fresh.wantFiles(old)

			slides := random(tight / 2)
			var save *Receipt
			w.visit(fresh, func() { save = fresh.put("slides", slides) })
			fresh.wantLevel(save, Deposited, true)
			w.sit(desktop)
			desktop.wantFile("slides", slides)
			if keys := deposit.Newest(desktop.depot.listing.Items(), func(it *deposit.Item) bool { return it.Label.Keys != nil }); keys != nil {
				t.Fatal("the keys are still in the depot")
			}
		})
	}
}

func TestAKeyAdmitsNothingOfARemovedDevice(t *testing.T) {
	w, n := tightTown(t, "laptop", "desktop", "spare")
	laptop, desktop := n[0], n[1]
	laptop.put("last", random(5000))
	w.sit(laptop)
	w.remove(desktop, laptop)
	fresh := w.newcomer(desktop, 0)
	w.sit(fresh, desktop, fresh, desktop, fresh)
	left := deposit.Newest(fresh.depot.listing.Items(), func(it *deposit.Item) bool { return it.Depositor == laptop.self })
	if _, err := fresh.read("last"); err == nil || left == nil || !left.Guest() || left.Verdict(fresh.self) != 0 {
		t.Fatalf("the newcomer reads the file with %v, and has the parcel as %+v", err, left)
	} else if len(desktop.Status().Left) != 1 {
		t.Fatal("the work can no longer be recovered")
	}
}

func TestAFalseKeySpoilsNoParcel(t *testing.T) {
	w, n := tightTown(t, "laptop", "desktop", "spare")
	laptop, desktop, data := n[0], n[1], random(5000)
	laptop.put("work", data)
	w.sit(laptop)
	work := deposit.Newest(laptop.depot.listing.Items(), func(it *deposit.Item) bool { return len(it.Label.Whole) > 0 })
	fresh := w.newcomer(desktop, 0)
	w.dial(fresh)
	w.run(time.Second)
	s := fresh.depot.session
	fresh.mu.Do(func() {
		s.takeKeys(&deposit.Item{Label: &deposit.Label{Keys: []deposit.Key{{ID: work.ID, Key: parcel.Key{1}}}}})
	})
	w.run(time.Second)
	if status := fresh.Depot(); status.Open != 1 || status.Partial {
		t.Fatalf("a false key leaves %+v", status)
	}
	w.sit(desktop)
	w.run(time.Second)
	fresh.wantFile("work", data)
}

func TestANewcomerTakesPartsThatOnlyASpareCouldOpen(t *testing.T) {
	w, n := tightTown(t, "laptop", "spare")
	laptop, video := n[0], random(2*tight)
	laptop.put("video", video)
	w.sit(laptop)
	fresh := w.newcomer(laptop, 0)
	w.sit(fresh)
	if sittings, sent := w.turns(laptop, fresh, "video", video); sittings > 3 || sent > 3*tight/2 {
		t.Fatalf("it took %d sittings and %d more bytes", sittings, sent)
	}
}
