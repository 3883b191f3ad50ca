// Package ignored keeps a device's ignored files apart from its synced ones, and says
// which of the two a path belongs to. It moves no content: package files does that.
//
// The folder has two sides. The shared one is the circle's replica. The private one is a
// second replica with no peers, so nothing that a session can reach knows of it. Both have
// their files at the paths that users see.
//
// A file is ignored if it is on the private side. The rules choose the side once, when the
// file is made, and no change to them moves one that has left the device. Only its user does. For a file
// that is made while they are being replaced, the choice waits for the new ones: see gap. One that may be
// part of a copy is withheld by the shared side, and judged again before it leaves: see Judge.
package ignored

import (
	"context"
	"sync"

	"lockbox/internal/replica"
	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/folder"
	"lockbox/internal/rules/ignore"
	"lockbox/internal/rules/withhold"
)

// Entry describes a file, link or directory.
type Entry = folder.Entry

// A Store joins the two sides. It is safe for concurrent use.
type Store struct {
	sides   *sides
	start   func() (*replica.Replica, error)
	release func(Selection)
	// inherited has the versions that an earlier run was withholding.
	inherited causal.Set

	// mu is read-locked from choosing a side until that has answered. It is locked to
	// move mirrors, and to move files between the sides.
	mu        sync.RWMutex
	mirrors   *mirrors
	rules     *rulebook
	sweeper   *sweeper
	strays    *strays
	review    *review
	vacancies vacancies
	// removals has who has lately deleted which name, by its directory.
	removals vacancyTable
	minder   *minder
	// upgrade deals with the entries that format 3 was holding, once.
	upgrade func()

	opening  sync.Mutex
	watching sync.Mutex
	watchers map[*watcher]struct{}
}

type watcher = func(dir folder.DirID, name string)

// New joins two replicas. private is nil if there is none yet, and start is then
// called when the first file is ignored. With neither, nothing ever is.
func New(shared, private *replica.Replica, start func() (*replica.Replica, error)) *Store {
	s := &Store{sides: &sides{shared: shared}, start: start, watchers: map[*watcher]struct{}{}}
	release := func(held Selection) { s.release(held) }
	s.rules = newRulebook(s.sides, release)
	s.sweeper = &sweeper{sides: s.sides, rules: s.rules, release: release, loose: map[slot]string{}}
	s.strays = &strays{store: s}
	s.mirrors = newMirrors(s.sides, s.sweeper, s.strays.gather)
	s.vacancies.sides, s.vacancies.rules = s.sides, s.rules
	s.minder = newMinder(s.rules)
	s.rules.onChange = s.minder.Wake
	if start != nil {
		shared.SetMinder(s.minder)
		s.inherited = shared.Due(func(withhold.Batch) bool { return false }, true).Dots
	}
	s.review = newReview(s.sides, s.rules)
	shared.Watch(func(dir folder.DirID, name string) {
		s.rules.changed(dir, name)
		s.review.changed(Shared, dir, name)
		if s.Private() != nil {
			s.mirrors.sharedChanged(dir, name)
		}
	})
	var held []Entry
	var ignores bool
	if private != nil {
		s.adopt(private)
		held, ignores = findHeld(s.sides, folder.DirID{}, "")
	}
	if ignores {
		s.rules.expect()
	}
	s.upgrade = sync.OnceFunc(func() { settleHeld(s, held) })
	return s
}

// OnRelease must be called before any write. send is given the files that were held while
// their rules were missing, and must not use the folder. Locate drops those that are to stay.
func (s *Store) OnRelease(send func(Selection)) { s.release = send }

// Replica returns one side. The private one is nil until a file is ignored.
func (s *Store) Replica(on Side) *replica.Replica { return s.sides.replica(on) }

// Private is Replica(Private).
func (s *Store) Private() *replica.Replica { return s.sides.private.Load() }

// Count returns the number of ignored files and links.
func (s *Store) Count() (n int) {
	if r := s.Private(); r != nil {
		_ = r.View(func(t *folder.Tree) { n, _ = t.Count() }) // A replica that has stopped stops the device.
	}
	return n
}

