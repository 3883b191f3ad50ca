package folder

import (
	"cmp"
	"slices"
	"strings"
	"syscall"
	"time"

	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/circle"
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
			for _, v := range t.versionsOf(id) {
				moves.Add(v.Dot)
			}
		}
	}
	for v := range t.Each(moves) {
		for _, l := range t.droppedBy(v) {
			if wanted(l) && (!t.isUnder(v.link(), top) || !t.renamedByLink(v)) {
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

// droppedBy returns the names that a move took from its file, if it gave it none.
func (t *records) droppedBy(v *Version) (names []Link) {
	last := t.movedFrom(v)
	if last == nil {
		return nil
	}
	had, has := last.Names(), v.Names()
	names = slices.DeleteFunc(slices.Clone(had), func(l Link) bool { return slices.Contains(has, l) })
	if len(names)+len(has) != len(had) {
		return nil
	}
	return names
}

// renamedByLink reports whether a move that dropped a name ended a rename: the file lost its only name
// just after it got a second. If the file or that name's directory went soon after, the move may as
// well have begun that deletion. It then counts only for a temporary file, which was made, linked and
// unlinked in one go.
func (t *records) renamedByLink(v *Version) bool {
	soon := func(author circle.DeviceID, from, to int64, within time.Duration) bool {
		return author == v.Author && to-from < int64(within)
	}
	link := t.movedFrom(v)
	first := t.movedFrom(link)
	if first == nil || !slices.Equal(first.Names(), t.droppedBy(v)) || !soon(link.Author, link.Time, v.Time, linkRenameTime) {
		return false
	} else if soon(first.Author, first.Time, link.Time, linkRenameTime) && link.Chain == v.Chain && link.Seq+1 == v.Seq {
		return true
	}
	return !slices.ContainsFunc(append(t.pastOf(object{first.Parent, true}), v), func(old *Version) bool {
		return old.by.Deleted && old.by.order > v.Order && len(old.by.Authors) > 0 && soon(old.by.Authors[0], v.Time, old.by.Time, scratchTime)
	})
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
		from := p.t.linkPath(others[0])
		if err := p.link(from, name.Path, nil, true); err != nil {
			return err
		}
		return p.linkCopies(from, name.Path)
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

// linkCopies gives the name to, which the file at from is getting back, to the sides that were set
// apart from that file while it had the name. Deleting one name of a conflict sets them apart.
func (p *Plan) linkCopies(from, to string) error {
	src, err := p.existing(from)
	if err != nil {
		return err
	}
	dst, err := p.resolve(to, p.t.enterDir)
	if err != nil {
		return err
	}
	id := src.file.parts[0].meta.File
	hadName := func(echo *Version) bool {
		return echo.isEcho() && echo.File == sideID(id, echo.original()) && slices.ContainsFunc(p.t.versionsOf(id), func(v *Version) bool {
			return v.Order < echo.Order && slices.ContainsFunc(v.Names(), dst.is)
		})
	}
	for _, f := range src.slot.files {
		side := &f.parts[0]
		m := side.meta
		if !f.copy || !side.whole || len(m.Names()) >= MaxLinks || slices.ContainsFunc(m.Names(), dst.is) || !slices.ContainsFunc(p.t.versionsOf(m.File), hadName) {
			continue
		}
		m.setNames(append(m.Names(), dst.link()))
		i := p.tweak(m, Move, side.bodies, side.tweaks)
		p.Drafts[i].rankNames(func(l Link) int16 {
			if l == dst.link() {
				return asideRank
			}
			return side.meta.rankAt(l)
		})
	}
	return nil
}

// WroteLinked reports whether the last Put wrote a file that has several names. A Plan cannot
// look up what it writes, so a later write that depends on what is there needs a new one.
func (p *Plan) WroteLinked() bool {
	return p.Subject >= 0 && p.Drafts[p.Subject].extra().Links != nil
}
