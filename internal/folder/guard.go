package folder

import (
	"cmp"
	"maps"
	"slices"

	"lockbox/internal/circle"
)

// The bounds on what a guard keeps, besides its room.
const (
	maxGuarded = 100_000 // versions in all, which bounds their memory
	// A burst is a name's versions up to the next that is current for scratchTime.
	// Its bounds keep one busy file from taking all the room.
	maxBurst      = 1000
	minBurstBytes = 16 << 20
	burstsPerRoom = 16
)

// A guard keeps what another device wrote and then replaced itself. The device
// may have been stolen between any two of its saves, so any one may be the
// owner's last, and nothing that arrives later may cost an earlier one its place.
type guard struct {
	room, burstRoom int64
	kept            int
	bursts          map[fileName]burst
	// refused has the authors of versions that did not fit.
	refused map[author]bool
}

type burst struct {
	versions int
	bytes    int64
}

// guardHistory keeps as many of the versions as fit in room, in the order that
// they arrived. It returns the others, and the room that it used.
func (t *Tree) guardHistory(versions []*Version, room int64) (rest []*Version, used int64) {
	g := guard{room: room, burstRoom: max(minBurstBytes, room/burstsPerRoom), bursts: map[fileName]burst{}, refused: map[author]bool{}}
	slices.SortFunc(versions, func(a, b *Version) int {
		return cmp.Or(cmp.Compare(a.came, b.came), cmp.Compare(a.Time, b.Time), lineOrder(a, b))
	})
	rest = slices.DeleteFunc(versions, g.keeps)
	t.unguarded = g.refused
	return rest, room - g.room
}

func (g *guard) keeps(v *Version) bool {
	name, cost := fileName{v.Parent, v.Name}, int64(versionCost)
	if v.Content.Stored() && !v.is(shared) {
		cost += min(v.Content.Size, g.room)
	}
	b := g.bursts[name]
	if v.went-v.came >= int64(scratchTime) {
		b = burst{}
	}
	if cost > g.room || g.kept >= maxGuarded || b.versions >= maxBurst || b.versions > 0 && b.bytes+cost > g.burstRoom {
		g.refused[v.Author] = true
		return false
	}
	g.room, g.kept, g.bursts[name] = g.room-cost, g.kept+1, burst{b.versions + 1, b.bytes + cost}
	return true
}

// Unguarded returns the devices that had replaced more of their own versions than
// history had room to guard, at the last call of Expired.
func (t *Tree) Unguarded() (ids []circle.DeviceID) {
	for a := range maps.Keys(t.unguarded) {
		ids = append(ids, a.Value())
	}
	slices.SortFunc(ids, circle.Compare)
	return ids
}
