package replica

import (
	"slices"
	"testing"
)

func TestADraftThatRestsInTheDepotIsNotAtRisk(t *testing.T) {
	d := newDeck(t, true)
	if s := d.laptop.Status(); s.Unsynced != 1 || s.Deposited != 0 || s.Depot.Waiting.Bytes != 0 || !s.Depot.Waiting.Since.IsZero() {
		t.Errorf("%d files are unsynced, %d deposited, and %+v waits", s.Unsynced, s.Deposited, s.Depot.Waiting)
	}
}

func TestBothEndsCountTheSittingsThatALargeFileStillTakes(t *testing.T) {
	const quota, size = 4 << 20, 10 << 20
	w, n := newTown(t, "laptop", "desktop")
	laptop, desktop, film := n[0], n[1], random(size)
	w.depot.SetQuota(quota)
	w.visit(desktop)
	laptop.put("film", film)
	for left := 3; left > 0; left-- {
		var out, in Headway
		w.visit(laptop, func() { out = laptop.Status().Headway })
		w.visit(desktop, func() { in = desktop.Status().Headway })
		if in.Fetching.Sittings != left-1 || out.Sending.Sittings != left {
			t.Fatalf("with %d sittings left, the laptop says %+v, and then the desktop %+v", left, out.Sending, in.Fetching)
		}
		if want := int64(4-left) * quota; left > 1 && (in.Fetching.Bytes != size || in.Fetching.Done != out.Sending.Done || out.Sending.Done < want*3/4 || out.Sending.Done > want) {
			t.Fatalf("after %d turns, the laptop says %+v, and the desktop %+v", 4-left, out.Sending, in.Fetching)
		}
	}
	desktop.wantFile("film", film)
}

func TestAnEditWhoseDifferenceHasGoneTakesOneSitting(t *testing.T) {
	for name, quota := range map[string]int64{"larger than the depot": 512 << 10, "above the bound": smallDepot} {
		t.Run(name, func(t *testing.T) {
			w, laptop, desktop, edited := editApart(t)
			w.depot.SetQuota(quota)
			laptop.put("f", edited)
			w.visit(laptop)
			edited = slices.Concat(edited, random(100))
			laptop.put("f", edited)
			w.visit(laptop, func() {
				if p := laptop.Status().Headway.Sending; p.Sittings != 1 {
					t.Errorf("it is sending %+v", p)
				}
			})
			w.visit(desktop)
			desktop.wantFile("f", edited)
		})
	}
}

func TestAFileThatOnlyARemovedDeviceHadIsNotOnItsWay(t *testing.T) {
	w, n := newTown(t, "laptop", "desktop", "home")
	laptop, desktop := n[0], n[1]
	w.depot.SetQuota(4 << 20)
	w.visit(desktop)
	w.visit(laptop, func() { laptop.put("film", random(10<<20)) })
	w.visit(desktop)
	w.remove(desktop, laptop)
	w.visit(desktop, func() {
		if p := desktop.Status().Headway.Fetching; p.Bytes > 0 {
			t.Errorf("it is fetching %+v", p)
		}
	})
}

func TestAFileThatIsSavedAgainOnItsWayCountsOnce(t *testing.T) {
	w, n := newTown(t, "laptop", "desktop")
	laptop, desktop, film := n[0], n[1], random(10<<20)
	w.depot.SetQuota(4 << 20)
	w.together(laptop, desktop, func() { laptop.put("film", random(200<<10)) })
	w.visit(desktop)
	w.visit(laptop, func() { laptop.put("film", film) })
	w.visit(desktop)
	w.visit(laptop, func() { laptop.put("film", append(film, 1)) })
	w.visit(desktop, func() {
		if p := desktop.Status().Headway.Fetching; p.Bytes != int64(len(film)+1) {
			t.Errorf("it is fetching %+v", p)
		}
	})
}
