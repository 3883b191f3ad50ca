package replica

import (
	"maps"
	"slices"
	"time"

	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/deposit"
	"lockbox/internal/rules/folder"
)

// CatchingUp is the State of a member that may not have everything yet.
const CatchingUp = "catching-up"

// smallFile is what a disk that is not called full has room for.
const smallFile = 1 << 20

// Status is a summary of the replica at one instant.
type Status struct {
	Standing
	Exposure
	Paused    bool
	Files     int
	Depot     DepotStatus
	Inventory InventoryStatus
	Headway   Headway
	// TooLarge names the file among them, if any, of a Depot.Refusal of that type.
	TooLarge []string
	// Left has the removed devices that have left work in the depot.
	Left []LeftWork
	// Incoming counts versions that online peers have and that are not here yet.
	Incoming int
	// Absent counts the files whose content is not all on this disk.
	// Of those, AbsentThin have fewer than two copies and are not in Unsynced. Unheld have none.
	// AbsentThin also counts the updates that wait for room here to get their second copy.
	Absent, AbsentThin, Unheld int
	// Lost counts the saves that were lost here before they were synced, until a sync or Verify
	// has said so. Held counts the changes by others that wait for content which is not coming.
	Lost, Held int
	// Forgone counts this device's changes that went with an earlier store, until a sync has said so.
	Forgone int
	// Vanished counts the changes that are lost along with their names, until Verify has said so.
	Vanished int
	// CacheSize is the Config's, and Stored the bytes of content on this disk.
	CacheSize, Stored int64
	Conflicts         int
	// AwaitedSides has the sides of conflicts that cannot show yet.
	AwaitedSides []folder.AwaitedSide
	// Foreign has the index directories that this device did not write, or cannot open.
	Foreign []string
	// DiskFull says that nothing more can be fetched, and Refusing that nothing can be saved either.
	DiskFull, Refusing bool
	// Starved says that some names are refused, since the news of them has not fitted.
	Starved bool
	// Unfit counts the files that wait for room on this disk, and UnfitPaths names a few.
	Unfit      int
	UnfitPaths []string
	// PinnedAbsent counts the pinned files that are not here, and PinsLost says that the
	// stored pins were damaged.
	PinnedAbsent int
	PinsLost     bool
	// SecondCopies counts the files that a cache holds because fewer than two others do.
	SecondCopies int
	// Unshielded has the devices that have replaced more of their own versions than
	// history has room to shield.
	Unshielded []circle.DeviceID
	// Unasked has the members that have yet to answer, while the device may lack something.
	Unasked []circle.DeviceID
	// AwaitsFolder says that a rescue has admitted the device, and nothing has filled it yet.
	AwaitsFolder bool
	// LastHeard is when a member last sent a frame in this run.
	LastHeard                time.Time
	BytesSent, BytesReceived int64
	// Refused counts pushes turned away for naming another epoch.
	Refused int64
}

// Standing is the part of Status that says where the device is among its members.
type Standing struct {
	// State is CatchingUp, or what the log says of this device.
	State string
	Epoch circle.Epoch
	// Traces has one for each member of which this run has read a parcel.
	Traces map[circle.DeviceID]Trace
	// Damaged counts the current versions that were whole here, and are not.
	Damaged        int
	StaleEnvelopes int
	// Returning is set while the keys of an earlier tenure are still needed.
	Returning bool
	// Outdated has the members that run a Lockbox too old to sync with this one.
	Outdated []circle.DeviceID
	// Peers has the members that are connected.
	Peers []PeerStatus
}

// Exposure is the part that counts the work with fewer than two copies.
type Exposure struct {
	// Unsynced counts files with fewer than two copies. UnsyncedChanges counts
	// deletions and directories too.
	Unsynced, UnsyncedChanges int
	// Deposited and DepositedChanges count those of them that are deposited.
	Deposited, DepositedChanges int
	// Arriving and ArrivingChanges count those of the rest that this device is storing as a second copy.
	Arriving, ArrivingChanges int
}

// PeerStatus is what a connected member has said of itself.
type PeerStatus struct {
	ID circle.DeviceID
	// Epoch equals ours if the peer's disk has every record of our log.
	Epoch circle.Epoch
	// Rewrapped says that the peer keeps no wrap from before that epoch.
	Rewrapped bool
	// Agreed says that the peer's log is ours, with no record more.
	Agreed   bool
	DiskFull bool
	// Paused and Metered are what it has last given to SetPaused and SetMetered.
	Paused, Metered bool
	// OlderProtocol says that it runs 0.2.1 or earlier.
	OlderProtocol bool
	// Ignored is what it has last given to SetIgnored.
	Ignored int
	// Heard is when it last sent a frame.
	Heard time.Time
}

