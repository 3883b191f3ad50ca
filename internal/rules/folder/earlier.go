package folder

import (
	"cmp"
	"slices"

	"lockbox/internal/rules/causal"
)

// A name's history has all the past of every file that has had it. A restore takes only from the
// file that is there, or was there last, and never from one that has moved on.

// earlier returns those of n's past revisions that a restore may bring back, best first.
func (p *Plan) earlier(n *node, history []Revision) []Revision {
	t := p.t
	var (
		subject FileID
		next    causal.Set // what the name had just before
		last    causal.Dot // if it has been deleted
	)
	if n.isFile() {
		subject, next = n.file.parts[0].meta.File, t.replacedBy(n.file.parts[0].bodies)
	} else if all := sides(t.lastDeleted(n.in, n.name)); all != nil {
		subject, next, last = all[0].File, causal.SetOf(all[0].Dot), all[0].Dot
		if i := slices.IndexFunc(history, func(r Revision) bool { return r.Dot == all[0].Dot }); i >= 0 {
			history[i].Meta = all[0].meta // It has the mode and attributes that the file last had.
		}
	}
	stayed := map[FileID]bool{subject: true}
	history = slices.DeleteFunc(history, func(r Revision) bool {
		if !r.Kind.hasBody() || r.Current || n.isFile() && r.body() == n.file.parts[0].meta.body() {
			return true
		} else if _, known := stayed[r.File]; !known {
			stayed[r.File] = t.lastUnder(r.File, n.is)
		}
		return !stayed[r.File] && (!r.Version.by.Deleted || !n.is(r.Version.at))
	})
	// A save that was replaced before it was sent may be nowhere, so those that are held come first.
	// But a deleted file's last is waited for while its author may have it.
	unheld := func(r Revision) int {
		if r.Dot == last && t.hooks.Away != nil && t.hooks.Away(r.Version.Author) {
			return 0
		}
		return btoi(t.hooks.Held != nil && r.Content.Stored() && !t.hooks.Held(r.Dot))
	}
	other := func(r Revision) int { return btoi(r.File != subject && !next.Has(r.Dot)) }
	slices.SortStableFunc(history, func(a, b Revision) int {
		return cmp.Or(other(a)-other(b), unheld(a)-unheld(b), btoi(next.Has(b.Dot))-btoi(next.Has(a.Dot)))
	})
	return history
}

// is reports whether l is n's name.
func (n *node) is(l Link) bool {
	return l.Name == n.name && slices.ContainsFunc(n.in, func(d *dir) bool { return d.id == l.Parent })
}

// replacedBy returns what some versions have replaced, directly or not, as far as that is known.
func (t *records) replacedBy(versions []*Version) (dots causal.Set) {
	for work, steps := slices.Clone(versions), 0; len(work) > 0 && steps < maxTrail; work, steps = work[1:], steps+1 {
		for _, ref := range work[0].Replaces {
			if old := t.Named(ref); old != nil && !dots.Has(old.Dot) {
				dots.Add(old.Dot)
				work = append(work, old)
			}
		}
	}
	return dots
}

// lastUnder reports whether a file has one of some names, or had as it went.
func (t *records) lastUnder(id FileID, wanted func(Link) bool) bool {
	if now := t.NamesOf(id); now != nil {
		return slices.ContainsFunc(now, wanted)
	}
	past := t.pastOf(object{id: id})
	if len(past) == 0 {
		return false
	}
	had := func(v *Version) bool { return wanted(v.at) }
	return had(t.lastGone(past)) || slices.ContainsFunc(past, func(v *Version) bool { return v.by.Deleted && had(v) })
}

// lastGone returns the last to have been replaced of some past versions, of which there must be
// one. That need not be the newest: a conflict copy may have come after its file, and gone before.
func (t *records) lastGone(past []*Version) *Version {
	seenToGo := func(v *Version) bool { return !v.cameLate() && v.carried() == nil && v.by.Dot != causal.Dot{} }
	last := t.newest(past)
	for _, v := range past {
		if seenToGo(v) && seenToGo(last) && v.Role == Edit && v.by.order > last.by.order {
			last = v
		}
	}
	return last
}
