package folder

// The bounds on what a shield keeps, besides its room.
const (
	maxShielded = 100_000 // versions in all
	// A burst is a name's versions up to the next that is current for scratchTime.
	// Its bounds keep one busy file from taking all the room.
	maxBurst      = 1000
	minBurstBytes = 16 << 20
	burstsPerRoom = 16
)

// A shield keeps what another device wrote and then replaced itself. The device
// may have been stolen between any two of its saves, so any one may be the
// owner's last, and nothing that arrives later may cost an earlier one its place.
type shield struct {
	room, burstRoom, used int64
	kept                  int
	bursts                map[uint64]burst
	// refused has the authors of versions that did not fit.
	refused map[[8]byte]bool
}

type burst struct {
	versions int
	bytes    int64
}

func newShield(room int64) *shield {
	return &shield{room: room, burstRoom: max(minBurstBytes, room/burstsPerRoom), bursts: map[uint64]burst{}, refused: map[[8]byte]bool{}}
}

// keeps is called on history oldest first.
func (g *shield) keeps(k Keepsake) bool {
	cost, b := versionCost+min(k.Cost, g.room), g.bursts[k.name]
	if k.went-k.came >= int64(scratchTime) {
		b = burst{}
	}
	if cost > g.room-g.used || g.kept >= maxShielded || b.versions >= maxBurst || b.versions > 0 && b.bytes+cost > g.burstRoom {
		g.refused[k.author] = true
		return false
	}
	g.used, g.kept, g.bursts[k.name] = g.used+cost, g.kept+1, burst{b.versions + 1, b.bytes + cost}
	return true
}
