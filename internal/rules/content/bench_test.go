package content

import (
	"bytes"
	"fmt"
	"io"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"lockbox/internal/base/must"
)

type discardStore struct{ Store }

func (discardStore) Put(ChunkID, []byte) error { return nil }

var benchSizes = []int{4 << 10, 64 << 10, 1 << 20, 256 << 20}

func noise(n int) []byte { return randomBytes(1, n) }

func BenchmarkWrite(b *testing.B) { benchWrite(b, noise) }
func BenchmarkRead(b *testing.B)  { benchRead(b, noise) }

func benchWrite(b *testing.B, content func(int) []byte) {
	for _, size := range benchSizes {
		b.Run(fmt.Sprint(size), func(b *testing.B) {
			c, data := newTestCodec(), content(size)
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

func benchRead(b *testing.B, content func(int) []byte) {
	for _, size := range benchSizes {
		b.Run(fmt.Sprint(size), func(b *testing.B) {
			s := newMemStore()
			ref := mustWrite(b, newTestCodec(), s, content(size))
			b.SetBytes(int64(size))
			b.ReportAllocs()
			for b.Loop() {
				r := NewReader(s, ref)
				if _, err := r.WriteTo(io.Discard); err != nil {
					b.Fatal(err)
				}
				_ = r.Close()
			}
		})
	}
}

func BenchmarkWriteText(b *testing.B) { benchWrite(b, text) }
func BenchmarkReadText(b *testing.B)  { benchRead(b, text) }

// BenchmarkFirstText saves 4 KiB of text when the collector has taken the encoder.
func BenchmarkFirstText(b *testing.B) {
	c, data := newTestCodec(), text(4<<10)
	b.ReportAllocs()
	for b.Loop() {
		mustWrite(b, c, discardStore{}, data)
		encoders.Get()
	}
}

// BenchmarkSteps times each thing that is done to a byte. Their sum is the
// least that one core can take.
func BenchmarkSteps(b *testing.B) {
	const size = 62 << 10
	c, file, buf := newTestCodec(), randomBytes(1, 64<<20), new(chunkBuffer)
	data, aead, zero := file[:size], newAEAD([32]byte{}), make([]byte, 12)
	sealed, at := aead.Seal(nil, zero, data, nil), 0
	onward := func(n int) int {
		at = (at + n) % (len(file) - maxData)
		return n
	}
	for name, step := range map[string]func() int{
		"copy": func() int { return onward(copy(buf[:size], file[at:])) },
		"cut":  func() int { return onward(c.gear.cut(file[at:])) },
		"hash": func() int { HashChunk(data); return size },
		"seal": func() int { return len(aead.Seal(buf[:0], zero, data, nil)) },
		"open": func() int { return len(must.Get(aead.Open(buf[:0], zero, sealed, nil))) },
	} {
		b.Run(name, func(b *testing.B) {
			done := 0
			for b.Loop() {
				done += step()
			}
			b.SetBytes(int64(done / b.N))
		})
	}
}

// BenchmarkGoTree stores the source of Go's standard library.
func BenchmarkGoTree(b *testing.B) {
	root := must.Get(exec.CommandContext(b.Context(), "go", "env", "GOROOT").Output())
	tree := os.DirFS(filepath.Join(strings.TrimSpace(string(root)), "src"))
	var files [][]byte
	size := 0
	err := fs.WalkDir(tree, ".", func(name string, d fs.DirEntry, err error) error {
		if err == nil && d.Type().IsRegular() {
			files = append(files, must.Get(fs.ReadFile(tree, name)))
			size += len(files[len(files)-1])
		}
		return err
	})
	if err != nil {
		b.Fatal(err)
	}
	b.SetBytes(int64(size))
	for b.Loop() {
		c, s := newTestCodec(), newMemStore()
		for _, data := range files {
			mustWrite(b, c, s, data)
		}
		b.ReportMetric(100*float64(s.put)/float64(size), "%size")
		b.ReportMetric(float64(size)/float64(len(files)), "B/file")
	}
}
