package wal

import (
	"slices"
	"testing"

	"lockbox/internal/base/disk"
	"lockbox/internal/base/must"
)

func TestAFlippedBitLosesOneEntryAtMost(t *testing.T) {
	entries, home := []string{"one", "two", "six"}, disk.Dir(t.TempDir())
	write(t, home, entries...)
	whole := must.Get(disk.ReadFile(home, segmentName(1)))
	for at := range whole {
		if at == len(magic) { // That is a newer format, which is refused.
			continue
		}
		damaged, want := slices.Clone(whole), slices.Clone(entries)
		if damaged[at] ^= 1; at >= entryHeader {
			i := (at - entryHeader) / (entryHeader + 3)
			want = slices.Delete(want, i, i+1)
		}
		must.Get(0, disk.WriteFile(home, segmentName(1), damaged))
		var got []string
		_, bad, err := readSegment(home, 1, func(e []byte, _ bool) error { got = append(got, string(e)); return nil })
		if err != nil || bad == 0 || !slices.Equal(got, want) {
			t.Fatalf("with byte %d flipped, replayed %q and skipped %d bytes: %v", at, got, bad, err)
		}
	}
}
