package replica

import (
	"slices"
	"time"

	"lockbox/internal/base/clock"
	"lockbox/internal/base/lane"
	"lockbox/internal/base/lock"
	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/deposit"
	"lockbox/internal/rules/folder"
	"lockbox/internal/rules/inventory"
	"lockbox/internal/rules/parcel"
	"lockbox/internal/rules/stakes"
)

// This file keeps the device's inventory up to date. It uses the bulk lane, with one parcel on its way at a time.
// depot_inventory_keep.go adds the content, and depot_inventory_ahead.go has what does not wait for the deposits.

const (
	// inventoryRow is beside memoryRow.
	inventoryRow = "@inventories"
	// inventoryRetry is the pause after the depot has refused some names.
	inventoryRetry = time.Minute
	// maxMarkSpans keeps a label within its bounds.
	maxMarkSpans = 4096
)

// inventories is the part of this that outlasts a session.
type inventories struct {
	own inventory.Memory
	// dueAt, unless zero, is when to look for what has changed.
	dueAt time.Time
	// metered has the contents that wait for another network.
	metered causal.Set
	// refusal says why the last names were not taken.
	refusal error
	// rescue is the call of TakeInventories that waits for a session. taking is set from the first header
	// that is taken until the last, even between sessions.
	rescue *rescue
	taking bool
	// wholeUnits has those that have been found to lack nothing of what was taken.
	wholeUnits map[folder.DirID]bool
}

// stocking is a session's part in it.
type stocking struct {
	// own is the depot's last word, and is nil in a circle with no standby. heeded says that the memory has
	// taken that in, and agreed that it has taken in any.
	own            *parcel.Inventories
	heeded, agreed bool
	// failedEarly says that the depot has lacked some content while another keeper may have had it.
	failedEarly bool
	// rechecked has the contents that it has been asked for once every member had denied them.
	rechecked causal.Set
	// askKeptAt is when to ask again for what it has lacked of the inventories' content.
	askKeptAt time.Time
	// sound is the work on the inventory that a rescue would take, and fresh that on its successor.
	sound, fresh *stockWork
	// stepping is set during a step of that work, which lets go of the lock while no field shows what is in hand.
	stepping bool
	// pending is the parcel that awaits an answer.
	pending *stockParcel
	take    *take // depot_inventory_take.go
}

// A stockWork is what is left to do for one series.
type stockWork struct {
	*inventory.Series
	// naming is set until it has all the names, and unjudged until the new contents have been looked at.
	naming, unjudged bool
	keeping          // depot_inventory_keep.go
}

type stockParcel struct {
	id    parcel.ID
	label *inventory.Label
	work  *stockWork
	batch *stockBatch // nil if it has only names
}

// InventoryStatus says what a rescue would get from this device.
type InventoryStatus struct {
	// At is when its inventory last had all of its names, and is zero if the depot has no complete one.
	At time.Time
	// Kept counts the current files whose content is in it, and Unlisted those whose current version it has not even named.
	Kept, Unlisted int
	// Short has the current files whose content it should keep, and has found no room for.
	Short stakes.Files
	// Metered counts those that wait for a network that is not, in a circle of one.
	Metered int
	// Busy says that more may be about to be added.
	Busy bool
	// Refusal says why the depot takes no more names, if it does not.
	Refusal error
	// Fetching counts the contents that it has yet to get from inventories.
	Fetching int
	// Unproven counts the files that a rescue's checkpoint lists and nobody is known to have, for which this device shows what it had.
	Unproven int
	// AwaitedUntil, unless zero, says that the depot lacks some of those, and when they will be given up.
	AwaitedUntil time.Time
	// Unconfirmed counts the files here that an inventory calls synced, while no member has reported.
	Unconfirmed int
	// Believed counts the files that are listed only because an inventory calls them synced. Recanted
	// counts those of them that nobody has, and that leave the folder at the next start.
	Believed, Recanted int
	// Unkept has the unsynced saves that an inventory has named, and the depot lacks, until they come or every member has denied them.
	Unkept stakes.Files
}

