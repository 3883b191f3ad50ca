// Package pins keeps the files and trees that the user wants on this device. It stores the
// list, has it follow the folder as things move, and knows which versions lie under it.
package pins

import (
	"crypto/hpke"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"

	"lockbox/internal/base/disk"
	"lockbox/internal/base/lock"
	"lockbox/internal/rules/cache"
	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/folder"
	"lockbox/internal/storage/sidecar"
	"lockbox/internal/storage/store"
)

// step is how many versions are sorted in one hold of the lock.
const step = 128

// Config is all that a Keeper takes.
type Config struct {
	// Lock guards Tree and the Keeper.
	Lock    *lock.Mutex
	Tree    *folder.Tree
	Disk    disk.FS
	Reserve *store.Reserve
	// KEM has the device's keys, newest first.
	KEM  []hpke.PrivateKey
	Rand io.Reader
	// Unsorted asks for a call of Sort, and says whether all versions are concerned. It is
	// called with the lock.
	Unsorted func(all bool)
}

// A Keeper has no pins until Open. Add, Remove and Keep take the lock, and the other methods
// are called with it.
type Keeper struct {
	cfg Config
	// saving is held to write list. It comes before cfg.Lock.
	saving sync.Mutex
	list   cache.Pins
	// objects and names are list's index.
	objects map[folder.Object]bool
	names   map[string]bool
	// moved is set if list may lag behind the folder, and unsaved if the disk lags behind list.
	moved, unsaved bool
	lost           bool
	// successors has what some of the objects have become, in a move that has given them other ids.
	successors map[folder.Object][]folder.Object
	// kept has the files that Keep was last given.
	kept map[folder.Object]bool
	// versions has those that lie under a pin, but for the unsorted, which may or may not.
	versions, unsorted causal.Set
}

// Open reads the stored list. A damaged one counts as empty: see Lost.
func (p *Keeper) Open(cfg Config) error {
	p.cfg = cfg
	list, stale, err := sidecar.ReadPins(p.cfg.Disk, p.cfg.KEM)
	if p.lost = errors.Is(err, sidecar.ErrPinsUnreadable); p.lost {
		return nil
	}
	p.adopt(list)
	p.moved, p.unsaved = len(list) > 0, stale
	return err
}

func (p *Keeper) adopt(list cache.Pins) {
	p.list = list
	p.objects, p.names = list.Index()
	p.successors = map[folder.Object][]folder.Object{} // The sort finds them again.
	p.sortAll()
}

// Sorting reports whether versions may be out of date.
func (p *Keeper) Sorting() bool { return len(p.unsorted) > 0 || p.moved }

func (p *Keeper) sortAll() {
	if p.unsorted = p.cfg.Tree.Shown.Union(p.cfg.Tree.Waiting); len(p.objects)+len(p.kept) == 0 {
		p.versions, p.unsorted = nil, nil
	}
	p.cfg.Unsorted(true)
}

// Changed is called with each version that enters the view or leaves it, and may be with one that waits.
func (p *Keeper) Changed(v *folder.Version) {
	if len(p.list) == 0 && !p.kept[v.Object()] {
		return
	} else if v.Kind == folder.Dir && v.Moves > 0 {
		p.sortAll()
	}
	p.moved = p.moved || len(p.successors) > 0 || slices.ContainsFunc(v.Former(), func(o folder.Object) bool { return p.objects[o] }) ||
		p.objects[v.Object()] || p.names[v.Name] ||
		slices.ContainsFunc(v.Names(), func(l folder.Link) bool { return p.names[l.Name] })
	p.unsorted.Add(v.Dot)
	p.cfg.Unsorted(false)
}

// follow brings the list up to date with the folder. It lets go of the lock meanwhile.
func (p *Keeper) follow() {
	if p.moved {
		p.moved = false
		if next, changed := p.list.Follow(withSuccessors{p.cfg.Tree, p.successors}); changed {
			p.adopt(next)
			p.unsaved = true
		}
	}
	if p.unsaved {
		// If the disk refuses, the list that it has still leads to the same files.
		_ = lock.Without(p.cfg.Lock, func() error { return p.change(func(list cache.Pins) cache.Pins { return list }) })
	}
}

// withSuccessors is a folder in which an object that has gone was last where its successor is.
type withSuccessors struct {
	*folder.Tree
	successors map[folder.Object][]folder.Object
}

func (f withSuccessors) LastPathOf(o folder.Object) (string, bool) {
	for _, next := range f.successors[o] {
		if path, ok := f.PathOf(next); ok {
			return path, true
		}
	}
	return f.Tree.LastPathOf(o)
}

// noteSuccessor reports whether v, which may be nil, is of one that was not known.
func (p *Keeper) noteSuccessor(v *folder.Version) (isNew bool) {
	if v == nil {
		return false
	}
	for _, o := range v.Former() {
		if p.objects[o] && !slices.Contains(p.successors[o], v.Object()) {
			p.successors[o], p.moved, isNew = append(p.successors[o], v.Object()), true, true
		}
	}
	return isNew
}

// Sort brings Versions up to date. It lets go of the lock meanwhile.
func (p *Keeper) Sort() {
	for again := true; again; again = p.sort() {
		p.follow()
	}
}

