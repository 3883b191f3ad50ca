package files

import (
	"context"
	"errors"
	"io/fs"
	"path"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"

	"lockbox/internal/content"
	"lockbox/internal/folder"
	"lockbox/internal/replica"
)

// An Overlay lays a device's ignored files over the shared folder. They are in a
// second replica, the private one, which has no peers. So nothing that a session
// can reach knows of them. It is safe for concurrent use.
//
// Both replicas have their files at the paths that users see. The private one
// also has a mirror of each shared directory above them, which names that directory
// and follows it. A mirror whose directory has been deleted shows in its place.
//
//	overlay.go          what each replica has at a path, and which one answers
//	overlay_rules.go    the rules
//	overlay_write.go    which replica takes a new file
//	overlay_move.go     renames, removals and links, which may concern both
//	overlay_import.go   imports
//	overlay_mend.go     following the shared folder as it changes
//	overlay_publish.go  sharing what the rules no longer match
type Overlay struct {
	shared  *replica.Replica
	codec   *content.Codec
	create  func() (*replica.Replica, error)
	private atomic.Pointer[replica.Replica] // nil until a file is ignored

	// Until the folder has been searched for rules, any directory may have some.
	searched, sawRules atomic.Bool

	// mu is read-locked from choosing a replica until that has answered. It is
	// locked to mend and to publish.
	mu        sync.RWMutex
	rules     rulesCache
	vacancies vacancies
	mender    mender
	publisher publisher

	opening  sync.Mutex
	watching sync.Mutex
	watchers map[*watcher]struct{}
}

type watcher = func(dir folder.DirID, name string)

// NewOverlay joins two replicas. private is nil if there is none yet, and create
// is then called when the first file is ignored.
func NewOverlay(shared, private *replica.Replica, codec *content.Codec, create func() (*replica.Replica, error)) *Overlay {
	o := &Overlay{shared: shared, codec: codec, create: create, watchers: map[*watcher]struct{}{}}
	o.mender.Overlay, o.mender.wake, o.mender.orphans = o, make(chan struct{}, 1), map[slot][2]folder.DirID{}
	o.publisher.Overlay = o
	shared.Watch(func(dir folder.DirID, name string) {
		if name == RulesName {
			o.sawRules.Store(true)
		}
		if o.Private() != nil {
			o.mender.sharedChanged(dir, name)
		}
	})
	if private != nil {
		o.adopt(private)
	}
	return o
}

// Folder returns the folder, with the ignored files in it.
func (o *Overlay) Folder() *Folder { return &Folder{r: o.shared, codec: o.codec, overlay: o} }

// Private returns the replica of the ignored files, or nil if there is none.
func (o *Overlay) Private() *replica.Replica { return o.private.Load() }

// Count returns the number of ignored files and links.
func (o *Overlay) Count() (n int) {
	if r := o.Private(); r != nil {
		_ = r.View(func(t *folder.Tree) { n, _ = t.Count() }) // A replica that has stopped stops the device.
	}
	return n
}

func (o *Overlay) openPrivate() error {
	o.opening.Lock()
	defer o.opening.Unlock()
	if o.Private() != nil {
		return nil
	}
	r, err := o.create()
	if err == nil {
		o.adopt(r)
	}
	return err
}

func (o *Overlay) adopt(private *replica.Replica) {
	private.Watch(func(dir folder.DirID, name string) {
		o.watching.Lock()
		defer o.watching.Unlock()
		for fn := range o.watchers {
			(*fn)(o.mender.shownAs(dir), name)
		}
	})
	o.private.Store(private)
	o.mender.note(slot{})
	o.publisher.later(rulesSettle)
}

// Watch has fn called with each entry that may have changed, until stop is. fn
// must not use the folder.
func (f *Folder) Watch(fn func(dir folder.DirID, name string)) (stop func()) {
	o, unwatch := f.overlay, f.r.Watch(fn)
	if o == nil {
		return unwatch
	}
	o.watching.Lock()
	defer o.watching.Unlock()
	o.watchers[&fn] = struct{}{}
	return func() {
		unwatch()
		o.watching.Lock()
		defer o.watching.Unlock()
		delete(o.watchers, &fn)
	}
}

// A side is one of the two replicas.
type side bool

const (
	shared  side = false
	private side = true
)

// root returns one side by itself, for the overlay's own changes.
func (o *Overlay) root(on side) *Folder {
	return o.layer(&Folder{codec: o.codec, forPrograms: true}, on, folder.DirID{})
}

// layer returns f as it is on one side alone, where its directory has the given id.
func (o *Overlay) layer(f *Folder, on side, dir folder.DirID) *Folder {
	g := *f
	if g.r, g.dir, g.overlay, g.settled = o.shared, dir, nil, true; on == private {
		g.r, g.ignoredBy = o.Private(), o.shared
	}
	return &g
}

// mirrorAttr is the extended attribute in which a mirror names its directory.
const mirrorAttr = "lockbox.mirror"

func mirrored(e *Entry) (id folder.DirID, ok bool) {
	return id, copy(id[:], e.Xattrs()[mirrorAttr]) == len(id)
}

// present makes an entry of the private replica fit to be shown.
func (f *Folder) present(e *Entry) {
	if f.ignoredBy == nil || e.Kind == folder.Stub {
		return
	}
	e.Ignored, e.Author = true, f.ignoredBy.Self()
	if _, ok := mirrored(e); ok && e.IsDir() {
		e.Extra = nil
	}
}

