package replica

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"lockbox/internal/base/text"
	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/deposit"
	"lockbox/internal/rules/folder"
	"lockbox/internal/rules/parcel"
)

// This file takes or discards what a removed device has left.

// ErrLeftIncomplete says that TakeLeft has taken all that it can until another device supplies more.
var ErrLeftIncomplete = errors.New("that device's whole changes were taken, but others need something that neither the depot nor this device has")

// ErrLeftDamaged comes with ErrLeftIncomplete if the depot lists some of that work, and misses its bytes.
var ErrLeftDamaged = errors.New("the hub's disk or bucket misses some of that work, and may get it back")

// ErrLeftCarries says that DiscardLeft would drop a member's changes, which that member has called deposited.
var ErrLeftCarries = errors.New("switch that member on first, remove it too if it is lost, or recover them all")

var errLeftUnfit = fmt.Errorf("%w: room in its cache for the earlier versions, so give it a larger --cache-size, or use another device", ErrLeftIncomplete)

// hopeless returns the waiting versions that cannot show with all that is known to be anywhere, and
// those of them whose own content is nowhere.
func (r *Replica) hopeless() (all, unheld causal.Set) {
	a := &r.archive
	if len(a.firm.Waiting()) == 0 || a.staging() {
		return nil, nil
	}
	unheld, _ = r.book.Count(a.firm.Waiting().Minus(a.firm.Empty()).Minus(a.firm.KnownSynced()).Minus(r.committer.undurable()))
	unheld = unheld.Minus(r.depot.offered())
	all = a.firm.WouldWait(a.firm.Pending(), a.firm.Pending().Minus(unheld)).Intersect(a.firm.Waiting()).Minus(a.firm.Waived())
	return all, unheld.Intersect(all)
}

// heldUp returns a removed device's whole changes that are here, and follow a save that is nowhere.
func (r *Replica) heldUp(id circle.DeviceID) causal.Set {
	a := &r.archive
	if r.log.Live(id) {
		return nil
	}
	its := folder.WrittenBy(a.tree, a.firm.Waiting().Intersect(r.book.Content).Minus(a.firm.Waived()), func(by circle.DeviceID) bool { return by == id })
	if len(its) == 0 {
		return nil
	}
	hopeless, _ := r.hopeless()
	return its.Intersect(hopeless)
}

// waive writes the waivers of some versions. It may let go of the lock.
func (r *Replica) waive(dots causal.Set) error {
	var refs []causal.Ref
	for v := range r.each(dots) {
		refs = append(refs, v.Ref())
	}
	if refs == nil {
		return nil
	}
	return r.reconciler.write(folder.Waivers(refs))
}

// A recovery is one call of TakeLeft.
type recovery struct {
	*legacy
	r      *Replica
	of     circle.DeviceID
	before time.Time
	// membersOnly leaves out all that the removed device itself has written.
	membersOnly bool
	// only, unless nil, has the versions that the user has agreed to.
	only  map[folder.VersionID]bool
	taken causal.Set
	// copiedTo is the directory with copies of the whole saves that cannot show, if there are any.
	copiedTo string
	// unadmitted counts the changes that follow headers which are not here.
	unadmitted int
	// refusal says why a discard would drop a member's change that may yet be admitted, if it would.
	refusal error
	// stalled says that some changes could not be admitted. unshown has those that were, and cannot show.
	stalled bool
	unshown causal.Set
}

// TakeLeft admits the changes that a removed device has left, or unless before is zero those that it dated
// earlier, and all that it has carried for members. It returns how many, once they are durable here. It fails
// unless each shows, or a successor does.
func (r *Replica) TakeLeft(ctx context.Context, id circle.DeviceID, before time.Time) (int, error) {
	x := &recovery{r: r, of: id, before: before}
	partial, err := x.takeByTurns(ctx)
	if err == nil && partial {
		err = errLeftElsewhere
	} else if err == nil {
		uncopied := x.copyHeldUp(ctx)
		r.mu.Do(func() { err = x.verdict() })
		if errors.Is(err, ErrLeftIncomplete) && r.LeftIsDamaged(id) {
			err = fmt.Errorf("%w: %w", err, ErrLeftDamaged)
		}
		if uncopied != nil {
			err = errors.Join(err, fmt.Errorf("copy the saves that wait: %w", uncopied))
		}
	}
	return x.taken.Len(), err
}

