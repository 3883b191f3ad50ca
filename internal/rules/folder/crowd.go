package folder

import (
	"slices"

	"lockbox/internal/rules/causal"
)

// A change to a file, a directory or a name costs in step with the versions that it
// has, and a thief can give one any number. No device may refuse them, since another may
// have taken them. So changes to one that is crowded are put off, and Settle makes them
// all in one pass. Until then the view has it as it was.

// So are changes in a deleted directory that is absurdly deep, since each can show or hide
// all the deleted ones above it.

// MaxCrowd is the number of versions from which a file, directory or name is crowded.
const MaxCrowd = 512

// claimSize is the least that a claim takes in a row.
const claimSize = len(causal.ChainID{}) + 3

// backlog has the changes that have been put off, in the order that they came.
type backlog struct {
	objects []*lateObject
	names   []*lateName
	object  map[object]*lateObject
	name    map[Link]*lateName
	changes int
}

type lateObject struct {
	object
	entering []*Version
	// names are those that a file's rows still give it.
	names []Link
}

type lateName struct {
	Link
	// files has the latest claims of each file that has changed, and order their ids.
	files map[FileID][]claim
	order []FileID
	gone  []claim
}

func (t *records) isCrowded(k string) bool { return len(t.rows.Get(k)) >= t.crowd*claimSize }

func (t *records) crowdedIn(g group, name string) bool {
	return slices.ContainsFunc(g, func(d *dir) bool { return t.isCrowded(key(nameRows, d.id[:], name)) })
}

func (d *dir) isDeepGhost() bool { return d != nil && !d.exists() && d.absurd() }

func (t *Tree) dirIsDear(d *dir, entering heads) bool {
	return len(d.heads) >= t.crowd || d.parent.isDeepGhost() || slices.ContainsFunc(entering, func(v *Version) bool { return t.dirs[v.Parent].isDeepGhost() })
}

// putOff reports whether it has noted a change to an object, in place of making it.
func (t *Tree) putOff(o object, entering []*Version) bool {
	b := &t.backlog
	late := b.object[o]
	if late == nil {
		if o.dir && !t.dirIsDear(t.dir(o.id), entering) || !o.dir && !t.isCrowded(key(fileRows, o.id[:])) {
			return false
		}
		if late = (&lateObject{object: o}); !o.dir {
			late.names = t.headsOf(o.id).names()
		}
		if b.object == nil {
			b.object = map[object]*lateObject{}
		}
		b.object[o], b.objects = late, append(b.objects, late)
	}
	late.entering = append(late.entering, entering...)
	b.changes++
	return true
}

// reclaim gives a file other claims on a name, now or with the next Settle.
func (t *Tree) reclaim(l Link, id FileID, without, with []claim) {
	b, k := &t.backlog, key(nameRows, l.Parent[:], l.Name)
	late := b.name[l]
	if late == nil {
		if !t.isCrowded(k) && !t.dirs[l.Parent].isDeepGhost() {
			if after := t.changeName(l, without, with); len(after) > len(with) {
				t.noteRivals(after)
			}
			return
		} else if b.name == nil {
			b.name = map[Link]*lateName{}
		}
		late = &lateName{Link: l, files: map[FileID][]claim{}}
		b.name[l], b.names = late, append(b.names, late)
	}
	if _, ok := late.files[id]; !ok {
		late.order, late.gone = append(late.order, id), append(late.gone, without...)
	}
	late.files[id] = with
	b.changes++
}

// Backlog counts the changes that Settle has yet to make.
func (t *Tree) Backlog() int { return t.backlog.changes }

// Settled reports whether Settle has nothing to do.
func (t *Tree) Settled() bool { return t.backlog.changes == 0 && !t.tally.stale && !t.Recounting() }

// Settle brings the view up to date, and takes a step towards doing so for its counts. It
// returns about how many versions and names it has gone through. An owner that pauses in step
// with that spends a bounded share of its time on any flood.
func (t *Tree) Settle() (work int) { return t.clearBacklog() + t.stepRecount() }

func (t *Tree) clearBacklog() (work int) {
	for _, late := range t.backlog.objects {
		entering := slices.DeleteFunc(late.entering, func(v *Version) bool { return !t.inView(v.Dot) })
		if work += len(entering); late.dir {
			work += len(t.dir(late.id).heads)
			t.changeDir(t.dir(late.id), entering)
		} else {
			old := t.claims(key(fileRows, late.id[:]))
			work += len(old) * (1 + len(late.names))
			t.changeFile(late.id, old, t.claimed(old), late.names, entering)
		}
	}
	for _, late := range t.backlog.names {
		var with []claim
		for _, id := range late.order {
			with = append(with, late.files[id]...)
		}
		after := t.changeName(late.Link, late.gone, with)
		t.noteRivals(after)
		work += len(after) + len(late.gone)
	}
	if t.miscounted {
		t.tally.spoil()
	}
	t.backlog, t.lingering, t.miscounted = backlog{}, map[causal.Dot]bool{}, false
	t.settleUnits()
	return work
}
