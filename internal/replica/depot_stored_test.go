package replica

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"lockbox/internal/base/lane"
	"lockbox/internal/base/must"
	"lockbox/internal/rules/parcel"
)

func TestAStartReadsNoLabelTwice(t *testing.T) {
	w, n := newTown(t, "laptop", "desktop", "spare")
	laptop, desktop := n[0], n[1]
	l := w.dial(laptop)
	for i := range 25 {
		laptop.put(fmt.Sprint("file ", i), random(100))
		w.run(time.Second)
	}
	l.hangUp()
	w.visit(desktop)
	w.visit(laptop)
	for _, n := range []*node{laptop, desktop} {
		n.reboot()
		l := w.dial(n)
		w.run(time.Second)
		for _, it := range n.depot.listing.Items() {
			if it.Label == nil || !it.Note && l.session.tried[it] {
				t.Fatalf("%s has not read %v, or has asked for it again", n.name, it.ID)
			}
		}
		if w.parcels() == 0 || l.down > 8*parcel.CapsuleSize+25*500 {
			t.Fatalf("%s has downloaded %d bytes, with %d parcels in the depot", n.name, l.down, w.parcels())
		}
		l.hangUp()
	}

	// What has changed meanwhile is not missed.
	data := random(100)
	w.visit(laptop, func() { laptop.put("later", data) })
	desktop.reboot()
	w.visit(desktop)
	desktop.wantFile("later", data)
	w.visit(n[2])
	laptop.reboot()
	w.visit(laptop)
	if items := laptop.depot.listing.Items(); w.parcels() != 0 || len(items) != 3 {
		t.Fatalf("the laptop lists %d parcels and notes, and the depot has %d parcels", len(items), w.parcels())
	}
}

func TestAStartEndsADepotsFalseWord(t *testing.T) {
	w, n := newTown(t, "laptop", "desktop")
	laptop, desktop, data := n[0], n[1], random(100)
	l := w.dial(desktop)
	w.run(time.Second)
	l.frozen = [lane.Count]bool{true, true}
	w.visit(laptop, func() { laptop.put("file", data) })
	var codec parcel.Codec
	for frame := l.conns[lane.Urgent].Pull(); frame != nil; frame = l.conns[lane.Urgent].Pull() {
		page := must.Get(codec.Parse(frame)).(*parcel.Listing)
		page.Entries = slices.DeleteFunc(page.Entries, func(e parcel.Entry) bool { return !e.Note })
		must.Get(0, l.session.Receive(lane.Urgent, codec.Append(nil, page)))
	}
	l.hangUp()
	desktop.reboot()
	w.visit(desktop)
	desktop.wantFile("file", data)
}
