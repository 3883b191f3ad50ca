package mount

import "slices"

// While a program here is at work in a unit, other devices' changes to that wait. It is at work while
// it has a file there open for writing, or has made one of the unit's locks and not yet removed it.

// A unitLock is a lock that a program has made, and what ends its hold.
type unitLock struct {
	path  string
	by    life
	letGo func()
}

// holdUnit is called when f comes to be held.
func (f *openFile) holdUnit() {
	if f.letUnitGo == nil {
		f.letUnitGo = f.node.parent.dir.view.HoldUnit()
	}
}

// releaseUnit is called when f is no longer held.
func (f *openFile) releaseUnit() {
	if f.letUnitGo != nil {
		f.letUnitGo()
		f.letUnitGo = nil
	}
}

// noteLock is called when a program has given something a name.
func (t *table) noteLock(by life, at spot) {
	view := at.parent.dir.view
	if use, _ := view.Use(at.name); !use.Lock {
		return
	}
	if letGo := view.HoldUnit(); letGo != nil {
		t.locks = append(t.locks, unitLock{at.parent.path() + "/" + at.name, by, letGo})
		t.wake()
	}
}

// noteUnlock is called when a program has taken a name away.
func (t *table) noteUnlock(at spot) {
	if len(t.locks) > 0 {
		path := at.parent.path() + "/" + at.name
		t.dropLocks(func(l unitLock) bool { return l.path == path })
	}
}

// dropStaleLocks ends the holds of locks whose programs have ended, or that have gone some other way.
func (t *table) dropStaleLocks() {
	t.dropLocks(func(l unitLock) bool {
		_, err := t.folder.Stat(t.ctx, l.path)
		return err != nil || l.by != 0 && (program{l.by}).exited()
	})
}

func (t *table) dropLocks(gone func(unitLock) bool) {
	t.locks = slices.DeleteFunc(t.locks, func(l unitLock) bool {
		if !gone(l) {
			return false
		}
		l.letGo()
		return true
	})
}

// owned reports whether a unit's program owns a name, and so means to replace whatever has it.
func (at spot) owned() bool {
	use, _ := at.parent.dir.view.Use(at.name)
	return use.Owned
}
