package replica

import (
	"flag"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"lockbox/internal/base/must"
	"lockbox/internal/storage/store"
)

var (
	days       = flag.Int("days", 5*365, "how long BenchmarkYears runs")
	dailySaves = flag.Int("daily-saves", 100, "the saves in each day of BenchmarkYears")
)

// BenchmarkYears has eight devices restart and save every day, and reports how the
// metadata on one of them compares with that of the versions which it keeps.
func BenchmarkYears(b *testing.B) {
	const files = 2000
	w, nodes := newWorld(b, "a", "b", "c", "d", "e", "f", "g", "h")
	rng := rand.New(rand.NewPCG(1, 2))
	popular := rand.NewZipf(rng, 1.1, 4, files-1)
	name := func(i uint64) string { return fmt.Sprintf("dir%d/file%d", i%40, i) }
	for _, n := range nodes {
		n.cfg.Tap = nil
	}
	for i := range uint64(files) {
		nodes[0].put(name(i), random(200))
	}
	w.run(2 * snapshotDelay)
	watched := nodes[1]
	perVersion := float64(watched.metadataSize()) / files
	for day := 1; day <= *days; day++ {
		w.restartAll()
		for i := range *dailySaves {
			n := nodes[i*len(nodes) / *dailySaves]
			if i%10 == 0 {
				scratch := fmt.Sprint("scratch", day, "-", i)
				n.put(scratch, random(200))
				n.remove(scratch)
			} else {
				n.put(name(popular.Uint64()), random(200))
			}
			if w.now = w.now.Add(8 * time.Hour / time.Duration(*dailySaves)); i%8 == 7 {
				w.settleApart()
			}
		}
		w.settleApart()
		w.now = w.now.Add(16 * time.Hour)
		if day%73 == 0 || day == *days {
			w.run(2 * snapshotDelay)
			tree := watched.archive.tree
			size, kept := float64(watched.metadataSize()), tree.Shown.Len()+tree.Past.Len()
			fmt.Printf("day %d: %d saves, %d versions kept, %d chains, %.1f MB of metadata, of which %.1f MB for those versions\n",
				day, day**dailySaves, kept, len(watched.archive.log.Frontier), size/1e6, float64(kept)*perVersion/1e6)
			b.ReportMetric(size/(float64(kept)*perVersion), "x-kept")
		}
	}
}

// restartAll restarts the devices side by side, and connects them.
func (w *world) restartAll() {
	var restarting sync.WaitGroup
	for _, n := range w.nodes {
		restarting.Go(func() {
			must.Get(0, n.Close())
			n.open()
		})
	}
	restarting.Wait()
	w.pipes = nil
	for i, a := range w.nodes {
		for _, b := range w.nodes[:i] {
			w.connect(a, b)
		}
	}
	w.settleApart()
	w.now = w.now.Add(time.Second)
	w.settleApart()
}

// settleApart is settle with each device's jobs, and then each connection's frames, on a
// goroutine of its own.
func (w *world) settleApart() {
	var busy atomic.Bool
	for busy.Store(true); busy.Swap(false); {
		var running sync.WaitGroup
		for _, n := range w.nodes {
			running.Go(func() {
				for alone := (&world{t: w.t, now: w.now, nodes: []*node{n}}); alone.step(); {
					busy.Store(true)
				}
			})
		}
		running.Wait()
		for _, p := range w.pipes {
			running.Go(func() {
				for alone := (&world{t: w.t, pipes: []*pipe{p}}); alone.step(); {
					busy.Store(true)
				}
			})
		}
		running.Wait()
	}
}

// metadataSize returns the bytes of the segments, the index and the checkpoints.
func (n *node) metadataSize() (size int64) {
	must.Get(0, filepath.WalkDir(filepath.Join(n.home, store.IndexDir(n.cfg.Tenure)), func(_ string, e fs.DirEntry, err error) error {
		if err == nil && !e.IsDir() {
			size += must.Get(e.Info()).Size()
		}
		return err
	}))
	return size
}
