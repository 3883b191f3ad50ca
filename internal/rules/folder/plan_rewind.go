package folder

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"syscall"

	"lockbox/internal/rules/causal"
)

var errNotThen = fmt.Errorf("history has nothing there at that time: %w", syscall.ENOENT)

// RestoreAt makes a file or a whole directory what it was at a time. Whatever has been saved or
// made there since goes into history. It pauses for a Job.
func (p *Plan) RestoreAt(path string, at int64) error {
	p.begin(causal.ByRestore)
	p.settle()
	then := p.momentAt(at)
	clean, err := CleanPath(path)
	if err != nil {
		return err
	}
	here, _, _ := p.t.DirPath(p.dir)
	full := strings.TrimSuffix(joinPath(here, clean), "/")
	n, err := p.resolve(path, enterEver)
	if err != nil && !errors.Is(err, syscall.ENOENT) {
		return err
	}
	tops := then.dirsAt(full)
	if tops == nil {
		tops = then.sameAs(n.ever()) // It has been renamed since.
	}
	if tops == nil {
		return p.restoreFileAt(path, full, &n, then)
	}
	then.findFiles(tops)
	if n, err = p.resolve(path, p.makeParent); err != nil {
		return err
	} else if n.isFile() {
		return ErrNotDir
	}
	r := rewinding{Plan: p, then: then, used: map[object]bool{}, entered: map[DirID]bool{}}
	r.unknownAt = map[DirID][]string{}
	for _, l := range then.unknown {
		r.unknownAt[l.Parent] = append(r.unknownAt[l.Parent], l.Name)
	}
	now, home := slices.Clone(n.sub), p.dir
	if n.in != nil {
		home = r.putDir(full, n.in, n.link(), tops[0])
	}
	r.rewind(full, now, home, tops)
	return r.err
}

// restoreFileAt gives a path the bytes that it had, or else those that the file there had under another name.
func (p *Plan) restoreFileAt(path, full string, n *node, then *moment) error {
	dir, name := "", full
	if i := strings.LastIndexByte(full, '/'); i >= 0 {
		dir, name = full[:i], full[i+1:]
	}
	parents := then.dirsAt(dir)
	then.findFiles(parents)
	was := distinct(entriesOf(then.files, parents)[name])
	if was == nil && n.isFile() {
		id := n.file.parts[0].meta.File
		live, _ := then.standing(slices.Concat(p.t.headsOf(id), p.t.pastOf(object{id: id})))
		was = sides(live)
	}
	if was == nil || strings.HasSuffix(path, "/") {
		return errNotThen
	}
	best := was[0]
	return p.putBack(path, new(NewEntry(best.Version, best.meta, path)))
}

// distinct returns one of the sides under a name for each body, best first. Those of a name that was
// kept empty stay conflict copies.
func distinct(all []side) (out []side) {
	slices.SortFunc(all, func(a, b side) int {
		return cmp.Or(cmp.Compare(b.meta.Rank, a.meta.Rank), timeOrder(a.Version, b.Version))
	})
	var held int16
	for _, s := range all {
		if held > 0 && held > s.meta.Rank {
			s.meta.Rank = asideRank
		}
		if s.Kind == Deleted {
			held = max(held, s.Rank)
		} else if !slices.ContainsFunc(out, func(kept side) bool { return kept.body() == s.body() }) {
			out = append(out, s)
		}
	}
	return out
}

// A rewinding makes a directory what it was. It goes by names, so it changes nothing outside:
// a file that has been moved out comes back as a copy.
type rewinding struct {
	*Plan
	then      *moment
	unknownAt map[DirID][]string
	// used has the ids that the drafts have given out, and entered guards against a cycle.
	used    map[object]bool
	entered map[DirID]bool
	err     error
}

