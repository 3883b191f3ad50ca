package replica

import (
	"context"
	"crypto/sha256"
	"errors"
	"io/fs"
	"path"
	"slices"
	"time"

	"lockbox/internal/base/disk"
	"lockbox/internal/base/lane"
	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/copies"
	"lockbox/internal/rules/folder"
	"lockbox/internal/storage/fetch"
	"lockbox/internal/storage/store"
)

const (
	// hubPatience is how long a starting device waits for a hub, which may be its
	// only way to the members that joined after its disk was copied.
	hubPatience = 2 * time.Second
	// callTime is a little over the pause between a member's dials, and hubCallTime
	// over its pause before it dials a device that a hub has introduced.
	callTime    = 3500 * time.Millisecond
	hubCallTime = 1500 * time.Millisecond
	// A member that is first reached within lateContact of the start makes the device
	// catch up as if it had been reached in time.
	lateContact = 15 * time.Second
	// nearTime is ample for a handshake on a LAN.
	nearTime = 80 * time.Millisecond
)

// catchUp knows how much the device may lack, and so which answers it can give.
//
// A store that is known to be empty, erased or old may lack anything, and is called
// not filled. That lasts, over restarts too, until the device has all the headers of
// one peer that says it lacks none, or of every member. A store that has been restored
// from a backup looks filled, so each run also counts as starting until it has caught
// up with the peers in reach.
type catchUp struct {
	r                    *Replica
	filled, filledOnDisk bool
	starting             bool
	// partial is set from adopting a checkpoint until the versions that it lists have come.
	partial bool
	// whole is set while the device tells its peers that it lacks no header. For that it
	// must be filled and have started, and its report must have all the headers that it
	// had by then. owed has those that the report still lacks.
	whole bool
	owed  causal.Set
	// asked has the members that have supplied all that they could.
	asked []circle.DeviceID
	// awaited has the edits that came during the start and wait for their content,
	// and small those of them that a reader waits for too.
	awaited, small causal.Set

	startedAt  time.Time
	callsUntil time.Time // see expectsCall
	hubAt      time.Time // when a hub first answered
	met        bool      // it has caught up with some member in this run
}

// An empty file says that a store is filled.
func filledName(dir string) string { return path.Join(dir, "filled") }

func isFilled(fsys disk.FS, dir string) (bool, error) {
	_, err := disk.ReadFile(fsys, filledName(dir))
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	return err == nil, err
}

// alone reports whether there is nobody to refill from.
func (c *catchUp) alone() bool {
	r := c.r
	return r.cfg.Salvage || r.log.Live(r.self) && len(r.book.Peers) == 0
}

// begin is called once the archive is loaded.
func (c *catchUp) begin() {
	if c.starting, c.startedAt = true, c.r.cfg.Now(); !c.r.cfg.Offline && !c.alone() {
		c.callsUntil = c.startedAt.Add(callTime)
	}
	c.review()
}

func (c *catchUp) behind() bool { return c.starting || !c.filled }

func (c *catchUp) changed() {
	c.r.cfg.Wake(Snapshot)
	c.r.mender.soon()
	c.r.wants.poke()
	c.r.clock.signal(Membership)
}

// noteRollback is called when a peer brings a version that this device wrote, and
// no longer knows.
func (c *catchUp) noteRollback() {
	if c.filled {
		c.filled, c.asked = false, nil
		c.changed()
	}
}

// noteNews is called when a member or a hub may know more than this device.
func (c *catchUp) noteNews() {
	if !c.met && !c.starting && c.r.cfg.Now().Before(c.startedAt.Add(lateContact)) {
		c.starting = true
		c.r.clock.wakeAt(c.r.cfg.Now())
		c.changed()
	}
}

func (c *catchUp) noteFirstHub() {
	if c.hubAt = c.r.cfg.Now(); !c.callsUntil.IsZero() && c.hubAt.Before(c.startedAt.Add(lateContact)) {
		c.callsUntil = c.hubAt.Add(hubCallTime)
		c.r.clock.signal(Progress)
	}
	c.noteNews()
}

// noteWaiting is called with a version that waits for its content.
func (c *catchUp) noteWaiting(v *folder.Version) {
	if c.behind() || c.r.snapshots.replaying {
		if c.awaited.Add(v.Dot); v.Content.Size <= fetch.Small {
			c.small.Add(v.Dot)
		}
	}
}

// probing reports whether a peer may yet say that this device lacks something.
func (c *catchUp) probing() bool {
	r := c.r
	return c.awaitsOthers(func(s *Session) bool {
		f := s.flow
		pending := f == nil || !f.caughtUp() && !r.space.isFull() || !c.filled && !f.whole && !r.clock.passed(f.reportedAt.Add(silenceTime))
		return pending && !c.levelWith(s)
	})
}

