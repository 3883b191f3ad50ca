package folder

import (
	"cmp"
	"slices"

	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/circle"
)

// A refill takes back the deletion of a directory, and not what other devices have deleted in it.

// findDeleters notes the devices that have deleted a directory without knowing of its move. All that
// they have deleted in it counts as part of that, since `rm -r` goes file by file.
func (r *refilling) findDeleters(top *dir) {
	r.deleters = map[circle.DeviceID]bool{r.deletion.Author: true}
	for _, v := range r.t.pastOf(object{top.id, true}) {
		if v.Dot == r.move.Dot || r.t.Ancestors(causal.SetOf(v.Dot)).Has(r.move.Dot) {
			continue
		}
		for _, by := range r.replacers(v) {
			if r.t.deletesDir(by, top.id) && by.Order > r.move.Order {
				r.deleters[by.Author] = true
			}
		}
	}
}

func (r *refilling) replacers(v *Version) []*Version {
	return slices.Collect(r.t.Each(causal.SetOf(append(slices.Clip(v.alsoBy), v.by.Dot)...)))
}

// staysDeleted returns a directory's past versions that would be gone even if it had not been deleted. It returns none
// if their deleter's later save went with the directory, which may have had their bytes, as a database has those of its log.
func (r *refilling) staysDeleted(g group) (gone causal.Set) {
	var past []*Version
	for name := range r.namesIn(g, historyRows) {
		past = append(past, r.t.pastAt(g, name)...)
	}
	slices.SortFunc(past, func(a, b *Version) int { return cmp.Compare(b.Order, a.Order) })
	repeated := map[VersionID]bool{} // by a version that is gone, as after an earlier refill
	tidiers := map[circle.DeviceID]bool{}
	var savers []circle.DeviceID
	for _, v := range past {
		r.pause()
		origin := v.asOrigin().ID
		switch alone, withDir := r.fateOf(v, gone); {
		case v.InUnit():
		case alone || repeated[origin]:
			gone.Add(v.Dot)
			repeated[origin] = true
			for _, by := range r.replacers(v) {
				tidiers[by.Author] = !r.deleters[by.Author]
			}
		case withDir && v.Order > r.move.Order:
			savers = append(savers, v.Author)
		}
	}
	if slices.ContainsFunc(savers, func(id circle.DeviceID) bool { return tidiers[id] }) {
		return nil
	}
	return gone
}

// fateOf reports whether v was deleted by itself, or has a successor that is gone, and whether it was deleted with the directory.
func (r *refilling) fateOf(v *Version, gone causal.Set) (alone, withDir bool) {
	for _, by := range r.replacers(v) {
		deletes := (by.Strike || by.Kind == Deleted) && by.Intent.Op != 0
		alone = alone || gone.Has(by.Dot) || deletes && !r.deleters[by.Author]
		withDir = withDir || deletes && r.deleters[by.Author]
	}
	return alone, withDir
}
