package folder

import (
	"slices"
	"time"

	"lockbox/internal/rules/causal"
)

// A user may remove the sides of a conflict one by one. So what one device deleted from a name in a
// short time, and for the same cause, counts as one deletion.

// deletedWith returns those of a name's past versions that went together with the last to go.
func (t *records) deletedWith(last *Version, past []*Version) []*Version {
	atOnce := func(v *Version) bool { return v.by.Dot == last.by.Dot && v.by.Time == last.by.Time }
	near := func(v *Version) bool {
		return v.by.Deleted && v.by.order > last.Order && slices.Equal(v.by.Authors, last.by.Authors) &&
			v.by.intent.Cause == last.by.intent.Cause && time.Duration(v.by.Time-last.by.Time).Abs() < scratchTime
	}
	return slices.DeleteFunc(past, func(v *Version) bool {
		return !atOnce(v) && (!near(v) || t.dirWentBetween(v, last))
	})
}

// dirWentBetween reports whether v went with a directory that was deleted before last was.
func (t *records) dirWentBetween(v, last *Version) bool {
	return v.at.Parent != last.at.Parent && slices.ContainsFunc(t.pastOf(object{v.at.Parent, true}), func(d *Version) bool {
		return d.by.Deleted && d.Role == Edit && v.by.order <= d.by.order && d.by.order < last.by.order
	})
}

// asWholeFiles is given some of a name's past versions. One that was deleted before it showed here
// is filed under the name that it was saved with. So this leaves out those whose file had been
// renamed away by then, and adds those of a file that had been renamed here.
func (t *records) asWholeFiles(past []*Version) (whole []*Version) {
	type deletion struct {
		file FileID
		by   causal.Dot
	}
	went, read := map[deletion]heads{}, map[FileID]bool{}
	for _, v := range past {
		if !v.by.Deleted || v.by.Dot == (causal.Dot{}) {
			whole = append(whole, v)
			continue
		}
		if !read[v.File] {
			read[v.File] = true
			for _, same := range t.pastOf(v.object()) {
				went[deletion{v.File, same.by.Dot}] = append(went[deletion{v.File, same.by.Dot}], same)
			}
		}
		if h := went[deletion{v.File, v.by.Dot}]; h != nil && h.most(moves).at == v.at {
			whole = append(whole, h...)
			delete(went, deletion{v.File, v.by.Dot})
		}
	}
	return whole
}