func (r *Replica) inventoryStatus() InventoryStatus {
	in, files := &r.inventories, r.archive.tree.Files
	believed := r.leaning().Intersect(files)
	status := InventoryStatus{Refusal: in.refusal, Fetching: r.stillDue().Len(), Believed: believed.Len(), Recanted: believed.Intersect(r.record.Taken.Recanted).Len()}
	if taken := &r.record.Taken; taken.LackedAt != 0 && len(taken.Kept.Intersect(r.stillDue())) > 0 {
		status.AwaitedUntil = time.Unix(0, taken.LackedAt).Add(inventory.Patience)
	}
	status.Unproven = r.awaitedVouched().Len()
	status.Unconfirmed = r.unconfirmed().Intersect(r.book.Content).Len()
	if dots := r.unsupplied(); len(dots) > 0 {
		status.Unkept = r.unshown(dots)
	}
	if sound, _ := in.own.Current(); sound != nil && len(r.log.Serving()) > 0 && !r.depot.none {
		status.At, status.Kept = time.Unix(0, sound.Ended), sound.Kept.Intersect(files).Len()
		status.Unlisted = files.Minus(sound.Headers).Len()
		if len(r.book.Peers) == 0 {
			status.Metered = in.metered.Intersect(files).Minus(sound.Kept).Len()
		}
		if short := sound.Short.Intersect(files).Minus(sound.Kept); len(short) > 0 {
			status.Short = stakes.Files{Count: short.Len(), Paths: somePaths(r.archive.tree, short)}
		}
	}
	if s := r.depot.session; s != nil && s.own != nil && s.own.Quota > 0 {
		status.Busy = s.stirred || s.stepping || !s.agreed || !in.dueAt.IsZero() || s.pending != nil || s.sound.busy() || s.fresh != nil
	}
	return status
}

// followStandbys is called with each new log. No inventory is sealed for a standby that is new, and until a depot has listed them none counts.
func (in *inventories) followStandbys(before, now *circle.Log) {
	if slices.ContainsFunc(now.Serving(), func(d circle.Device) bool { return !before.Serves(d.ID) }) {
		for _, series := range in.own {
			series.Usable = false
		}
	}
}

// NeedsInventories reports whether the device has yet to fetch some content that only inventories may have.
func (r *Replica) NeedsInventories() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return len(r.stillDue()) > 0
}

func (w *stockWork) busy() bool {
	return w != nil && (w.naming || w.unjudged || w.batch != nil || len(w.queue) > 0)
}

func (r *Replica) saveInventories() {
	if len(r.inventories.own) > 0 {
		r.archive.rows.Put(inventoryRow, r.inventories.own.Append(nil))
	}
}

// purgeInventories has those that name some purged versions replaced, so that the hubs let them go a week later.
func (r *Replica) purgeInventories(dots causal.Set) {
	for _, s := range r.inventories.own {
		if len(s.Headers.Intersect(dots)) > 0 {
			s.Purged = true
			r.index.touch()
			r.depot.stir()
		}
	}
}

// noteInventories takes the depot's word on the last page of a listing.
func (s *DepotSession) noteInventories(own *parcel.Inventories) {
	s.own, s.heeded = own, false
	if s.failedEarly {
		s.r.noteFetched()
	}
	if in := &s.r.inventories; own != nil {
		s.link.Wake(lane.Bulk)
	} else if in.taking && s.take == nil { // The standby has gone since an earlier session began that, so no more will come.
		in.taking = false
		s.tookAll()
	}
}

// stockLater is called whenever something may have changed.
func (s *DepotSession) stockLater() {
	r, in := s.r, &s.r.inventories
	if s.own == nil {
		return
	} else if r.depot.hurrying > 0 && in.refusal == nil {
		in.dueAt = r.cfg.Now()
	} else if in.dueAt.IsZero() {
		in.dueAt = r.cfg.Now().Add(in.own.Delay(len(r.peers.inReach()) == 0))
	}
	r.clock.WakeAt(in.dueAt)
}

