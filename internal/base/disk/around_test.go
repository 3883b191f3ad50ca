package disk_test

import (
	"bytes"
	"crypto/rand"
	"testing"

	"lockbox/internal/base/disk"
	"lockbox/internal/base/must"
)

func TestWritesAroundTheCacheMixWithOthers(t *testing.T) {
	fsys := disk.Dir(t.TempDir())
	f := must.Get(fsys.Create("pack"))
	defer f.Close()
	want := make([]byte, 64*disk.Page)
	must.Get(rand.Read(want))
	at := 0
	for _, size := range []int{100, disk.Page - 100, 8 * disk.Page, 1, disk.Page, disk.Page - 1, 32 * disk.Page} {
		if err := disk.WriteAround(f, want[at:][:size], int64(at)); err != nil {
			t.Fatal(err)
		}
		at += size
		if !bytes.Equal(must.Get(disk.ReadFile(fsys, "pack")), want[:at]) {
			t.Fatalf("the file differs after %d bytes", at)
		}
	}
}