// A spot is what the two sides have at a path. What is missing is zero.
type spot struct {
	path            string // from the root
	base            string // the path of the directory that it was found from
	shared, private Entry
}

func exists(e *Entry) bool { return e.Kind != folder.Stub }

// holder returns the side whose entry shows.
func (s *spot) holder() side { return side(!exists(&s.shared) && exists(&s.private)) }

func (s *spot) entry(on side) *Entry {
	if on == private {
		return &s.private
	}
	return &s.shared
}

func (s *spot) shown() *Entry { return s.entry(s.holder()) }

// trees are the two sides under their locks. private may be nil.
type trees struct{ shared, private *folder.Tree }

func (o *Overlay) view(fn func(trees) error) error {
	return o.root(shared).view(func(s *folder.Tree) error {
		if o.Private() == nil {
			return fn(trees{shared: s})
		}
		return o.root(private).view(func(p *folder.Tree) error { return fn(trees{s, p}) })
	})
}

func (t trees) dirPath(id folder.DirID) (string, error) {
	at, shown, known := t.shared.DirPath(id)
	if !shown && t.private != nil {
		if other, shown, had := t.private.DirPath(id); shown || had && !known {
			return other, nil
		}
	}
	if !known {
		return "", syscall.ENOENT
	}
	return at, nil
}

func (t trees) find(dir folder.DirID, name string) (s spot, err error) {
	if name, err = folder.CleanPath(name); err != nil {
		return s, err
	} else if s.base, err = t.dirPath(dir); err != nil {
		return s, err
	}
	s.path = path.Join(s.base, name)
	s.shared, err = t.shared.Lookup(s.path)
	if t.private != nil {
		var other error
		if s.private, other = t.private.Lookup(s.path); other == nil || errors.Is(err, syscall.ENOENT) {
			err = other
		}
	}
	if errors.Is(err, syscall.ENOENT) {
		err = nil
	}
	return s, err
}

func (o *Overlay) find(dir folder.DirID, name string) (s spot, err error) {
	err = o.view(func(t trees) (err error) {
		s, err = t.find(dir, name)
		return err
	})
	return s, err
}

// on returns f on one side, where s was found from its directory.
func (o *Overlay) on(f *Folder, on side, s *spot) *Folder {
	g := o.layer(f, on, f.dir)
	if o.Private() == nil || f.dir == (folder.DirID{}) {
		return g
	}
	_ = g.r.View(func(t *folder.Tree) { // The call that follows reports a failure.
		if at, shown, _ := t.DirPath(f.dir); !shown || on == private && at != s.base {
			if e, err := t.Lookup(s.base); err == nil && e.IsDir() {
				g.dir = e.Dir
			}
		}
	})
	return g
}

// enter keeps files from changing sides until leave is called.
func (o *Overlay) enter() (leave func()) {
	o.mender.catchUp()
	o.mu.RLock()
	return o.mu.RUnlock
}

// idle reports whether a change can go straight to f's replica. Choosing a side
// takes its lock several times, and a save may wait behind an import for each.
func (o *Overlay) idle() bool {
	return o == nil || o.searched.Load() && !o.sawRules.Load() && o.Private() == nil
}

func (f *Folder) hasIgnored() bool { return f.overlay != nil && f.overlay.Private() != nil }

// holder returns f on the side that has path, which is the shared one if neither
// does. That holds until done is called.
func (f *Folder) holder(ctx context.Context, path string) (_ *Folder, done func()) {
	if !f.hasIgnored() {
		return f, func() {}
	}
	o := f.overlay
	if !f.forPrograms && f.r.Ready(ctx) != nil {
		return f, func() {} // which reports it
	}
	done = o.enter()
	s, _ := o.find(f.dir, path) // The shared side reports a bad path.
	if _, mirror := mirrored(&s.private); mirror && s.private.IsDir() && o.doubt() != nil {
		return o.on(f, shared, &s), done // The shared directory may have yet to arrive.
	}
	return o.on(f, s.holder(), &s), done
}

// doubt says why the shared side may lack any file, if it may.
func (o *Overlay) doubt() error {
	return o.root(shared).view(func(*folder.Tree) error { return o.shared.Doubt(nil) })
}

func (o *Overlay) list(ctx context.Context, f *Folder, name string) ([]Entry, error) {
	f, done := f.holder(ctx, name)
	defer done()
	entries, err := f.listSide(ctx, name)
	if err != nil || f.ignoredBy != nil {
		return entries, err
	}
	s, err := o.find(f.dir, name)
	if err != nil || !s.private.IsDir() {
		return entries, nil //nolint:nilerr // The directory has gone since.
	}
	ignored, err := o.on(f, private, &s).listSide(ctx, name)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	entries = append(entries, ignored...)
	slices.SortStableFunc(entries, func(a, b Entry) int { return strings.Compare(a.Name, b.Name) })
	return slices.CompactFunc(entries, func(a, b Entry) bool { return a.Name == b.Name }), nil
}

// parentOf is path.Dir, with "" for the root.
func parentOf(name string) string { return name[:max(0, strings.LastIndexByte(name, '/'))] }

// within reports whether name is below dir.
func within(name, dir string) bool { return dir == "" || strings.HasPrefix(name, dir+"/") }

// lineage returns the directories from just below the root down to dir.
func lineage(dir string) (dirs []string) {
	for ; dir != ""; dir = parentOf(dir) {
		dirs = append(dirs, dir)
	}
	slices.Reverse(dirs)
	return dirs
}
