package folder

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"syscall"

	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/circle"
)

// A Revision is a version in a file's history. Its Kind may be Deleted.
type Revision struct {
	Entry
	Current bool
}

var (
	errNoVersion = fmt.Errorf("history has no such version: %w", syscall.ENOENT)
	errAmbiguous = errors.New("several versions start with that id; give more of it")
	// ErrNoEarlier refuses a restore that would change nothing.
	ErrNoEarlier = errors.New("history has nothing earlier to bring back")
)

// History returns the versions of path that are kept, newest first: those of the
// file that is there, and of any that had the name before.
func (w View) History(path string) ([]Revision, error) {
	n, err := w.resolve(path, enterEver)
	if err != nil {
		return nil, err
	}
	out := w.t.history(&n)
	if out == nil && !n.found() {
		return nil, syscall.ENOENT
	}
	return out, nil
}

// enterEver is the step that goes into deleted directories too.
func enterEver(g group, name string) (group, error) {
	if sub := g.everSub(name); sub != nil {
		return sub, nil
	}
	return nil, syscall.ENOENT
}

func (t *naming) history(n *node) (out []Revision) {
	if n.in == nil {
		return nil
	}
	name := n.name
	if n.isFile() {
		name = n.file.parts[0].at.Name
	}
	past := t.pastAt(n.in, name)
	for _, f := range t.named(n.in, name) {
		out = append(out, Revision{f.entry(n.dirPath), true})
		for _, p := range f.parts {
			past = append(past, p.bodies...)
		}
	}
	if n.sub != nil {
		out = append(out, Revision{n.sub.entry(n.path()), true})
	}
	seen, files := map[VersionID]bool{}, map[FileID]bool{}
	for _, r := range out {
		seen[r.ID] = true
	}
	for i := 0; i < len(past); i++ {
		v := past[i]
		if v.Kind.hasBody() && !files[v.File] {
			files[v.File], past = true, append(past, t.pastOf(v.object())...)
		}
		if v.recalled() { // A device on which it was still current may have more of its past.
			past = append(past, slices.DeleteFunc(t.carriers(v.carried().Place), func(c *Version) bool { return c.recalled() || !t.Past.Has(c.Dot) })...)
		}
	}
	for _, v := range slices.Backward(t.byAge(past)) {
		e := NewEntry(v, v.Meta, n.path())
		if seen[e.ID] && v.carried() != nil {
			continue
		} else if v.Name != n.name {
			e.Path = t.linkPath(v.link())
		}
		// Dropping a conflict copy, or a file beside another of its name, empties no name.
		gone := v.deletion(n.path())
		outlived := len(out) > 0 && out[0].Current && out[0].Kind != Deleted && out[0].Time < gone.Time
		if v.by.Deleted && v.at.Name == name && !seen[gone.ID] && !outlived {
			seen[gone.ID], out = true, append(out, Revision{gone, out == nil})
		}
		if !seen[e.ID] {
			seen[e.ID], out = true, append(out, Revision{e, false})
		}
	}
	return out
}

// deletion describes what deleted a past version.
func (v *Version) deletion(path string) Entry {
	e := Entry{Meta: Meta{Kind: Deleted, MTime: v.by.Time, Parent: v.at.Parent, Name: v.at.Name}, Path: path, Time: v.by.Time}
	if len(v.by.Authors) > 0 {
		e.Author = v.by.Authors[0]
	}
	e.ID = sha256.Sum256(appendLink(binary.AppendVarint(e.Author[:], e.Time), v.at))
	if v.recalled() {
		e.ID = v.carried().Grave
	}
	return e
}

func (t *records) versionsUnder(prefix string) []*Version { return t.firstUnder(prefix, math.MaxInt) }

func (t *records) firstUnder(prefix string, most int) (versions []*Version) {
	for k := range t.rows.Scan(prefix, "") {
		if len(versions) == most {
			break
		} else if v := t.Get(lastDot(k)); v != nil {
			versions = append(versions, v)
		}
	}
	return versions
}

// pastAt returns the past versions of whatever has had a name.
func (t *records) pastAt(g group, name string) (past []*Version) {
	for _, d := range g {
		past = append(past, t.versionsUnder(key(historyRows, d.id[:], name, "\x00"))...)
	}
	// A deletion that kept the name empty is kept only for undoing.
	return slices.DeleteFunc(past, func(v *Version) bool { return v.Kind == Deleted })
}

