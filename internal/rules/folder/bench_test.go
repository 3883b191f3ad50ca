package folder

import (
	"fmt"
	"testing"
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

func BenchmarkAdd(b *testing.B) {
	for _, perDir := range []int{20, 200_000} {
		log := filled(b, 200_000, perDir).log
		b.Run(fmt.Sprint(perDir, " to a directory"), func(b *testing.B) {
			for b.Loop() {
				t := newTree()
				for _, v := range log {
					t.Add(&v, true)
				}
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*len(log)), "ns/version")
		})
	}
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
					d.log = d.log[:0]
					clear(d.has)
				}
			})
		}
		d.has = map[VersionID]bool{}
		run("lookup", func() { _, _ = d.Lookup("d0/file0.txt") })
		run("list", func() { _, _ = d.List("d0") })
		run("sweep", func() { Retention{}.Judge(d.Keepsakes(), d.clock, d.id) })
		run("save", func() { d.put("d0/file0.txt", "y") })
		run("move directory and back", func() { d.move("d0", "e"); d.move("e", "d0") })
	}
}
