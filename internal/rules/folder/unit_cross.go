package folder

import (
	"lockbox/internal/rules/causal"
)

// No file or directory keeps its id as it enters or leaves a unit. Another device may have gone on with
// it where it was, and one id cannot be in the states of both. So it is copied and deleted, as into a trash.

// crosses reports whether a rename enters or leaves a unit.
func (t *naming) crosses(src, dst *node) bool {
	if len(t.units.all) == 0 || src.in[0] == dst.in[0] {
		return false
	}
	from, _ := t.locate(src.in[0].id, "")
	to, _ := t.locate(dst.in[0].id, "")
	return from != to
}

// cross is Rename for that case.
func (p *Plan) cross(src, dst *node, base *Entry) error {
	if src.sub != nil {
		if err := refusesDir(src, dst); err != nil {
			return err
		} else if err = p.deleteDir(dst.sub); err != nil {
			return err
		}
		return p.discard(src, dst)
	}
	p.begin(causal.ByUser)
	from, old := &src.file.parts[0], dst.replacedBy(base)
	if p.unseen(old) {
		old = file{}
	}
	if err := p.saveAs(from, dst, old, base); err != nil {
		return err
	}
	if d := &p.Drafts[p.Subject]; len(d.Replaces) == 0 {
		d.CopyOf, d.Needs = from.bodies[0].Dot, []causal.Dot{from.bodies[0].Dot}
	}
	return p.Remove(src.path(), false)
}
