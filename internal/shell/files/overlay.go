package files

import (
	"errors"
	"io/fs"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"lockbox/internal/replica"
	"lockbox/internal/rules/content"
	"lockbox/internal/rules/folder"
)

// An Overlay lays a device's ignored files over the shared folder. They are in a
// second replica, the private one, which has no peers. So nothing that a session
// can reach knows of them. It is safe for concurrent use.
//
// Both replicas have their files at the paths that users see. The private one
// also has a mirror of each shared directory above them, which names that directory
// and follows it. A mirror whose directory has been deleted shows in its place.
//
//	overlay.go          which replica answers for a path
//	overlay_spot.go     what each has there
//	overlay_rules.go    the rules
//	overlay_write.go    which replica takes a new file
//	overlay_move.go     renames, removals and links, which may concern both
//	overlay_import.go   imports
//	overlay_mend.go     following the shared folder as it changes
//	overlay_publish.go  sharing what the rules no longer match
type Overlay struct {
	shared  *replica.Replica
	codec   *content.Codec
	start   func() (*replica.Replica, error)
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

// NewOverlay joins two replicas. private is nil if there is none yet, and start
// is then called when the first file is ignored. With neither, nothing ever is.
func NewOverlay(shared, private *replica.Replica, codec *content.Codec, start func() (*replica.Replica, error)) *Overlay {
	o := &Overlay{shared: shared, codec: codec, start: start, watchers: map[*watcher]struct{}{}}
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
func (o *Overlay) Folder() *Folder { return &Folder{layer{r: o.shared, codec: o.codec}, o} }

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
	r, err := o.start()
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

func (o *Overlay) watch(fn watcher) (stop func()) {
	unwatch := o.shared.Watch(fn)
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

// root returns one side, for the overlay's own changes.
func (o *Overlay) root(on side) *layer {
	return o.layer(&layer{codec: o.codec, forPrograms: true}, on, folder.DirID{})
}

// layer returns the like of l on one side, where its directory has the given id.
func (o *Overlay) layer(l *layer, on side, dir folder.DirID) *layer {
	like := l.in(dir)
	if like.r, like.ignoredBy = o.shared, nil; on == private {
		like.r, like.ignoredBy = o.Private(), o.shared
	}
	return like
}

// on returns the like of l on one side, where s was found from its directory.
func (o *Overlay) on(l *layer, on side, s *spot) *layer {
	like := o.layer(l, on, l.dir)
	if o.Private() == nil || l.dir == (folder.DirID{}) {
		return like
	}
	_ = like.r.View(func(t *folder.Tree) { // The call that follows reports a failure.
		if at, shown, _ := t.DirPath(l.dir); !shown || on == private && at != s.base {
			if e, err := t.Lookup(s.base); err == nil && e.IsDir() {
				like.dir = e.Dir
			}
		}
	})
	return like
}

func (o *Overlay) view(fn func(trees) error) error {
	return o.root(shared).view(func(s *folder.Tree) error {
		if o.Private() == nil {
			return fn(trees{shared: s})
		}
		return o.root(private).view(func(p *folder.Tree) error { return fn(trees{s, p}) })
	})
}

func (o *Overlay) find(dir folder.DirID, name string) (s spot, err error) {
	err = o.view(func(t trees) (err error) {
		s, err = t.find(dir, name)
		return err
	})
	return s, err
}

// enter keeps files from changing sides until leave is called.
func (o *Overlay) enter() (leave func()) {
	o.mender.catchUp()
	o.mu.RLock()
	return o.mu.RUnlock
}

// idle reports whether a change can go straight to the shared side. Choosing a side
// takes its lock several times, and a save may wait behind an import for each.
func (o *Overlay) idle() bool {
	return o.Private() == nil && (o.start == nil || o.searched.Load() && !o.sawRules.Load())
}

// doubt says why the shared side may lack any file, if it may.
func (o *Overlay) doubt() error {
	return o.root(shared).view(func(*folder.Tree) error { return o.shared.Doubt(nil) })
}

// onlyPrivate reports whether the shared side has nothing in or below a directory. Then
// a build that works there need not have its paths followed from the root on both sides.
func (o *Overlay) onlyPrivate(dir folder.DirID) (only bool) {
	if _, mirror := o.mender.mirrorOf(dir, private); !mirror && o.Private() != nil {
		_ = o.view(func(t trees) error { // The call that follows reports a failure.
			only = t.private.Lists(dir) && !t.shared.Lists(dir) && o.shared.Doubt(nil) == nil
			return nil
		})
	}
	return only
}

// holder returns the like of l on the side that has path, which is the shared one if
// neither does. That holds until done is called.
func (o *Overlay) holder(l *layer, path string) (_ *layer, done func()) {
	if o.Private() == nil {
		return l, func() {}
	}
	if done = o.enter(); o.onlyPrivate(l.dir) {
		return o.layer(l, private, l.dir), done
	}
	s, _ := o.find(l.dir, path) // The shared side reports a bad path.
	if _, mirror := mirrored(&s.private); mirror && s.private.IsDir() && o.doubt() != nil {
		return o.on(l, shared, &s), done // The shared directory may have yet to arrive.
	}
	return o.on(l, s.holder(), &s), done
}

// list adds the ignored entries of a directory to those of its holder.
func (o *Overlay) list(l *layer, name string) ([]Entry, error) {
	entries, err := l.list(name)
	if err != nil || l.ignoredBy != nil || o.Private() == nil {
		return entries, err
	}
	s, err := o.find(l.dir, name)
	if err != nil || !s.private.IsDir() {
		return entries, nil //nolint:nilerr // The directory has gone since.
	}
	ignored, err := o.on(l, private, &s).list(name)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	entries = append(entries, ignored...)
	slices.SortStableFunc(entries, func(a, b Entry) int { return strings.Compare(a.Name, b.Name) })
	return slices.CompactFunc(entries, func(a, b Entry) bool { return a.Name == b.Name }), nil
}

func (o *Overlay) namesOf(id folder.FileID) ([]folder.Link, error) {
	find := func(t *folder.Tree) ([]folder.Link, error) { return t.NamesOf(id), nil }
	names, err := inTree(o.root(shared), find)
	if err != nil || names != nil || o.Private() == nil {
		return names, err
	}
	names, err = inTree(o.root(private), find)
	for i := range names {
		names[i].Parent = o.mender.shownAs(names[i].Parent)
	}
	return names, err
}
