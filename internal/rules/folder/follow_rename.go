package folder

import (
	"slices"

	"lockbox/internal/rules/causal"
)

// In format 1 a file had no id, so the carrier of a rename is another file than the carrier of what it
// renamed. An edit that a member made to that one after its own upgrade would stay under the old name.
// A chore therefore makes the rename again, to the edited file, in place of the carrier.

// noteRenamed is called with a carrier that was past already when it was written.
func (t *Tree) noteRenamed(past *Version) {
	if past.Kind.hasBody() && t.editedApart(past) != nil {
		for _, v := range t.headsOf(past.File) {
			t.chores.Add(v.Dot)
		}
	}
}

// editedApart returns the heads of the file that began as past, if that has one side and the same name.
func (t *Tree) editedApart(past *Version) heads {
	for _, c := range t.carriers(past.carried().Place) {
		if c.recalled() || c.File == past.File || c.carried().ID != past.carried().ID || t.Shown.Has(c.Dot) {
			continue
		}
		h := t.headsOf(c.File)
		if b := h.bodies(); len(b) == 1 && b[0].Role == Edit && b[0].carried() == nil && slices.Equal(h.names(), past.Names()) {
			return h
		}
	}
	return nil
}

// followRename returns the draft of that chore, if v is shown, and only renames such a file.
func (t *Tree) followRename(v *Version) []Draft {
	if v.carried() == nil || !v.Kind.hasBody() {
		return nil
	}
	renamed := t.headsOf(v.File)
	if len(renamed) >= t.crowd || t.keptTwin(v, renamed) != v || slices.ContainsFunc(renamed, func(twin *Version) bool { return twin.Superseded || !twins(&twin.Meta, &v.Meta) }) {
		return nil
	}
	// Another file at either name may be what the edit was meant for, or would be put in conflict with it.
	alone := func(l Link) bool { return len(t.slot(t.group(t.dir(l.Parent)), l.Name).files) == 1 }
	for _, past := range t.firstUnder(v.object().pastPrefix(), maxTrail) {
		moved := v.Meta
		moved.setName(past.link())
		if !past.recalled() || past.link() == v.link() || !alike(&moved, &past.Meta) {
			continue
		} else if h := t.editedApart(past); h != nil && alone(past.link()) && alone(v.link()) && len(h)+len(renamed) <= strikeSize {
			now := h.merge()
			m, _ := now.describe(h.bodies()[0])
			m.Role, m.Rank, m.Moves = Move, v.Rank, m.Moves+oneMove
			m.setName(v.link())
			m.SetOrigin(&Origin{ID: v.ID, Author: v.Author, Time: v.Time}) // Whoever signed the carrier answers for it.
			d := Draft{Meta: m, Needs: []causal.Dot{h.bodies()[0].Dot}}
			d.replace(slices.Concat(renamed, now.tweaks))
			return []Draft{d}
		}
	}
	return nil
}
