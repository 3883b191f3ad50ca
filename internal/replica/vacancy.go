package replica

import (
	"slices"

	"lockbox/internal/folder"
)

// maxVacancies is more than a burst of saves has in flight. Giving one up costs
// a header that is kept for good.
const maxVacancies = 1024

// A vacancy is a line that this run has ended with a link, as a save by rename
// does. A new file may take its next stretch: see folder/stretch.go.
type vacancy struct {
	link *entry
	seq  uint64 // of the last save on the line
	// moved are the versions of the file that left the line, unless it was
	// deleted, and holders the peers that have said they hold any.
	moved   []*entry
	holders mask
}

// ready reports whether a new file on the line can no longer be mistaken for the
// old one's deletion: that takes a disk that has the old one without the link.
func (v *vacancy) ready() bool {
	for _, e := range v.moved {
		v.holders |= e.holders
	}
	return v.link.durable && v.holders&^v.link.holders == 0
}

// noteVacancy is called with each version that this run has made and shown.
func (r *Replica) noteVacancy(e *entry) {
	// Two saves may name one place. Only the first gives its line away.
	tree := r.catalog.tree
	if !e.Vacates() || tree.LastLink(e.Replaces[0].Line) != &e.Version || tree.Tip(e.Replaces[0].Line) != e.Replaces[0].N {
		return
	}
	held, all := tree.Stretch(e.Replaces[0])
	if len(held) == 0 {
		return
	}
	last := held[len(held)-1]
	v := vacancy{link: e, seq: last.Seq}
	if last.Kind != folder.Deleted || last.Place != e.Replaces[0] {
		if !all {
			return // who holds the rest is not known
		}
		for _, old := range held {
			v.moved = append(v.moved, r.catalog.of(old))
		}
	}
	v.ready()
	if r.author.vacancies = append(r.author.vacancies, v); len(r.author.vacancies) > maxVacancies {
		pop(&r.author.vacancies)
	}
}

// takeVacancy returns a place for a new file, if a line is ready for one. As
// in mayContinue, a line is given up once a peer that knew it is out of touch.
func (r *Replica) takeVacancy() (folder.Place, bool) {
	vacancies := r.author.vacancies
	if known := func(v vacancy) bool { return v.seq <= r.author.partedAt }; slices.ContainsFunc(vacancies, known) {
		vacancies = slices.DeleteFunc(slices.Clone(vacancies), known)
		r.author.vacancies = vacancies
	}
	for i := range vacancies {
		if v := &vacancies[i]; v.ready() {
			end := v.link.Replaces[0]
			// A failed change puts back the list that it began with.
			r.author.vacancies = slices.Concat(vacancies[:i], vacancies[i+1:])
			return end.NextStretch()
		}
	}
	return folder.Place{}, false
}

// standIn returns the later link that says all that e does, if there is one.
func (c *catalog) standIn(e *entry) *entry {
	if e.Links() {
		return nil
	}
	return c.of(c.tree.LastLink(e.Replaces[0].Line))
}

// dropLinks gives up the headers that later ones have made needless, and reports
// whether there were any.
func (r *Replica) dropLinks() (dropped bool) {
	r.catalog.tree.DropLinks(func(link, by *folder.Version) bool {
		e, later := r.catalog.of(link), r.catalog.of(by)
		if e == nil || &e.Version != link {
			return true
		}
		if later != nil && !later.durable || r.fetcher.byEntry[e] != nil {
			return false
		}
		r.drop(e)
		dropped = true
		return true
	})
	return dropped
}
