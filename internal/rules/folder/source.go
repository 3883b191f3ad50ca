package folder

import (
	"slices"

	"lockbox/internal/rules/causal"
)

// Source returns the dot of a version whose content a draft reuses, or zero if it finds
// none among those that the draft names and those of its file and name.
func (t *naming) Source(d *Draft) causal.Dot {
	if d.CopyOf != (causal.Dot{}) {
		return d.CopyOf
	}
	candidates := slices.Concat(t.headsOf(d.File), t.pastOf(d.object()), t.pastAt(t.dirs[d.Parent].orNone(), d.Name))
	for _, ref := range d.Replaces {
		candidates = append(candidates, t.Named(ref))
	}
	if said := d.Field(inodeTag); len(said) == inodeSize {
		candidates = append(candidates, t.linkedEdit(&d.Meta, t.hooks.Self, Inode(said)))
	}
	for _, v := range slices.Backward(candidates) {
		if v != nil && v.Role == Edit && v.Content == d.Content {
			return v.Dot
		}
	}
	return causal.Dot{}
}

func (d *dir) orNone() group {
	if d == nil {
		return nil
	}
	return d.self[:]
}
