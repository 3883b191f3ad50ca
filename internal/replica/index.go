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

// After a snapshot the disk is left alone for restFactor times as long as that took, up to longestRest.
const restFactor, longestRest = 8, 2 * time.Minute

// index says when the index is to be written out, and how far the one on the disk goes. All parts
// tell it of their changes, and so it knows none of them: snapshot.go does the writing.
type index struct {
	rows  *table.Table
	alarm *clock.Alarm
	// restUntil holds back every snapshot but one that frees memory.
	restUntil time.Time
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
		x.within(snapshotDelay)
	}
}

// soon is for when the last snapshot has become misleading.
func (x *index) soon() { x.within(time.Second / 4) }

// shortly is for news of a member, which the next run can learn again. A meeting brings it in several pieces.
func (x *index) shortly() { x.within(2 * time.Second) }

func (x *index) within(delay time.Duration) {
	x.alarm.Within(max(delay, x.restUntil.Sub(x.alarm.Now())))
}

// rest is called after work that has waited for the disk as often as a snapshot does. Where that is slow,
// snapshots would follow one another without a break, and evictions and saves would queue behind them.
func (x *index) rest(began time.Time) {
	now := x.alarm.Now()
	x.restUntil = now.Add(min(restFactor*now.Sub(began), longestRest))
	if at := x.alarm.At; !at.IsZero() && at.Before(x.restUntil) && x.rows.Unsaved() <= maxUnsaved {
		x.alarm.At = x.restUntil
	}
}

// throttle holds up bulk work that has got far ahead of a long write of the index,
// and so bounds its memory. It is called without the lock.
func (x *index) throttle() {
	if x.rows.Unsaved() > 5*maxUnsaved {
		x.writing.Lock()
		defer x.writing.Unlock()
	}
}
