package replica

import (
	"context"
	"crypto/sha256"
	"errors"
	"io/fs"
	"path"
	"slices"
	"sync/atomic"
	"time"

	"lockbox/internal/base/disk"
	"lockbox/internal/base/lane"
	"lockbox/internal/rules/catchup"
	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/contact"
	"lockbox/internal/rules/folder"
	"lockbox/internal/storage/fetch"
	"lockbox/internal/storage/sidecar"
	"lockbox/internal/storage/store"
)

// catchUp gathers what package catchup needs to know. See doubt.go for what follows from that.
type catchUp struct {
	r *Replica
	catchup.Start
	catchup.Fill
	filledOnDisk bool
	mark         watermark
	// emptied says that the store was found with no header, though it has had some.
	emptied bool
	// unused says that it may instead never have had one, as after a kill in the first save: it was
	// filled, no segment is known to be gone, and the watermark is the home's own.
	unused bool
	// bereft says that the store was found to lack headers that it has had, with nobody to refill from.
	bereft bool
	// joined says that Join made the store, and that no earlier run has filled it. It has lost nothing.
	joined bool
	// whole is set while the device tells its peers that it lacks no header. For that it
	// must be filled and have started, and its report must have all the headers that it
	// had by then. owed has those that the report still lacks.
	whole bool
	owed  causal.Set
	// misleading is set while an erasure or a doubt keeps it from being whole.
	misleading bool
	// starved is set from a start that a full disk has cut short, until there is room and the headers have come: see outdatedAt.
	starved atomic.Bool
	// awaited has the edits that came during the start and wait for their content,
	// and small those of them that a reader waits for too.
	awaited, small causal.Set
}

// An empty file says that a store is filled, and another that it is still as Join made it.
func filledName(dir string) string { return path.Join(dir, "filled") }
func joinedName(dir string) string { return path.Join(dir, "joined") }

// load reads those files.
func (c *catchUp) load(dir string) (err error) {
	if c.Filled, err = isFilled(c.r.cfg.Disk, dir); err == nil && !c.Filled {
		c.joined, err = exists(c.r.cfg.Disk, joinedName(dir))
	}
	c.filledOnDisk = c.Filled
	c.mark = watermark{r: c.r, Synced: sidecar.ReadSynced(c.r.cfg.Disk, c.r.cfg.Tenure)}
	return err
}

// doubtStore is called after the replay. A store that has lost headers is not filled, whatever
// its file says. A home of an earlier release has no watermark, and shows that only if it is emptied.
func (c *catchUp) doubtStore(emptied bool) {
	dirs, _ := store.IndexDirs(c.r.cfg.Disk) // The packs may be an earlier tenure's, or those of format 1.
	c.unused = c.Filled && !c.r.snapshots.lostEnd && c.mark.Original
	if c.emptied = emptied && len(dirs) == 1 && len(c.r.book.Peers) > 0; !c.alone() && c.fallenBehind() {
		c.Filled = false
	}
	c.bereft = c.alone() && !c.mark.reached()
	c.mark.recall()
}

func (c *catchUp) fallenBehind() bool { return c.emptied || !c.mark.reached() }

// lacksShared reports whether the store has lost headers that a member may yet give back.
func (c *catchUp) lacksShared() bool {
	return !c.Filled && !c.alone() && (c.emptied && !c.unused || !c.mark.reached())
}

func isFilled(fsys disk.FS, dir string) (bool, error) { return exists(fsys, filledName(dir)) }

func exists(fsys disk.FS, name string) (bool, error) {
	_, err := disk.ReadFile(fsys, name)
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
	// A home that has been put back from a backup may have members that it does not know of.
	c.Start = catchup.Begin(c.r.cfg.Now(), !c.r.cfg.Offline && (!c.alone() || c.mark.Copy && !c.r.cfg.Salvage))
	c.review()
}

func (c *catchUp) behind() bool { return c.Starting || !c.Filled }

func (c *catchUp) changed() {
	c.r.cfg.Wake(Snapshot)
	c.r.alarms[Reconcile].Soon()
	c.r.wants.poke()
	c.r.clock.Signal(Membership)
}

// noteRollback is called when a peer brings a version that this device wrote, and
// no longer knows.
func (c *catchUp) noteRollback() {
	if c.joined = false; c.RolledBack() {
		c.changed()
	}
}

// noteNews is called when a member or a hub may know more than this device.
func (c *catchUp) noteNews() {
	if c.News(c.r.cfg.Now()) {
		c.r.clock.WakeAt(c.r.cfg.Now())
		c.changed()
	}
}

func (c *catchUp) noteHub() {
	if c.HubAnswered(c.r.cfg.Now()) {
		c.r.clock.Signal(Progress)
		c.noteNews()
	}
}