// stocked reports whether a rescue would get the device's latest work, or nothing can be done about that. It does not wait for a backlog.
func (s *DepotSession) stocked() bool {
	r, in := s.r, &s.r.inventories
	if s.own != nil && s.own.Quota > 0 && !s.oneWay && r.depot.awaitsKeepers() && r.listsFolder() { // It will catch up, or be left for another.
		return false
	} else if s.own == nil || s.own.Quota == 0 || in.refusal != nil || !s.mayStock() || s.take == nil && !r.listsFolder() {
		return true
	}
	w := s.sound
	if !s.agreed || s.stepping || s.take != nil || w == nil || w.naming || w.unjudged || !in.dueAt.IsZero() || s.pending != nil && s.pending.work == w && s.pending.batch == nil {
		return false
	}
	next := w.queue
	if w.batch != nil {
		next = w.batch.items
	}
	return len(next) == 0 || r.policy(w).IsBacklog(next[0]) && !r.policy(w).IsSmall(w.left())
}

func (s *DepotSession) mayStock() bool { return s.collected && !s.oneWay && !s.r.depot.awaitsKeepers() }

// listsFolder reports whether the device's names are a state of the folder.
func (r *Replica) listsFolder() bool {
	return r.catchUp.Filled && !r.catchUp.Partial && !r.archive.staging() && !r.attic.unreturned()
}

// stockUp takes one step, and reports whether there was one to take. ahead leaves out what can wait for the deposits. It may let go of the lock.
func (s *DepotSession) stockUp(ahead bool) bool {
	r, in := s.r, &s.r.inventories
	switch {
	case s.own == nil || !s.mayStock() || s.pending != nil || s.take != nil:
		return false
	case in.rescue.wants(s):
		if s.behindKeepers(r.depot.polls.wanted()) { // The lost device's last additions may be at another.
			return false
		}
		s.beginTake(in.rescue)
		return true
	case in.rescue != nil, !in.taking && !r.listsFolder(), in.refusal != nil && !in.dueAt.IsZero() && !r.clock.Passed(in.dueAt):
		return false
	case in.taking || !s.heed():
		s.beginTake(nil)
		return true
	case s.own.Quota == 0:
		return false
	}
	if !in.dueAt.IsZero() && r.clock.Passed(in.dueAt) {
		s.look()
	}
	w := s.sound
	if !w.busy() && (w == nil || !ahead) {
		w = s.fresh
	}
	if w == nil {
		return false
	}
	s.stepping = true
	defer func() { s.stepping = false }()
	if ahead {
		return s.advanceAhead(w)
	}
	return s.advanceStock(w)
}

// heed reports whether the device remembers all that the depot lists of its inventories.
func (s *DepotSession) heed() bool {
	in := &s.r.inventories
	if s.heeded {
		return true
	} else if !in.own.Hear(s.own.Series, !s.agreed) {
		return false
	}
	if !s.agreed { // A sitting may be short.
		in.dueAt = clock.Earliest(in.dueAt, s.r.cfg.Now().Add(inventory.LoneDelay))
	}
	s.heeded, s.agreed = true, true
	s.chooseWork()
	return true
}

// chooseWork goes on with the series that the depot can add to.
func (s *DepotSession) chooseWork() {
	r, in := s.r, &s.r.inventories
	sound, fresh := in.own.Current()
	of := func(series *inventory.Series) *stockWork {
		for _, w := range [...]*stockWork{s.sound, s.fresh} {
			if w != nil && w.Series == series {
				return w
			}
		}
		if series == nil {
			return nil
		}
		return &stockWork{Series: series, naming: !series.Complete, unjudged: !series.Complete}
	}
	if fresh == nil && s.fresh != nil && s.fresh.Parcels == 0 {
		fresh = s.fresh.Series
	}
	s.sound, s.fresh = of(sound), of(fresh)
	if sound == nil && s.fresh == nil && in.refusal == nil {
		in.dueAt = r.cfg.Now()
	}
	r.clock.Signal(Progress)
}

// look has all that has changed added, and begins afresh if it is time.
func (s *DepotSession) look() {
	r := s.r
	r.inventories.dueAt = time.Time{}
	if s.fresh == nil && (s.sound == nil || r.inventories.own.Outworn(r.cfg.Now()) && !r.meter.on) {
		s.fresh = &stockWork{Series: &inventory.Series{Series: parcel.Series{Usable: true}}}
	}
	for _, w := range [...]*stockWork{s.sound, s.fresh} {
		if w != nil {
			w.naming, w.unjudged = true, true
		}
	}
}

