package files_test

import (
	"bytes"
	"fmt"
	"io"
	"testing"

	"lockbox/internal/replica"
	"lockbox/internal/rules/content"
	"lockbox/internal/rules/ignore"
	"lockbox/internal/shell/files"
)

// BenchmarkPut times a 4 KiB save until it shows, before it is durable.
func BenchmarkPut(b *testing.B) {
	n, data := start(b, nil), random(1<<20)
	b.ReportAllocs()
	for i := 0; b.Loop(); i++ {
		n.must(n.Put(b.Context(), "d/f", bytes.NewReader(data[i%1000_000:][:4096]), files.PutOptions{}))
	}
}

// BenchmarkIgnoredTree times what the mount does for each file of a build, deep in an
// ignored directory.
func BenchmarkIgnoredTree(b *testing.B) {
	n := start(b, nil)
	n.put("work/site/"+ignore.FileName, "node_modules/")
	dir := n.must(n.Mkdir(b.Context(), "work/site/node_modules/package/lib/rules", files.Attrs{}, true))
	f := n.ForPrograms().In(dir.Entry.Dir)
	for i := 0; b.Loop(); i++ {
		name := fmt.Sprint(i)
		for range 4 {
			_, _ = f.Stat(b.Context(), name)
		}
		f.LeaseFor(name, nil).Release()
		n.must(f.Commit(b.Context(), name, content.Ref{}, content.Key{}, files.PutOptions{Base: &files.Entry{}}))
	}
}

// BenchmarkImport times imports into an empty folder, until they are durable.
func BenchmarkImport(b *testing.B) {
	data := random(256 << 20)
	for _, c := range []struct {
		name        string
		files, size int
	}{{"20000x4KiB", 20_000, 4096}, {"500x512KiB", 500, 512 << 10}, {"128x2MiB", 128, 2 << 20}, {"1x256MiB", 1, 256 << 20}} {
		b.Run(c.name, func(b *testing.B) {
			b.SetBytes(int64(c.files * c.size))
			for b.Loop() {
				b.StopTimer()
				n := start(b, nil)
				b.StartTimer()
				res := n.must(n.Import(b.Context(), tree(c.files, func(i int) io.Reader { return bytes.NewReader(data[i*c.size:][:c.size]) })))
				_, err := n.Wait(b.Context(), res, replica.Saved, 0)
				check(b, err)
			}
		})
	}
}
