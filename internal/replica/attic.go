package replica

import (
	"cmp"
	"errors"
	"path"
	"slices"
	"time"

	"lockbox/internal/base/lane"
	"lockbox/internal/base/lock"
	"lockbox/internal/rules/causal"
	"lockbox/internal/storage/attic"
	"lockbox/internal/storage/store"
)

// A device that joins again, or founds a new circle, starts an empty index and
// leaves its old one as an attic. A thief may have written anything there, so
// none of it is offered as it is. Once the device has caught up, the files that
// only the attic has are saved anew, replacing nothing. Chunks are shared, so no content
// is copied. The attic goes last, once each file that it had whole can be read without it.
//
// attic_read.go says what an attic showed, and package rejoin what of that to save.
type attics struct {
	r    *Replica
	dirs []*atticDir
	// foreign has the directories that this device did not write, or no longer has the keys
	// to. They are left as they are, and so are the chunks.
	foreign []string
	tried   bool // whatever is still there cannot be brought back for now
	// resealed is set once they hold no wrap for another device.
	resealed bool
	resealAt time.Time // after a failure
}

type atticDir struct {
	name string
	// returned says that the files which only it had are back. The directory then stays while
	// the versions in awaited, which are to take the place of others of its files, are coming.
	returned bool
	awaited  causal.Set
}

// An empty file says that an attic is returned.
func returnedName(dir string) string { return path.Join(dir, "returned") }

func (t *attics) home(alone bool) attic.Home {
	r := t.r
	return attic.Home{Disk: r.cfg.Disk, KEM: r.cfg.KEM, Stock: &r.stock, Now: r.cfg.Now().UnixNano(), Alone: alone}
}

func (t *attics) open() error {
	cfg := &t.r.cfg
	if a, x := &t.r.archive, &t.r.record; !x.Sorted && !errors.Is(t.r.health.usable(), ErrRemoved) {
		x.Inherited, x.Sorted = a.log.Frontier.Dots().Union(a.firm.Pending()), true
	}
	names, err := store.IndexDirs(cfg.Disk)
	for _, name := range names {
		if err == nil && name != store.IndexDir(cfg.Tenure) {
			err = t.add(name)
		}
	}
	return err
}

func (t *attics) add(name string) error {
	cfg := &t.r.cfg
	if owned, err := cfg.keys().Owns(cfg.Disk, name); err != nil || !owned {
		if t.foreign = append(t.foreign, name); cfg.Salvage {
			return nil // The rest can still be had.
		}
		return err
	}
	// An index of format 1 that cannot be migrated yet counts as an attic, so that its
	// chunks are kept.
	if name == store.OldIndexDir(cfg.Tenure) {
		if migrated, err := migrateAtOpen(t.r); migrated || err != nil {
			return err
		}
	}
	files, err := cfg.Disk.List(name)
	returned := slices.Contains(files, path.Base(returnedName(name)))
	// The returned ones go last, since the successors that they await may be in another attic.
	at := 0
	for at < len(t.dirs) && (returned || !t.dirs[at].returned) {
		at++
	}
	t.dirs = slices.Insert(t.dirs, at, &atticDir{name: name, returned: returned})
	return err
}

// any reports whether the store has another index, which may need any chunk and any old key.
func (t *attics) any() bool { return len(t.dirs)+len(t.foreign) > 0 }

// unreturned reports whether an earlier tenure still has files to give back.
func (t *attics) unreturned() bool {
	return slices.ContainsFunc(t.dirs, func(d *atticDir) bool { return !d.returned })
}

// returning reports whether they may be about to appear. A full disk can put that off for long.
func (t *attics) returning() bool {
	return t.unreturned() && !t.tried && !t.r.cfg.Salvage && t.r.health.usable() == nil
}

// Returning reports whether an earlier tenure still has files to give back. Call it inside View.
func (r *Replica) Returning() bool { return r.attic.unreturned() }

// stale counts the attics that may have a wrap for another device.
func (t *attics) stale() int {
	if t.resealed && !t.unreturned() {
		return 0
	}
	return len(t.dirs)
}

