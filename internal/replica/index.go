package replica

import (
	"sync"
	"time"

	"lockbox/internal/base/clock"
	"lockbox/internal/base/table"
)

// The index is written out once it has maxUnsaved bytes in memory, and otherwise
// snapshotDelay after a change.
const maxUnsaved, snapshotDelay = 4 << 20, 15 * time.Second

// index says when the index is to be written out, and how far the one on the disk goes. All parts
// tell it of their changes, and so it knows none of them: snapshot.go does the writing.
type index struct {
	rows  *table.Table
	alarm *clock.Alarm
	// position is the first segment that the next run would replay.
	position uint32
	// unstored is set if the tree has versions that are in no segment, and so must
	// not be saved.
	unstored bool
	// writing is held while the rows are frozen and written out. It is taken before the lock.
	writing sync.Mutex
}

// touch is called after any change that the next run should know of.
func (x *index) touch() {
	if x.rows.Unsaved() > maxUnsaved {
		x.alarm.Soon()
	} else if x.alarm.At.IsZero() {
		x.alarm.Within(snapshotDelay)
	}
}

// soon is for when the last snapshot has become misleading.
func (x *index) soon() { x.alarm.Within(time.Second / 4) }

// throttle holds up bulk work that has got far ahead of a long write of the index,
// and so bounds its memory. It is called without the lock.
func (x *index) throttle() {
	if x.rows.Unsaved() > 5*maxUnsaved {
		x.writing.Lock()
		defer x.writing.Unlock()
	}
}
