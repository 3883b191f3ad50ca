package content

import (
	"bytes"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"testing"
)

type discardStore struct{ Store }

func (discardStore) Put(ChunkID, []byte) error { return nil }

var benchSizes = []int{4 << 10, 64 << 10, 1 << 20, 256 << 20}

func BenchmarkWrite(b *testing.B) {
	for _, size := range benchSizes {
		b.Run(fmt.Sprint(size), func(b *testing.B) {
			c, data := newTestCodec(), randomBytes(1, size)
			b.SetBytes(int64(size))
			b.ReportAllocs()
			for b.Loop() {
				if _, _, err := c.Write(discardStore{}, bytes.NewReader(data)); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}

func BenchmarkRead(b *testing.B) {
	for _, size := range benchSizes {
		b.Run(fmt.Sprint(size), func(b *testing.B) {
			s := newMemStore()
			ref := mustWrite(b, newTestCodec(), s, randomBytes(1, size))
			b.SetBytes(int64(size))
			b.ReportAllocs()
			for b.Loop() {
				if _, err := NewReader(s, ref).WriteTo(io.Discard); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}

// BenchmarkEditByte changes one byte of 256 MiB, and reports the new chunks' size.
func BenchmarkEditByte(b *testing.B) {
	c, s, rng := newTestCodec(), newMemStore(), rand.New(rand.NewPCG(1, 0))
	base := mustWrite(b, c, s, randomBytes(1, 256<<20))
	s.traffic()
	var stored []int
	for b.Loop() {
		e := c.NewEditor(s, base)
		if _, err := e.WriteAt([]byte{1}, rng.Int64N(base.Size)); err != nil {
			b.Fatal(err)
		}
		if _, _, err := e.Commit(); err != nil {
			b.Fatal(err)
		}
		put, _ := s.traffic()
		stored = append(stored, put)
	}
	slices.Sort(stored)
	within, _ := slices.BinarySearch(stored, 140_001)
	b.ReportMetric(float64(stored[len(stored)/2]), "p50-B")
	b.ReportMetric(float64(stored[len(stored)*99/100]), "p99-B")
	b.ReportMetric(100*float64(len(stored)-within)/float64(len(stored)), "%over-140kB")
}
