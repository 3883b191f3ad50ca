package ignored

import (
	"cmp"
	"context"
	"maps"
	"path"
	"slices"
	"time"

	"lockbox/internal/base/pace"
	"lockbox/internal/replica"
	"lockbox/internal/rules/folder"
	"lockbox/internal/rules/ignore"
)

const (
	// holdPoll is how often the programs that have holds are looked at.
	holdPoll = 50 * time.Millisecond
	// After held entries could not be sent, the wait is releaseRetry and retryFactor times as long
	// as the attempt took. That may have filled the disk.
	releaseRetry = 3 * time.Second
	retryFactor  = 10
)

// AwaitHolds returns true once a hold may be over, and false once ctx has ended.
func (s *Store) AwaitHolds(ctx context.Context) bool {
	if _, _, open := s.holds.count(); !open {
		select {
		case <-ctx.Done():
		case <-s.holds.wake:
		}
	}
	return pace.Sleep(ctx, holdPoll)
}

// Release ends the holds that are over, or all of them. What the rules cover becomes ignored,
// and send is given the rest. part is given the guests that they cover. What either leaves is tried again later.
func (s *Store) Release(ctx context.Context, all bool, send func(Selection) error, part func(path string, g Guest) error) error {
	select {
	case s.holds.releasing <- struct{}{}:
		defer func() { <-s.holds.releasing }()
	case <-ctx.Done():
		return ctx.Err()
	}
	began := s.sides.shared.Now()
	retry := func() time.Time {
		now := s.sides.shared.Now()
		return now.Add(releaseRetry + retryFactor*now.Sub(began))
	}
	taken, covered, guests := s.holds.take(all, began)
	guests, unparted := s.partCovered(guests, part)
	if s.holds.putBackGuests(guests, retry()); taken.empty() && covered == nil {
		return unparted
	}
	held := s.stillHeld(taken)
	dated := s.datedDirs(held)
	wanted, err := s.judge(held)
	s.addAskedFor(&wanted, covered)
	err = cmp.Or(send(wanted), err, s.redate(dated))
	left := s.ignoreCovered(taken)
	s.dropMirrors(held)
	s.holds.released.Add(1)
	s.holds.putBack(left, retry())
	return cmp.Or(err, unparted)
}

// addAskedFor selects those of some ignored entries that a pattern with ! has come to uncover.
func (s *Store) addAskedFor(sel *Selection, paths []string) {
	defer s.enter()()
	for _, name := range paths {
		if at, _ := s.sides.find(folder.DirID{}, name); exists(&at.private) && s.rules.in(parentOf(name)).AsksFor(name, at.private.IsDir()) {
			more, _ := s.selectUnder(folder.DirID{}, name) // `status` names what stays.
			sel.Dirs, sel.Files = append(sel.Dirs, more.Dirs...), append(sel.Files, more.Files...)
		}
	}
}

// staysIgnored reports whether a held entry is not to be sent.
func (s *Store) staysIgnored(e *Entry) bool {
	return standsForIgnored(e) || s.covered(e.Path, e.IsDir())
}

// ignoreCovered makes ignored entries of the held ones that the rules cover, and returns the rest.
func (s *Store) ignoreCovered(taken Selection) (left Selection) {
	held, stays := s.stillHeld(taken), map[folder.FileID]bool{}
	for i := range held {
		if e := &held[i]; !s.staysIgnored(e) || s.canJudge(e) != nil {
			left.add(e)
			stays[e.File], held[i] = !e.IsDir(), Entry{}
		}
	}
	for i := range held {
		if e := &held[i]; exists(e) && !stays[e.File] && s.mark(e.Path, false) != nil { // All of a file's names share the mark.
			left.add(e)
		}
	}
	return left
}

// take returns the entries that are due, the paths of the covered ones that new rules may ask for, and the guests to judge.
func (hs *holds) take(all bool, now time.Time) (due Selection, covered []string, guests []Guest) {
	hs.mu.Lock()
	defer hs.mu.Unlock()
	hs.open = slices.DeleteFunc(hs.open, func(h *hold) bool {
		over := h.over(now)
		ending := over || all || h.due || h.full()
		if guests = append(guests, h.takeGuests(ending)...); !ending {
			return false
		}
		if h.ruled {
			covered, h.ruled = append(covered, h.covered...), false
		}
		if !h.picked.empty() && (all || h.Ended() || over && !h.writing) { // One large file can take longer than a pause.
			hs.sending.Files, h.picked = append(hs.sending.Files, h.picked.Files...), Selection{}
		}
		files := h.entries.Files
		// A file that is being staged has yet to get the name that it is judged by.
		n := len(files)
		if n > 0 && files[n-1].at.Name == h.staging && !h.Ended() && !h.due {
			n--
		}
		h.due = false
		hs.sending.Dirs, hs.sending.Files = append(hs.sending.Dirs, h.entries.Dirs...), append(hs.sending.Files, files[:n]...)
		h.entries = Selection{Files: slices.Clone(files[n:])}
		return over && h.entries.empty() && h.picked.empty() && (len(h.announced) == 0 || now.Sub(h.until) > lateSave && h.Ended())
	})
	hs.parting = guests != nil
	return hs.sending, covered, guests
}

func (hs *holds) putBack(left Selection, until time.Time) {
	hs.mu.Lock()
	defer hs.mu.Unlock()
	if hs.sending = (Selection{}); !left.empty() {
		hs.begin(Maker{}, until).entries = left
	}
}

