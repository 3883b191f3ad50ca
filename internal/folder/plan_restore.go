package folder

import (
	"slices"
	"syscall"

	"lockbox/internal/causal"
)

// Restore writes an earlier version of path as a new one. With no id it takes
// the newest that differs from what is there, and for a directory it brings
// back everything deleted under it.
func (p *Plan) Restore(path, id string) error {
	if id != "" {
		e, err := p.Version(path, id)
		if err != nil {
			return err
		}
		return p.putBack(path, &e)
	}
	n, err := p.resolve(path, enterEver)
	if err != nil {
		return err
	}
	history := slices.DeleteFunc(p.t.history(&n), func(r Revision) bool { return r.Kind == Deleted })
	if n.sub != nil || !n.isFile() && n.ever() != nil && (len(history) == 0 || history[0].IsDir()) {
		if p.undelete(n.ever()); p.Drafts == nil {
			return errNoEarlier
		}
		return nil
	}
	for _, r := range history {
		if r.Kind.hasBody() && !r.Current && (!n.isFile() || r.body() != n.file.parts[0].meta.body()) {
			return p.putBack(path, &r.Entry)
		}
	}
	if len(history) == 0 {
		return syscall.ENOENT
	}
	return errNoEarlier
}

func (p *Plan) putBack(path string, e *Entry) error {
	attrs := Attrs{Mode: &e.Mode, MTime: &e.MTime, Xattrs: orEmpty(e.Xattrs())}
	return p.Put(path, Write{Content: e.Content, Target: e.Target(), Attrs: attrs, origin: e.Version.asOrigin()})
}

func (p *Plan) undelete(g group) {
	if d := g.home(); !d.exists() && d.ghost != nil {
		p.draft(new(d.meta()), d.heads)
	}
	for _, name := range p.t.pastNames(g) {
		n := p.t.child(g, name)
		if n.found() {
			continue
		}
		var rank int16
		for i, s := range p.t.deleted(g, name) {
			m, victims := s.meta, []*Version(nil)
			if len(p.t.headsOf(m.File)) > 0 { // It lives on under another name.
				m.File = FileID(s.ID[:])
			}
			if m.setNames([]Link{n.link()}); i == 0 {
				victims = n.claim(&m, nil)
				rank = m.Rank
			} else {
				m.Rank = rank - 1
			}
			m.SetOrigin(s.asOrigin())
			p.draft(&m, victims)
		}
	}
	dirs := slices.Concat(g.dirNames(subsOf), g.dirNames(goneOf))
	slices.Sort(dirs)
	for _, name := range slices.Compact(dirs) {
		if g.sub(name) != nil || p.t.slot(g, name).files == nil {
			p.undelete(g.everSub(name))
		}
	}
}

// Fallback returns the versions to save again if v is given up: what it would replace
// if it is waiting, and otherwise its file's last version before it. All are usable.
func (t *placing) Fallback(v *Version, usable func(*Version) bool) (found []*Version) {
	if !t.Waiting.Has(v.Dot) {
		past := slices.Concat(t.pastOf(v.object()), t.pastAt(t.dir(v.Parent).self[:], v.Name))
		past = slices.DeleteFunc(past, func(old *Version) bool {
			return !old.Kind.hasBody() || old.Role != Edit || old.by.Deleted || v.Role != Edit || len(v.Replaces) == 0 && v.carried() == nil || !usable(old)
		})
		if rivals := t.rivals(v, usable); len(rivals) > 0 {
			// The file lives on in them, so only what v alone was made from would be lost.
			own := t.ancestors([]*Version{v}).Minus(t.ancestors(rivals))
			past = slices.DeleteFunc(past, func(old *Version) bool { return !own.Has(old.Dot) })
		}
		if len(past) > 0 {
			found = append(found, slices.MaxFunc(past, ageOrder))
		}
		return found
	}
	seen := map[causal.Dot]bool{}
	for work := []*Version{v}; len(work) > 0; work = work[1:] {
		for _, ref := range work[0].Replaces {
			switch old := t.Named(ref); {
			case old == nil || seen[ref.Dot]:
			case t.Waiting.Has(ref.Dot), !usable(old):
				work = append(work, old)
			case t.Shown.Has(ref.Dot):
				found = append(found, old)
			case t.Past.Has(ref.Dot) && old.File == work[0].File && old.Role == Edit && !old.by.Deleted &&
				(seen[old.by.Dot] || !slices.ContainsFunc(t.headsOf(old.File).bodies(), usable)):
				found = append(found, old) // What has replaced it is lost too.
			}
			seen[ref.Dot] = true
		}
	}
	return found
}

// rivals returns the usable contents that show beside v, as its file or under its name.
func (t *placing) rivals(v *Version, usable func(*Version) bool) []*Version {
	beside := slices.Concat(t.headsOf(v.File), t.claimed(t.claims(key(nameRows, v.Parent[:], v.Name))))
	return slices.DeleteFunc(beside, func(other *Version) bool {
		return other.Dot == v.Dot || other.Role != Edit || !other.Kind.hasBody() || !usable(other)
	})
}

// ancestors returns all that some versions replace, directly or not, as far as the tree has it.
func (t *placing) ancestors(versions []*Version) (dots causal.Set) {
	for work := slices.Clone(versions); len(work) > 0; work = work[1:] {
		for _, ref := range work[0].Replaces {
			if old := t.Named(ref); old != nil && !dots.Has(ref.Dot) {
				dots.Add(ref.Dot)
				work = append(work, old)
			}
		}
	}
	return dots
}
