package folder

import (
	"cmp"
	"slices"
	"strings"
	"syscall"
	"time"

	"lockbox/internal/rules/causal"
)

// Deleting one of a file's several names is a move, and the file's history is filed under
// another name. So Restore does not find such a name, and this file does.

// Git and mail programs rename a temporary file by a link and an unlink. Two that come within
// linkRenameTime are taken for that, and restoring their directory leaves the first name out.
const linkRenameTime = time.Second

// A DroppedName is a name that a file has lost while it kept others.
type DroppedName struct {
	Path  string
	file  FileID
	order uint64 // of the move that dropped it
}

// DroppedNames returns the dropped names at or under path that restoring it should give back,
// the latest first. For a directory, or a name with no history, it reads all of history. It
// pauses for a Job.
func (w View) DroppedNames(path string) (names []DroppedName, err error) {
	t := w.t
	n, err := w.resolve(path, enterEver)
	if err != nil || n.isFile() {
		return nil, err
	}
	top := slices.Clone(n.ever())
	wanted := func(l Link) bool { return t.isUnder(l, top) || n.is(l) && !strings.HasSuffix(path, "/") }
	var moves causal.Set
	if past := t.pastAt(n.in, n.name); top != nil || past == nil {
		moves = t.Shown.Minus(t.Files).Union(t.Past)
	} else {
		last := t.lastGone(past)
		var files []FileID
		if !last.by.Deleted {
			files = append(files, last.File)
		}
		for _, link := range t.droppedAt(n.in, n.name) { // Deleting a link files no version under its name.
			if link.by.order > last.by.order && !slices.Contains(files, link.File) {
				files = append(files, link.File)
			}
		}
		for _, id := range files {
			for _, v := range slices.Concat(t.headsOf(id), t.pastOf(object{id: id})) {
				moves.Add(v.Dot)
			}
		}
	}
	for v := range t.Each(moves) {
		dropped, renamed := t.droppedBy(v)
		for _, l := range dropped {
			if wanted(l) && (!renamed || !t.isUnder(v.link(), top)) {
				names = append(names, DroppedName{t.linkPath(l), v.File, v.Order})
			}
		}
		w.pause()
	}
	slices.SortStableFunc(names, func(a, b DroppedName) int { return cmp.Compare(b.order, a.order) })
	return names, nil
}

// isUnder reports whether a name is in one of top's directories, or below.
func (t *naming) isUnder(l Link, top group) bool {
	d := t.dirs[l.Parent]
	return d != nil && slices.ContainsFunc(top, func(up *dir) bool { return d.depth() >= up.depth() && d.ancestor(up.depth()) == up })
}

// droppedBy returns the names that a move took from its file, if it gave it none. renamed
// says that the file lost its only name just after it got a second.
func (t *records) droppedBy(v *Version) (names []Link, renamed bool) {
	last := t.movedFrom(v)
	if last == nil {
		return nil, false
	}
	had, has := last.Names(), v.Names()
	names = slices.DeleteFunc(slices.Clone(had), func(l Link) bool { return slices.Contains(has, l) })
	if len(names)+len(has) != len(had) {
		return nil, false
	}
	first := t.movedFrom(last)
	return names, first != nil && slices.Equal(first.Names(), names) && last.Author == v.Author && v.Time-last.Time < int64(linkRenameTime)
}

// movedFrom returns the version whose names a move has changed, if that is still kept.
func (t *records) movedFrom(v *Version) *Version {
	if v.Role != Move || !v.Kind.hasBody() {
		return nil
	}
	var before []*Version
	for _, ref := range v.Replaces {
		before = append(before, t.Named(ref))
	}
	for _, d := range v.Needs {
		before = append(before, t.Get(d))
	}
	before = slices.DeleteFunc(before, func(old *Version) bool { return old == nil || !old.Kind.hasBody() || old.File != v.File })
	if len(before) == 0 {
		return nil
	}
	return slices.MaxFunc(before, func(a, b *Version) int { return cmp.Compare(a.Moves, b.Moves) })
}

// GiveBack makes a dropped name its file's again. If the file has since been deleted, the
// name gets its last bytes. It fails with EEXIST if the name is taken.
func (p *Plan) GiveBack(name DroppedName) error {
	if others := p.t.NamesOf(name.file); len(others) > 0 {
		return p.link(p.t.linkPath(others[0]), name.Path, nil, true)
	}
	edits := slices.DeleteFunc(p.t.pastOf(object{id: name.file}), func(v *Version) bool { return v.Role != Edit || !v.Kind.hasBody() })
	if _, err := p.Lookup(name.Path); err == nil {
		return syscall.EEXIST
	} else if len(edits) == 0 {
		return ErrNoEarlier
	}
	last := p.t.newest(edits)
	return p.putBack(name.Path, new(NewEntry(last, last.Meta, name.Path)))
}

// WroteLinked reports whether the last Put wrote a file that has several names. A Plan cannot
// look up what it writes, so a later write that depends on what is there needs a new one.
func (p *Plan) WroteLinked() bool {
	return p.Subject >= 0 && p.Drafts[p.Subject].extra().Links != nil
}
