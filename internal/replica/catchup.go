package replica

import (
	"slices"
	"time"

	"lockbox/internal/folder"
	"lockbox/internal/protocol"
)

// A phase is how much a device may lack, as far as it knows. It alone decides
// what the device answers (doubt.go) and what it tells its peers (witness.go).
//
//	start ─┬─▶ checking ──┬─▶ mending ──▶ current
//	       └─▶ refilling ─┘
//
// A phase can end only when every peer in reach has made its offers, and those
// have arrived. Any phase falls back to refilling once the disk proves old.
type phase uint8

const (
	// A refilling store is empty, erased or old, and may lack anything. That
	// lasts, over restarts too (filled.go), until the device has all that a
	// witness has, or has asked every member.
	refilling phase = iota
	// A checking store looks complete, but so does an old one.
	checking
	// A mending store lacks versions that it can name. That lasts until it has
	// them, or has asked every member, since any one may have the last copy.
	mending
	// A current store lacks nothing that it knows of.
	current
)

const (
	// silenceTime is how long a starting device waits on a peer that says nothing.
	silenceTime = 2 * time.Second
	// hubPatience is how long it waits for a hub, which may be its only way to
	// the members that joined after its disk was copied.
	hubPatience = 2 * time.Second
	// callTime is a little over the pause between a member's dials, and hubCallTime
	// over its pause before it dials a device that a hub has introduced.
	callTime    = 3500 * time.Millisecond
	hubCallTime = 1500 * time.Millisecond
	// A member that is first reached within lateContact of the start, and has
	// news, makes the device catch up as if it had been reached in time.
	lateContact = 15 * time.Second
)

type catchUp struct {
	phase phase
	// awaited is what peers have offered, and missing what the device knows to
	// exist whether or not anyone offers it.
	awaited []protocol.Key
	missing map[protocol.Key]gap
	// asked has the members that have supplied all that they could.
	asked mask

	startedAt  time.Time
	callsUntil time.Time // see expectsCall
	hubAt      time.Time // when a hub first answered
	offered    bool      // some member has made its offers in this run

	filledOnDisk bool
	standing
}

// A gap is what is known of a missing version.
type gap struct {
	place    folder.Place
	replaces []folder.Place
	// damage is set if a complete store has lost the version's envelope.
	damage bool
}

func (c *catchUp) behind() bool { return c.phase != current }

func (c *catchUp) miss(key protocol.Key, g gap) {
	if c.missing == nil {
		c.missing = map[protocol.Key]gap{}
	}
	if _, known := c.missing[key]; !known {
		c.missing[key] = g
	}
}

// found reports whether a missing version, or a replacement, is in the folder.
func (r *Replica) found(key protocol.Key, g gap) bool {
	e := r.catalog.entries[key]
	return e != nil && e.shown || r.catalog.tree.Replaced(g.place)
}

// missesAny crosses off missing versions until it meets one that is not found.
func (r *Replica) missesAny() bool {
	for key, g := range r.catchUp.missing {
		if !r.found(key, g) {
			return true
		}
		delete(r.catchUp.missing, key)
	}
	r.catchUp.missing = nil
	return false
}

// alone reports whether there is nobody to refill from, so that whatever is
// gone is damage.
func (r *Replica) alone() bool { return r.cfg.Salvage || r.log.Live(r.self) && r.peers.members() == 0 }

// beginCatchUp is called once the catalog is loaded.
func (r *Replica) beginCatchUp(filled bool) {
	c := &r.catchUp
	if c.startedAt = r.cfg.Now(); !r.cfg.Offline && !r.alone() {
		c.callsUntil = c.startedAt.Add(callTime)
	}
	if filled {
		c.phase = checking
	}
	for _, s := range r.journal.segments {
		for _, m := range s.lost {
			c.miss(m.key, gap{m.place, m.replaces, filled || r.alone()})
		}
	}
	if !filled {
		r.missUnfinished(func(*fetch) bool { return true })
	}
	r.showOrphans()
	r.checkCaughtUp()
}

func (r *Replica) missUnfinished(chosen func(*fetch) bool) {
	for e, t := range r.fetcher.byEntry {
		if chosen(t) {
			r.catchUp.miss(e.key(), gap{place: e.Place, replaces: e.Replaces})
		}
	}
}

func (r *Replica) setPhase(p phase) {
	if p == current && r.catchUp.phase != checking {
		r.awaitCommits()
	}
	r.catchUp.phase = p
	r.showOrphans()
	r.cfg.Wake(Upkeep)
	r.signal(Membership)
}

