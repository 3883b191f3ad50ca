package judge

import (
	"slices"
	"strings"

	"lockbox/test/trace"
)

// undos checks that a tree which a thief changed is as it was before, but for what its
// owner has saved since. In later rounds the thief may rejoin, and bring its files back
// beside those, so then the tree need only have lost nothing.
func (j *judge) undos(a *trace.Audit) {
	items := present(a)
	for _, u := range j.Undos {
		if u.Round > a.Round {
			continue
		}
		for _, c := range u.Calls {
			if u.Round == a.Round && c.Outcome == trace.NotHere && !j.undoMayLack(c, u.Thief) {
				j.fail(needlessError, a.Round, "%s could not undo at %v: %s", c.Node, c.End, c.Detail)
			}
		}
		edited := u.Edit != nil && !refused(u.Edit)
		for _, item := range u.Before {
			replaced := edited && u.Edit.New.Path == item.Path && items[u.Edit.New]
			if !items[item] && !replaced && j.outlives(u.Round, a) {
				j.fail(undoLost, a.Round, "%v is not back", item)
			}
		}
		if edited && !items[u.Edit.New] && j.owed(u.Edit, a.End) {
			j.fail(undoLost, a.Round, "it took back %s", describe(u.Edit))
		}
		for _, f := range a.Views[0].Files {
			ownerEdited := edited && u.Edit.New.Path == f.Path
			honest := slices.Contains(u.Before, f.Item) && (f.Name == f.Path || ownerEdited) || ownerEdited && f.Item == u.Edit.New
			if u.Round == a.Round && strings.HasPrefix(f.Path, u.Dir+"/") && !honest {
				j.fail(undoLeft, a.Round, "%v is there as %q", f.Item, f.Name)
			}
		}
	}
}

// undoMayLack reports whether what an undo was to bring back may have been out of reach. Every
// member had it before the theft, but for a cache, and the thief was never its only holder.
func (j *judge) undoMayLack(c trace.Call, thief string) bool {
	return j.cached(c.Node, c.Round) && slices.ContainsFunc(j.peers(c), func(peer string) bool {
		return peer != thief && !j.linked(c.Node, peer, c.Start-hearing, c.End)
	})
}

// outlives reports whether what every member had at the end of one round must be there at an audit.
func (j *judge) outlives(round int, a *trace.Audit) bool {
	for ; round < a.Round; round++ {
		if from := j.audit(round); !j.survives(viewers(from), from.End, j.endOf(round+1), 0) {
			return false
		}
	}
	return true
}

func viewers(a *trace.Audit) (nodes []string) {
	for _, v := range a.Views {
		nodes = append(nodes, v.Node)
	}
	return nodes
}