// OpenPrivate returns the private side, which it makes if need be.
func (s *Store) OpenPrivate() (*replica.Replica, error) {
	s.opening.Lock()
	defer s.opening.Unlock()
	if r := s.Private(); r != nil {
		return r, nil
	}
	r, err := s.start()
	if err == nil {
		s.adopt(r)
	}
	return r, err
}

func (s *Store) adopt(private *replica.Replica) {
	private.Watch(func(dir folder.DirID, name string) {
		s.mirrors.privateChanged(dir, name)
		s.review.changed(Private, dir, name)
		if name == ignore.FileName {
			s.review.restart(Private)
		}
		s.watching.Lock()
		defer s.watching.Unlock()
		for fn := range s.watchers {
			(*fn)(s.ShownAs(dir), name)
		}
	})
	s.sides.private.Store(private)
	s.mirrors.note(slot{})
}

// Watch has fn called with each entry of either side that may have changed, until stop
// is. fn must not use the folder.
func (s *Store) Watch(fn func(dir folder.DirID, name string)) (stop func()) {
	unwatch := s.sides.shared.Watch(fn)
	s.watching.Lock()
	defer s.watching.Unlock()
	s.watchers[&fn] = struct{}{}
	return func() {
		unwatch()
		s.watching.Lock()
		defer s.watching.Unlock()
		delete(s.watchers, &fn)
	}
}

// ShownAs returns the id by which users of the folder know a private directory.
func (s *Store) ShownAs(dir folder.DirID) folder.DirID {
	if id, ok := s.mirrors.other(dir, Private); ok {
		return id
	}
	return dir
}

// Run does the background work until ctx ends.
func (s *Store) Run(ctx context.Context) {
	var running sync.WaitGroup
	running.Go(func() { s.rules.run(ctx) })
	running.Go(func() { s.review.run(ctx) })
	running.Go(s.upgrade)
	for s.mirrors.await(ctx) {
		s.catchUp()
	}
	running.Wait()
}

// catchUp brings the mirrors up to date, so that no call sees the sides disagree.
func (s *Store) catchUp() {
	if s.mirrors.pending.Load() {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.mirrors.catchUp()
	}
}

// enter keeps files from changing sides until leave is called.
func (s *Store) enter() (leave func()) {
	s.catchUp()
	s.mu.RLock()
	return s.mu.RUnlock
}

// idle reports whether a change can go straight to the shared side. Choosing a side
// takes its lock several times, and a save may wait behind an import for each.
func (s *Store) idle() bool {
	return (s.start == nil || s.rules.none()) && !s.minder.ignores.Load() && s.hasNothingPrivate()
}

// shares is idle for a change at a name, which may be ignored with no rule.
func (s *Store) shares(dir folder.DirID, name string) bool {
	return s.idle() && !s.isScratch(dir, name) && (s.start == nil || !ignore.IsLitter(name))
}

// hasNothingPrivate reports whether the private side is missing or empty.
func (s *Store) hasNothingPrivate() (empty bool) {
	r := s.Private()
	return r == nil || r.View(func(t *folder.Tree) {
		root := t.At(folder.DirID{})
		empty = len(root.FileNames("", 1)) == 0 && len(root.DirNames()) == 0
	}) == nil && empty
}

// ExpectRules says that the folder has had rules, though the device may lack them now. It then
// takes no new file while it is catching up, since it cannot tell which side that belongs on.
func (s *Store) ExpectRules() { s.rules.expect() }

// Ruled reports whether ExpectRules has been called, or a rules file seen.
func (s *Store) Ruled() bool { return s.rules.ruled.Load() }

// OnRuled returns a channel that is closed once Ruled is true.
func (s *Store) OnRuled() <-chan struct{} { return s.rules.known }

// AwaitsRules reports whether the folder has rules that the device may lack.
func (s *Store) AwaitsRules() bool { return s.Ruled() && s.sides.doubt("") != nil }

// Doubt says why the two sides cannot be joined yet, on a device that has both.
func (s *Store) Doubt() error {
	if s.Private() == nil || !s.Ruled() && s.hasNothingPrivate() {
		return nil
	}
	return s.sides.doubt("")
}