// advanceStock sends names ahead of all content but a little that is new.
func (s *DepotSession) advanceStock(w *stockWork) bool {
	defer s.r.clock.Signal(Progress)
	switch {
	case w.unjudged && (w.Complete || !w.naming):
		s.judgeContent(w)
	case w.batch == nil && len(w.queue) > 0 && (!w.naming || s.goesAheadOfNames(w)):
		s.beginBatch(w, len(w.queue))
	case w.naming && (w.batch == nil || w.batch.large || w.batch.retries > 0):
		s.sealStock(w, nil)
	case w.batch != nil:
		return s.advanceBatch(w)
	default: // It is a fresh one that has all its content.
		w.naming = true
	}
	return true
}

// goesAheadOfNames reports whether the next content is so little that the names can wait for it. They never share the fate of what may be refused or withdrawn.
func (s *DepotSession) goesAheadOfNames(w *stockWork) bool {
	policy := s.r.policy(w)
	return w.Complete && !w.refused && !policy.Crowded(s.own.Room) && policy.IsSmall(w.queue[0].Size)
}

// namesDue returns the first checkpoint and the headers that a series lacks. It reports false while damage leaves a gap among those.
func (s *DepotSession) namesDue(w *stockWork) (_ *causal.Checkpoint, headers causal.Set, ok bool) {
	a := &s.r.archive
	for _, k := range a.log.Checkpoints() {
		if !slices.Contains(w.Checkpoints, k.ID) {
			return k, nil, true
		}
	}
	headers = a.log.Frontier.Dots().Intersect(a.kept()).Minus(s.r.unsendable()).Minus(s.unreadable).Minus(w.Headers.Minus(w.Bare.Minus(a.missing)))
	// A stub that waits has a sound header, and its body has yet to come.
	gaps := headers.Intersect(a.missing).Minus(a.tree.Waiting.Intersect(a.firm.Stubs()))
	return nil, headers.Minus(gaps), a.log.Covered().Includes(gaps)
}

// marksDue returns those that a series lacks for its headers, with some more.
func (r *Replica) marksDue(w *stockWork, more causal.Set) causal.Set {
	firm := &r.archive.firm
	marks := r.book.Firm.Union(firm.KnownSynced()).Union(firm.Believed().Minus(r.record.Taken.Recanted))
	return marks.Minus(w.Firm).Intersect(w.Headers.Union(more))
}

// packNames gives a label the next of the names that a series lacks, and returns the body. It lets go of the lock meanwhile.
func (s *DepotSession) packNames(w *stockWork, l *inventory.Label) (body []byte, ok bool) {
	r, a := s.r, &s.r.archive
	k, headers, ok := s.namesDue(w)
	if k != nil {
		l.Checkpoint = k.ID
		return k.Append(nil), true
	} else if !ok {
		return nil, false
	}
	x := new(load)
	for _, v := range deposit.Oldest(a.tree, headers, deposit.MaxVersions) {
		if x.size > parcel.MaxBody/4 {
			break
		}
		x.versions, x.size = append(x.versions, v), x.size+int64(r.sizeOfEnvelope(v))
		x.Dots.Add(v.Dot)
	}
	body = s.pack(x, func(*folder.Version) {})
	l.Dots, l.Bare = x.Dots, x.Dots.Intersect(a.missing)
	k, headers, ok = s.namesDue(w)
	if k == nil && ok && l.Dots.Includes(headers) && r.listsFolder() {
		marks := r.marksDue(w, l.Dots)
		l.Firm = slices.Clone(marks.Head(maxMarkSpans))
		l.End = l.Firm.Includes(marks)
	}
	return body, true
}

