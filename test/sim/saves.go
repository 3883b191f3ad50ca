package sim

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"lockbox/internal/base/lane"
	"lockbox/internal/replica"
	"lockbox/internal/rules/content"
	"lockbox/internal/rules/folder"
)

// secret is in every name and every content, and must never be seen in the clear.
const secret = "TOPSECRET"

// The operations that the checks tell apart.
const (
	renames  = "rename"
	links    = "link"
	restores = "restore"
	undoes   = "undo"
)

// path draws from few enough names that devices often collide.
func (w *world) path() string {
	return pick(w, []string{"", "", secret + "-a/", secret + "-b/", secret + "-a/" + secret + "-c/"}) + fmt.Sprint(secret, w.rng.IntN(3))
}

// newPath is as often a name that no file has had.
func (w *world) newPath() string {
	if w.oneIn(2) {
		return w.path()
	}
	return fmt.Sprint(secret, "-new", w.ledger.tick())
}

// onWriter runs a call on a device that thinks itself a member, thief or not.
func (w *world) onWriter(call func(*process)) {
	inUse := func(d *device) bool { return d.working() && (w.writers == nil || slices.Contains(w.writers, d)) }
	if d := w.any(inUse); d != nil {
		p := d.proc
		p.do(0, 0, func() { call(p) })
	}
}

// list returns all that is under a directory, parents first.
func list(t *folder.Tree, dir string) (entries []folder.Entry) {
	children, _ := t.List(dir) // a file has none
	for _, e := range children {
		if entries = append(entries, e); e.IsDir() {
			entries = append(entries, list(t, e.Path)...)
		}
	}
	return entries
}

func files(entries []folder.Entry) []folder.Entry {
	return slices.DeleteFunc(entries, func(e folder.Entry) bool { return e.IsDir() })
}

// fileAt returns the file at a path, if there is one.
func fileAt(t *folder.Tree, path string) []folder.Entry {
	if e, err := t.Lookup(path); err == nil && !e.IsDir() {
		return []folder.Entry{e}
	}
	return nil
}

func (w *world) put() {
	w.onWriter(func(p *process) {
		path := w.path()
		if e, ok := p.pickFile(); ok && w.oneIn(2) {
			path = e.Path
		}
		p.put(lane.Urgent, path, nil)
	})
}

// putTwice saves one path on two devices at once.
func (w *world) putTwice() {
	path := w.path()
	for range 2 {
		w.onWriter(func(p *process) { p.put(lane.Urgent, path, nil) })
	}
}

// putStale saves over a version that was opened a while ago.
func (w *world) putStale() {
	w.onWriter(func(p *process) {
		if base := pick(w, p.opened); base.Path != "" {
			p.put(lane.Urgent, base.Path, &base)
		}
	})
}

// putMany is an import. Now and then it passes the size at which peers stop
// listing their versions and compare sums.
func (w *world) putMany() {
	w.onWriter(func(p *process) {
		for i := range pick(w, []int{2, 2, 3, 3, 4, 5, 6, 36}) {
			p.put(lane.Bulk, fmt.Sprint(secret, "-b/", secret, i), nil)
		}
	})
}

func (p *process) files() (all []folder.Entry) {
	_ = p.replica.View(func(t *folder.Tree) { all = files(list(t, "")) }) // a removed device has no files
	return all
}

func (p *process) pickFile() (e folder.Entry, ok bool) {
	e = pick(p.w, p.files())
	return e, e.Path != ""
}

// put writes new bytes. The version may follow its chunks only after a while.
func (p *process) put(l lane.Lane, path string, base *folder.Entry) {
	w, lease := p.w, p.replica.Lease(l)
	var old content.Ref
	_ = p.replica.View(func(t *folder.Tree) { // Change reports the same error
		for _, e := range fileAt(t, path) {
			old = e.Content
			lease.Pin(old)
		}
	})
	write, err := w.compose(lease, old)
	if write.Base = base; err != nil {
		p.refused(err)
		lease.Release()
		return
	}
	finish := func() {
		defer lease.Release()
		p.save(l, "put", path, write)
	}
	if w.Scene == "" && w.oneIn(6) {
		if w.oneIn(16) {
			w.sleep() // a collection meets chunks that no version has yet
		}
		w.after(w.upTo(time.Second), func() {
			p.do(0, 0, func() {
				if err := w.checkContent(lease.Local(), write.Content); err != nil && !p.fuse.blown {
					w.fail(Kept, "%v lost the bytes of %s while it was being written: %v", p.device, path, err)
				}
				finish()
			})
		})
	} else {
		finish()
	}
}

