package replica

import (
	"context"
	"path"
	"slices"
	"time"

	"lockbox/internal/disk"
	"lockbox/internal/folder"
	"lockbox/internal/protocol"
	"lockbox/internal/store"
)

const (
	// silenceTime is how long a starting device waits on a peer that says nothing.
	silenceTime = 2 * time.Second
	// hubPatience is how long it waits for a hub, which may be its only way to
	// the members that joined after its disk was copied.
	hubPatience = 2 * time.Second
	// A member that is first reached within lateContact of the start, and has
	// news, makes the device catch up as if it had been reached in time.
	lateContact = 15 * time.Second
)

// catchUp decides when the device may answer. It cannot tell an old disk from
// a current one, so every start compares with whoever can be reached.
type catchUp struct {
	starting  bool
	startedAt time.Time
	hubAt     time.Time // when a hub first answered
	compared  bool      // with some member, in this run
	// filled is false while the store is known to be empty, old or damaged.
	// It outlasts a restart, as the absence of a file.
	filled, filledOnDisk bool
	// erased is set if this run began with an index and no content.
	erased  bool
	awaited []protocol.Key
}

func filledName(tenure [8]byte) string { return path.Join(store.IndexDir(tenure), "filled") }

func (r *Replica) beginCatchUp() error {
	_, err := disk.ReadFile(r.cfg.Disk, filledName(r.cfg.Tenure))
	if err != nil && !missing(err) {
		return err
	}
	damaged := slices.ContainsFunc(r.journal.segments, func(s *segment) bool { return len(s.lost) > 0 })
	r.upkeep.lostMarks = damaged
	onDisk, erased := err == nil, r.contentErased()
	r.catchUp = catchUp{starting: true, startedAt: r.cfg.Now(), filled: onDisk && !damaged && !erased, filledOnDisk: onDisk, erased: erased}
	r.showOrphans()
	r.checkCaughtUp()
	return nil
}

// contentErased reports whether the index has outlived every chunk.
func (r *Replica) contentErased() bool {
	return len(r.store.Chunks.Packs()) == 0 && slices.ContainsFunc(r.fetcher.fetches, func(t *fetch) bool { return t.entry.shownAt != 0 })
}

func (c *catchUp) behind() bool { return c.starting || !c.filled }

// noteRollback is called when a peer brings a version that this device wrote.
func (r *Replica) noteRollback() {
	if r.catchUp.starting && r.catchUp.filled {
		r.setFilled(false)
	}
}

func (r *Replica) setFilled(filled bool) {
	r.catchUp.filled = filled
	r.sayHello()
	r.cfg.Wake(Upkeep)
	r.signal(Membership)
}

// noteOffers is called when a peer has offered all that this device lacked.
func (r *Replica) noteOffers() {
	c := &r.catchUp
	if !c.compared && !c.starting && len(r.fetcher.wants) > 0 && r.cfg.Now().Before(c.startedAt.Add(lateContact)) {
		c.starting = true
		r.signal(Membership)
	}
	c.compared = true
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
	asked := p.online() == p.members() && r.log.Len() > 0 || !p.settledAt.IsZero()
	deadline := c.startedAt.Add(askTime)
	if !c.hubAt.IsZero() {
		// It introduces members that no earlier dial could have found.
		asked, deadline = p.online() == p.members(), c.hubAt.Add(askTime)
	} else if r.log.Enrolment() != nil && p.online() == 0 {
		asked, deadline = false, c.startedAt.Add(hubPatience)
	}
	if c.starting && !asked && !r.passed(deadline) {
		return true
	}
	return slices.ContainsFunc(p.sessions, func(s *Session) bool {
		// A stranger may be about to show that it has joined.
		_, known := r.log.Device(s.peer)
		mayBeMember := s.slot != 0 || !r.log.Live(r.self) || !known && r.cfg.Now().Before(c.startedAt.Add(lateContact))
		return mayBeMember && (s.flow == nil || !s.flow.gotOffers) && !r.passed(s.heard.Add(silenceTime))
	})
}

