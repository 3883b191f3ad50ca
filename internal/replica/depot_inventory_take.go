package replica

import (
	"cmp"
	"context"
	"crypto/hpke"
	"errors"
	"iter"
	"slices"
	"time"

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

// This file takes inventories: all of them in a rescue, and the device's own if it does not remember writing
// them. It reads every label first, and then the bodies that have something new. believe.go has what follows.

// rescuePatience is how long a rescue waits for a depot.
const rescuePatience = 30 * time.Second

var errInventoryWithheld = errors.New("the depot has not supplied all that it lists of the inventories: try again")

// Taken says what a rescue has found.
type Taken struct {
	// Inventories counts the complete ones, for the standby and at the depot that have most. With none, the device is still catching up.
	Inventories int
	// Files counts those that it lists or soon will, and Kept those of them whose content is in the depot.
	Files, Kept int
	// Unkept has the saves that they name without their content, and that do not show without it.
	Unkept stakes.Files
	// AsOf is the keepers' time of the last addition that it has taken.
	AsOf time.Time
	// Later counts the changes that the lost devices have dated after their times, and that others' inventories have brought.
	Later int
	// CutOff says that the keepers have additions from after those times, which it has not taken.
	CutOff bool
	// Damaged says that a part of one could not be used, so that later changes may be missing.
	Damaged bool
	// From names the depots that have given all that they have. Whole says that one of them had first heard from every other keeper.
	From  []string
	Whole bool
}

// A StandbyKey opens the inventories that were kept for one standby, which need no longer serve.
type StandbyKey struct {
	ID  circle.DeviceID
	KEM hpke.PrivateKey
}

// A rescue is one call of TakeInventories.
type rescue struct {
	keys []StandbyKey
	cut  inventory.Cut
	Taken
	kept causal.Set
	// The rest is for the depot that is being asked: keeper's, or any if that is empty. next is the first key that is left, in session.
	keeper  string
	next    int
	session *DepotSession
	done    bool
	err     error
}

// admits reports whether to take a parcel, which was sealed under some heads.
func (t *take) admits(p *inventory.Part, log *circle.Log, heads []circle.RecordID) bool {
	if t.rescue == nil {
		return true
	} else if t.cut.Excludes(p) {
		t.result.CutOff = true
		return false
	}
	_, lost := t.cut.Before[p.Depositor]
	return lost || log.Live(p.Depositor) && !slices.Contains(log.RemovedSince(heads), p.Depositor)
}

// TakeInventories fills a device that a standby has admitted. It takes the members' inventories, and those of the removed devices
// that are given a time, as the keepers had them before that. It returns once the names are durable, and the content follows without the keys.
//
// Unless the first depot has heard from all the other keepers, tour, which may be nil, is given its name, and yields each other one as the device turns to it.
func (r *Replica) TakeInventories(ctx context.Context, keys []StandbyKey, cut inventory.Cut, tour func(asked []string) iter.Seq[string]) (Taken, error) {
	x, in := &rescue{keys: keys, cut: cut}, &r.inventories
	defer r.mu.Do(func() { in.rescue = nil })
	err := r.takeFrom(ctx, x, "")
	if tour != nil && !x.Whole && ctx.Err() == nil && !errors.Is(err, errNoRoom) {
		for keeper := range tour(x.From) {
			if next := r.takeFrom(ctx, x, keeper); next == nil || !errors.Is(next, ErrNoDepot) && !errors.Is(next, errInventoryWithheld) {
				err = next
			}
			if x.Whole {
				break
			}
		}
	}
	if err != nil || x.Inventories == 0 {
		return Taken{Damaged: x.Damaged, CutOff: x.CutOff, From: x.From, Whole: x.Whole}, err
	} else if err := r.AcceptFolder(); err != nil {
		return Taken{}, err
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	tree := r.archive.tree
	tree.Settle()
	x.Files, _ = tree.Count()
	x.Kept = min(x.Files, tree.Files.Intersect(x.kept.Union(r.book.Content)).Len())
	x.Unkept = r.unshown(r.record.Taken.Headers.Minus(x.kept))
	for v := range r.each(x.kept.Intersect(tree.Waiting).Minus(r.archive.firm.Spared())) {
		if v.Role == folder.Edit && len(tree.Siblings(&v.Meta)) == 0 { // A removed device's unsynced file shows only with its content.
			x.Files, x.Kept = x.Files+1, x.Kept+1
		}
	}
	for v := range r.each(r.record.Taken.Headers.Intersect(r.archive.kept())) {
		if at, lost := cut.Before[v.Author]; lost && v.Time > at.UnixNano() {
			x.Later++
		}
	}
	return x.Taken, nil
}

// takeFrom waits for a session with one keeper's depot, or with any, and for all that it has.
func (r *Replica) takeFrom(ctx context.Context, x *rescue, keeper string) error {
	var until time.Time
	defer r.PollKeepers()()
	r.mu.Do(func() {
		x.keeper, x.next, x.done, x.err = keeper, 0, false, nil
		r.inventories.rescue, until = x, r.cfg.Now().Add(rescuePatience)
		r.depot.stir()
	})
	defer r.mu.Do(func() { x.done = true })
	return r.clock.Await(ctx, func() (bool, error) {
		s := r.depot.open()
		switch wanted := s != nil && x.wants(s); {
		case r.health.usable() != nil || x.err != nil:
			return true, cmp.Or(r.health.usable(), x.err)
		case x.done:
			return r.hasTaken(), nil
		case wanted && s.own == nil && s.takesPolls && len(r.log.Serving()) > 0: // It keeps none.
			x.From = append(x.From, s.name)
			return true, nil
		case wanted && s.own == nil, s == nil && r.depot.none && keeper == "":
			return true, nil
		case wanted && s.mayStock():
			until = r.cfg.Now().Add(rescuePatience)
		case !r.cfg.Now().Before(until), s == nil && r.depot.denier == keeper && keeper != "":
			return true, cmp.Or(r.pausedErr(), ErrNoDepot)
		}
		r.clock.SignalAt(until)
		return false, nil
	})
}

// wants reports whether a session is to take more for the rescue.
func (x *rescue) wants(s *DepotSession) bool {
	return x != nil && !x.done && x.err == nil && (x.keeper == "" || x.keeper == s.name)
}

// hasTaken reports whether the headers that have been taken are durable, and all that can show does.
func (r *Replica) hasTaken() bool {
	if r.holdings().Advancing() || r.checkpoints.taken {
		r.clock.SignalAt(r.cfg.Now().Add(tendDelay))
		return false
	}
	return r.book.Frontier.Dots().Includes(r.archive.log.Frontier.Within(r.record.Taken.Headers))
}

// A take is one session's try at that.
type take struct {
	*rescue // nil for the device's own
	opener  *parcel.Opener
	stock   inventory.Stock
	// own has the device's series, as they were listed when it began.
	own []parcel.Series
	// unasked and asked have the parts that are yet to come. These are bodies once the labels have been read.
	unasked, asked []*inventory.Part
	listed, bodies bool
	// stalled has the versions that wait for others.
	stalled []*arrival
	result  Taken
}

func (s *DepotSession) beginTake(x *rescue) {
	t, f := &take{rescue: x, own: s.own.Series, opener: parcel.NewOpener(s.r.self, s.r.cfg.inbox())}, new(parcel.Take)
	if x != nil {
		if x.session != s {
			x.session, x.next = s, 0
		}
		key := x.keys[x.next]
		t.opener, f.Standby, t.result = parcel.NewOpener(key.ID, key.KEM), key.ID, x.Taken
	}
	s.take = t
	s.queue(lane.Bulk, f)
}

// takeStocked may let go of the lock.
func (s *DepotSession) takeStocked(f *parcel.Stocked) error {
	t, log := s.take, s.r.log
	if t == nil || t.listed || len(t.stock) > maxListed {
		return errUnasked
	}
	for _, p := range f.Parcels {
		if part := (&inventory.Part{Stock: p}); t.admits(part, log, log.Heads()) {
			t.stock = append(t.stock, part)
		}
	}
	if !f.More {
		t.listed, t.unasked = true, t.stock
		s.advanceTake()
	}
	return nil
}

// advanceTake asks for the next parts, or moves on once all have come. It may let go of the lock.
func (s *DepotSession) advanceTake() {
	t := s.take
	if len(t.unasked)+len(t.asked) == 0 && !t.bodies {
		s.chooseBodies()
	}
	if len(t.unasked)+len(t.asked) == 0 {
		s.finishTake()
		return
	} else if len(t.unasked) == 0 || len(t.asked) > maxOrdered/2 {
		return
	}
	n := min(len(t.unasked), maxOrdered/2)
	var ids []parcel.ID
	for _, p := range t.unasked[:n] {
		ids = append(ids, p.ID)
	}
	t.asked, t.unasked = append(t.asked, t.unasked[:n]...), t.unasked[n:]
	if t.bodies {
		s.queue(lane.Bulk, &parcel.Get{Parcels: ids})
	} else {
		s.queue(lane.Bulk, &parcel.Get{Heads: ids})
	}
}

// chooseBodies believes the marks first, so that the folder is built in the order that it was made in.
func (s *DepotSession) chooseBodies() {
	r, a, t := s.r, &s.r.archive, s.take
	whole, inventories := t.stock.Whole()
	sum, have := whole.Sum(), a.log.Frontier.Dots().Union(a.forked())
	t.bodies, t.result.Inventories = true, max(t.result.Inventories, inventories)
	if t.rescue != nil {
		have, t.kept = a.kept().Minus(a.missing), t.kept.Union(sum.Kept)
		for _, p := range whole {
			if at := t.cut.Date(p); at.After(t.result.AsOf) {
				t.result.AsOf = at
			}
		}
	} else if have.Includes(sum.Headers) && !r.inventories.taking {
		return // It has only forgotten them.
	} else {
		have = have.Minus(a.missing)
	}
	t.unasked = whole.Needed(have, r.checkpoints.ids, r.log.Live)
	if inventories > 0 {
		r.inventories.taking = true
		r.believe(&sum)
	}
}

// takePart is the gate in for an inventory's parcel. It lets go of the lock meanwhile.
func (s *DepotSession) takePart(f *parcel.Delivery) error {
	r, t := s.r, s.take
	if t == nil || len(t.asked) == 0 || t.asked[0].ID != f.ID {
		return errUnasked
	}
	part := pop(&t.asked)
	var p *parcel.Parcel
	var d *delivery
	label := lock.Without(&r.mu, func() (label *inventory.Label) {
		p, label, d = t.open(r.cfg.Circle, part, f)
		return label
	})
	switch {
	case s.closed:
		return ErrClosed
	case p == nil && t.bodies:
		t.fail(errInventoryWithheld)
		return ErrStinted
	case label == nil || t.bodies && (d == nil || !d.known(r.log)):
		t.result.Damaged = true
	case t.bodies:
		s.admitPart(d)
	case t.admits(&inventory.Part{Stock: part.Stock, Label: label}, r.log, p.Heads):
		part.Label = label
		if len(p.Bases) > 0 {
			part.Base = p.Bases[0]
		}
	}
	if !s.closed {
		s.advanceTake()
	}
	return r.health.check()
}

func (t *take) fail(why error) {
	if t.rescue != nil {
		t.err = why
	}
}

// open returns no parcel unless the depot has supplied the part, and no label or body that is unsound. It needs no lock.
func (t *take) open(id circle.ID, part *inventory.Part, f *parcel.Delivery) (*parcel.Parcel, *inventory.Label, *delivery) {
	p, err := parcel.Parse(f.Data)
	if err != nil || p.ID != part.ID || p.Circle != id || p.Depositor != part.Depositor || t.bodies && !p.Whole() {
		return nil, nil, nil
	}
	sealed, body, err := t.opener.Open(p, f.Slip)
	if errors.Is(err, parcel.ErrWrongSlip) {
		return nil, nil, nil
	}
	label, err := inventory.ParseLabel(sealed)
	if err != nil {
		return p, nil, nil
	}
	d := &delivery{item: new(deposit.Item), depositor: p.Depositor, label: &deposit.Label{Dots: label.Dots, Checkpoint: label.Checkpoint}}
	if !t.bodies || !d.read(id, body) {
		return p, label, nil
	}
	for _, x := range d.versions {
		x.Firm, x.notes.Synced, x.lane = false, false, lane.Bulk
	}
	return p, label, d
}

// admitPart lets go of the lock meanwhile.
func (s *DepotSession) admitPart(d *delivery) {
	r, t := s.r, s.take
	if k := d.checkpoint; k != nil {
		agree := func() bool { return !s.closed && !r.archive.log.Overloads(k, d.depositor) }
		if !lock.Without(&r.mu, func() bool { return r.checkpoints.keep(k, agree) }) {
			t.result.Damaged = true
		}
		return
	}
	lock.Without(&r.mu, func() bool { r.index.throttle(); return true })
	s.admit(d)
	t.stalled = append(t.stalled, d.versions...)
}

// finishTake lets go of the lock meanwhile.
func (s *DepotSession) finishTake() {
	r, in, t := s.r, &s.r.inventories, s.take
	rest := &delivery{item: new(deposit.Item), versions: t.stalled}
	slices.SortStableFunc(rest.versions, func(a, b *arrival) int { return cmp.Compare(a.Header.Time, b.Header.Time) })
	for again := len(rest.versions) > 0; again; {
		again = s.admit(rest)
	}
	if s.closed {
		return
	} else if (len(rest.versions) > 0 || t.result.Damaged) && r.space.Full() {
		t.fail(errNoRoom)
		s.take = nil
		s.pauseStock(errNoRoom)
		return
	}
	last := t.rescue == nil || t.next == len(t.keys)-1
	if in.taking && last {
		s.retryStalled()
		r.closeCheckpoints()
		in.taking, r.checkpoints.taken = false, r.archive.staging() && !r.checkpoints.local().LacksListed()
		s.tookAll()
	}
	if t.rescue != nil {
		t.Taken, t.done, t.next = t.result, last, t.next+1
		if last {
			t.From, t.Whole = append(t.From, s.name), s.takesPolls && !s.polled.Short && !r.depot.listing.Short
		}
		t.Damaged = t.Damaged || len(rest.versions) > 0
	} else {
		in.own, s.agreed, s.heeded, s.sound, s.fresh = t.stock.Recall(r.archive.log.Frontier.Dots()), true, false, nil, nil
		in.own.Accept(t.own)
		r.index.touch()
	}
	s.take = nil
	s.link.Wake(lane.Bulk)
	r.depot.stir()
}