// stillHeld describes the entries of a selection that have not been sent or deleted, directories first.
func (s *Store) stillHeld(sel Selection) (held []Entry) {
	s.catchUp()
	for _, dir := range sel.Dirs {
		_ = s.sides.viewOf(Private, func(t *folder.Tree) error { // A device that has stopped finds them at its next start.
			if at, shown, _ := t.DirPath(dir); shown {
				e, _ := t.Lookup(at)
				held = append(held, e)
			}
			return nil
		})
	}
	for some := range slices.Chunk(sel.Files, dirsPerLock) {
		var picks []Pick
		_ = s.sides.viewOf(Private, func(t *folder.Tree) error { // as above
			for _, pick := range some {
				for _, name := range t.NamesOf(pick.file) {
					picks = append(picks, Pick{file: pick.file, at: name})
				}
			}
			return nil
		})
		files, _ := s.locate(picks) // as above
		held = append(held, files...)
	}
	seen := map[string]bool{}
	return slices.DeleteFunc(held, func(e Entry) bool {
		again := seen[e.Path]
		seen[e.Path] = true
		return again || !isHeld(&e)
	})
}

// datedDirs returns the directories that were given their times after some held entries were
// made in them, as tar and rsync do. The deepest come first.
func (s *Store) datedDirs(held []Entry) (dirs []Entry) {
	filled := map[string]int64{}
	for i := range held {
		e := &held[i]
		if dir := parentOf(e.Path); e.IsDir() {
			filled[e.Path], filled[dir] = max(filled[e.Path], 0), max(filled[dir], 0)
		} else {
			filled[dir] = max(filled[dir], e.Time)
		}
	}
	for _, dir := range slices.Backward(slices.Sorted(maps.Keys(filled))) {
		at, _ := s.sides.find(folder.DirID{}, dir) // A bad path has nothing.
		if e := at.shown(); e.Version != nil && e.Version.Role == folder.Touch && (isHeld(e) || e.Author == s.sides.shared.Self() && e.Time > filled[dir]) {
			dirs = append(dirs, *e)
		}
	}
	return dirs
}

// redate gives directories their times again, since sending their entries has moved those.
func (s *Store) redate(dirs []Entry) (err error) {
	for i := 0; i < len(dirs) && err == nil; i++ {
		_, err = s.sides.change(Shared, func(p *folder.Plan) error {
			if now, _ := p.Lookup(dirs[i].Path); now.Dir != dirs[i].Dir {
				return nil
			}
			return p.SetAttrs(dirs[i].Path, folder.Attrs{MTime: &dirs[i].MTime})
		})
	}
	return err
}

// dropMirrors removes those that only held entries had needed.
func (s *Store) dropMirrors(held []Entry) {
	dirs := map[string]bool{}
	for i := range held {
		dirs[held[i].Path] = held[i].IsDir()
		for dir := parentOf(held[i].Path); dir != "" && !dirs[dir]; dir = parentOf(dir) {
			dirs[dir] = true
		}
	}
	maps.DeleteFunc(dirs, func(_ string, isDir bool) bool { return !isDir })
	for _, dir := range slices.Backward(slices.Sorted(maps.Keys(dirs))) {
		s.mu.Lock()
		if at, _ := s.sides.find(folder.DirID{}, dir); IsMirror(&at.private) && at.shared.IsDir() {
			_ = s.sides.drop(dir) // One that has ignored files stays.
		}
		s.mu.Unlock()
	}
}

// canJudge says why the rules cannot be asked about an entry yet.
func (s *Store) canJudge(e *Entry) error {
	rules, err := s.rules.arrived(parentOf(e.Path))
	if err == nil && rules.disputes(e.Path, e.IsDir()) {
		return replica.ErrCatchingUp
	}
	return cmp.Or(err, s.sides.doubt(e.Path))
}

// judge returns the held entries that no rule covers, with the rules files first.
func (s *Store) judge(held []Entry) (wanted Selection, failed error) {
	var rest Selection
	for _, e := range held {
		if err := cmp.Or(s.canJudge(&e), s.reinstate(&e)); err != nil {
			failed = err
		} else if s.staysIgnored(&e) {
			continue
		} else if e.IsDir() || e.Name == ignore.FileName {
			wanted.add(&e)
		} else {
			rest.add(&e)
		}
	}
	wanted.Files = append(wanted.Files, rest.Files...)
	return wanted, failed
}

// reinstate is for an entry that has made way for a synced one while it was held. Unless a rule
// covers the name that it had, it gets one that can be sent.
func (s *Store) reinstate(e *Entry) error {
	had, next, aside := ignore.Reinstated(e.Path)
	if !aside || s.covered(had, e.IsDir()) {
		return nil
	} else if path.Base(next) != e.Name {
		defer s.enter()()
		if err := s.mirrors.rename(path.Join(parentOf(next), e.Name), next); err != nil {
			return err
		}
	}
	e.Path, e.Name = next, path.Base(next)
	return nil
}

// HoldsAt reports whether there may be held entries at or under a path.
func (s *Store) HoldsAt(dir folder.DirID, name string) bool {
	if s.HasGuests() { // A file does not say by which of its names it is opened.
		return true
	} else if files, dirs := s.Held(); files+dirs == 0 {
		return false
	}
	at, _ := s.sides.find(dir, name) // A bad path has nothing.
	return exists(&at.private)
}
