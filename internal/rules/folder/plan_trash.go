package folder

import (
	"iter"
	"path"
	"slices"
	"strings"

	"lockbox/internal/rules/causal"
)

// To a user, a move into the desktop's trash is a deletion. As a move it would draw an edit that
// was made apart into the trash too, and leave the old name with no history. So the trash gets
// copies, which share their content, and the originals are deleted.

// trashes are the directories, from the folder's root, into which desktops move what a user deletes.
var trashes = []string{".Trash-*/files", ".Trash/*/files", ".Trashes/*", "$RECYCLE.BIN/*", "$Recycle.Bin/*"}

// IsTrash reports whether a directory's path from the root is one of those.
func IsTrash(dir string) bool {
	return slices.ContainsFunc(trashes, func(pattern string) bool {
		matches, _ := path.Match(pattern, dir) // The patterns are sound.
		return matches
	})
}

// NotedBy returns the entry of a trash whose former path a desktop keeps in a file, if that is such a note.
func NotedBy(note string) (string, bool) {
	name, isNote := strings.CutSuffix(path.Base(note), ".trashinfo")
	return path.Join(note, "../../files", name), isNote && HasTrashNotes(path.Dir(note))
}

// HasTrashNotes reports whether a directory is the one for such notes.
func HasTrashNotes(dir string) bool {
	return path.Base(dir) == "info" && IsTrash(path.Join(dir, "../files"))
}

// trashAt returns the depth of the trash that d is, or is in, and otherwise zero.
func trashAt(d *dir) int {
	if d.parent == nil || !strings.ContainsAny(d.ancestor(1).name[:1], ".$") {
		return 0
	}
	at := ""
	for depth := 1; depth <= min(d.depth(), 3); depth++ {
		at = joinPath(at, d.ancestor(depth).name)
		if IsTrash(at) {
			return depth
		}
	}
	return 0
}

func discards(src, dst *node) bool {
	depth := trashAt(dst.in[0])
	return depth > 0 && depth == dst.in[0].depth() && trashAt(src.in[0]) == 0 && !dst.found() && dst.slot.files == nil &&
		(src.sub == nil || dst.in[0].ancestor(1) != src.sub[0].ancestor(1))
}

// DiscardsDir reports whether a rename would move a directory into a trash, or across the edge of a unit,
// and so pause for a Job.
func (p *Plan) DiscardsDir(from, to string, in DirID) bool {
	dst, err := p.At(in).resolve(to, p.t.enterDir)
	if err != nil || dst.in == nil || trashAt(dst.in[0]) == 0 && !p.t.HasUnits() {
		return false
	}
	src, err := p.existing(from)
	return err == nil && src.in != nil && src.sub != nil && (discards(&src, &dst) || p.t.crosses(&src, &dst))
}

// subdirsToDelete is subdirs with the conflict copies first. Deleting a unit gives each of its copies that is left a
// new version, which a later step would not know of.
func (w View) subdirsToDelete(g group) iter.Seq[string] {
	return func(yield func(string) bool) {
		var rest []string
		for name := range w.subdirs(g, false) {
			if !LooksLikeCopy(name) {
				rest = append(rest, name)
			} else if !yield(name) {
				return
			}
		}
		for _, name := range rest {
			if w.pause(); !yield(name) {
				return
			}
		}
	}
}

// A discarding is a move into a trash.
type discarding struct {
	*Plan
	// copied has the versions of files to delete, and dirs those of directories, children first.
	// What arrives during a pause is in neither, and stays.
	copied causal.Set
	dirs   []*Version
	walked map[DirID]bool
	// moves says that it only crosses the edge of a unit.
	moves bool
}

func (p *Plan) discard(src, dst *node) error {
	p.begin(causal.ByUser)
	p.keepParent(src)
	d := discarding{Plan: p, walked: map[DirID]bool{}, moves: !discards(src, dst)}
	if src.isFile() {
		p.Subject = len(p.Drafts)
		if err := d.copyFile(&src.file.parts[0], dst.link(), 0); err != nil {
			return err
		}
		return p.Remove(src.path(), false)
	}
	if err := p.holdName(src, nil); err != nil {
		return err
	}
	p.Subject = len(p.Drafts)
	if err := d.copyDir(slices.Clone(src.sub), dst.link()); err != nil {
		return err
	}
	for v := range p.t.Each(d.copied) {
		p.pause()
		p.strike(heads{v})
	}
	for _, v := range d.dirs {
		p.pause()
		p.strike(heads{v})
	}
	return nil
}

func (d *discarding) copyFile(f *part, to Link, rank int16) (err error) {
	m := f.meta
	d.t.keepLinks(&m, &f.meta)
	m.setName(to)
	m.Rank = rank
	m.Moves, m.Touches = 0, 0
	if rank == asideRank {
		m.SetOrigin(f.face.inPlace())
		m.adopt()
	}
	if d.moves {
		m.noteFormer(&m)
	}
	m.File, err = d.newID()
	i := d.draft(&m, nil)
	d.Drafts[i].CopyOf = f.bodies[0].Dot
	d.Drafts[i].Needs = []causal.Dot{f.bodies[0].Dot} // It is no safer than its source.
	return err
}

func (d *discarding) copyDir(g group, to Link) (err error) {
	m := g.home().meta()
	m.Parent, m.Name, m.Moves, m.Touches = to.Parent, to.Name, 0, 0
	if d.moves {
		m.noteFormer(&m)
	}
	if m.Dir, err = d.newID(); err != nil {
		return err
	}
	i := d.draft(&m, nil)
	d.Drafts[i].copiesUnit = g.unit() != nil && g.unit().isUnit()
	d.walked[g[0].id], d.walked[m.Dir] = true, true // During a pause either may move to where the walk has yet to go.
	for name := range d.namesIn(g, nameRows) {
		s := d.t.slot(g, name)
		for _, f := range s.files {
			if err := d.copyFile(&f.parts[0], Link{m.Dir, name}, int16(btoi(f.copy)*asideRank)); err != nil {
				return err
			}
		}
		for _, v := range withoutBasis(s.versions()) {
			d.copied.Add(v.Dot)
		}
	}
	for name := range d.subdirsToDelete(g) {
		if sub := slices.Clone(g.sub(name)); sub != nil && !d.walked[sub[0].id] {
			if err := d.copyDir(sub, Link{m.Dir, name}); err != nil {
				return err
			}
		}
	}
	for _, member := range g {
		d.dirs = append(d.dirs, member.heads...)
	}
	return nil
}
