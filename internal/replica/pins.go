package replica

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"syscall"

	"lockbox/internal/rules/cache"
	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/folder"
	"lockbox/internal/storage/sidecar"
)

var errNoRoom = fmt.Errorf("this device's disk has no room for it: %w", syscall.ENOSPC)

// Pins is the files and trees that the user wants on this device.
type Pins struct {
	r *Replica
	// saving is held to write list. It comes before the replica's lock.
	saving sync.Mutex
	list   cache.Pins
	// objects and names are list's index.
	objects map[folder.Object]bool
	names   map[string]bool
	// moved is set if list may lag behind the folder, and unsaved if the disk lags behind list.
	moved, unsaved bool
	// lost is set from finding the stored list damaged until it is next written.
	lost bool
	// kept has the files that Keep was last given.
	kept map[folder.Object]bool
	// versions has those that lie under a pin, but for the unsorted, which may or may not.
	versions, unsorted causal.Set
}

func (p *Pins) load() error {
	list, stale, err := sidecar.ReadPins(p.r.cfg.Disk, p.r.cfg.KEM)
	if p.lost = errors.Is(err, sidecar.ErrPinsUnreadable); p.lost {
		return nil
	}
	p.adopt(list)
	p.moved, p.unsaved = len(list) > 0, stale
	return err
}

func (p *Pins) adopt(list cache.Pins) {
	p.list = list
	p.objects, p.names = list.Index()
	p.sortAll()
}

// sorting reports whether versions may be out of date.
func (p *Pins) sorting() bool { return len(p.unsorted) > 0 || p.moved }

func (p *Pins) sortAll() {
	if p.unsorted = p.r.archive.tree.Shown.Union(p.r.archive.tree.Waiting); len(p.objects)+len(p.kept) == 0 {
		p.versions, p.unsorted = nil, nil
	}
	p.r.cache.due.within(p.r, Cache, 0)
}

// changed is called with each version that enters the view, or leaves it.
func (p *Pins) changed(v *folder.Version) {
	if len(p.list) == 0 && !p.kept[v.Object()] {
		return
	} else if v.Kind == folder.Dir && v.Moves > 0 {
		p.sortAll()
	}
	p.moved = p.moved || p.objects[v.Object()] || p.names[v.Name] ||
		slices.ContainsFunc(v.Names(), func(l folder.Link) bool { return p.names[l.Name] })
	p.unsorted.Add(v.Dot)
	p.r.cache.soon()
}

// follow brings the list up to date with the folder. It lets go of the lock meanwhile.
func (p *Pins) follow() {
	r := p.r
	if p.moved {
		p.moved = false
		if next, changed := p.list.Follow(r.archive.tree); changed {
			p.adopt(next)
			p.unsaved = true
		}
	}
	if p.unsaved {
		// If the disk refuses, the list that it has still leads to the same files.
		_ = unlocked(r, func() error { return p.change(func(list cache.Pins) cache.Pins { return list }) })
	}
}

// sort lets go of the lock meanwhile.
func (p *Pins) sort() {
	r, tree := p.r, p.r.archive.tree
	p.follow()
	for len(p.unsorted) > 0 {
		for _, d := range p.unsorted.Take(step) {
			v := tree.Get(d)
			if p.unsorted.Remove(d); v == nil || !v.Content.Stored() {
				continue
			}
			file := tree.Siblings(&v.Meta) // A move takes the edit along.
			if r.archive.live(d) {
				file = append(file, v)
			}
			pinned := len(file) > 0 && p.covers(file[len(file)-1])
			for _, sibling := range file {
				if pinned {
					p.versions.Add(sibling.Dot)
				} else {
					p.versions.Remove(sibling.Dot)
				}
			}
		}
		r.mu.Yield()
	}
	p.versions = p.versions.Intersect(tree.Shown.Union(tree.Waiting))
}

func (p *Pins) covers(v *folder.Version) bool {
	return p.r.archive.live(v.Dot) && (p.kept[v.Object()] || p.r.archive.tree.Within(&v.Meta, p.objects))
}