// awaitsOthers reports whether a member may yet be met, or has a session that is pending.
func (c *catchUp) awaitsOthers(pending func(*Session) bool) bool {
	r, p := c.r, &c.r.peers
	// A lone founder with no hub has nobody to ask. If its log is old, peers call.
	online := p.online()
	dialled := online == len(r.book.Peers) && r.log.Len() > 0 || !p.settledAt.IsZero()
	deadline := c.startedAt.Add(askTime)
	if !c.hubAt.IsZero() {
		// A hub introduces members that no earlier dial could have found.
		dialled, deadline = online == len(r.book.Peers), c.hubAt.Add(askTime)
	} else if r.log.Enrolment() != nil && online == 0 {
		dialled, deadline = false, c.startedAt.Add(hubPatience)
	}
	if !dialled && !c.metAllPresent() && !r.clock.passed(deadline) {
		return true
	}
	return slices.ContainsFunc(p.sessions, func(s *Session) bool {
		// A stranger may be about to show that it has joined.
		_, known := r.log.Device(s.peer)
		mayBeMember := s.member || !r.log.Live(r.self) || !known && r.cfg.Now().Before(c.startedAt.Add(lateContact))
		return mayBeMember && pending(s) && !r.clock.passed(s.heard.Add(silenceTime))
	})
}

// metAllPresent reports whether there is a session with each member that a hub says is
// online, and any other that is close by has had time to answer.
func (c *catchUp) metAllPresent() bool {
	r := c.r
	met := r.peers.onlineIDs()
	return r.peers.present != nil && len(met) > 0 &&
		!slices.ContainsFunc(r.peers.present, func(id circle.DeviceID) bool { return id != r.self && !slices.Contains(met, id) }) &&
		r.clock.passed(c.startedAt.Add(nearTime))
}

// summary is a digest of the headers and checkpoints that this device has, or nil if it
// knows that something is still to come.
func (c *catchUp) summary() []byte {
	r, a := c.r, &c.r.archive
	if !c.filled || c.partial || len(a.missing)+len(a.tree.Waiting) > 0 {
		return nil
	}
	b := causal.AppendFrontier(nil, r.book.Frontier)
	for _, id := range r.checkpoints.ids {
		b = append(b, id[:]...)
	}
	sum := sha256.Sum256(b)
	return sum[:16]
}

// levelWith reports whether a peer's hello has just shown that it has nothing for this
// device. That is known a round trip before its report is, and gives way to the report.
func (c *catchUp) levelWith(s *Session) bool {
	return s.flow != nil && !s.flow.compared && c.r.peers.before(s.levelAt.Add(askTime))
}

// review moves on, if it is time.
func (c *catchUp) review() {
	r, a := c.r, &c.r.archive
	if c.behind() || c.partial || !c.met || len(r.erasure.dots) > 0 {
		c.hearPeers()
	}
	if len(c.awaited) > 0 {
		c.awaited = c.awaited.Intersect(a.tree.Waiting).Minus(r.book.Content)
		if c.small = c.small.Intersect(c.awaited); !c.behind() {
			var offered causal.Set
			for f := range r.peers.flows() {
				offered = offered.Union(c.awaited.Intersect(f.report.Content))
			}
			c.awaited = offered
		}
	}
	if c.starting && !c.probing() && !c.expectsEdits() && !c.expectsRemovals() {
		c.starting, c.owed = false, a.log.Frontier.Dots()
		c.changed()
	}
	if len(c.owed) > 0 {
		c.owed = c.owed.Intersect(a.log.Frontier.Dots()).Minus(r.book.Frontier.Dots())
	}
	whole := !c.behind() && !c.partial && !c.promised(true) && !r.erasure.hides() && len(c.owed)+len(a.stranded)+len(a.missing.Intersect(a.tree.Shown)) == 0
	if whole != c.whole {
		c.whole = whole
		for f := range r.peers.flows() {
			f.wake(lane.Urgent)
		}
	}
	// A file whose directory is unknown would only be noise while many are arriving.
	a.tree.ShowOrphans(r.cfg.Salvage || !c.behind() && !c.partial)
}

// promised reports whether a member that has not supplied all it could has said
// that it has headers which this device lacks.
func (c *catchUp) promised(inReach bool) bool {
	r := c.r
	if inReach {
		for f := range r.peers.flows() {
			if len(f.goal) > 0 && !slices.Contains(c.asked, f.session.peer) {
				return true
			}
		}
		return false
	}
	have := r.archive.log.Frontier.Dots().Union(r.archive.forked())
	return slices.ContainsFunc(r.book.Peers, func(p *copies.Report) bool { return !slices.Contains(c.asked, p.ID) && !have.Includes(p.Headers) })
}

func (c *catchUp) expectsEdits() bool {
	return len(c.small) > 0 && !c.r.space.isFull() && c.r.peers.anyFlow() && len(c.small.Intersect(c.r.wants.coming())) > 0 &&
		!c.r.clock.passed(c.r.peers.lastHeard.Add(silenceTime))
}