// noteWaiting is called with a version that waits for its content.
func (c *catchUp) noteWaiting(v *folder.Version) {
	if c.behind() || c.r.archive.replaying {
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
		pending := f == nil || !f.caughtUp() && !r.space.Full() || !c.Filled && !f.whole && !r.clock.Passed(f.reportedAt.Add(silenceTime))
		return pending && !c.levelWith(s)
	})
}

// dialsUntil returns how long a member that has no session may yet be met, or zero.
func (c *catchUp) dialsUntil() time.Time {
	r, met := c.r, c.r.peers.onlineIDs()
	reach := catchup.Reach{
		Online: len(met), Listed: r.peers.present, HasLog: r.log.Len() > 0, Enrolled: r.log.Enrolment() != nil, Settled: !r.contact.SettledAt.IsZero(),
	}
	for _, p := range r.book.Peers {
		if !slices.Contains(met, p.ID) {
			reach.Absent = append(reach.Absent, p.ID)
		}
	}
	return c.DialsUntil(reach)
}

// awaitsOthers reports whether a member may yet be met, or has a session that is pending.
func (c *catchUp) awaitsOthers(pending func(*Session) bool) bool {
	r, p := c.r, &c.r.peers
	if !r.clock.Passed(c.dialsUntil()) {
		return true
	}
	return slices.ContainsFunc(p.sessions, func(s *Session) bool {
		// A stranger may be about to show that it has joined.
		_, known := r.log.Device(s.peer)
		mayBeMember := s.member || !r.log.Live(r.self) || !known && c.Recent(r.cfg.Now())
		return mayBeMember && pending(s) && (s.flow != nil && s.flow.owes() || !r.clock.Passed(s.heard.Add(s.patience())))
	})
}

// heldTime is well over the five seconds for which a device with no hub in reach sends no file data.
const heldTime = 15 * time.Second

// patience is how long a start waits on a session that says nothing. One that either end has
// yet to clear has nothing to say, so its silence is no sign that the member is gone.
func (s *Session) patience() time.Duration {
	heldThere := s.theirs != nil && s.theirs.Epoch == s.r.log.Epoch() && !s.theirs.Ready
	if s.member && s.flow == nil && !s.outdated() && s.r.health.usable() == nil && (!s.cleared || heldThere) {
		return heldTime
	}
	return silenceTime
}