// save makes a version of content that has been stored.
func (p *process) save(l lane.Lane, what, path string, write folder.Write) {
	ledger := &p.w.ledger
	p.change(l, &save{what: what, path: path, text: ledger.texts[write.Content.Sum]}, func(t *folder.Tree, plan *folder.Plan, s *save) error {
		if s.replaces = fileAt(t, path); write.Base != nil {
			s.replaces = slices.DeleteFunc(s.replaces, func(e folder.Entry) bool { return e.ID != write.Base.ID })
			s.mayReplace = []folder.Entry{*write.Base}
			s.replaces = append(s.replaces, p.stillLinked(t, path, write.Base)...)
		}
		return plan.PutThrough(path, write)
	})
}

// pickPath returns the path of a file or a directory.
func (p *process) pickPath() (e folder.Entry) {
	_ = p.replica.View(func(t *folder.Tree) { e = pick(p.w, list(t, "")) }) // Change reports the same error
	return e
}

func (w *world) remove() { w.onWriter(func(p *process) { p.remove(p.pickPath().Path) }) }

func (p *process) remove(path string) {
	p.change(lane.Urgent, &save{what: "remove", path: path}, func(t *folder.Tree, plan *folder.Plan, s *save) error {
		s.replaces = append(fileAt(t, path), files(list(t, path))...)
		if top, err := t.Lookup(path); err == nil {
			s.knew = slices.Clone(t.Shown.Union(t.Past))
			for _, e := range append(list(t, path), top) {
				if e.IsDir() {
					s.dirs = append(s.dirs, e.Dir)
				}
			}
		}
		return plan.Remove(path, true)
	})
}

// rename moves a file, perhaps over another, or a directory.
func (w *world) rename() {
	w.onWriter(func(p *process) {
		from, to := p.pickPath(), w.newPath()
		if from.IsDir() {
			to = pick(w, []string{secret + "-a", secret + "-b", secret + "-a/" + secret + "-c", secret + "-b/" + secret + "-a"})
		}
		p.renameFile(from.Path, to)
	})
}

// lacks reports whether some of a content is not on the device.
func (p *process) lacks(ref content.Ref) bool {
	return p.w.checkContent(p.replica.Lease(lane.Urgent).Local(), ref) != nil
}

// autosave is an editor that writes a temporary file and renames it, a few times.
func (w *world) autosave() {
	w.onWriter(func(p *process) { p.autosave(w.path(), 1+w.rng.IntN(4)) })
}

func (p *process) autosave(path string, times int) {
	w, temp := p.w, fmt.Sprint(secret, "-temp", p.w.rng.IntN(1000))
	later := func(call func()) { w.after(w.upTo(w.climate.gap), func() { p.do(0, 0, call) }) }
	p.put(lane.Urgent, temp, nil)
	later(func() {
		if p.renameFile(temp, path); times > 1 {
			later(func() { p.autosave(path, times-1) })
		}
	})
}

func (p *process) renameFile(old, path string) {
	p.w.tracef("%v renames %s", p.device, old)
	p.change(lane.Urgent, &save{what: renames, path: path}, func(t *folder.Tree, plan *folder.Plan, s *save) error {
		if p.w.ledger.startFrom(s, fileAt(t, old)); s.source != nil {
			s.replaces = append(fileAt(t, path), *s.source)
		} else if e, err := t.Lookup(old); err == nil {
			s.dirs, s.moved, s.knew = []folder.DirID{e.Dir}, files(list(t, old)), slices.Clone(t.Shown.Union(t.Past))
		}
		return plan.Rename(old, path, folder.RenameOptions{})
	})
}

