package books

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"lockbox/internal/base/disk"
	"lockbox/internal/base/must"
	"lockbox/internal/fleet/depot/packs"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/depot"
	"lockbox/internal/rules/parcel"
	"lockbox/test/parceltest"
)

// BenchmarkColdBook times what a deposit costs more if its book is not in memory. The circle has
// four members, of which all but one have stored each parcel.
func BenchmarkColdBook(b *testing.B) {
	for _, parcels := range []int{30, 256, 4300} {
		b.Run(fmt.Sprint("parcels=", parcels), func(b *testing.B) {
			fsys, c := disk.Dir(b.TempDir()), parceltest.NewCircle(4)
			p := must.Get(packs.Open(b.Context(), fsys, nil))
			w, id := p.NewWriter(), c.Log.ID()
			defer w.Close()
			books := must.Get(Open(fsys, p, w, func(circle.ID) bool { return false }))
			defer books.Close()
			books.shelf(id)
			book := depot.NewBook(1)
			book.Follow(c.Log, depot.DefaultQuota, time.Now())
			say := func(m *parceltest.Member, frames ...parcel.Frame) {
				var codec parcel.Codec
				conversation := depot.Serve(m.ID)
				for _, f := range append([]parcel.Frame{&parcel.Hello{Epoch: c.Log.Epoch()}}, frames...) {
					conversation.Receive(book, depot.Read(&codec, codec.Append(nil, f)), func(data []byte) depot.Place { return must.Get(w.Put(data)) })
					books.Append(id, book.Changes().Pages)
				}
			}
			for range parcels {
				s := c.Members[0].NewSave(1, 64)
				say(c.Members[0], s.Content[0], s.Frames()[0])
				for _, m := range c.Members[:3] {
					say(m, parcel.NewRelease(m.Key, s.ID, parcel.Stored))
				}
			}
			if err := errors.Join(books.commit(), books.Checkpoint()); err != nil {
				b.Fatal(err)
			}
			b.ReportAllocs()
			for b.Loop() {
				changes, whole, err := books.Read(id)
				if err != nil || !whole {
					b.Fatal(whole, err)
				}
				loaded := must.Get(depot.Load(2, depot.Join(changes)))
				loaded.Follow(c.Log, depot.DefaultQuota, time.Now())
				if loaded.Used() != book.Used() || loaded.Seq() != book.Seq() {
					b.Fatal("another book has been loaded")
				}
			}
			size, _ := books.Filed(id)
			b.ReportMetric(float64(size), "file-B")
		})
	}
}