// sealStock is the gate out for an inventory's parcel, which has a batch unless that is nil. It lets go of the lock meanwhile.
func (s *DepotSession) sealStock(w *stockWork, batch *stockBatch) {
	r := s.r
	l := &inventory.Label{End: !w.naming && !w.Open}
	contents := parcel.Contents{Marks: s.stockMarks()}
	if w.naming {
		var ok bool
		if contents.Body, ok = s.packNames(w, l); !ok {
			s.pauseStock(ErrDamaged)
			return
		}
		w.naming = !l.End
	}
	// Its predecessor goes a week after it is complete, so it first lists the content. A first one does not wait.
	last := !w.unjudged && len(w.queue) == 0 && w.batch == batch
	l.Complete = l.End && !w.Complete && (s.sound == nil || last)
	// So too the inventories that it has fetched from stay until this lists what it keeps of them.
	l.Time, l.Fetching = r.cfg.Now().UnixNano(), len(r.stillDue()) > 0 || (w.Fetching || w.Parcels == 0 && len(r.record.Taken.Headers) > 0) && (!last || r.hasUnjudged(w))
	if batch != nil {
		l.Kept, l.Bytes, contents.Chunks = batch.kept, batch.cost, batch.chunks
		if l.End && !w.Open && !l.Complete && contents.Body == nil && len(l.Firm) == 0 && l.Fetching == w.Fetching {
			l.Spare, contents.Marks.Yields = batch.spare, batch.spare > 0
		}
	} else if contents.Body == nil && len(l.Firm) == 0 && !l.Complete && l.Fetching == w.Fetching && (!l.End || !w.Open) {
		if l.End && w.Complete { // It lacks no name, so no parcel's answer will end a pause.
			r.inventories.refusal = nil
		}
		return
	}
	contents.Label, contents.Marks.Complete, contents.Marks.Fetching = l.Append(nil), l.Complete, l.Fetching
	for _, standby := range r.log.Serving() {
		contents.For = append(contents.For, standby.ID)
	}
	if w.Parcels > 0 {
		contents.Bases = []parcel.ID{w.Tip}
	}
	var sealed *parcel.Sealed
	err := lock.Without(&r.mu, func() (err error) { sealed, err = s.sealer.Seal(contents, r.cfg.Rand); return err })
	s.pending = &stockParcel{label: l, work: w, batch: batch}
	if err != nil {
		s.stockRefused(err)
		return
	}
	s.pending.id = sealed.ID
	s.queue(lane.Bulk, sealed.Frames()...)
}

func (s *DepotSession) stockMarks() *parcel.Marks {
	return &parcel.Marks{Inventory: true, Alone: len(s.r.book.Peers) == 0}
}

// stockAnswered reports whether a frame was the depot's answer to an inventory's parcel. refusal is nil if it holds that.
func (s *DepotSession) stockAnswered(l lane.Lane, id parcel.ID, refusal *parcel.Refusal) bool {
	r, in, p := s.r, &s.r.inventories, s.pending
	if p == nil || p.id != id || l != lane.Bulk {
		return false
	}
	s.link.Wake(lane.Bulk)
	if refusal != nil {
		s.stockRefused(refusal)
		return true
	}
	w := p.work
	if w.Parcels == 0 {
		in.own = append(in.own, w.Series)
	}
	w.Add(id, p.label)
	if p.batch != nil {
		w.batch = nil
	}
	s.pending, in.refusal = nil, nil
	s.chooseWork()
	r.index.touch()
	return true
}

// stockRefused goes on without a batch that the depot has no room for, and otherwise pauses.
func (s *DepotSession) stockRefused(why error) {
	p := s.pending
	s.pending = nil
	p.work.naming = p.work.naming || p.label.End && (p.label.Complete || len(p.label.Dots)+len(p.label.Firm) > 0)
	refusal, _ := why.(*parcel.Refusal) //nolint:errorlint // it is never wrapped
	switch {
	case refusal != nil && len(refusal.Bases) > 0: // The depot has lost a part since it last listed them.
		p.work.Abandoned = true
		s.chooseWork()
	case p.batch != nil:
		s.batchRefused(p.work, refusal)
	case refusal != nil && refusal.Code == parcel.Full:
		s.pauseStock(ErrDepotFull)
	default:
		s.pauseStock(why)
	}
}

// pauseStock gives up the work in hand, and has it found again later.
func (s *DepotSession) pauseStock(why error) {
	r, in := s.r, &s.r.inventories
	in.refusal, in.dueAt = why, r.cfg.Now().Add(inventoryRetry)
	s.fresh = nil
	if s.sound != nil {
		s.sound = &stockWork{Series: s.sound.Series}
	}
	r.clock.WakeAt(in.dueAt)
}
