package ignored

import (
	"bytes"
	"cmp"
	"context"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"lockbox/internal/base/pace"
	"lockbox/internal/rules/folder"
)

// mirrorAttr is the extended attribute in which a mirror names its directory.
const mirrorAttr = "lockbox.mirror"

func mirrored(e *Entry) (id folder.DirID, ok bool) {
	return id, e.IsDir() && copy(id[:], e.Xattrs()[mirrorAttr]) == len(id)
}

// IsMirror reports whether a private directory only stands for a shared one.
func IsMirror(e *Entry) bool {
	_, ok := mirrored(e)
	return ok
}

// A slot is a name in a directory, or with no name the directory itself.
type slot struct {
	dir  folder.DirID
	name string
}

func (a slot) compare(b slot) int {
	return cmp.Or(bytes.Compare(a.dir[:], b.dir[:]), strings.Compare(a.name, b.name))
}

// mirrors keeps the private side in step with the shared one. The private side has a
// mirror of each shared directory above its files, and these hold:
//
//   - a mirror is where its directory is, and goes with it if it holds nothing but litter;
//   - a private directory at the path of a shared one is its mirror;
//   - nothing else is at the path of a shared entry.
//
// A mirror whose directory has been deleted is an orphan, and shows in its place.
// Changes are noted under the replicas' locks, and catchUp then aligns those slots.
type mirrors struct {
	sides               *sides
	sweeper             *sweeper
	gather              func(changed string) // see strays
	wake                chan struct{}
	pending, hasOrphans atomic.Bool
	// aligning says that what was pending is still being worked on.
	aligning atomic.Bool
	failed   atomic.Bool // Some slot could not be aligned.

	notes   sync.Mutex
	slots   map[slot]struct{}
	mirrors map[folder.DirID]folder.DirID // by the directory that each mirrors
	shown   map[folder.DirID]folder.DirID // the reverse

	// orphans has the ids under which each one's directory may come back, anywhere.
	// Only catchUp uses it.
	orphans map[slot][2]folder.DirID
}

const (
	// maxSlots is where going through everything takes the place of a list.
	maxSlots   = 1 << 14
	retryDelay = 15 * time.Second
)

func newMirrors(s *sides, w *sweeper, gather func(string)) *mirrors {
	return &mirrors{
		sides: s, sweeper: w, gather: gather, wake: make(chan struct{}, 1), orphans: map[slot][2]folder.DirID{},
		mirrors: map[folder.DirID]folder.DirID{}, shown: map[folder.DirID]folder.DirID{},
	}
}

func (m *mirrors) link(dir, mirror folder.DirID) {
	m.notes.Lock()
	defer m.notes.Unlock()
	m.mirrors[dir], m.shown[mirror] = mirror, dir
}

// other returns the other half of a directory and its mirror.
func (m *mirrors) other(dir folder.DirID, on Side) (other folder.DirID, ok bool) {
	m.notes.Lock()
	defer m.notes.Unlock()
	if other, ok = m.mirrors[dir]; on == Private {
		other, ok = m.shown[dir]
	}
	return other, ok || dir == folder.DirID{}
}

// note has a private slot aligned before the next call on the folder is answered.
func (m *mirrors) note(at slot) {
	m.notes.Lock()
	defer m.notes.Unlock()
	if m.slots == nil {
		m.slots = map[slot]struct{}{}
	} else if len(m.slots) >= maxSlots {
		clear(m.slots)
		at = slot{}
	}
	m.slots[at] = struct{}{}
	m.pending.Store(true)
}

// noteOrphans is called when the shared side has forgotten some directories, which can then never come back.
func (m *mirrors) noteOrphans() {
	if m.hasOrphans.Load() {
		m.note(slot{})
	}
}

func (m *mirrors) sharedChanged(dir folder.DirID, name string) {
	if mirror, ok := m.other(dir, Shared); ok {
		m.note(slot{mirror, name})
		pace.Poke(m.wake)
	} else if m.hasOrphans.Load() {
		m.pending.Store(true)
		pace.Poke(m.wake)
	}
}

// privateChanged covers a change of the shared side that came just before a private entry was made.
func (m *mirrors) privateChanged(dir folder.DirID, name string) {
	if _, ok := m.other(dir, Private); ok {
		m.note(slot{dir, name})
	}
}

// await returns true once there may be something to align, and false once ctx has ended.
func (m *mirrors) await(ctx context.Context) bool {
	var retry <-chan time.Time
	if m.failed.Load() {
		retry = time.After(retryDelay)
	}
	select {
	case <-ctx.Done():
		return false
	case <-m.wake:
	case <-retry:
		m.failed.Store(false)
		m.note(slot{})
	}
	return true
}

// catchUp aligns what has been noted. No other call on the folder may be under way.
func (m *mirrors) catchUp() {
	m.aligning.Store(true)
	defer m.aligning.Store(false)
	m.notes.Lock()
	slots := m.slots
	m.slots = nil
	m.pending.Store(false)
	m.notes.Unlock()
	defer func() { m.hasOrphans.Store(len(m.orphans) > 0) }()
	for _, at := range slices.SortedFunc(slices.Values(slices.AppendSeq(m.revived(), maps.Keys(slots))), slot.compare) {
		m.check(m.align(at))
	}
	for _, dir := range m.strays() {
		m.check(m.release(dir))
	}
}

func (m *mirrors) check(err error) {
	if err != nil && !m.failed.Swap(true) {
		pace.Poke(m.wake)
	}
}

// strays forgets, and returns the paths of, the orphans whose directories were moved before
// they were deleted. The outermost come first.
func (m *mirrors) strays() (dirs []string) {
	if len(m.orphans) > 0 {
		_ = m.sides.view(func(t trees) error { // A device that has stopped has nothing to align.
			for at, ids := range m.orphans {
				ours, _, _ := t.private.DirPath(ids[1])
				elsewhere := func(id folder.DirID) bool {
					theirs, shown, known := t.shared.DirPath(id)
					return known && !shown && theirs != ours
				}
				if slices.ContainsFunc(ids[:], elsewhere) && m.sides.shared.Doubt(nil) == nil {
					dirs = append(dirs, ours)
					delete(m.orphans, at)
				}
			}
			return nil
		})
	}
	slices.Sort(dirs)
	return dirs
}

// revived returns the orphans whose directories are back.
func (m *mirrors) revived() (slots []slot) {
	if len(m.orphans) > 0 {
		_ = m.sides.shared.View(func(t *folder.Tree) { // A device that has stopped has nothing to align.
			for at, ids := range m.orphans {
				if t.Lists(ids[0]) || t.Lists(ids[1]) {
					slots = append(slots, at)
				}
			}
		})
	}
	return slots
}
