package folder

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"runtime"
	"slices"
	"testing"
	"unsafe"
)

// filled returns a device with n files, perDir to a directory.
func filled(b *testing.B, n, perDir int) *device {
	d := newDevice(b, "A")
	d.do(func(p *Plan) error {
		for i := range n {
			if err := p.Put(fmt.Sprintf("d%d/file%d.txt", i/perDir, i), Write{Content: ref("x")}); err != nil {
				return err
			}
		}
		return nil
	})
	return d
}

func heapInUse() int64 {
	var m runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&m)
	return int64(m.HeapAlloc)
}

func benchLoad(b *testing.B, log []Version) {
	var grown int64
	for b.Loop() {
		b.StopTimer()
		versions := slices.Clone(log)
		before := heapInUse()
		b.StartTimer()
		t := NewTree(nameOf)
		for i := range versions {
			t.Add(&versions[i])
			t.Show(&versions[i])
		}
		t.Files()
		b.StopTimer()
		grown = heapInUse() - before
		runtime.KeepAlive(t)
		b.StartTimer()
	}
	links := unsafe.Sizeof(Version{}) - unsafe.Sizeof(Header{}) - unsafe.Sizeof(Meta{})
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*len(log)), "ns/version")
	b.ReportMetric(float64(grown)/float64(len(log))+float64(links), "overhead-B/version")
}

func BenchmarkLoad(b *testing.B) {
	b.Run("200000 files", func(b *testing.B) { benchLoad(b, filled(b, 200_000, 20).log) })
	b.Run("one directory", func(b *testing.B) { benchLoad(b, filled(b, 200_000, 200_000).log) })
	d := newDevice(b, "A")
	for range 100_000 {
		d.put("f", "x")
	}
	b.Run("one line", func(b *testing.B) { benchLoad(b, d.log) })
	slices.Reverse(d.log)
	b.Run("one line backwards", func(b *testing.B) { benchLoad(b, d.log) })
	rand.New(d.rand).Shuffle(len(d.log), reflect.Swapper(d.log))
	b.Run("one line shuffled", func(b *testing.B) { benchLoad(b, d.log) })
}

// BenchmarkOperations should give much the same figures for each size.
func BenchmarkOperations(b *testing.B) {
	for _, n := range []int{200, 200_000} {
		d := filled(b, n, n)
		for range n / 2 {
			d.put("d0/file0.txt", "x")
		}
		run := func(name string, op func()) {
			b.Run(fmt.Sprint(name, "/", n), func(b *testing.B) {
				for b.Loop() {
					op()
					d.Files()
					d.log = d.log[:0]
					clear(d.has)
				}
			})
		}
		d.has = map[VersionID]bool{}
		run("lookup", func() { _, _ = d.Lookup("d0/file0.txt") })
		run("list", func() { _, _ = d.List("d0") })
		run("sweep", func() { d.Expired(d.clock, Retention{}, d.id) })
		run("save", func() { d.put("d0/file0.txt", "y") })
		run("move directory and back", func() { d.move("d0", "e"); d.move("e", "d0") })
	}
}

// BenchmarkKeptForGood counts the headers that outlive a file's history.
func BenchmarkKeptForGood(b *testing.B) {
	const saves = 100_000
	count := func(name string, save func(i int, a, other *device) *device) {
		b.Run(name, func(b *testing.B) {
			kept := 0
			for b.Loop() {
				a, other := newDevice(b, "A"), newDevice(b, "B")
				var last *device
				for i := range saves {
					last = save(i, a, other)
				}
				last.wait(2 * DefaultAge)
				last.sweep(Retention{})
				kept = len(last.effective())
			}
			b.ReportMetric(float64(kept), "headers")
		})
	}
	count("one run", func(_ int, a, _ *device) *device {
		a.put("f", "x")
		return a
	})
	count("1000 runs", func(i int, a, _ *device) *device {
		if i%100 == 0 {
			clear(a.own)
		}
		a.put("f", "x")
		return a
	})
	count("two devices by turns", func(i int, a, other *device) *device {
		if i%2 == 1 {
			a, other = other, a
		}
		a.put("f", "x")
		other.receive(a.log[len(a.log)-1])
		return a
	})
	count("by rename", func(_ int, a, _ *device) *device {
		a.put("tmp", "x")
		a.move("tmp", "f")
		return a
	})
}