func (r *Replica) checkCaughtUp() {
	c := &r.catchUp
	if !c.behind() || r.probing() || !r.arrived(&c.awaited) {
		return
	}
	if c.starting {
		c.starting = false
		r.cfg.Wake(Upkeep)
		r.signal(Membership)
	}
	var compared mask
	witness := false
	for f := range r.peers.flows() {
		if f.gotOffers {
			compared |= f.slot
			witness = witness || f.witness
		}
	}
	if !c.filled && r.usable() == nil && (witness || compared == r.peers.members()) {
		r.setFilled(true)
		for _, s := range r.journal.segments {
			if len(s.lost) > 0 && compared != 0 {
				s.lost, s.dead = nil, s.size
				r.cfg.Wake(Rewrap)
			}
		}
	}
	r.showOrphans()
}

// showOrphans shows the files whose directory is unknown, except while many
// versions are coming from several peers, each at its own pace.
func (r *Replica) showOrphans() {
	r.catalog.tree.ShowOrphans(r.cfg.Salvage || !r.catchUp.behind() && !r.fetcher.grown)
}

// saveFilled brings the disk's record of filled up to date.
func (r *Replica) saveFilled() error {
	r.mu.Lock()
	filled, onDisk := r.catchUp.filled, r.catchUp.filledOnDisk
	r.mu.Unlock()
	name := filledName(r.cfg.Tenure)
	var err error
	if filled && !onDisk {
		err = store.Touch(r.cfg.Disk, name)
	} else if !filled && onDisk {
		err = disk.Discard(r.cfg.Disk, name)
	}
	if err == nil {
		r.locked(func() { r.catchUp.filledOnDisk = filled })
	}
	return err
}

// Ready waits while the device is getting what it missed. An intact device
// does not wait for large files, nor any device for peers that it cannot reach:
// Doubt covers what is left.
func (r *Replica) Ready(ctx context.Context) error {
	return r.await(ctx, func() (bool, error) {
		if r.err == nil && !r.cfg.Salvage && r.catchUp.behind() && r.gettingMissed() {
			return false, nil
		}
		return true, r.readable()
	})
}

func (r *Replica) gettingMissed() bool {
	c := &r.catchUp
	if r.probing() {
		return true
	}
	if r.arrived(&c.awaited) || r.isFull() {
		return false
	}
	return !c.filled || slices.ContainsFunc(c.awaited, func(key protocol.Key) bool {
		e := r.catalog.entries[key]
		return r.onItsWay(key) && (e == nil || e.Content.Size <= smallFile)
	})
}

// Doubt says why an answer from the tree cannot be trusted, if it cannot. Call
// it inside View: with the version found, or else with the name that was not
// found, or with neither before a listing.
func (r *Replica) Doubt(v *folder.Version, name string) error {
	c := &r.catchUp
	if !c.filled && !r.cfg.Salvage {
		if v == nil {
			return ErrCatchingUp
		}
		if e := r.catalog.of(v); e != nil && !e.whole {
			return ErrCatchingUp
		}
	}
	if c.behind() || c.erased && !r.cfg.Salvage {
		// Erased content is gone only once every member has failed to supply it.
		absent := c.erased && r.peers.flowing() != r.peers.members()
		for _, t := range r.fetcher.fetches {
			e := t.entry
			coming := t.sources != 0 && (c.behind() || e.shownAt != 0) || absent && e.shownAt != 0
			if coming && !t.done && !e.shown && (v == nil && name != "" && e.Name == name || v != nil && supersedes(e.Place, e.Replaces, v.Place)) {
				return ErrCatchingUp
			}
		}
	}
	if v == nil || !r.upkeep.lostMarks {
		return nil
	}
	for _, s := range r.journal.segments {
		for _, m := range s.lost {
			if supersedes(m.place, m.replaces, v.Place) && !r.catalog.tree.Replaced(v.Place) {
				return ErrDamaged
			}
		}
	}
	return nil
}
