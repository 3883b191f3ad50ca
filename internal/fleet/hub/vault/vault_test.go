package vault

import (
	"encoding/binary"
	"hash/crc32"
	"slices"
	"testing"

	"lockbox/internal/base/disk"
	"lockbox/internal/base/must"
	"lockbox/internal/rules/share"
)

// FuzzEntry replaces a home's file with any bytes that have a good checksum.
func FuzzEntry(f *testing.F) {
	fsys, home := disk.Dir(f.TempDir()), share.HomeOf([32]byte{1}, [32]byte{2})
	v := New(fsys, func() int64 { return 0 })
	for listed := range uint64(2) {
		must.Get(0, v.Update(home, func(e *Entry, _ bool) bool {
			e.Piece, e.Listed = new(share.Piece), listed
			if listed > 0 {
				e.Standby = &Standby{Lodged: 1, Rescues: []share.Rescue{{Approval: []byte{1}, Name: "new"}}}
			}
			return true
		}))
		seed := must.Get(disk.ReadFile(fsys, fileName(devicesDir, home)))
		f.Add(seed[:len(seed)-crc32.Size])
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		must.Get(0, disk.WriteFile(fsys, fileName(devicesDir, home), binary.BigEndian.AppendUint32(slices.Clone(data), crc32.ChecksumIEEE(data))))
		if e, _ := v.Get(home); e != nil && e.Account.Home != home {
			t.Fatalf("it passes for the entry of %v", e.Account.Home)
		}
	})
}
