package mount

import (
	"context"
	"slices"
	"strings"

	"lockbox/internal/rules/folder"
	"lockbox/internal/shell/drafts"
	"lockbox/internal/shell/files"
)

// Commands follows what commands read and delete, since a program on the mount may use the name next.
// Its methods are safe for concurrent use.
type Commands struct{ seen *seen }

// FollowCommands is for a device that runs with nothing mounted, and keeps the record for its next mount.
// opts needs no Driver. The caller must call stop once no command is being served.
func FollowCommands(f *files.Folder, opts Options) (_ Commands, stop func()) {
	s := newSeen(newTable(newEnv(f, opts)))
	if isMember(f) {
		s.recall(opts)
	}
	return Commands{s}, func() {
		s.cancel()
		s.opened.close()
	}
}

// recall takes up the sightings and debts of earlier runs.
func (s *seen) recall(opts Options) {
	s.opened.report(s.opened.load(opts.Home, drafts.NewSealer(opts.Key), s.now()))
	_ = s.folder.Replica().View(s.opened.prune) // They can as well stay.
}

// AfterRead is called when a command has read all of e. That excuses no save, but a command may then delete e for good.
func (c Commands) AfterRead(e *files.Entry) {
	if s := c.seen; e.Version != nil && !e.Ignored && s.isForeign(e) {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.opened.set(sighting{version: versionOf(e), day: dayOf(s.now())}, givenKey(e.File))
	}
}

// takenKey has the last versions of a file that programs have opened to read. Each may have been copied out of the folder.
func takenKey(id folder.FileID) slot { return slot{folder.DirID(id), "\x00taken"} }

// noteTaken is called as a program opens n to read it. A unit is put as a whole.
func (s *seen) noteTaken(n *node) {
	if n.stored.exists() && !n.unlinked && !n.private && !folder.LooksLikeCopy(n.name) && !n.owned() {
		s.opened.set(sighting{version: n.stored, day: dayOf(s.now())}, takenKey(n.fileID))
	}
}

// ReadOnlyEarlier reports whether programs have read an earlier version of e, and not e.
func (c Commands) ReadOnlyEarlier(e *files.Entry) bool {
	s := c.seen
	s.mu.Lock()
	defer s.mu.Unlock()
	taken := s.opened.all(takenKey(e.File))
	return len(taken) > 0 && !slices.ContainsFunc(taken, func(k sighting) bool { return k.sameBytes(e) })
}

// BeforeRemove is called before a command deletes a path and all below it. What no command has read is owed.
func (c Commands) BeforeRemove(ctx context.Context, path string) {
	s := c.seen
	s.setDebtsBelow(ctx, path, func(e *folder.Entry) bool {
		return !slices.ContainsFunc(s.opened.all(givenKey(e.File)), func(k sighting) bool { return k.sameBytes(e) })
	})
}

// AfterFailedRemove takes BeforeRemove back for all that is still there.
func (c Commands) AfterFailedRemove(ctx context.Context, path string) {
	c.seen.setDebtsBelow(ctx, path, func(*folder.Entry) bool { return false })
}

// setDebtsBelow records, for each of other devices' files at or below a path, whether it is owed.
func (s *seen) setDebtsBelow(ctx context.Context, path string, owed func(*folder.Entry) bool) {
	set := func(e folder.Entry, _ files.Presence) error {
		dir := s.folder.In(e.Parent)
		if e.IsDir() || e.Version == nil || e.Ignored || e.ConflictOf != "" || !s.isForeign(&e) {
			return nil
		}
		s.mu.Lock()
		defer s.mu.Unlock()
		keys := []slot{{e.Parent, e.Name}, pathKey(strings.TrimLeft(e.Path, "/"))}
		if owed(&e) {
			s.addDebt(keys, &e)
		} else if _, err := dir.Stat(s.noWait, e.Name); err == nil { // A program may just have deleted it unread.
			s.endDebtsFor(keys, &e)
		}
		return nil
	}
	if e, err := s.folder.Stat(s.noWait, path); err == nil && e.IsDir() {
		_ = s.folder.WalkAsHeld(ctx, path, true, set) // The deletion meets any failure.
	} else if err == nil {
		_ = set(e, files.Presence{})
	}
}
