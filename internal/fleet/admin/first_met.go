package admin

import (
	"crypto/rand"
	"strconv"
	"time"

	"lockbox/internal/base/disk"
)

// firstMetFile is in the home that founded the organisation. It is empty until that reaches a hub, and then has the time.
// Admins who are added after that get a copy.
const firstMetFile = "first-met"

func (h home) noteMeeting() {
	if data, err := disk.ReadFile(h.dir, firstMetFile); err == nil && len(data) == 0 {
		h.saveFirstMet(time.Now().Unix())
	}
}

func (h home) saveFirstMet(unix int64) {
	// Without the time, a first start counts as a loss.
	_ = disk.WriteFileVia(h.dir, rand.Text(), firstMetFile, strconv.AppendInt(nil, unix, 10))
}

func (h home) firstMet() int64 {
	data, _ := disk.ReadFile(h.dir, firstMetFile)
	unix, _ := strconv.ParseInt(string(data), 10, 64) // Zero excuses nothing.
	return unix
}
