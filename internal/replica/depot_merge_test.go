package replica

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"lockbox/internal/rules/deposit"
)

// saveApart has each of some saves go in a parcel of its own.
func (w *town) saveApart(n *node, count int, save func(i int)) {
	w.visit(n, func() {
		for i := range count {
			save(i)
			w.run(20 * time.Millisecond)
		}
	})
}

func TestParcelsForASpareAreMerged(t *testing.T) {
	w, n := newTown(t, "laptop", "desktop", "spare")
	files, sent := map[string][]byte{}, 0
	for day := range 6 {
		w.saveApart(n[day%2], 100, func(i int) {
			name := fmt.Sprint("note", (day*7+i)%20)
			files[name] = random(20_000)
			n[day%2].put(name, files[name])
		})
		sent += w.sit(n[1-day%2], n[day%2])
	}
	if held := w.depot.Summary(); w.parcels() > 12 || held.Bytes > 100*20_000*3 || sent > 100*20_000 {
		t.Fatalf("the depot has %+v, and merging has cost %d bytes", held, sent)
	}
	w.sit(n[2])
	n[2].wantFiles(files)
	w.wantParcels(0)
}

func TestMergedEditsStillNeedOnlyWhatTheSpareHas(t *testing.T) {
	w, n := newTown(t, "laptop", "desktop", "spare")
	laptop, data := n[0], random(2<<20)
	w.visit(laptop, func() { laptop.put("log", data) })
	w.sit(n[1], n[2], laptop)
	laptop.SetMetered(true) // Only the differences go.
	edit := func(i int) {
		data = slices.Clone(data)
		copy(data[i*30_000:], random(3000))
		laptop.put("log", data)
	}
	for range 2 {
		w.saveApart(laptop, deposit.MergeAt+5, edit)
		w.sit(n[1])
	}
	w.saveApart(laptop, 3, edit)
	if w.parcels() > 10 || w.depot.Summary().Bytes > 1<<20 {
		t.Fatalf("the depot has %+v", w.depot.Summary())
	}
	w.sit(n[2])
	n[2].wantFile("log", data)
}

func TestNothingWithOneCopyIsMerged(t *testing.T) {
	w, n := newTown(t, "laptop", "desktop")
	w.saveApart(n[0], 2*deposit.MergeAt, func(i int) { n[0].put("note", random(5000)) })
	w.sit(n[0])
	w.wantParcels(2 * deposit.MergeAt)
}

func TestAMergedParcelIsNoNewsToItsHolder(t *testing.T) {
	w, n := newTown(t, "laptop", "desktop", "spare")
	w.saveApart(n[0], 200, func(i int) { n[0].put(fmt.Sprint(i), random(10)) })
	w.sit(n[1], n[0])
	w.wantParcels(1)
	if l := w.visit(n[1]); l.down > 60<<10 {
		t.Errorf("its holder has downloaded %d bytes", l.down)
	}
}
