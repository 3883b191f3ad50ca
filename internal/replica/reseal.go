package replica

import (
	"time"

	"lockbox/internal/storage/store"
)

// reseal wraps the attics for this device alone, since they may have to wait long for it
// to catch up. No later eviction concerns them. It lets go of the lock meanwhile.
func (t *attic) reseal() (again time.Time) {
	r := t.r
	if t.resealed || len(t.dirs) == 0 || r.cfg.Salvage || r.health.usable() != nil {
		return time.Time{}
	} else if r.cfg.Now().Before(t.resealAt) {
		return t.resealAt
	}
	for _, dir := range t.dirs {
		if dir == store.OldIndexDir(r.cfg.Tenure) {
			continue // It is this tenure's own, and is about to be migrated.
		} else if err := unlocked(r, func() error { return r.cfg.keys().Index(r.cfg.Disk, dir, &r.store.Reserve, &r.moved) }); err != nil {
			r.health.diskError(err)
			t.resealAt = r.cfg.Now().Add(retryTime)
			return t.resealAt
		}
	}
	t.resealed = true
	return time.Time{}
}