// change makes a save, and enters it in the ledger unless it is refused.
func (p *process) change(l lane.Lane, s *save, fill func(*folder.Tree, *folder.Plan, *save) error) {
	if !p.alive() {
		return
	}
	blank := *s
	now, planned, removes, inOrder := p.replica.Now().UnixNano(), false, false, false
	change := func(plan func(*folder.Tree) ([]folder.Draft, error)) (*replica.Receipt, error) {
		if l == lane.Urgent && p.replica.Self()[0]%2 == 1 {
			s.follows, inOrder = p.lastInOrder, true
			p.noteSlow()
			return p.replica.ChangeInOrder(1, plan)
		}
		return p.replica.Change(l, plan)
	}
	receipt, err := change(func(t *folder.Tree) ([]folder.Draft, error) {
		plan := t.At(folder.DirID{}).Plan(p.w.bytes, now)
		if fill(t, plan, s) != nil {
			return nil, nil // a random path is often no place for this operation
		}
		if plan.Subject >= 0 {
			if err := p.replica.RequireWhole(plan.Drafts[plan.Subject:][:1]); err != nil {
				return nil, err
			} else if d := &plan.Drafts[plan.Subject]; d.Kind == folder.File && d.Role == folder.Edit && p.lacks(d.Content) && !p.fuse.blown && !p.rotten {
				if why := s.whyUnfetched(&d.Meta, victimsOf([]folder.Draft{*d}, t)); why != "" {
					p.w.excuse(why)
				} else {
					p.w.fail(Kept, "%v saves %s without having all of it", p.device, s.path)
				}
			}
		}
		planned, removes = len(plan.Drafts) > 0, removesFile(plan.Drafts, t)
		return plan.Drafts, nil
	})
	// A save that failed in a crash may have reached the disk all the same.
	if planned && (err == nil || !p.alive()) {
		if p.w.enter(p, s, receipt); inOrder {
			p.lastInOrder = s
		}
	}
	if absent, ok := errors.AsType[*replica.AbsentError](err); ok {
		p.wholeFirst(absent, func() { p.change(l, &blank, fill) })
	} else if removes && errors.Is(err, replica.ErrCatchingUp) && p.replica.Status().State == replica.CatchingUp {
		p.w.note(p.device, "save refused", err)
		p.w.counts["save refused while catching up"]++
	} else if err != nil {
		p.refused(err)
	}
}

// whyUnfetched returns the excuse, if there is one, for an edit whose content is not here. The save only renames, links
// or touches a text that could pass for synced. The edit replaces no other bytes. Unless it is a link, it replaces a move of that file and text.
// A link that replaces nothing may name any text, as a move may.
func (s *save) whyUnfetched(edit *folder.Meta, victims []*folder.Version) excuse {
	keeps := func(v *folder.Version) bool { return v != nil && v.Role == folder.Move && v.File == edit.File }
	differs := func(v *folder.Version) bool { return v != nil && v.Kind == folder.File && v.Content != edit.Content }
	moves := s.source != nil && s.source.Content == edit.Content && s.text.maySeemSynced() &&
		slices.ContainsFunc(victims, keeps) && !slices.ContainsFunc(victims, differs)
	names := s.what == links && s.text != nil && s.text.ref.Sum == edit.Content.Sum &&
		(len(victims) == 0 || s.text.maySeemSynced() && !slices.ContainsFunc(victims, differs))
	if !moves && !names {
		return ""
	}
	return standsForAMove
}

// removesFile reports whether drafts remove a file, or put another in its place. A device that
// is catching up may refuse that, and no other change.
func removesFile(drafts []folder.Draft, t *folder.Tree) bool {
	for _, d := range drafts {
		for _, ref := range d.Replaces {
			if v := t.Named(ref); v != nil && v.File != d.File {
				return true
			}
		}
	}
	return false
}

func (p *process) refused(err error) {
	p.w.note(p.device, "save refused", err)
	if p.alive() && p.working() && !p.fuse.blown && p.disk.Full == 0 && !p.replica.Status().DiskFull {
		p.w.fail(Running, "%v refused a save: %v", p.device, err)
	}
}