// Status costs in step with how scattered the versions are, not with their number.
func (r *Replica) Status() (s Status) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.catchUp.noticeSleep()
	r.lookUntilLevel(func() { s = r.status() })
	return s
}

// Standing is for those who follow every change of members or peers.
func (r *Replica) Standing() Standing {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.catchUp.noticeSleep()
	return r.standing()
}

func (r *Replica) standing() Standing {
	a, c, h := &r.archive, &r.catchUp, r.holdings()
	s := Standing{
		State: CatchingUp, Epoch: r.log.Epoch(), Traces: maps.Clone(r.depot.traces), Peers: r.peerStatuses(),
		StaleEnvelopes: r.rewrapper.stale(), Returning: r.attic.any(), Outdated: r.outdatedMembers(),
	}
	s.Damaged = r.wants.damaged.Minus(a.tree.Past).Minus(a.tree.Stubs).Minus(h.Harmless()).Minus(c.Refetching()).Len()
	s.Damaged += c.Forfeited(h).Len()
	if device, ok := r.log.Device(r.self); ok && (device.State != circle.Member || !c.CatchingUp(h) && !r.attic.unreturned()) {
		s.State = device.State.String()
	}
	return s
}

// Exposure is for those who follow every save. It also returns the Waiting and the Open of Status.Depot.
func (r *Replica) Exposure() (x Exposure, waiting deposit.Backlog, open int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.catchUp.noticeSleep()
	r.lookUntilLevel(func() {
		e := r.exposed()
		x, waiting, open = e.Exposure, r.backlog(e.waiting()), btoi(r.depot.taking() != nil)
	})
	return x, waiting, open
}

// exposed has the sets that an Exposure counts.
type exposed struct {
	Exposure
	thin, deposited, arriving causal.Set
	// borrowed has the thin files that are absent, and whose bytes some member has under another version.
	borrowed causal.Set
}

func (e *exposed) waiting() causal.Set { return e.thin.Minus(e.deposited).Minus(e.arriving) }

func (r *Replica) exposed() (e exposed) {
	a := &r.archive
	thin := a.unsynced(a.owed())
	if len(thin) == 0 {
		return e
	}
	gone, _ := r.book.Count(r.wants.damaged.Intersect(a.tree.Files).Minus(r.committer.undurable()))
	thin = thin.Minus(r.unconfirmedChanges()).Minus(gone) // Those gone are not on this device either, and count as absent.
	e.Unsynced, e.UnsyncedChanges = thin.Intersect(a.tree.Files).Len(), thin.Len()
	none, _ := r.book.Count(r.absentOf(thin))
	for v := range a.tree.Each(causal.SetOf(none.Take(step)...)) {
		if r.Holders(v) != nil { // Only the change is unsynced, and not the file's bytes.
			e.borrowed.Add(v.Dot)
			e.Unsynced--
		} else if v.Role != folder.Edit { // It was made without the bytes, and nobody is known to have them.
			e.Unsynced--
			if len(r.book.Knowers(v.Dot)) > 1 {
				thin.Remove(v.Dot)
				e.UnsyncedChanges--
			}
		}
	}
	e.thin, e.deposited = thin, r.deposited(thin)
	e.Deposited, e.DepositedChanges = min(e.Unsynced, e.deposited.Intersect(a.tree.Files).Len()), e.deposited.Len()
	e.arriving = r.arriving(thin.Minus(e.deposited))
	e.Arriving, e.ArrivingChanges = min(e.Unsynced-e.Deposited, e.arriving.Intersect(a.tree.Files).Len()), e.arriving.Len()
	return e
}

// absentOf returns the files among some versions whose content is not all on this disk.
func (r *Replica) absentOf(dots causal.Set) causal.Set {
	return dots.Intersect(r.archive.tree.Files).Minus(r.book.Content).Minus(r.committer.undurable()).Minus(r.fence.Leaving())
}