// sort reports whether it has found a successor.
func (p *Keeper) sort() (found bool) {
	tree := p.cfg.Tree
	for len(p.unsorted) > 0 {
		for _, d := range p.unsorted.Take(step) {
			v := tree.Get(d)
			found = p.noteSuccessor(v) || found
			if p.unsorted.Remove(d); v == nil || !v.Content.Stored() {
				continue
			}
			file := tree.Siblings(&v.Meta) // A move takes the edit along.
			if p.live(d) {
				file = append(file, v)
			}
			pinned := len(file) > 0 && p.Covers(file[len(file)-1])
			for _, sibling := range file {
				if pinned {
					p.versions.Add(sibling.Dot)
				} else {
					p.versions.Remove(sibling.Dot)
				}
			}
		}
		p.cfg.Lock.Yield()
	}
	p.versions = p.versions.Intersect(tree.Shown.Union(tree.Waiting))
	return found
}

// Covers reports whether a version is current, and is pinned or kept. It needs no Sort.
func (p *Keeper) Covers(v *folder.Version) bool {
	return len(p.objects)+len(p.kept) > 0 && p.live(v.Dot) && (p.kept[v.Object()] || p.cfg.Tree.Within(&v.Meta, p.objects))
}

// Keep has a cache hold some files that the device itself needs, in place of those of
// the last call. That is not stored, and Has does not count it as a pin.
func (p *Keeper) Keep(files []folder.FileID) {
	p.cfg.Lock.Lock()
	defer p.cfg.Lock.Unlock()
	before := p.kept
	p.kept = map[folder.Object]bool{}
	for _, id := range files {
		p.kept[id] = true
	}
	for _, these := range [...]map[folder.Object]bool{before, p.kept} {
		for id := range these {
			if before[id] != p.kept[id] {
				for _, v := range p.cfg.Tree.Siblings(&folder.Meta{File: id}) {
					p.unsorted.Add(v.Dot)
				}
			}
		}
	}
	p.cfg.Unsorted(false)
}

// Add durably has the file or tree at a clean path kept on this device.
func (p *Keeper) Add(path string, o folder.Object) error {
	return p.change(func(list cache.Pins) cache.Pins { return list.With(path, o) })
}

// Remove undoes Add, and reports whether there was anything to undo. o is what stands
// at the path, or nil.
func (p *Keeper) Remove(path string, o *folder.Object) (found bool, err error) {
	err = p.change(func(list cache.Pins) cache.Pins {
		list, found = list.Without(path, o)
		return list
	})
	return found, err
}

// change stores an edit of the list, and then adopts it. It is called without the lock.
func (p *Keeper) change(edit func(cache.Pins) cache.Pins) error {
	p.saving.Lock()
	defer p.saving.Unlock()
	var before, list cache.Pins
	p.cfg.Lock.Do(func() { before, list, p.unsaved = p.list, edit(p.list), false })
	sealed, err := sidecar.SealPins(list, p.cfg.KEM[0], p.cfg.Rand)
	if err == nil {
		err = p.cfg.Reserve.ForDeletion(len(sealed), func() error { return sidecar.WritePins(p.cfg.Disk, sealed) })
	}
	p.cfg.Lock.Lock()
	defer p.cfg.Lock.Unlock()
	if err != nil {
		p.unsaved = true
		return fmt.Errorf("record the pin: %w", err)
	} else if p.lost = false; !slices.EqualFunc(before, list, slices.Equal) {
		p.adopt(list)
		p.moved = len(list) > 0
	}
	return nil
}

// Mend reads the stored list from the medium, writes it again if it is damaged, and reports whether it was.
// One that is Lost stays so, since there is nothing to write. It is called without the lock.
func (p *Keeper) Mend() (damaged bool, err error) {
	p.saving.Lock()
	stored, err := sidecar.CheckPins(p.cfg.Disk, p.cfg.KEM)
	unreadable := errors.Is(err, sidecar.ErrPinsUnreadable)
	p.cfg.Lock.Do(func() { damaged = !p.lost && (unreadable || err == nil && !stored && p.Any()) })
	if p.saving.Unlock(); damaged {
		return true, p.change(func(list cache.Pins) cache.Pins { return list })
	} else if err != nil && !unreadable {
		return false, fmt.Errorf("check the pins: %w", err)
	}
	return false, nil
}

// Has reports whether an entry is pinned, or lies in a tree that is. Call it
// with the lock.
func (p *Keeper) Has(e *folder.Entry) bool { return p.cfg.Tree.Within(&e.Meta, p.objects) }

// HasDir is Has for a directory.
func (p *Keeper) HasDir(id folder.DirID) bool {
	return p.cfg.Tree.Within(&folder.Meta{Kind: folder.Dir, Dir: id}, p.objects)
}

// Paths returns the names that the pins hold, whether or not anything stands there.
func (p *Keeper) Paths() (paths []string) {
	for _, h := range slices.Concat(p.list...) {
		if h.Path != "" {
			paths = append(paths, h.Path)
		}
	}
	return paths
}

// MayCover returns those of some versions that are covered, or have yet to be sorted.
func (p *Keeper) MayCover(among causal.Set) causal.Set {
	if p.moved {
		return among
	}
	return among.Intersect(p.versions.Union(p.unsorted))
}

func (p *Keeper) live(d causal.Dot) bool { return p.cfg.Tree.Shown.Has(d) || p.cfg.Tree.Waiting.Has(d) }

// Versions returns those that were covered when they were last sorted. Callers must not change the set.
func (p *Keeper) Versions() causal.Set { return p.versions }

// Claim is Covers, and adds a covered version to Versions at once.
func (p *Keeper) Claim(v *folder.Version) bool {
	covered := p.Covers(v)
	if covered {
		p.versions.Add(v.Dot)
	}
	return covered
}

// Any reports whether the user has pinned anything.
func (p *Keeper) Any() bool { return len(p.list) > 0 }

// Lost reports whether the stored list was found damaged, and has not been written since.
func (p *Keeper) Lost() bool { return p.lost }