// rewind gives the directory at path the entries of some past ones. now is nil if the drafts make
// it, and new entries go into home. It reports whether anything stays that was not there.
func (r *rewinding) rewind(path string, now group, home DirID, was []Meta) (stays bool) {
	was = slices.DeleteFunc(r.t.oneUnit(was), func(m Meta) bool { return r.entered[m.Dir] })
	unknown := map[string]bool{}
	for _, m := range was {
		r.entered[m.Dir] = true
		for _, name := range r.unknownAt[m.Dir] {
			unknown[name] = true
			r.tell(Undone{Path: joinPath(path, name), Action: Beyond})
		}
	}
	files, dirs := entriesOf(r.then.files, was), entriesOf(r.then.dirs, was)
	for _, name := range slices.Sorted(maps.Keys(files)) {
		r.t.rows.Charge(1)
		r.pause()
		if files[name] = distinct(files[name]); files[name] != nil {
			r.putFile(joinPath(path, name), r.t.slot(now, name), Link{home, name}, files[name])
		}
	}
	for _, name := range slices.Sorted(maps.Keys(dirs)) {
		r.pause()
		sub, at := slices.Clone(now.sub(name)), joinPath(path, name)
		r.rewind(at, sub, r.putDir(at, now, Link{home, name}, dirs[name][0]), dirs[name])
	}
	for name := range r.namesIn(now, nameRows) {
		if files[name] == nil && name != basisName && (unknown[name] || !r.removeFiles(path, now, name)) {
			stays = true
		}
	}
	for name := range r.subdirs(now, false) {
		sub, at := slices.Clone(now.sub(name)), joinPath(path, name)
		if sub == nil || dirs[name] != nil {
			continue
		} else if r.rewind(at, sub, sub.home().id, nil) {
			stays = true
			continue
		}
		for _, d := range sub {
			r.strike(d.heads)
		}
		r.tell(Undone{Path: at, Action: Removed})
	}
	return stays
}

// versions returns all that gives a name its files, or keeps it empty.
func (s slot) versions() []*Version {
	all := slices.Clone(s.holds)
	for _, f := range s.files {
		for _, p := range f.parts {
			all = slices.Concat(all, p.bodies, p.tweaks)
		}
	}
	slices.SortFunc(all, func(a, b *Version) int { return a.Compare(b.Dot) })
	return slices.CompactFunc(all, func(a, b *Version) bool { return a.Dot == b.Dot })
}

// removeFiles deletes what has a name, unless one of those files may have been in the directory.
func (r *rewinding) removeFiles(path string, g group, name string) bool {
	files := r.t.named(g, name)
	for _, f := range files {
		if _, unknown := r.then.unknown[f.parts[0].meta.File]; unknown || r.unseen(f) {
			return false
		}
	}
	for _, f := range files {
		r.tell(Undone{Path: joinPath(path, f.name), Action: Removed})
	}
	r.strike(r.t.slot(g, name).versions())
	return true
}

// putFile puts some sides under a name, in place of what is there.
func (r *rewinding) putFile(path string, now slot, at Link, was []side) {
	same := func(s side, f file) bool { return sameButForName(&s.meta, &f.parts[0].meta) }
	if slices.EqualFunc(was, now.files, same) && (was[0].meta.Rank == asideRank) == now.files[0].copy {
		return
	}
	var past []*Version
	for _, s := range was {
		past = append(past, s.Version)
	}
	if missing := r.unreachable(past); missing != "" {
		r.tell(Undone{Path: path, Action: missing})
		for _, s := range was { // Under another name it may be all that is left of it.
			r.then.unknown[s.File] = at
		}
		return
	}
	for i, s := range slices.Backward(was) {
		m, victims := s.meta, []*Version(nil)
		m.setName(at)
		if i > 0 || m.Rank == asideRank {
			m.Rank = asideRank
			m.SetOrigin(s.inPlace())
			m.adopt()
		} else {
			m.Rank = 0
		}
		if i == 0 {
			victims = now.versions()
		}
		if i == 0 && now.files != nil {
			old := &now.files[0].parts[0].meta
			m.File, m.Moves, m.Touches = old.File, old.Moves, old.Touches+1
		} else {
			m.File = r.idFor(m.object(), i > 0 || len(r.t.headsOf(m.File)) > 0)
		}
		r.draft(&m, victims)
	}
	r.tell(Undone{Path: path, Action: Restored})
}

// putDir has a directory stand under a name in g with the attributes that it had, and returns its id.
func (r *rewinding) putDir(path string, g group, at Link, was Meta) DirID {
	attrs := Attrs{Mode: &was.Mode, Xattrs: orEmpty(was.Xattrs())}
	m, victims := Meta{Kind: Dir, MTime: was.MTime, Parent: at.Parent, Name: at.Name}, []*Version(nil)
	if ever := g.everSub(at.Name).lastUnmerged(); ever != nil {
		d := ever.home()
		if m, victims = d.meta(), d.heads; d.exists() && attrs.Describe(&m) {
			return d.id
		}
	} else {
		m.Dir = r.idFor(was.object(), true)
	}
	attrs.apply(&m)
	r.draft(&m, victims)
	r.tell(Undone{Path: path, Action: Restored})
	return m.Dir
}

// idFor returns o's id, or a new one if that is taken.
func (r *rewinding) idFor(o object, taken bool) [16]byte {
	if taken || r.used[o] {
		var err error
		o.id, err = r.newID()
		r.err = cmp.Or(r.err, err)
	}
	r.used[o] = true
	return o.id
}