func (r *Replica) status() Status {
	a, e := &r.archive, r.exposed()
	thin, deposited, waiting, incoming := e.thin, e.deposited, e.waiting(), r.wants.coming()
	for f := range r.peers.flows() {
		incoming = incoming.Union(f.pulling.Lead).Union(f.unasked())
	}
	s := Status{
		Standing: r.standing(), Exposure: e.Exposure, Paused: r.contact.Paused, Incoming: incoming.Len(),
		CacheSize: r.cfg.CacheSize, Stored: r.store.Chunks.Inventory().Size(),
		DiskFull: r.space.KnownFull() || r.wants.short() && !r.space.Fits(smallFile), Refusing: r.space.KnownFull(), PinsLost: r.pins.Lost(),
		Starved:    r.catchUp.Starved && r.catchUp.ExpectsHeaders(),
		Unshielded: r.historian.unshieldedDevices(), Foreign: r.attic.foreign,
		LastHeard: r.peers.lastHeard, Refused: r.peers.refused,
		BytesSent: r.sent.Load(), BytesReceived: r.received.Load(),
	}
	absent := r.absentOf(a.tree.Files)
	none, one := r.book.Count(absent)
	none = none.Minus(e.borrowed)
	s.Depot, s.Left, s.TooLarge = r.depotStatus(), r.leftWork(), r.tooLarge(thin)
	s.Depot.Waiting = r.backlog(waiting)
	s.Depot.Differences = r.differencesAmong(thin.Minus(deposited))
	s.Headway = Headway{r.sending(s.Depot.Waiting, waiting), r.fetching(incoming)}
	s.Inventory = r.inventoryStatus()
	s.Absent, s.AbsentThin, s.Unheld = absent.Len(), none.Union(one).Union(r.book.Stuck(absent)).Minus(thin).Len(), none.Minus(r.depot.offered()).Minus(r.leaning()).Len()
	updates := r.unfitCurrent().Intersect(a.tree.Waiting)
	// Only a fetch finds that one does not fit, and none has begun in this run if its holder is away.
	untried := a.tree.Waiting.Minus(a.firm.Waived()).Minus(r.book.Content).Minus(r.committer.undurable()).Minus(incoming).Minus(r.cache.parked)
	for v := range a.tree.Each(causal.SetOf(untried.Take(step)...)) {
		if v.Author != r.self && r.log.Live(v.Author) && v.Role == folder.Edit && v.Content.Stored() && !r.space.Fits(v.Content.Size) {
			updates.Add(v.Dot)
		}
	}
	unfit := absent.Intersect(r.wants.Unfit).Union(updates)
	s.AbsentThin += r.book.Thin(updates).Minus(thin).Len()
	s.Unfit, s.UnfitPaths = unfit.Len(), somePaths(a.tree, unfit)
	if r.pins.Any() {
		s.PinnedAbsent = absent.Intersect(r.pins.Versions()).Union(r.absentArrivals()).Len()
	}
	if r.cache.on() {
		s.SecondCopies = r.cache.scarce(a.tree.Files.Intersect(r.book.Content)).Len()
	}
	c, h := &r.catchUp, r.holdings()
	s.Lost, s.Forgone = c.Lost(h).Len()+c.Nameless(h).Len(), c.Forgone(h).Len()
	s.Held = folder.WrittenBy(a.tree, a.tree.Waiting.Minus(a.firm.Waived()).Minus(a.firm.Empty()).Minus(incoming), func(id circle.DeviceID) bool {
		return id != r.self && r.log.Live(id)
	}).Len()
	s.Files, s.Conflicts = a.tree.Count()
	s.AwaitedSides = a.tree.AwaitedSides()
	s.Absent = min(s.Absent, s.Files) // Versions with the same bytes show as one file.
	if s.Vanished = r.vanished().Len(); c.Asking(h) {
		s.Unasked = c.Unasked(h, nil)
	}
	s.AwaitsFolder = c.AwaitsFolder(h)
	return s
}

// Peers is Status.Peers, for callers that ask often.
func (r *Replica) Peers() []PeerStatus {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.peerStatuses()
}

func (r *Replica) peerStatuses() (peers []PeerStatus) {
	epoch := r.log.Epoch()
	for _, session := range r.peers.sessions {
		if !session.member {
			continue
		}
		peer := PeerStatus{ID: session.peer, Heard: session.heard}
		if h := session.theirs; h != nil {
			peer.Agreed, peer.DiskFull, peer.Ignored = h.Epoch == epoch, h.Full, int(h.Ignored)
			peer.Paused, peer.Metered, peer.OlderProtocol = h.Paused, h.Metered, h.Outdated
			if peer.Epoch, peer.Rewrapped = h.Epoch, h.Rewrapped; h.Ack == epoch {
				peer.Epoch = epoch
			}
		}
		peers = append(peers, peer)
	}
	return peers
}

// Holders returns the members with a durable copy of v. Call it inside View.
func (r *Replica) Holders(v *folder.Version) []circle.DeviceID {
	if v == nil {
		return nil
	}
	holders := r.book.Holders(v.Dot)
	if len(holders) > 0 || v.Kind != folder.File {
		return holders
	} else if v.Role == folder.Edit {
		return r.book.Holders(v.Echoes())
	}
	// Nobody has a move, a touch or an echo that was made without the content, until it is synced.
	for _, edit := range r.archive.tree.Siblings(&v.Meta) {
		if edit.Role == folder.Edit && edit.Content == v.Content {
			return r.book.Holders(edit.Dot)
		}
	}
	return nil
}

// Has reports whether all of v's content is on this disk. Call it inside View.
func (r *Replica) Has(v *folder.Version) bool {
	return r.committer.has(v.Dot) || r.fence.Leaving().Has(v.Dot)
}

