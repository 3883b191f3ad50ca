package device

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io/fs"
	"runtime"

	"lockbox/internal/base/disk"
	"lockbox/internal/rules/circle"
	"lockbox/internal/storage/identity"
)

const birthFile = "birth"

func birthRecord(id circle.DeviceID, born int64) []byte {
	return binary.BigEndian.AppendUint64(id[:], uint64(born))
}

// readBirth reports whether the home has a record for a device, and whether that is the very file
// that was written. One that cannot be read counts as a copy.
func (h *home) readBirth(id circle.DeviceID) (noted, original bool) {
	data, born, err := disk.ReadWithBirth(h.Disk, birthFile)
	original = bytes.Equal(data, birthRecord(id, born)) ||
		runtime.GOOS != "linux" && bytes.Equal(data, birthRecord(id, 0)) // Release 0.2.1 read births only on Linux.
	return bytes.HasPrefix(data, id[:]) || err != nil && !errors.Is(err, fs.ErrNotExist), original
}

// isCopy reports whether the device was made in another home, where it may still be running.
func (h *home) isCopy(id circle.DeviceID) bool {
	if noted, original := h.readBirth(id); noted {
		return !original
	}
	return disk.Restored(h.Disk, identity.KeysFile) // Release 0.2.0 wrote no record.
}

// noteBirth writes the record only once, so that a copy stays a copy.
func (h *home) noteBirth(id circle.DeviceID) {
	if noted, _ := h.readBirth(id); noted {
		return
	}
	copied := h.isCopy(id)
	_ = disk.WriteNewborn(h.Disk, birthFile, func(born int64) []byte { // Or the next start does.
		if copied {
			born = ^born
		}
		return birthRecord(id, born)
	})
}