// summary is a digest of the headers and checkpoints that this device has, or nil if it
// knows that something is still to come.
func (c *catchUp) summary() []byte {
	r, a := c.r, &c.r.archive
	if !c.Filled || c.Partial || len(a.missing)+len(a.skipped)+len(a.tree.Waiting) > 0 {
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
	return s.flow != nil && !s.flow.compared && contact.Before(c.r.cfg.Now(), s.levelAt.Add(contact.AskTime))
}

// review moves on, if it is time.
func (c *catchUp) review() {
	r, a := c.r, &c.r.archive
	if c.behind() || c.Partial || !c.Met || len(r.erasure.dots)+len(r.doubts.unsure)+len(a.skipped) > 0 {
		c.hearPeers()
	}
	if len(c.awaited) > 0 {
		c.awaited = c.awaited.Intersect(a.tree.Waiting).Minus(r.book.Content)
		c.small = c.small.Intersect(c.awaited)
	}
	if c.Starting && !c.probing() && !c.expects(c.small) && !c.expectsRemovals() {
		c.Starting, c.owed = false, a.log.Frontier.Dots()
		c.starved.Store(r.space.KnownFull())
		c.changed()
	} else if !r.space.KnownFull() && !c.expectsHeaders() {
		c.starved.Store(false)
	}
	if len(c.awaited) > 0 && !c.behind() { // In the same step, or the readers that it lets go would be refused.
		var offered causal.Set
		for f := range r.peers.flows() {
			offered = offered.Union(c.awaited.Intersect(f.report.Content))
		}
		c.awaited, c.small = offered, c.small.Intersect(offered)
	}
	r.doubts.review()
	c.mark.touch()
	was := c.misleading
	if c.misleading = r.erasure.misleads() || r.doubts.misleads(); was && !c.misleading {
		c.owed = a.log.Frontier.Dots()
	}
	if len(c.owed) > 0 {
		c.owed = c.owed.Intersect(a.log.Frontier.Dots()).Minus(r.book.Frontier.Dots())
	}
	whole := !c.behind() && !c.Partial && !c.expectsHeaders() && !c.misleading && len(c.owed)+len(a.stranded)+len(a.skipped)+len(a.missing.Intersect(a.tree.Shown)) == 0
	if whole != c.whole {
		c.whole = whole
		for f := range r.peers.flows() {
			f.wake(lane.Urgent)
		}
	}
	// A file whose directory is unknown would only be noise while many are arriving.
	a.tree.ShowOrphans(r.cfg.Salvage || !c.behind() && !c.Partial)
}

// expectsHeaders reports whether a member in reach that has not supplied all it could has
// said that it has headers which this device lacks.
func (c *catchUp) expectsHeaders() bool {
	for f := range c.r.peers.flows() {
		if len(f.pulling.Goal) > 0 && !c.Asked(f.session.peer) {
			return true
		}
	}
	return false
}

// expects reports whether the content of one of some versions is on its way.
func (c *catchUp) expects(dots causal.Set) bool {
	return len(dots) > 0 && !c.r.space.Full() && c.r.peers.anyFlow() && len(dots.Intersect(c.r.wants.coming())) > 0 &&
		!c.r.clock.Passed(c.r.peers.lastHeard.Add(silenceTime))
}

// expectsRemovals reports whether doomed versions are about to go. While the device is
// partial they wait for a member that may be out of reach for long.
func (c *catchUp) expectsRemovals() bool {
	return !c.Partial && c.r.peers.anyFlow() && len(c.r.archive.doomed()) > 0
}

func (c *catchUp) hearPeers() {
	r, a := c.r, &c.r.archive
	var sources []catchup.Source
	for f := range r.peers.flows() {
		if f.caughtUp() {
			c.Met, sources = true, append(sources, catchup.Source{Report: f.report, Whole: f.whole})
		} else if c.levelWith(f.session) {
			c.Met = true
		} else if len(f.pulling.Goal) > 0 && !f.noted {
			f.noted = true
			c.noteNews()
		}
	}
	heard := c.Hear(sources, a.log.Covered())
	gaps := catchup.Gaps{Pulling: r.puller.from != nil, Missing: len(a.missing) > 0, AskedAll: c.askedEveryone()}
	if left := catchup.Unsupplied(a.skipped, sources, gaps); !slices.Equal(left, a.skipped) {
		a.skipped = left
		r.index.touch()
	}
	if c.EndPartial(heard, gaps) {
		r.checkpoints.spareDoomed()
		r.alarms[Reconcile].Soon()
	}
	if c.Filled {
		return
	}
	gaps.Lost, gaps.Blocked = len(a.lost) > 0, r.space.Full() || a.staging()
	gaps.Promised, gaps.Probing = c.Promised(r.book.Peers, a.log.Frontier.Dots().Union(a.forked())), gaps.AskedAll && c.probing()
	gaps.Promised = gaps.Promised || !c.mark.reached()
	if c.EndRefill(heard, gaps) {
		c.owed = a.log.Frontier.Dots()
		// Nothing can have been synced before a circle's second device had it.
		if !c.joined || len(r.log.Devices()) > 2 {
			r.doubts.refilled()
		}
		c.changed()
	}
}

func (c *catchUp) askedEveryone() bool {
	return c.r.health.usable() == nil && c.AskedAll(c.r.book.Peers)
}

// saveFilled brings the file up to date. It is called without the lock.
func (c *catchUp) saveFilled() (err error) {
	r := c.r
	var filled, was bool
	r.mu.Do(func() { filled, was = c.Filled, c.filledOnDisk })
	if dir := store.IndexDir(r.cfg.Tenure); filled == was {
		return nil
	} else if !filled {
		err = disk.Remove(r.cfg.Disk, filledName(dir))
	} else if err = errors.Join(r.store.Commit(lane.Bulk), r.doubts.save(), disk.Discard(r.cfg.Disk, joinedName(dir))); err == nil {
		err = store.Touch(r.cfg.Disk, filledName(dir))
	}
	if err == nil {
		r.mu.Do(func() { c.filledOnDisk = filled })
	}
	return err
}

// await blocks while unready, which runs under the lock.
func (c *catchUp) await(ctx context.Context, unready func() bool) error {
	r := c.r
	return r.clock.Await(ctx, func() (bool, error) {
		if r.peers.stranded() {
			r.peers.wanted()
		}
		if r.health.err == nil && !r.cfg.Salvage && unready() {
			r.clock.SignalAtNext() // probing may end by a deadline alone
			return false, nil
		}
		return true, r.health.readable()
	})
}

// starting reports whether the peers in reach may be about to change any answer.
func (c *catchUp) starting() bool {
	unmet := !c.Met && c.Recent(c.r.cfg.Now()) // The first member to call may yet make it start again.
	return c.expectsCall() || c.Starting || (!c.Filled || unmet) && c.probing() || !c.behind() && c.r.attic.returning()
}

// expectsCall reports whether a device that has just started may yet be dialled.
func (c *catchUp) expectsCall() bool {
	r, until := c.r, c.CallsUntil()
	if !r.cfg.Now().Before(until) || r.health.usable() != nil {
		return false
	}
	r.clock.SignalAt(until)
	return true
}

// Incomplete reports whether a salvaged home is known to lack files: it was
// stopped before it had caught up, or has lost envelopes.
func (r *Replica) Incomplete() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.snapshots.lostEnd || !r.catchUp.filledOnDisk || r.catchUp.fallenBehind() || r.catchUp.Partial || r.attic.any() || len(r.archive.unarrived())+len(r.archive.lost)+len(r.attic.forfeited())+
		len(r.wants.damaged.Intersect(r.archive.tree.Waiting)) > 0
}