// bringBack saves anew the files that only the attics have, and deletes the attics that
// are no longer needed. It lets go of the lock meanwhile.
func (t *attics) bringBack() error {
	r := t.r
	if len(t.dirs) == 0 || r.catchUp.behind() || r.catchUp.Partial {
		return nil
	}
	defer func() { t.tried = true }()
	for _, d := range slices.Clone(t.dirs) {
		if t.expects(d.awaited) {
			continue
		} else if err := t.empty(d); err != nil {
			if !errors.Is(err, ErrRemoved) {
				r.health.diskError(err)
			}
			return err
		}
		r.peers.sayHello()
		r.clock.Signal(Membership)
	}
	if len(t.dirs) > 0 {
		r.alarms[Reconcile].Later()
	} else {
		r.collector.Release(1)
	}
	return nil
}

// expects reports whether the content of one of some versions may be about to be here.
func (t *attics) expects(dots causal.Set) bool {
	w := &t.r.wants
	return len(dots) > 0 && !t.r.space.Full() && len(dots.Intersect(w.coming().Union(w.Unchecked))) > 0
}

func (t *attics) empty(d *atticDir) error {
	r := t.r
	var err error
	if d.name == store.OldIndexDir(r.cfg.Tenure) {
		err = migrate(r, func(bool) error { return r.store.Commit(lane.Bulk) })
	} else if err = t.take(d); err != nil || len(d.awaited) > 0 {
		return err
	} else {
		err = lock.Without(&r.mu, func() error { return store.RemoveIndex(r.cfg.Disk, d.name) })
	}
	if err == nil {
		t.dirs = slices.DeleteFunc(t.dirs, func(other *atticDir) bool { return other == d })
	}
	return err
}

// take durably saves what the folder needs of an attic. The first time, it leaves out the files
// whose successors are on their way, and sets awaited.
func (t *attics) take(d *atticDir) error {
	r := t.r
	c, err := t.read(d.name, r.catchUp.alone())
	if c == nil || err != nil {
		return err
	} else if !d.returned {
		if err := t.copy(c); err != nil {
			return err
		}
	}
	risks, awaited := c.Risks()
	if len(d.awaited) > 0 || !t.expects(awaited) {
		awaited, err = nil, c.Secure(risks)
	}
	if err = cmp.Or(err, c.Unread()); err == nil {
		err = lock.Without(&r.mu, func() error {
			if err := errors.Join(r.store.Commit(lane.Bulk), r.saveRecord()); err != nil || len(awaited) == 0 {
				return err
			}
			return store.Touch(r.cfg.Disk, returnedName(d.name))
		})
	}
	if err == nil {
		d.returned, d.awaited = true, awaited
	}
	return err
}

// ShowEarlierTenures has a salvaged replica bring back all that its attics have, without waiting
// to hear what the circle has made of it. Its disk must keep nothing that is written.
func (r *Replica) ShowEarlierTenures() error {
	r.mu.Lock()
	defer r.mu.Unlock()
	for t := &r.attic; len(t.dirs) > 0; t.dirs = t.dirs[1:] {
		c, err := t.read(t.dirs[0].name, true)
		if c != nil && err == nil && !t.dirs[0].returned {
			err = t.copy(c)
		}
		if c != nil && err == nil {
			risks, _ := c.Risks()
			err = c.Secure(risks)
		}
		if err != nil {
			return err
		}
	}
	return r.findContent()
}

// reseal wraps the attics for this device alone, since they may have to wait long for it
// to catch up. No later eviction concerns them. It lets go of the lock meanwhile.
func (t *attics) reseal() (again time.Time) {
	r := t.r
	if t.resealed || len(t.dirs) == 0 || r.cfg.Salvage || r.health.usable() != nil {
		return time.Time{}
	} else if r.cfg.Now().Before(t.resealAt) {
		return t.resealAt
	}
	for _, d := range t.dirs {
		if d.name == store.OldIndexDir(r.cfg.Tenure) {
			continue // It is this tenure's own, and is about to be migrated.
		} else if err := lock.Without(&r.mu, func() error { return r.cfg.keys().Index(r.cfg.Disk, d.name, &r.store.Reserve, &r.moved) }); err != nil {
			r.health.diskError(err)
			t.resealAt = r.cfg.Now().Add(retryTime)
			return t.resealAt
		}
	}
	if t.resealed = true; t.stale() == 0 {
		r.peers.sayHello()
		r.clock.Signal(Membership)
	}
	return time.Time{}
}