// RestingOn counts the current files that would have fewer than two copies without some
// members. Each counts for the one of them, in their order, that brings it to two.
func (r *Replica) RestingOn(ids []circle.DeviceID) map[circle.DeviceID]int {
	if len(ids) == 0 {
		return nil
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	files := r.archive.tree.Files
	none := files.Minus(r.book.Content).Minus(r.committer.undurable()).Minus(r.fence.Leaving())
	one := files.Minus(none)
	add := func(held causal.Set) (second causal.Set) {
		second = one.Intersect(held)
		none, one = none.Minus(held), one.Minus(held).Union(none.Intersect(held))
		return second
	}
	for _, p := range r.book.Peers {
		if !slices.Contains(ids, p.ID) {
			add(p.Showable())
		}
	}
	counts := map[circle.DeviceID]int{}
	for _, id := range ids {
		if p := r.book.Peer(id); p != nil {
			counts[id] = add(p.Showable()).Len()
		}
	}
	return counts
}

// OnlyOffline counts the files here that other members have too, but none that is online.
// It names a few.
func (r *Replica) OnlyOffline() (count int, paths []string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	var offline, online causal.Set
	ids := r.peers.onlineIDs()
	for _, p := range r.book.Peers {
		if slices.Contains(ids, p.ID) {
			online = online.Union(p.Showable())
		} else {
			offline = offline.Union(p.Showable())
		}
	}
	only := r.archive.tree.Files.Intersect(r.book.Content).Intersect(offline).Minus(online)
	return only.Len(), somePaths(r.archive.tree, only)
}

// OnlyOn counts the files that, as far as this device knows, no member but
// the given one holds, and names a few.
func (r *Replica) OnlyOn(id circle.DeviceID) (count int, paths []string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	only := r.onlyOn(id)
	return only.Len(), somePaths(r.archive.tree, only)
}

func (r *Replica) onlyOn(id circle.DeviceID) (only causal.Set) {
	tree := r.archive.tree
	if p := r.book.Peer(id); p != nil {
		current := tree.Shown.Union(tree.Waiting).Union(p.Headers.Minus(r.archive.log.Frontier.Dots()))
		// Its report may have been forgotten. What it wrote and nobody is known to hold is there, if anywhere.
		unheld, _ := r.book.Count(tree.Files.Union(tree.Waiting.Minus(r.archive.firm.Empty()).Minus(r.archive.firm.Waived())))
		only = current.Intersect(p.Content)
		for v := range tree.Each(unheld) {
			if v.Author == id && r.Holders(v) == nil {
				only.Add(v.Dot)
			}
		}
		only = only.Minus(r.book.Content.Union(r.committer.undurable()).Minus(tree.Waiting))
	} else if id == r.self {
		only = r.archive.owed()
	}
	for _, p := range r.book.Peers {
		if p.ID != id {
			only = only.Minus(p.Showable())
		}
	}
	// A header that has yet to come may be a file's. Moves, directories and deletions are not.
	return only.Intersect(tree.Files.Union(tree.Waiting)).Union(only.Minus(r.archive.log.Frontier.Dots()))
}

// MaybeOnlyOn counts the files that no member is known to hold, and that no other member wrote, unless
// the given one has just said what it holds. It names a few. A kill forgets the latest reports.
func (r *Replica) MaybeOnlyOn(id circle.DeviceID) (count int, paths []string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for f := range r.peers.flows() {
		if f.session.peer == id && f.reported() {
			return 0, nil
		}
	}
	if r.book.Peer(id) == nil {
		return 0, nil
	}
	tree := r.archive.tree
	unheld, _ := r.book.Count(tree.Files.Minus(r.committer.undurable()))
	var maybe causal.Set
	for v := range tree.Each(unheld) {
		if r.book.Peer(v.Author) == nil && r.Holders(v) == nil {
			maybe.Add(v.Dot)
		}
	}
	return maybe.Len(), somePaths(tree, maybe)
}

// Unheard reports whether a member has not said what it holds since this store was new, emptied or put back from a backup.
func (r *Replica) Unheard(id circle.DeviceID) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	p := r.book.Peer(id)
	return p != nil && !r.catchUp.Asked(id) && !slices.Contains(r.peers.inReach(), id) && (len(p.Headers) == 0 || r.record.found.Copy)
}

// somePaths names a few of some versions.
func somePaths(tree *folder.Tree, dots causal.Set) (paths []string) {
	const named = 5
	for _, d := range dots.Take(named) {
		if v := tree.Get(d); v != nil && v.Kind != folder.Stub {
			paths = append(paths, tree.Path(v))
		}
	}
	slices.Sort(paths)
	return paths
}
