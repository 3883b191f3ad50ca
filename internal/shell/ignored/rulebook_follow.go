package ignored

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"crypto/subtle"
	"maps"
	"path"
	"slices"
	"time"

	"lockbox/internal/base/pace"
	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/folder"
	"lockbox/internal/rules/ignore"
)

// This file finds the rules files, and follows their changes. One that has changed is looked at at once, since
// a gap may have opened. A look at them all, for the digest and the cache, waits if there are many.

const (
	// fewRules is the most rules files that are all looked at after each change.
	fewRules = 4 * dirsPerLock
	// keepRest is how long, for each of more than that, a look at them all waits. It is about 25 times what that takes.
	keepRest = 250 * time.Microsecond
)

// currentDigest sums up the versions of all the rules, or returns nil while they have yet to be looked at.
func (b *rulebook) currentDigest() []byte {
	if !b.hasSearched() || b.digested.Load() != b.changes.Load() {
		return nil
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	return slices.Clone(b.digest[:16])
}

// run finds the rules files, and then follows them, and has the replica keep their content, until ctx ends.
func (b *rulebook) run(ctx context.Context) {
	if b.search(ctx) != nil {
		return
	}
	close(b.searched)
	var rested <-chan time.Time
	for {
		var later <-chan time.Time
		if b.gaps.all() != nil {
			later = time.After(time.Second)
		}
		select {
		case <-ctx.Done():
			return
		case <-b.wake:
			if rest := b.follow(); rested == nil && rest > 0 {
				rested = time.After(rest)
			}
		case <-rested:
			rested = nil
			b.keep()
		case <-later:
			b.gaps.closeLapsed()
		}
	}
}

// follow takes in the changes. It returns how much later keep is to be called, or zero if it has been.
func (b *rulebook) follow() time.Duration {
	b.mu.Lock()
	changes, touched, count, linked := b.changes.Load(), slices.Collect(maps.Keys(b.touched)), len(b.dirs), b.linkTouched
	b.touched, b.following, b.linkTouched = map[folder.DirID]struct{}{}, touched, false
	b.mu.Unlock()
	defer func() {
		b.mu.Lock()
		defer b.mu.Unlock()
		b.following = nil
		b.followed.Store(changes)
	}()
	if count > fewRules && !linked {
		linked = slices.ContainsFunc(slices.Collect(maps.Values(b.levelsOf(touched))), func(l level) bool { return l.file.Kind == folder.Symlink || l.via != nil })
	}
	if count > fewRules && !linked {
		return time.Duration(count) * keepRest
	}
	b.keep()
	return 0
}

// near is all, but may leave out the levels whose files are neither among some versions nor replaced by them.
func (b *rulebook) near(versions func(*folder.Tree) causal.Set) map[folder.DirID]level {
	b.mu.Lock()
	count, linked := len(b.dirs), len(b.linked) > 0
	dirs := slices.AppendSeq(slices.Clone(b.following), maps.Keys(b.touched)) // One may have just become a link.
	b.mu.Unlock()
	if count <= fewRules || linked {
		return b.all()
	}
	sure := false
	_ = b.sides.shared.View(func(t *folder.Tree) { // A device that has stopped has no rules to speak of.
		if dots := versions(t); dots.Len() <= fewRules {
			var more []folder.DirID
			more, sure = rulesDirsOf(t, dots)
			dirs = append(dirs, more...)
		}
	})
	if !sure {
		return b.all()
	}
	slices.SortFunc(dirs, func(a, b folder.DirID) int { return bytes.Compare(a[:], b[:]) })
	return b.levelsOf(slices.Compact(dirs))
}

// rulesDirsOf returns the directories in which some versions, their files or what they replace have the name of a
// rules file. A bare header does not say.
func rulesDirsOf(t *folder.Tree, dots causal.Set) (dirs []folder.DirID, sure bool) {
	for v := range t.Each(dots) {
		if v.Kind == folder.Stub && !v.Strike {
			return nil, false
		}
		names := append(t.NamesOf(v.File), folder.Link{Parent: v.Parent, Name: v.Name})
		for _, ref := range v.Replaces {
			if old := t.Named(ref); old != nil {
				names = append(append(names, t.NamesOf(old.File)...), folder.Link{Parent: old.Parent, Name: old.Name})
			}
		}
		for _, at := range names {
			if at.Name == ignore.FileName {
				dirs = append(dirs, at.Parent)
			}
		}
	}
	return dirs, true
}

func (b *rulebook) search(ctx context.Context) error {
	var dirs []folder.DirID
	err := b.sides.shared.View(func(t *folder.Tree) { dirs = t.DirIDs() })
	for part := range slices.Chunk(dirs, dirsPerLock) {
		if err = cmp.Or(err, ctx.Err()); err != nil {
			break
		}
		err = b.sides.shared.View(func(t *folder.Tree) {
			for _, dir := range part {
				if versionsAt(t.At(dir), ignore.FileName, Shared) != nil {
					b.changed(dir, ignore.FileName)
				}
			}
		})
	}
	return err
}

// all returns the level of each shared directory that has a rules file.
func (b *rulebook) all() map[folder.DirID]level {
	b.mu.Lock()
	dirs := slices.Collect(maps.Keys(b.dirs))
	b.mu.Unlock()
	return b.levelsOf(dirs)
}

func (b *rulebook) levelsOf(dirs []folder.DirID) map[folder.DirID]level {
	b.looks.Add(int64(len(dirs)))
	levels := map[folder.DirID]level{}
	for part := range slices.Chunk(dirs, dirsPerLock) {
		_ = b.sides.view(func(t trees) error { // A device that has stopped has no rules to speak of.
			for _, id := range part {
				if l, _ := t.levelOf(id, b.gaps); l.sources != nil {
					levels[id] = l
				}
			}
			return nil
		})
	}
	return levels
}

// keep looks at all the rules files.
func (b *rulebook) keep() {
	changes := b.changes.Load()
	var files []folder.FileID
	linked := map[string]bool{}
	var digest [sha256.Size]byte
	for _, l := range b.all() {
		sum := sha256.Sum256(l.appendKey(nil)[len(l.dir):]) // Its directory may move unnoticed.
		subtle.XORBytes(digest[:], digest[:], sum[:])
		for _, name := range l.via {
			linked[path.Base(name)] = true
		}
		for i := range l.sources {
			if s := &l.sources[i]; !s.Ignored && s.Content.Size <= ignore.MaxSize {
				files = append(files, s.File)
			}
		}
	}
	b.sides.shared.Pins().Keep(files)
	b.mu.Lock()
	defer b.mu.Unlock()
	b.digest = digest
	b.digested.Store(changes)
	if !maps.Equal(linked, b.linked) {
		b.linked, b.linkTouched = linked, true
		pace.Poke(b.wake) // One of the new names may have changed unnoticed.
	}
}

// RulesLooks counts how often a directory has been looked at to follow the rules, so that a test can bound that work.
func (s *Store) RulesLooks() int64 { return s.rules.looks.Load() }