// take returns once all that can take effect has. partial says that another keeper may have more.
func (x *recovery) take(ctx context.Context) (partial bool, err error) {
	r := x.r
	err = acrossSessions(func() error {
		err := r.openLeft(ctx, x.of, func(l *legacy) {
			x.legacy, x.unshown = l, nil
			x.admit()
			partial = r.depot.awaitsKeepers()
		})
		if err != nil {
			return err
		}
		return r.clock.Await(ctx, x.fetched)
	})
	if err == nil {
		err = r.clock.Await(ctx, x.shown)
	}
	return partial, err
}

func (x *recovery) late(at int64) bool {
	return x.membersOnly || !x.before.IsZero() && !time.Unix(0, at).Before(x.before)
}

// unwanted returns the test for a version that the user has not asked for. No thief can sign for a member
// that has never been removed, so what the parcels carry for those is always wanted.
func (x *recovery) unwanted() func(id folder.VersionID, author circle.DeviceID, at int64) bool {
	log := x.r.log
	removed := log.RemovedSince(nil)
	return func(id folder.VersionID, author circle.DeviceID, at int64) bool {
		return x.only != nil && !x.only[id] || x.late(at) && (author == x.of || !log.Live(author) || slices.Contains(removed, author))
	}
}

// admit takes the headers, and asks for their contents. It lets go of the lock meanwhile.
func (x *recovery) admit() {
	r, s, unwanted := x.r, x.session, x.unwanted()
	items, _ := r.leftBy(x.of)
	unsupplied := slices.Clone(x.left).Minus(r.archive.kept())
	for _, v := range x.versions {
		unsupplied.Remove(v.Header.Dot)
		v.Firm, v.notes.Synced = false, false // A false mark would retire a file for content that is nowhere.
	}
	d := &delivery{item: new(deposit.Item), versions: slices.DeleteFunc(slices.Clone(x.versions), func(v *arrival) bool { return unwanted(v.Header.ID, v.Header.Author, v.Header.Time) })}
	for again := true; again; {
		s.retryStalled() // Members' changes may lie between its own.
		again = s.admit(d) || x.takeCheckpoint(d.versions)
	}
	r.closeCheckpoints()
	for v := range r.each(x.left) {
		if !unwanted(v.ID, v.Author, v.Time) {
			x.taken.Add(v.Dot)
		}
	}
	for _, it := range items {
		s.recovering.AddAll(it.Label.Contents().Intersect(x.taken))
	}
	s.failed.RemoveAll(x.taken)
	r.cache.unpark(s.recovering)
	r.askFor(x.taken)
	s.offer()
	x.remember(d.versions)
	if x.membersOnly {
		x.refusal = x.whyKeep(d.versions)
	}
	x.stalled = len(d.versions)+len(unsupplied)+len(r.leftUnread(x.of)) > 0
}

// takeCheckpoint takes one on if some versions are stalled, since they may follow headers that it has
// forgotten. It reports whether it did, and lets go of the lock meanwhile.
func (x *recovery) takeCheckpoint(stalled []*arrival) bool {
	var coming causal.Set
	for _, v := range stalled {
		coming.Add(v.Header.Dot)
	}
	for i, d := range x.checkpoints {
		if len(coming) > 0 && !x.late(d.label.Time) && x.session.takeCheckpoint(d, coming) {
			x.checkpoints = slices.Delete(x.checkpoints, i, i+1)
			return true
		}
	}
	return false
}

