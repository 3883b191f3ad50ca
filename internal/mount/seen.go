//go:build linux || darwin

package mount

import (
	"errors"
	"log/slog"
	"maps"
	"syscall"
	"time"

	"lockbox/internal/content"
	"lockbox/internal/files"
	"lockbox/internal/folder"
)

// saveTime bounds the gap between an editor moving the old file aside and
// making the new one.
const saveTime = int64(time.Minute)

// seen catches the editor with a stale buffer: it read a file and closed it,
// another device's version arrived, and now it saves without looking again.
type seen struct {
	opened opened
	// displaced holds versions that were removed or renamed away unseen.
	displaced map[slot]displacement
	pruneAt   int
}

type slot struct {
	dir  folder.DirID
	name string
}

type displacement struct {
	id folder.VersionID
	at int64
}

func newSeen(log *slog.Logger) seen {
	return seen{opened: opened{last: map[nameHash]sighting{}, log: log}, displaced: map[slot]displacement{}}
}

func (n *node) slot() slot { return slot{n.parent.dir.id, n.name} }

// saw records that a program knows n's bytes.
func (s *seen) saw(n *node, now int64) {
	if n.attached() && n.stored.exists() {
		s.opened.set(n.slot(), n.stored, now)
	}
}

// behind returns the earlier version that programs here know, if n holds
// another device's bytes that none of them has opened.
func (s *seen) behind(n *node) (version, bool) {
	if n == nil || n.kind != folder.File || !n.foreign || !n.attached() {
		return version{}, false
	}
	v, ok := s.opened.get(n.slot())
	return v, ok && (v.sum != n.stored.sum || v.size != n.stored.size)
}

// inherited reports whether n's version, though made here, only changed the
// attributes of another device's. It looks only if programs here know other bytes.
func (fs *fileSystem) inherited(n *node) bool {
	if n.kind != folder.File || !n.stored.exists() {
		return false
	}
	if v, ok := fs.seen.opened.get(n.slot()); !ok || v.sum == n.stored.sum {
		return false
	}
	history, err := n.parent.dir.view.History(fs.ctx, n.name)
	for i := range history {
		switch r := &history[i]; {
		case n.is(&r.Entry) && r.Author != fs.folder.Replica().Self():
			return true
		case !n.is(&r.Entry) && !r.Current:
			return false
		}
	}
	return err != nil // being wrong then costs only a conflict copy
}

// leave records that n, which is e, is about to lose its name.
func (s *seen) leave(n *node, e *folder.Entry, now int64) {
	if _, ok := s.behind(n); ok {
		if len(s.displaced) >= s.pruneAt {
			maps.DeleteFunc(s.displaced, func(_ slot, d displacement) bool { return now-d.at > saveTime })
			s.pruneAt = 2*len(s.displaced) + 64
		}
		s.displaced[n.slot()] = displacement{e.ID, now}
	}
	s.opened.forget(n.slot())
}

// rescue runs before a file takes an empty name. If an unseen version has just
// left that name, this is the second half of a save over it, as vim's and
// Emacs's are. It is put back, so that it survives as a conflict copy.
func (fs *fileSystem) rescue(parent *node, name string) error {
	at := slot{parent.dir.id, name}
	d, ok := fs.seen.displaced[at]
	if !ok || fs.now()-d.at > saveTime {
		return nil
	}
	old, err := parent.dir.view.OpenVersion(fs.ctx, name, d.id.String())
	if errors.Is(err, syscall.ENOENT) {
		return nil // collected, which takes a full disk
	} else if err != nil {
		return err
	}
	defer old.Close()
	_, err = parent.dir.view.Commit(fs.ctx, name, old.Content, content.Key{}, files.PutOptions{
		Attrs: folder.Attrs{Mode: &old.Mode, MTime: &old.MTime, Xattrs: old.Xattrs()}, Base: &folder.Entry{},
	})
	if err == nil {
		delete(fs.seen.displaced, at)
	}
	return err
}