// nameInView returns the name that v's file has now, under which history is to keep v. Under the
// name that v was saved with, a restore would bring the file back twice.
func (t *records) nameInView(v *Version) Link {
	if v.Kind != Dir && !t.isCrowded(key(fileRows, v.File[:])) {
		if names := t.headsOf(v.File).names(); names != nil {
			return names[0]
		}
	}
	return v.link()
}

// pastOf returns the past versions of a file or directory.
func (t *records) pastOf(o object) []*Version { return t.versionsUnder(o.pastPrefix()) }

// Version returns the file or link in path's history whose id, in hex, starts
// with id.
func (w View) Version(path, id string) (Entry, error) {
	if e, err := w.Lookup(path); err == nil && e.Kind.hasBody() && e.ID.String() == id {
		return e, nil
	}
	history, err := w.History(path)
	if err != nil {
		return Entry{}, err
	}
	history = slices.DeleteFunc(history, func(r Revision) bool {
		return !r.Kind.hasBody() || !strings.HasPrefix(r.ID.String(), id)
	})
	switch {
	case len(history) == 0 || id == "":
		return Entry{}, errNoVersion
	case len(history) > 1:
		return Entry{}, errAmbiguous
	}
	return history[0].Entry, nil
}

// PastUnder returns the past versions of path, and of all that is or was under it. It pauses
// for a Job.
func (w View) PastUnder(path string) (dots causal.Set, err error) {
	n, err := w.resolve(path, enterEver)
	if err != nil {
		return nil, err
	} else if n.in == nil && w.dir == (DirID{}) {
		return slices.Clone(w.t.Past), nil
	}
	history := w.t.history(&n)
	if history == nil && n.ever() == nil {
		return nil, syscall.ENOENT
	}
	for _, d := range n.in {
		for k := range w.t.rows.Scan(key(historyRows, d.id[:], n.name, "\x00"), "") {
			dots.Add(lastDot(k))
		}
	}
	top := slices.Clone(n.ever())
	for work := slices.Clone(top); len(work) > 0; work = work[1:] {
		for k := range w.t.rows.Scan(key(historyRows, work[0].id[:]), "") {
			dots.Add(lastDot(k))
			w.pause()
		}
		w.pause()
		for _, children := range [...]map[string][]*dir{work[0].subs, work[0].gone} {
			work = append(work, slices.Concat(slices.Collect(maps.Values(children))...)...)
		}
	}
	among := w.t.Past
	if top == nil { // The rest is among the past of the files that have had the name.
		var listed causal.Set
		for _, r := range history {
			if r.Version != nil {
				listed.Add(r.Dot)
			}
		}
		among = among.Intersect(listed)
	}
	return dots.Union(w.filedElsewhere(among.Minus(dots), func(l Link) bool { return n.is(l) || w.t.isUnder(l, top) })), nil
}

// filedElsewhere returns those of some past versions that had one of some names, or whose file has
// one now, or had as it went. It pauses for a Job.
func (w View) filedElsewhere(among causal.Set, under func(Link) bool) (dots causal.Set) {
	there := map[FileID]bool{}
	for v := range w.t.Each(slices.Clone(among)) {
		if _, known := there[v.File]; !known && v.Kind.hasBody() {
			there[v.File] = w.t.lastUnder(v.File, under)
		}
		if v.Kind.hasBody() && (there[v.File] || slices.ContainsFunc(v.Names(), under)) {
			dots.Add(v.Dot)
		}
		w.pause()
	}
	return dots
}

// OwnPastOfDeleted returns the past versions of v's file that a device both wrote and replaced, if
// nothing is left of that file. Any other may be what undoes a thief's work.
func (t *records) OwnPastOfDeleted(v *Version, self circle.DeviceID) (dots causal.Set) {
	if v.Kind.hasBody() && t.headsOf(v.File).bodies() == nil {
		for _, old := range t.pastOf(v.object()) {
			if k := describe(old, nil); !k.protected && k.author == [8]byte(self[:]) {
				dots.Add(old.Dot)
			}
		}
	}
	return dots
}