// noteRollback is called when a peer brings a current version that this device
// wrote, and no longer knows.
func (r *Replica) noteRollback() {
	if c := &r.catchUp; c.phase != refilling {
		c.asked, c.awaited = 0, r.incoming()
		for f := range r.peers.flows() {
			f.witness = witness{}
		}
		r.setPhase(refilling)
	}
}

// noteNews is called when a peer has records or versions that this device lacks,
// or a hub may be about to introduce one.
func (r *Replica) noteNews() {
	if c := &r.catchUp; !c.offered && c.phase > checking && r.cfg.Now().Before(c.startedAt.Add(lateContact)) {
		r.setPhase(checking)
	}
}

func (r *Replica) noteFirstHub() {
	c := &r.catchUp
	if c.hubAt = r.cfg.Now(); !c.callsUntil.IsZero() && c.hubAt.Before(c.startedAt.Add(lateContact)) {
		c.callsUntil = c.hubAt.Add(hubCallTime)
		r.signal(Progress)
	}
	r.noteNews()
}

// noteOffers is called when a peer has offered all that this device lacked.
func (r *Replica) noteOffers() {
	if len(r.fetcher.wants) > 0 {
		r.noteNews()
	}
	r.catchUp.offered = true
	r.awaitIncoming()
}

// awaitIncoming makes catching up include all that peers have offered so far.
func (r *Replica) awaitIncoming() {
	if r.catchUp.behind() {
		r.catchUp.awaited = r.incoming()
		r.checkCaughtUp()
	}
}

// probing reports whether a peer may yet say that this device lacks something.
func (r *Replica) probing() bool {
	c, p := &r.catchUp, &r.peers
	// A lone founder with no hub has nobody to ask. If its log is old, peers call.
	dialled := p.online() == p.members() && r.log.Len() > 0 || !p.settledAt.IsZero()
	deadline := c.startedAt.Add(askTime)
	if !c.hubAt.IsZero() {
		// It introduces members that no earlier dial could have found.
		dialled, deadline = p.online() == p.members(), c.hubAt.Add(askTime)
	} else if r.log.Enrolment() != nil && p.online() == 0 {
		dialled, deadline = false, c.startedAt.Add(hubPatience)
	}
	if !dialled && !r.passed(deadline) {
		return true
	}
	return slices.ContainsFunc(p.sessions, func(s *Session) bool {
		// A stranger may be about to show that it has joined.
		_, known := r.log.Device(s.peer)
		mayBeMember := s.slot != 0 || !r.log.Live(r.self) || !known && r.cfg.Now().Before(c.startedAt.Add(lateContact))
		return mayBeMember && (s.flow == nil || !s.flow.gotOffers || c.phase == refilling && s.flow.witness.pending()) &&
			!r.passed(s.heard.Add(silenceTime))
	})
}

// checkCaughtUp moves to the next phase, if it is time.
func (r *Replica) checkCaughtUp() {
	c := &r.catchUp
	witnessed := c.phase == refilling && r.hearWitnesses()
	if c.behind() && !r.probing() && r.arrived(&c.awaited) {
		if next := r.endPhase(witnessed); next != c.phase {
			r.setPhase(next)
		}
	}
	r.updateStanding()
}

// endPhase returns the phase that follows, now that all that was offered is here.
func (r *Replica) endPhase(witnessed bool) phase {
	c := &r.catchUp
	for f := range r.peers.flows() {
		if f.gotOffers {
			c.asked |= f.slot
		}
	}
	everyone := c.asked == r.peers.members() && r.usable() == nil
	if c.phase == refilling {
		if !witnessed && !everyone {
			return refilling
		}
		// A holder may have gone, or found its copy damaged, in mid-transfer.
		r.missUnfinished(func(t *fetch) bool { return t.sources == 0 && t.entry.holders != 0 })
	}
	lacks := r.missesAny()
	if lacks && !everyone {
		return mending
	}
	// A peer that failed to send a version may be sending its successor instead.
	if lacks {
		if c.awaited = r.incoming(); !r.arrived(&c.awaited) {
			return mending
		}
	}
	// Damage on a lone device stays named. It has asked nobody.
	if !lacks || c.asked != 0 {
		c.missing = nil
		r.withdrawMarks(lacks)
	}
	return current
}

// showOrphans shows the files whose directory is unknown, except while many
// versions are coming from several peers, each at its own pace.
func (r *Replica) showOrphans() {
	r.catalog.tree.ShowOrphans(r.cfg.Salvage || !r.catchUp.behind() && !r.fetcher.grown)
}
