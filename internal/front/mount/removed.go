package mount

import (
	"time"

	"lockbox/internal/rules/folder"
	"lockbox/internal/shell/files"
)

// With history off, a deleted version is gone at once. But the deletion may be the first half of
// a stale save. So a version that its remover had not read is kept open until the second half is due.

// keepRemovedFor allows for the keeper, which judges a second half that is slow to be saved.
const keepRemovedFor = time.Duration(saveTime) + 5*keepAfter

type removedFile struct {
	*files.File
	expiry *time.Timer
}

// outlast is called before v's file is deleted, and its result afterwards.
func (s *seen) outlast(v vacancy) (after func()) {
	e := v.unseen
	if e == nil {
		return func() {}
	}
	file, err := s.folder.OpenEntry(s.ctx, e)
	if err != nil { // The deletion meets it too.
		return func() {}
	}
	return func() {
		inHistory, err := s.folder.OpenEntry(s.ctx, e)
		closeSource(inHistory)
		if err == nil || !file.Local {
			closeSource(file)
			return
		}
		s.removed[e] = removedFile{file, time.AfterFunc(keepRemovedFor, func() {
			s.mu.Lock()
			defer s.mu.Unlock()
			s.closeRemoved(e)
		})}
	}
}

func (s *seen) closeRemoved(e *folder.Entry) {
	if r, ok := s.removed[e]; ok {
		r.expiry.Stop()
		closeSource(r.File)
		delete(s.removed, e)
	}
}

// putBehind makes a conflict copy of a vacancy's unseen version.
func (s *seen) putBehind(at spot, e *folder.Entry) (files.Result, error) {
	if r, ok := s.removed[e]; ok {
		return at.parent.dir.view.PutOpenBehind(at.name, r.File)
	}
	return at.parent.dir.view.PutBehind(s.ctx, at.name, e)
}
