package chunks

import (
	"bytes"
	"testing"

	"lockbox/internal/base/must"
	"lockbox/internal/rules/content"
)

func BenchmarkWrite(b *testing.B) {
	data := random(256 << 20)
	for name, as := range map[string]func(*bench) content.Store{
		"in batches": func(s *bench) content.Store { return s },
		"one by one": func(s *bench) content.Store { return struct{ content.Store }{s} },
	} {
		b.Run(name, func(b *testing.B) {
			s := newBench(b)
			b.SetBytes(int64(len(data)))
			for b.Loop() {
				_, _, err := s.codec.Write(as(s), bytes.NewReader(data))
				must.Get(0, err)
			}
			b.ReportMetric(float64(s.writes.Load())/float64(b.N*len(data)>>20), "writes/MiB")
		})
	}
}

// A chunk that is read into an empty buffer has to be moved over its record's header.
func BenchmarkRead(b *testing.B) {
	s := newBench(b)
	listed := s.List(s.save(random(256<<20)), nil, All())
	for name, before := range map[string]int{"in place": 64, "moved": 0} {
		b.Run(name, func(b *testing.B) {
			buf := make([]byte, before, 2*content.MaxChunk)
			b.SetBytes(listed.Bytes)
			for b.Loop() {
				for _, ref := range listed.Refs {
					if content.HashChunk(must.Get(s.Append(buf, ref.ID))[before:]) != ref.ID {
						b.Fatal("a chunk was read wrong")
					}
				}
			}
		})
	}
}