// Pins returns what the device has been told to keep.
func (r *Replica) Pins() *Pins { return &r.pins }

// Keep has a cache hold some files that the device itself needs, in place of those of
// the last call. That is not stored, and Has does not count it as a pin.
func (p *Pins) Keep(files []folder.FileID) {
	r := p.r
	r.mu.Lock()
	defer r.mu.Unlock()
	before := p.kept
	p.kept = map[folder.Object]bool{}
	for _, id := range files {
		p.kept[id] = true
	}
	for _, these := range [...]map[folder.Object]bool{before, p.kept} {
		for id := range these {
			if before[id] != p.kept[id] {
				for _, v := range r.archive.tree.Siblings(&folder.Meta{File: id}) {
					p.unsorted.Add(v.Dot)
				}
			}
		}
	}
	r.cache.soon()
}

// Add durably has the file or tree at a clean path kept on this device.
func (p *Pins) Add(path string, o folder.Object) error {
	return p.change(func(list cache.Pins) cache.Pins { return list.With(path, o) })
}

// Remove undoes Add, and reports whether there was anything to undo. o is what stands
// at the path, or nil.
func (p *Pins) Remove(path string, o *folder.Object) (found bool, err error) {
	err = p.change(func(list cache.Pins) cache.Pins {
		list, found = list.Without(path, o)
		return list
	})
	return found, err
}

// change stores an edit of the list, and then adopts it. It is called without the lock.
func (p *Pins) change(edit func(cache.Pins) cache.Pins) error {
	r := p.r
	p.saving.Lock()
	defer p.saving.Unlock()
	var before, list cache.Pins
	r.mu.Do(func() { before, list, p.unsaved = p.list, edit(p.list), false })
	sealed, err := sidecar.SealPins(list, r.cfg.KEM[0], r.cfg.Rand)
	if err == nil {
		err = r.store.Reserve.ForDeletion(len(sealed), func() error { return sidecar.WritePins(r.cfg.Disk, sealed) })
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if err != nil {
		p.unsaved = true
		return fmt.Errorf("record the pin: %w", err)
	} else if p.lost = false; !slices.EqualFunc(before, list, slices.Equal) {
		p.adopt(list)
		p.moved = len(list) > 0
	}
	return nil
}

// Has reports whether an entry is pinned, or lies in a tree that is. Call it
// inside View.
func (p *Pins) Has(e *folder.Entry) bool { return p.r.archive.tree.Within(&e.Meta, p.objects) }

// Awaiting returns the directories under which some file that may be pinned is not here.
func (p *Pins) Awaiting() map[folder.DirID]bool {
	r, dirs := p.r, map[folder.DirID]bool{}
	r.mu.Lock()
	defer r.mu.Unlock()
	absent := r.archive.tree.Files.Minus(r.book.Content).Minus(r.committer.undurable())
	if !p.moved {
		absent = absent.Intersect(p.versions.Union(p.unsorted))
	}
	for v := range r.each(absent) {
		r.archive.tree.MarkAbove(v, dirs)
	}
	return dirs
}

// Await returns once those of some versions that are pinned are durably here.
// If some cannot come, it fails once the rest have.
func (p *Pins) Await(ctx context.Context, dots causal.Set) error {
	r := p.r
	return r.clock.await(ctx, func() (bool, error) {
		if err := r.health.usable(); err != nil || p.sorting() {
			return false, err
		}
		w := &r.wants
		switch left := dots.Intersect(p.versions).Intersect(r.archive.tree.Shown).Minus(r.book.Content); {
		case len(left) == 0:
			return true, nil
		case r.space.isFull():
			return false, errNoRoom
		case len(left.Intersect(w.coming().Union(r.committer.undurable()).Union(r.cache.parked).Union(r.fence.Leaving()))) > 0:
		case len(left.Intersect(w.unfit)) == 0 && !w.reconnecting():
			return false, w.whoHas(left[0].First())
		case len(left.Intersect(w.unfit)) > 0 && !r.cache.makingRoom():
			return false, errNoRoom
		}
		return false, nil
	})
}
