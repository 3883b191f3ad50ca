package sidecar

import (
	"path"

	"lockbox/internal/base/compact"
	"lockbox/internal/base/disk"
	"lockbox/internal/rules/causal"
	"lockbox/internal/storage/store"
)

// Released says what has become of the versions that a device withheld as it wrote them.
type Released struct {
	// Dots may have left the device. Of Recalled, only the headers ever may.
	Dots, Recalled causal.Set
}

func releasedName(dir string) string { return path.Join(dir, "released") }

// ReadReleased returns nothing for a file that cannot be read. The versions are then judged again.
func ReadReleased(fsys disk.FS, dir string) Released {
	data, err := disk.Salvage(fsys, releasedName(dir))
	record, ok := store.ParseRecord(data)
	if !ok || err != nil {
		return Released{}
	}
	in := compact.NewReader(record.Payload)
	return Released{causal.ReadSet(in), causal.ReadSet(in)}
}

// Write replaces the file. It may use the reserve.
func (r Released) Write(fsys disk.FS, dir string, reserve *store.Reserve) error {
	data := store.AppendRecord(nil, store.KindMark, func(b []byte) []byte {
		return causal.AppendSet(causal.AppendSet(b, r.Dots), r.Recalled)
	})
	return reserve.ForReplacement(len(data), func() error { return disk.WriteFile(fsys, releasedName(dir), data) })
}
