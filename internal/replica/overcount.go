package replica

import (
	"path"
	"slices"

	"lockbox/internal/base/disk"
	"lockbox/internal/rules/causal"
	"lockbox/internal/storage/store"
)

// overcount keeps the next run from counting copies that members have said are gone. Only the
// index has their reports, and a kill or a full disk can keep that from being saved. So an empty
// file, which needs no room, says meanwhile that the saved reports are not to be believed.
type overcount struct {
	r *Replica
	// gone has the versions of which the saved index may count a copy too many, and since
	// those of them that went after it was last frozen.
	gone, since causal.Set
	// misleading is set if some of those have fewer than two.
	misleading bool
	// noted is set while the disk may have the file. index.writing guards it.
	noted bool
}

func (o *overcount) name() string { return path.Join(store.IndexDir(o.r.cfg.Tenure), "overcount") }

// review is called when members have taken back some copies, have said all that they hold, or are fewer.
func (o *overcount) review(gone causal.Set) {
	r, was := o.r, o.misleading
	o.gone.AddAll(gone)
	o.since.AddAll(gone)
	if o.misleading = len(r.book.Thin(o.gone.Intersect(r.archive.tree.Shown))) > 0; o.misleading && !was {
		r.index.soon()
	}
	if o.misleading != was {
		r.cfg.Wake(Snapshot)
	}
}

// save writes or removes the file, as is due. It is called without the lock.
func (o *overcount) save() (err error) {
	r := o.r
	r.index.writing.Lock()
	defer r.index.writing.Unlock()
	var due bool
	if r.mu.Do(func() { due = o.misleading }); due == o.noted || r.cfg.Salvage {
		return nil
	} else if due {
		err = r.store.Reserve.ForDeletion(0, func() error { return store.Touch(r.cfg.Disk, o.name()) })
	} else {
		err = disk.Remove(r.cfg.Disk, o.name())
	}
	if err == nil {
		o.noted = due
	}
	return err
}

// frozen is called as the index is, and what it returns once that has been saved. Both need the lock.
func (o *overcount) frozen() (saved func()) {
	o.since = nil
	return func() {
		o.gone = nil
		o.review(slices.Clone(o.since))
	}
}

// load is called once the saved reports have been read.
func (o *overcount) load() (err error) {
	r := o.r
	if o.noted, err = exists(r.cfg.Disk, o.name()); o.noted {
		for _, p := range r.book.Peers {
			o.gone.AddAll(p.Content)
			p.Content = nil
		}
		o.misleading = true
		r.index.soon()
	}
	return err
}
