package replica

import (
	"bytes"
	"crypto/rand"
	"fmt"
	"runtime"
	"testing"
	"time"

	"lockbox/internal/base/lane"
	"lockbox/internal/base/must"
	"lockbox/internal/rules/content"
	"lockbox/internal/rules/folder"
)

// fill imports small files as the files package does.
func (n *node) fill(count int) {
	const batch = 250
	for from := 0; from < count; from += batch {
		lease, writes := n.Lease(lane.Bulk), make([]folder.Write, batch)
		must.Get(0, lease.Batch(func(s content.Store) (err error) {
			for i := 0; i < batch && err == nil; i++ {
				writes[i].Content, writes[i].Key, err = n.w.codec.Write(s, bytes.NewReader(random(100)))
			}
			return err
		}))
		must.Get(n.Change(lane.Bulk, func(t *folder.Tree) (drafts []folder.Draft, err error) {
			plan := t.At(folder.DirID{}).Plan(rand.Reader, n.w.now.UnixNano())
			for i := 0; i < batch && err == nil; i++ {
				err = plan.Put(fmt.Sprintf("d%d/file%d", from/1000, from+i), writes[i])
			}
			return plan.Drafts, err
		}))
		lease.Release()
	}
}

func BenchmarkSync20000(b *testing.B) {
	for b.Loop() {
		w, n := newWorld(b, "a", "b")
		n[0].fill(20_000)
		w.settle()
		if s := n[1].Status(); s.Files != 20_000 {
			b.Fatalf("status %+v", s)
		}
		b.ReportMetric(float64(n[1].Status().BytesReceived)/20_000-100, "wire-B/file")
	}
}

func BenchmarkOpen200000(b *testing.B) {
	w, n := newWorld(b, "a")
	n[0].fill(200_000)
	w.run(time.Second)
	for b.Loop() {
		n[0].restart(func() {})
	}
	runtime.GC()
	var stats runtime.MemStats
	runtime.ReadMemStats(&stats)
	b.ReportMetric(float64(stats.HeapAlloc)/200_000, "heap-B/file")
	runtime.KeepAlive(w)
}
