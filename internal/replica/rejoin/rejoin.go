// Package rejoin decides what a device that has joined again, or founded a new circle, brings back from
// the index of an earlier tenure. A thief may have written anything there, so nothing of it replaces anything.
package rejoin

import (
	"cmp"
	"io"
	"slices"
	"time"

	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/content"
	"lockbox/internal/rules/folder"
	"lockbox/internal/storage/attic"
	"lockbox/internal/storage/fetch"
)

// A Device is the present tenure, apart from its folder and its headers. It is called with its lock held.
// Whole, Write and Pace may let go of that.
type Device interface {
	IsMember(circle.DeviceID) bool
	// Has reports whether a version's content is here, and Keeps whether it is meant to be.
	Has(*folder.Version) bool
	Keeps(*folder.Version) bool
	// Copies counts the members that have a version's content.
	Copies(causal.Dot) int
	Synced(*folder.Version) bool
	// Whole looks on the disk for all of some content.
	Whole(content.Ref) (bool, error)

	Write([]folder.Draft) ([]*folder.Version, error)
	// Want has a version's content looked for, unless it is here.
	Want(causal.Dot)
	NoteDamaged(causal.Dot)
	// KeepAsEarlier has a past version, which is whole, stand in for its successor until that is.
	KeepAsEarlier(*folder.Version)
	Pace()
}

// A Copy saves in a folder what that needs of one attic.
type Copy struct {
	Old    *attic.Folder
	Device Device
	Tree   *folder.Tree
	Log    *causal.Log
	Rand   io.Reader
	Now    func() time.Time
	// SameCircle says that the attic is of the circle that the device is now in.
	SameCircle bool

	gap    bool
	unread error
}

// Unread returns why some content could not be looked at. The attic must then stay.
func (c *Copy) Unread() error { return c.unread }

// All returns the drafts that carry the attic's whole folder, with its history. They are for a device
// that has founded its circle since, and so has no one else's files to protect.
func (c *Copy) All() []folder.Draft {
	old, young := c.Old.Tree, map[folder.Object]bool{}
	for v := range old.Each(old.Shown.Union(old.Past).Minus(c.Old.Released)) {
		if v.Young && c.withheld(v) {
			young[v.Object()] = true
		}
	}
	return old.Carriers(c.standIn, func(v *folder.Version) bool { return young[v.Object()] && c.withheld(v) })
}

// withheld reports whether one of the attic's versions was still waiting for the ignore rules.
func (c *Copy) withheld(v *folder.Version) bool {
	return v.Withheld && v.Author == c.Old.Self && !c.Old.Released.Has(v.Dot)
}

// Missing saves the files that only the attic has. gap says that a checkpoint lists a version which no
// member has supplied. That may be the successor of anything that checkpoints have forgotten.
func (c *Copy) Missing(gap bool) (err error) {
	c.gap = gap
	units, strays := c.Old.Tree.StrayUnits(c.Old.Tree.Strays())
	for i := 0; i < len(strays) && err == nil; i++ {
		err = c.copyStray(strays[i])
	}
	for i := 0; i < len(units) && err == nil; i++ {
		err = c.copyUnit(units[i])
	}
	if err != nil {
		return err
	}
	return c.Parked()
}

// Parked saves the sides of units that the attic keeps out of its view, each beside its unit.
func (c *Copy) Parked() error {
	for _, u := range c.Old.Tree.ParkedUnits() {
		if !c.SameCircle { // Nobody else has what is not here.
			u = u.Without(func(v *folder.Version) bool { return v.Content.Stored() && !c.whole(v) }, c.lastWhole)
		}
		if c.unread != nil {
			return c.unread
		} else if err := c.copyUnit(u); err != nil {
			return err
		}
	}
	return nil
}

func (c *Copy) lastWhole(v *folder.Version) *folder.Version { return c.Old.Tree.LastWhole(v, c.whole) }

func (c *Copy) whole(v *folder.Version) bool {
	if c.Old.Whole.Has(v.Dot) {
		return true
	}
	whole, err := c.Device.Whole(v.Content)
	c.unread = cmp.Or(c.unread, err)
	return whole
}

// standIn returns the last whole version of a file whose current one never came here, or nil.
func (c *Copy) standIn(body *folder.Version) *folder.Version {
	if c.Old.Marks.Has(body.Dot) || c.whole(body) {
		return nil
	}
	return c.Old.Tree.LastWhole(body, c.whole)
}

// readable returns a stray at its last whole version, if it has one.
func (c *Copy) readable(s folder.Stray) (_ folder.Stray, ok bool) {
	if c.whole(s.Body) {
		return s, true
	} else if v := c.Old.Tree.LastWhole(s.Body, c.whole); v != nil {
		return s.At(v), true
	}
	return s, false
}

