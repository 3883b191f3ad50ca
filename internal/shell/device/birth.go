package device

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io/fs"

	"lockbox/internal/base/disk"
	"lockbox/internal/rules/circle"
)

const birthFile = "birth"

// isCopy reports whether the home is not known to be the one in which the device first ran. That
// one may still be running, so a copy stays a copy. A home that has no record makes one.
func (h *home) isCopy(id circle.DeviceID) bool {
	record := func(born int64) []byte { return binary.BigEndian.AppendUint64(id[:], uint64(born)) }
	data, born, err := disk.ReadWithBirth(h.Disk, birthFile)
	if bytes.HasPrefix(data, id[:]) || err != nil && !errors.Is(err, fs.ErrNotExist) {
		return !bytes.Equal(data, record(born))
	}
	_ = disk.WriteNewborn(h.Disk, birthFile, record) // Or the next start does.
	return false
}