// fetched reports whether all that the depot can give of the taken is durable here.
func (x *recovery) fetched() (bool, error) {
	r, a, s := x.r, &x.r.archive, x.session
	lacking := x.taken.Intersect(s.recovering).Intersect(a.bodies()).Minus(r.book.Content).Minus(r.cache.parked)
	bare := lacking.Intersect(a.missing) // Nothing is asked for without an envelope.
	switch durable := len(a.uncommitted(a.log.Frontier.Within(x.taken))) == 0; {
	case len(lacking) == 0 && durable:
		return true, nil
	case s.closed:
		return true, r.whyEnded()
	case r.space.Full() || len(lacking) > 0 && r.wants.Unfit.Includes(lacking):
		return true, errNoRoom
	case durable && s.failed.Union(r.wants.Unfit).Union(bare).Includes(lacking):
		x.unshown = lacking
		return true, nil
	}
	return false, nil
}

// shown reports whether all that can take effect has. What follows a save that never arrived goes on
// waiting: it may delete or empty a file whose content was to live on in that save.
func (x *recovery) shown() (bool, error) {
	r := x.r
	advancing := r.holdings().Advancing()
	if advancing {
		r.clock.SignalAt(r.cfg.Now().Add(tendDelay))
	}
	return !advancing, r.health.usable()
}

// verdict names what has not been taken, or does not show.
func (x *recovery) verdict() error {
	r, tree := x.r, x.r.archive.tree
	hopeless, unheld := r.hopeless()
	waiting := x.taken.Intersect(hopeless)
	awaited := unheld.Intersect(r.archive.firm.Ahead(waiting))
	nowhere, _ := r.book.Count(x.unshown)
	unshown := x.unshown.Minus(tree.Past.Minus(nowhere)) // The depot drops the history that another member has recovered.
	if err := naming(ErrLeftIncomplete, tree, unshown.Union(waiting).Union(awaited)); err != nil && x.copiedTo != "" {
		return fmt.Errorf("%w. Those that are whole, and only wait for another, have been copied to %q", err, text.Safe(x.copiedTo))
	} else if err != nil || x.stalled {
		return x.namingOthers(cmp.Or(err, ErrLeftIncomplete))
	}
	unfit, _ := r.book.Count(x.taken.Intersect(x.session.recovering).Intersect(r.cache.parked).Intersect(tree.Past))
	return naming(errLeftUnfit, tree, unfit)
}

// DiscardLeft has the depot drop what a removed device has left, for all members, and gives up
// its changes that are held up here. It first takes what that carried for members, and drops nothing if it cannot. It returns how many changes it has dropped.
func (r *Replica) DiscardLeft(ctx context.Context, id circle.DeviceID) (changes int, err error) {
	carried := &recovery{r: r, of: id, membersOnly: true}
	if _, err := carried.take(ctx); err != nil && !errors.Is(err, errLeftWithheld) { // What no keeper supplies can only be dropped.
		return 0, err
	} else if carried.refusal != nil {
		return 0, carried.refusal
	}
	err = acrossSessions(func() error {
		dropped, err := r.discard(ctx, id)
		changes = max(changes, dropped)
		return err
	})
	return changes, err
}

// discard returns once the depot has dropped all that it lists of a removed device's.
func (r *Replica) discard(ctx context.Context, id circle.DeviceID) (changes int, err error) {
	var discarded []*deposit.Item
	var session *DepotSession
	var failure error
	err = r.withLeft(ctx, id, func(s *DepotSession, items []*deposit.Item, dots causal.Set) {
		lost := r.leftUnread(id)
		session, discarded, changes = s, append(items, lost...), dots.Len()+len(lost)
		for _, it := range discarded {
			s.release(it.ID, parcel.Discarded)
		}
		failure = r.waive(r.heldUp(id))
	})
	if err = cmp.Or(err, failure); err != nil {
		return 0, err
	}
	return changes, r.clock.Await(ctx, func() (bool, error) {
		if !slices.ContainsFunc(discarded, func(it *deposit.Item) bool { return !it.Gone }) {
			return true, nil
		} else if session.closed {
			return true, r.whyEnded()
		}
		return false, nil
	})
}