func (c *Copy) copyStray(s folder.Stray) error {
	err := c.nameAgain(s)
	if err != nil {
		return err
	}
	known, whole := c.knows(s.Body), c.whole(s.Body)
	// The circle has the rest of a file of which this device has edited a part.
	borrowed := c.SameCircle && c.Old.Borrowed[s.Body.Content] && !c.Old.Marks.Has(s.Body.Dot)
	switch move := s.Version; {
	case !known && (whole || borrowed),
		// Only its author's present key would look for the parts of such a version.
		borrowed && c.Tree.Waiting.Has(s.Body.Dot) && c.Device.Copies(s.Body.Dot) == 0:
		_, err = c.write(s, c.beside)
	case !known && c.Old.Marks.Has(s.Body.Dot):
		// A damaged file comes back all the same, so that the user hears of the damage.
		var made []*folder.Version
		if made, err = c.write(s, c.beside); len(made) > 0 {
			c.Device.NoteDamaged(made[len(made)-1].Dot)
		}
	case whole && move.Role == folder.Move && move.Kind == folder.File && !c.knows(move):
		// A name that the circle has never heard of comes back too, beside the one that it has.
		s.Body = move
		_, err = c.write(s, c.beside)
	}
	if err != nil || whole {
		return err
	} else if last, ok := c.readable(s); ok && !c.knows(last.Body) {
		_, err = c.write(last, c.beside)
	} else if old := c.forerunner(s); !ok && !known && old != nil && !c.knows(old) {
		_, err = c.write(s.At(old), c.beside)
	}
	return err
}

// forerunner returns the whole version that was read in a stray's place, since its save began by deleting that, or nil.
func (c *Copy) forerunner(s folder.Stray) *folder.Version {
	if d, ok := c.Old.Forerunners[s.File]; ok {
		if v := c.Old.Tree.Get(d); v != nil && v.Kind == folder.File && c.whole(v) {
			return v
		}
	}
	return nil
}

// copyUnit brings back a unit whole, unless the circle has had that state.
func (c *Copy) copyUnit(u folder.StrayUnit) error {
	tree := c.Tree
	u = u.Without(func(v *folder.Version) bool { // The circle knows of the loss. A copy would pass for synced.
		return v.Content.Stored() && tree.Waiting.Has(v.Dot) && c.Device.Copies(v.Dot) == 0 && !c.whole(v)
	}, c.lastWhole)
	if !slices.ContainsFunc(u.Changes, func(v *folder.Version) bool { return !c.knows(v) || tree.Waiting.Has(v.Dot) }) {
		return nil
	}
	plan := tree.At(folder.DirID{}).Plan(c.Rand, c.Now().UnixNano())
	if err := plan.UnitBeside(u); err != nil {
		return err
	}
	_, err := c.Device.Write(plan.Drafts)
	return err
}

func (c *Copy) beside(p *folder.Plan, s folder.Stray) error {
	// One that comes back though it is forgotten already has been judged by more than a later look could.
	s.MayBeGivenUp = c.mayBeGivenUp(s.Body) || c.Log.Covered().Has(s.Body.Dot)
	return p.Beside(s, c.Device.Has)
}

// mayBeGivenUp reports whether members of format 2 may have given v up for want of its content. Their
// checkpoints forgot such a save just as they did a deleted one.
func (c *Copy) mayBeGivenUp(v *folder.Version) bool {
	outOfReach := c.Old.Unsynced.Has(v.Dot) || v.Author != c.Old.Self && !c.Device.IsMember(v.Author)
	return outOfReach && c.Old.Format2.Has(v.Dot) && v.Content.Size > fetch.Small
}

// nameAgain brings back a rename of a file whose content is not here.
func (c *Copy) nameAgain(s folder.Stray) error {
	if !c.SameCircle || s.IsDir() || c.knows(s.Version) || s.Version.Role != folder.Move || c.whole(s.Body) {
		return nil
	}
	_, err := c.write(s, func(p *folder.Plan, s folder.Stray) error { return p.NameAgain(s, c.Device.Synced) })
	return err
}

// A filler plans what to save of a stray.
type filler func(*folder.Plan, folder.Stray) error

// drafts puts a stray in the root if it cannot have its place, as when that path has become too long.
func (c *Copy) drafts(s folder.Stray, fill filler) []folder.Draft {
	for _, s := range [...]folder.Stray{s, s.InRoot()} {
		if plan := c.Tree.At(folder.DirID{}).Plan(c.Rand, s.MTime); fill(plan, s) == nil {
			return plan.Drafts
		}
	}
	return nil
}

