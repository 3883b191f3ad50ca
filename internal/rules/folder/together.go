package folder

import (
	"slices"
	"time"
)

// rm -r on a mount removes the sides of a conflict one by one, and nothing records that they were
// one deletion. So what one device deleted from a name in a short time counts as one, unless
// history shows that it went for another reason.

// deletedWith returns those of a name's past versions that went together with the last to go.
func (t *records) deletedWith(last *Version, past []*Version) []*Version {
	atOnce := func(v *Version) bool { return v.by.Dot == last.by.Dot && v.by.Time == last.by.Time }
	near := slices.DeleteFunc(past, func(v *Version) bool {
		return !atOnce(v) && (!v.by.Deleted || v.by.order <= last.Order || !slices.Equal(v.by.Authors, last.by.Authors) ||
			time.Duration(v.by.Time-last.by.Time).Abs() >= scratchTime)
	})
	if !slices.ContainsFunc(near, func(v *Version) bool { return !atOnce(v) }) {
		return near
	}
	undone := t.undoneTo(last.File)
	madeByUndone := map[FileID]bool{}
	var othersToo []FileID // An undo may keep a file that another device has had a hand in.
	for _, v := range near {
		if v.File == last.File || !slices.ContainsFunc(undone, func(u undoneChange) bool { return u.covers(v) }) || t.namedByOthers(v.File, undone) {
			othersToo = append(othersToo, v.File)
		} else if v.Role != Touch {
			madeByUndone[v.File] = true
		}
	}
	for _, id := range othersToo {
		delete(madeByUndone, id)
	}
	return slices.DeleteFunc(slices.Clone(near), func(v *Version) bool {
		bodyWent := func(body *Version) bool {
			return body.File == v.File && body.Role == Edit && body.by.order <= v.by.order
		}
		return !atOnce(v) && (madeByUndone[v.File] || t.dirWentBetween(v, last) ||
			v.Role != Edit && !slices.ContainsFunc(near, bodyWent) && t.struckAlone(v))
	})
}

// dirWentBetween reports whether v went with a directory that was deleted before last was.
func (t *records) dirWentBetween(v, last *Version) bool {
	return v.at.Parent != last.at.Parent && slices.ContainsFunc(t.pastOf(object{v.at.Parent, true}), func(d *Version) bool {
		return d.by.Deleted && d.Role == Edit && v.by.order <= d.by.order && d.by.order < last.by.order
	})
}

// struckAlone reports whether a move or touch was deleted while its file stayed, as by an undo.
// Deleting one side of a conflict also strikes its moves, but then other bytes stay.
func (t *records) struckAlone(v *Version) bool {
	return v.by.Deleted && slices.ContainsFunc(t.versionsOf(v.File), func(body *Version) bool {
		return body.Role == Edit && body.Order < v.by.order && (t.isShown(body) || body.by.order > v.by.order) &&
			(v.Role != Move || body.body() == v.body())
	})
}

// An undoneChange is a change to a file, and what took it back.
type undoneChange struct{ change, undo Removal }

// covers reports whether the same undo struck v: its device wrote v after the change, and before the undo.
// An echo does not count, for its bytes are older than it is.
func (u undoneChange) covers(v *Version) bool {
	return !v.isEcho() && slices.Contains(u.change.Authors, v.Author) && u.change.order <= v.Order && v.Order < u.undo.order &&
		slices.Equal(u.undo.Authors, v.by.Authors)
}

// namedByOthers reports whether a device that was not undone moved or linked a file between a change and its undo.
func (t *records) namedByOthers(id FileID, undone []undoneChange) bool {
	return slices.ContainsFunc(t.versionsOf(id), func(v *Version) bool {
		return v.Role == Move && slices.ContainsFunc(undone, func(u undoneChange) bool {
			return !slices.Contains(u.change.Authors, v.Author) && u.change.order <= v.Order && v.Order < u.undo.order
		})
	})
}

// undoneTo returns the changes to a deleted file that undos have taken back.
func (t *records) undoneTo(id FileID) (undone []undoneChange) {
	for _, v := range t.pastOf(object{id: id}) {
		if v.isPutBack() && !v.isEcho() {
			for _, ref := range v.Replaces {
				if lost := t.Named(ref); lost != nil && lost.by.Dot != v.Dot {
					undone = append(undone, undoneChange{lost.by, v.removal(ref, lost)})
				}
			}
		}
		if v.Role == Move && t.struckAlone(v) {
			for move, n := v, 0; move != nil && move.Role == Move && move.Author == v.Author && n < maxTrail; move, n = t.movedFrom(move), n+1 {
				undone = append(undone, undoneChange{move.removal(move.Ref(), nil), v.by})
			}
		}
	}
	return undone
}
