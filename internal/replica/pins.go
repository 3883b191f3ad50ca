package replica

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"sync"
	"syscall"

	"lockbox/internal/base/disk"
	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/folder"
)

// pinsName is a file of the pinned objects' ids, which say nothing of their names.
const pinsName = "store/pins"

var errNoRoom = fmt.Errorf("this device's disk has no room for it: %w", syscall.ENOSPC)

// Pins is the files and trees that the user wants on this device.
type Pins struct {
	r *Replica
	// saving is held to change objects. It comes before the replica's lock.
	saving  sync.Mutex
	objects map[folder.Object]bool
	// versions has those that lie under a pin, but for the unsorted, which may or may not.
	versions, unsorted causal.Set
}

func (p *Pins) load() error {
	data, err := disk.ReadFile(p.r.cfg.Disk, pinsName)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	p.objects = map[folder.Object]bool{}
	for size := len(folder.Object{}); len(data) >= size; data = data[size:] {
		p.objects[folder.Object(data)] = true
	}
	p.sortAll()
	return err
}

func (p *Pins) sortAll() {
	if p.unsorted = p.r.archive.tree.Shown.Union(p.r.archive.tree.Waiting); len(p.objects) == 0 {
		p.versions, p.unsorted = nil, nil
	}
	p.r.cache.due.within(p.r, Cache, 0)
}

// shown is called with each version that enters the view.
func (p *Pins) shown(v *folder.Version) {
	if len(p.objects) == 0 {
		return
	} else if v.Kind == folder.Dir && v.Moves > 0 {
		p.sortAll()
	}
	p.unsorted.Add(v.Dot)
	p.r.cache.soon()
}

// sort lets go of the lock meanwhile.
func (p *Pins) sort() {
	r, tree := p.r, p.r.archive.tree
	for len(p.unsorted) > 0 {
		for _, d := range p.unsorted.Take(step) {
			v := tree.Get(d)
			if p.unsorted.Remove(d); v == nil || !v.Content.Stored() {
				continue
			}
			pinned := p.covers(v)
			for _, sibling := range append(tree.Siblings(&v.Meta), v) { // A move takes the edit along.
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
	return p.r.archive.live(v.Dot) && p.r.archive.tree.Within(&v.Meta, p.objects)
}

// Pins returns what the device has been told to keep.
func (r *Replica) Pins() *Pins { return &r.pins }

// Set durably says whether a file or tree is to be kept on this device.
func (p *Pins) Set(o folder.Object, pinned bool) error {
	r := p.r
	p.saving.Lock()
	defer p.saving.Unlock()
	objects := map[folder.Object]bool{o: true}
	if maps.Copy(objects, p.objects); !pinned {
		delete(objects, o)
	}
	var data []byte
	for _, o := range slices.SortedFunc(maps.Keys(objects), func(a, b folder.Object) int { return slices.Compare(a[:], b[:]) }) {
		data = append(data, o[:]...)
	}
	if err := r.store.Reserve.ForDeletion(len(data), func() error { return disk.WriteFile(r.cfg.Disk, pinsName, data) }); err != nil {
		return fmt.Errorf("record the pin: %w", err)
	}
	r.mu.Do(func() {
		p.objects = objects
		p.sortAll()
	})
	return nil
}

// Has reports whether an entry is pinned, or lies in a tree that is. Call it
// inside View.
func (p *Pins) Has(e *folder.Entry) bool { return p.r.archive.tree.Within(&e.Meta, p.objects) }

// Await returns once those of some versions that are pinned are durably here.
// If some cannot come, it fails once the rest have.
func (p *Pins) Await(ctx context.Context, dots causal.Set) error {
	r := p.r
	return r.clock.await(ctx, func() (bool, error) {
		if err := r.health.usable(); err != nil || len(p.unsorted) > 0 {
			return false, err
		}
		w := &r.wants
		switch left := dots.Intersect(p.versions).Intersect(r.archive.tree.Shown).Minus(r.book.Content); {
		case len(left) == 0:
			return true, nil
		case r.space.isFull():
			return false, errNoRoom
		case len(left.Intersect(w.coming().Union(r.committer.undurable()).Union(r.cache.parked).Union(r.fence.leaving))) > 0:
		case len(left.Intersect(w.unfit)) == 0 && !w.reconnecting():
			return false, w.whoHas(left[0].First())
		case len(left.Intersect(w.unfit)) > 0 && !r.cache.makingRoom():
			return false, errNoRoom
		}
		return false, nil
	})
}