func (c *Copy) write(s folder.Stray, fill filler) ([]*folder.Version, error) {
	if c.unread != nil {
		return nil, c.unread
	}
	drafts := c.drafts(s, fill)
	if s.Body.Young && c.withheld(s.Body) && len(drafts) > 0 {
		drafts[len(drafts)-1].New = true
	}
	return c.Device.Write(drafts)
}

// ours returns the circle's record of one of the attic's versions, or of the one that it echoes, or nil.
func (c *Copy) ours(v *folder.Version) *folder.Version {
	tree := c.Tree
	if ours := tree.Get(v.Dot); c.SameCircle && ours != nil && ours.ID == v.ID {
		return ours
	} else if !c.SameCircle || v.Echoes() == (causal.Dot{}) {
		return nil
	}
	original := v.Extra.Origin.Echoes
	if ours := tree.Get(original.Dot); ours != nil && ours.Ref() == original && (ours.Kind == folder.Stub || ours.Content == v.Content) {
		return ours
	}
	return nil
}

// knows reports whether the circle has had a version, whatever has become of it.
func (c *Copy) knows(v *folder.Version) bool {
	if ours := c.ours(v); ours != nil {
		if c.Tree.Shown.Has(ours.Dot) || c.Tree.Waiting.Has(ours.Dot) {
			c.Device.Want(ours.Dot) // Its content may be nowhere else.
		}
		return ours.Kind != folder.Stub || !c.Tree.Waiting.Has(ours.Dot) // Otherwise only its header ever came.
	} else if !c.SameCircle || c.Tree.Get(v.Dot) != nil || !c.Log.Covered().Has(v.Dot) {
		return false
	}
	heads := c.Tree.Siblings(&v.Meta)
	if !c.Log.Dead().Has(v.Dot) { // A checkpoint lists it, and it never came.
		return len(heads) > 0 && c.Tree.Expects(v.Ref())
	} else if c.mayBeGivenUp(v) && (v.Author == c.Old.Self || len(heads) == 0) {
		return false
	} else if len(heads) == 0 {
		return !c.gap
	}
	replaced := c.Old.Tree.Ancestors(causal.SetOf(v.Dot))
	return !slices.ContainsFunc(heads, func(h *folder.Version) bool { return replaced.Has(h.Dot) })
}

// A Risk is a file that the attic has whole and the circle knows of, but that could not
// be read here without the attic. fill saves it.
type Risk struct {
	folder.Stray
	fill filler
}

// Risks returns those, and the versions whose content may end them.
func (c *Copy) Risks() (risks []Risk, awaited causal.Set) {
	tree := c.Tree
	waits := false
	_, strays := c.Old.Tree.StrayUnits(c.Old.Tree.Strays())
	for _, s := range strays {
		s, ok := c.readable(s)
		c.Device.Pace()
		if !ok || s.IsDir() {
			continue
		}
		ours := c.ours(s.Body)
		if ours != nil && tree.Waiting.Has(ours.Dot) { // It follows a change that may never come.
			waits, risks = true, append(risks, Risk{s, c.beside})
			continue
		} else if ours != nil && tree.Shown.Has(ours.Dot) || !s.Content.Stored() {
			continue
		}
		next := c.absentSuccessor(s)
		recall := func(p *folder.Plan, s folder.Stray) error { return p.Recall(s, next, c.Now().UnixNano()) }
		switch {
		case next == nil:
		case ours != nil && tree.Past.Has(ours.Dot):
			c.Device.KeepAsEarlier(ours)
		case len(c.drafts(s, recall)) > 0:
			awaited.Add(next.Dot)
			risks = append(risks, Risk{s, recall})
		}
	}
	if waits {
		awaited.AddAll(tree.Waiting)
	}
	return risks, awaited
}

// absentSuccessor returns an edit that has taken a stray's place, and whose content should be here and is not.
func (c *Copy) absentSuccessor(s folder.Stray) *folder.Version {
	for _, v := range c.Tree.Successors(s) {
		if v.Role != folder.Edit || v.Content == s.Content || c.Device.Has(v) {
			continue
		} else if c.Device.Keeps(v) || c.Device.Copies(v.Dot) < 2 { // A cache is the second holder, too.
			return v
		}
	}
	return nil
}

// Secure saves the files at risk, so that the attic can go.
func (c *Copy) Secure(risks []Risk) error {
	for _, k := range risks {
		made, err := c.write(k.Stray, k.fill)
		if err != nil {
			return err
		}
		for _, v := range made {
			if tree := c.Tree; tree.Past.Has(v.Dot) {
				c.Device.KeepAsEarlier(tree.Get(v.Dot))
			}
		}
	}
	return nil
}