// expectsRemovals reports whether doomed versions are about to go. While the device is
// partial they wait for a member that may be out of reach for long.
func (c *catchUp) expectsRemovals() bool {
	return !c.partial && c.r.peers.anyFlow() && len(c.r.archive.doomed()) > 0
}

func (c *catchUp) hearPeers() {
	r, a := c.r, &c.r.archive
	// A supplier is a witness that has all the headers under the checkpoints.
	witnessed, supplied := false, false
	for f := range r.peers.flows() {
		if f.caughtUp() {
			supplied = supplied || c.partial && f.whole && f.report.Headers.Includes(a.log.Covered())
			if c.met, witnessed = true, witnessed || f.whole; !slices.Contains(c.asked, f.session.peer) {
				c.asked = append(c.asked, f.session.peer)
			}
		} else if c.levelWith(f.session) {
			c.met = true
		} else if len(f.goal) > 0 && !f.noted {
			f.noted = true
			c.noteNews()
		}
	}
	everyone := c.askedEveryone()
	if c.partial && ((supplied || everyone) && r.puller.from == nil || len(a.missing) == 0) {
		c.partial = false
		r.checkpoints.spareDoomed()
		r.mender.soon()
	}
	if !c.filled && (witnessed && !c.partial && !c.promised(false) && len(r.snapshots.lost) == 0 || everyone && !c.probing()) &&
		r.puller.from == nil && !r.space.isFull() && !a.staging() {
		c.filled, c.owed = true, a.log.Frontier.Dots()
		c.changed()
	}
}

func (c *catchUp) askedEveryone() bool {
	r := c.r
	return r.health.usable() == nil && !slices.ContainsFunc(r.book.Peers, func(p *copies.Report) bool { return !slices.Contains(c.asked, p.ID) })
}

// saveFilled brings the file up to date. It is called without the lock.
func (c *catchUp) saveFilled() (err error) {
	r := c.r
	var filled, was bool
	r.mu.Do(func() { filled, was = c.filled, c.filledOnDisk })
	if name := filledName(store.IndexDir(r.cfg.Tenure)); filled == was {
		return nil
	} else if !filled {
		err = disk.Remove(r.cfg.Disk, name)
	} else if err = r.store.Commit(lane.Bulk); err == nil {
		err = store.Touch(r.cfg.Disk, name)
	}
	if err == nil {
		r.mu.Do(func() { c.filledOnDisk = filled })
	}
	return err
}

// Ready waits while the device is getting what it missed. It does not wait for
// large files, nor for peers that it cannot reach: Doubt covers what is left.
func (r *Replica) Ready(ctx context.Context) error {
	return r.catchUp.await(ctx, func() bool { return false })
}

// await is Ready, and also returns once enough, which runs under the lock, is true.
func (c *catchUp) await(ctx context.Context, enough func() bool) error {
	r := c.r
	return r.clock.await(ctx, func() (bool, error) {
		if r.peers.stranded() {
			r.peers.wanted()
		}
		if r.health.err == nil && !r.cfg.Salvage && (c.expectsCall() || c.starting || !c.filled && c.probing() || !c.behind() && r.attic.returning()) && !enough() {
			r.clock.lookAt = earliest(r.clock.lookAt, r.clock.next) // probing may end by a deadline alone
			return false, nil
		}
		return true, r.health.readable()
	})
}

// expectsCall reports whether a device that has just started, and has reached
// nobody, may yet be dialled. If its home is old, that is how it meets the members
// that have joined since.
func (c *catchUp) expectsCall() bool {
	r := c.r
	if c.met || !r.cfg.Now().Before(c.callsUntil) || r.health.usable() != nil {
		return false
	}
	r.clock.signalAt(c.callsUntil)
	return true
}

// Doubt says why an answer from the tree cannot be trusted, if it cannot. Call it
// inside View: with the version found, or with nil before saying that something is
// not there.
func (r *Replica) Doubt(v *folder.Version) error {
	c := &r.catchUp
	switch {
	case r.cfg.Salvage:
	case v == nil:
		if !c.filled || r.attic.returning() || r.erasure.hides() {
			return ErrCatchingUp
		}
	case !c.filled && v.Kind != folder.Dir && !r.author.written.Has(v.Dot):
		return ErrCatchingUp // A version may arrive before what replaced it.
	case r.erasure.hides() && r.archive.tree.Outdated(v):
		return ErrCatchingUp
	case len(c.awaited) > 0 && r.peers.anyFlow() && r.archive.tree.Outdated(v):
		return ErrCatchingUp
	}
	return nil
}

// Incomplete reports whether a salvaged home is known to lack files: it was
// stopped before it had caught up, or has lost envelopes.
func (r *Replica) Incomplete() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return !r.catchUp.filledOnDisk || len(r.attic.dirs) > 0 || len(r.archive.missing.Minus(r.archive.kept()))+len(r.snapshots.lost)+len(r.forfeits.left())+
		len(r.wants.damaged.Intersect(r.archive.tree.Waiting)) > 0
}
