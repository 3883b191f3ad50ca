package mount

import (
	"encoding/binary"
	"hash/crc32"

	"lockbox/internal/base/disk"
)

const rootName = "root-1"

// rootRecord keeps the root's mode and modification time in the home, since the root has
// no version to hold them.
type rootRecord struct {
	home   disk.FS // nil if nothing outlasts the mount
	stored string
}

func encodeRoot(mode uint32, mtime int64) []byte {
	b := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32(nil, mode), uint64(mtime))
	return binary.BigEndian.AppendUint32(b, crc32.ChecksumIEEE(b))
}

// load leaves the root as it is if the record is missing or damaged.
func (r *rootRecord) load(home string, root *node) {
	r.home = disk.Dir(home)
	data, _ := disk.ReadFile(r.home, rootName)
	if len(data) != len(encodeRoot(0, 0)) {
		return
	}
	if mode, mtime := binary.BigEndian.Uint32(data)&0o7777, int64(binary.BigEndian.Uint64(data[4:])); string(data) == string(encodeRoot(mode, mtime)) {
		root.mode, root.mtime, r.stored = mode, mtime, string(data)
	}
}

func (r *rootRecord) save(mode uint32, mtime int64) error {
	data := encodeRoot(mode, mtime)
	if r.home == nil || string(data) == r.stored {
		return nil
	}
	err := disk.WriteFile(r.home, rootName, data)
	if err == nil {
		r.stored = string(data)
	}
	return err
}
