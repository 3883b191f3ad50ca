package sim

import (
	"errors"
	"maps"
	"slices"
	"time"

	"lockbox/internal/base/must"
	"lockbox/internal/replica"
	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/content"
	"lockbox/internal/rules/depot"
	"lockbox/internal/rules/parcel"
)

// This file has the checks of the depot's promises.

// quietFor is longer than a device puts off a note.
const quietFor = 35 * time.Second

// A depositor is a device, with its log as it sealed a parcel.
type depositor struct {
	id  circle.DeviceID
	log *circle.Log
}

// removedIn reports whether a log has ended that tenure, even if the key has since joined again.
func (d depositor) removedIn(log *circle.Log) bool {
	return !log.Live(d.id) || d.endedIn(log, circle.Evict) || d.endedIn(log, circle.Leave)
}

// endedIn reports whether a log has a record of some kind that ends that tenure.
func (d depositor) endedIn(log *circle.Log, kind circle.Kind) bool {
	return slices.ContainsFunc(log.Records(), func(r *circle.Record) bool {
		return r.Kind == kind && r.Subject == d.id && !d.log.Has(r.ID)
	})
}

// checkCollected is called with a header that has come from a depot unasked.
func (p *process) checkCollected(dot causal.Dot) {
	p.w.counts["version collected"]++
	if p.taking == nil && !p.hasInventoried(dot) && !slices.ContainsFunc(p.w.depots.depositors[dot], func(d depositor) bool { return !d.removedIn(p.seen) }) {
		p.w.fail(Sealed, "%v has admitted %v, which only removed devices have deposited", p.device, dot)
	}
}

// checkDeposit judges a frame as it leaves the machine.
func (v *visit) checkDeposit(f parcel.Frame) {
	d, ok := f.(*parcel.Deposit)
	if v.paused {
		v.w.fail(Running, "%v sent its depot a %T while it was paused", v.device, f)
	}
	if !ok {
		return
	} else if v.w.isInventory((*parcel.Sealed)(d)) {
		v.checkAddition((*parcel.Sealed)(d))
		return
	} else if v.stolen == nil {
		if v.w.depots.usedAt = v.w.now; !isNote((*parcel.Sealed)(d)) {
			v.w.depots.loads++
		}
	} else {
		v.w.counts["thief deposits"]++
	}
	if slices.ContainsFunc(d.Slips, func(s parcel.Slip) bool { return !v.seen.Live(s.To) }) {
		v.w.fail(Sealed, "a slip for a removed device left %v after it had seen the removal", v.device)
	}
}

func isNote(s *parcel.Sealed) bool { return must.Get(parcel.Parse(s.Data)).IsNote() }

// checkServed requires that an honest keeper tells a removed device nothing but no.
func (v *visit) checkServed(f parcel.Frame) {
	if refusal, ok := f.(*parcel.Refusal); v.keeper.lies == 0 && !v.keeper.log.Live(v.id()) && (!ok || !refusal.Code.Ends()) {
		v.w.fail(Sealed, "a depot gave %v a %T after it had seen that device's removal", v.device, f)
	}
}

func (w *world) checkSlipsErased(k *keeper) {
	if slices.ContainsFunc(k.Holders(), func(t depot.Tenure) bool {
		d, _ := k.log.Device(t.Device)
		return !k.log.Live(t.Device) && !d.Standby
	}) {
		w.fail(Rewrapped, "a depot keeps a slip for a device whose removal it has seen")
	}
}

// A promise is what a device knew as it called a save deposited, by the ledger's clock.
type promise struct {
	// listedAt is when the depot had last told it all that it held.
	listedAt int
	// heard has when each member had made the latest report that it had.
	heard map[*device]int
	log   *circle.Log
	// claimed has the texts that thieves had claimed by then, if it took a lying one for a member.
	claimed map[*text]bool
	// vouched has the headers for which it had only a liar's word: see vouchedByLiars.
	vouched causal.Set
}

// noteDeposited notes a save at the instant that it could be called deposited, and reports that.
func (p *process) noteDeposited(s *save) bool {
	w := p.w
	if w.depots == nil || s.deposit != nil {
		return false
	}
	holders, ok := p.replica.Reached(s.receipt, replica.Deposited)
	if !ok {
		return false
	} else if _, synced := p.replica.Reached(s.receipt, replica.Synced); synced && len(holders) > 1 { // That has its own checks.
		return false
	}
	w.note(p.device, "deposited", s.last.ID.String()[:6])
	s.deposit = &promise{heard: maps.Clone(p.heard), log: p.seen, vouched: w.vouchedByLiars(s, holders)}
	if slices.ContainsFunc(w.devices, func(d *device) bool { return d.boasts() && p.seen.Live(d.id()) }) {
		s.deposit.claimed = w.ledger.boasts()
	}
	if p.visit != nil && p.replica.Status().Depot.Open > 0 {
		s.deposit.listedAt = p.visit.began
	}
	return true
}

// vouchedByLiars returns a save's last version with its past, if a verdict names other holders of that, and all are
// lying thieves. To claim a copy that shows is to claim those headers.
func (w *world) vouchedByLiars(s *save, holders []circle.DeviceID) causal.Set {
	others := slices.DeleteFunc(slices.Clone(w.devices), func(d *device) bool { return d == s.by || !slices.Contains(holders, d.id()) })
	if len(others) == 0 || slices.ContainsFunc(others, func(d *device) bool { return !d.boasts() }) {
		return nil
	}
	return w.watch.twin.past(causal.SetOf(s.last.Dot), true)
}

// checkDeposited requires that the other members would come to show some saves, if their author were lost this instant.
func (p *process) checkDeposited(saves []*save) {
	w := p.w
	if len(saves) == 0 {
		return
	}
	for _, s := range saves {
		w.counts["check of a deposit"]++
		w.checkOnDisk(s, p.device)
	}
	r := w.rehearse(slices.DeleteFunc(slices.Clone(w.devices), func(d *device) bool { return d == p.device || d.stolen != nil || !p.seen.Live(d.id()) }))
	defer r.dismiss()
	left := r.collect(func(members []*device) bool {
		have := stockOf(members)
		saves = slices.DeleteFunc(saves, func(s *save) bool { return w.showsIn(s, have) })
		return len(saves) == 0
	})
	if r.failure != nil {
		w.fail(r.failure.Check, "without %v, %s", p.device, r.failure.Detail)
		return
	}
	for _, s := range saves {
		all := w.withDepots(stockOf(left), r.depots.keepers...)
		g := w.gapOf(s.versions, all)
		if !slices.ContainsFunc(left, func(d *device) bool { return !depositor{d.id(), p.seen}.removedIn(d.seen) }) {
			w.excuse(nobodyToCollect)
		} else if why := w.whyUndeposited(s, g, left); why != "" && w.explainsEach(s, w.lacks(s.versions, all), left) {
			w.excuse(why)
		} else if why := w.whyOrphaned(s, left); why != "" {
			w.excuse(why)
		} else if g.empty() && w.wasHarmed(s, w.gapOf(s.versions, stockOf(left))) { // They have refused a parcel for a lie about it.
			w.excuse(lostByAKeeper)
		} else {
			for _, d := range left {
				w.tracef("without %v, %v is %s", p.device, d, replica.Describe(d.proc.replica))
			}
			w.fail(Durable, "%v was called deposited, and without its author no member shows it: they lack headers %v and contents %v", s, g.headers, g.contents)
		}
	}
}

// whyOrphaned returns the excuse, if a save follows a header that was lost before the rehearsal. The members
// may then have refused its old parcels for that, so only what was lacking before needs a fault.
func (w *world) whyOrphaned(s *save, left []*device) excuse {
	g := w.lacks(s.versions, w.withDepots(stockOf(left), w.depots.keepers...))
	if len(g.headers) == 0 || !w.explainsEach(s, g, left) {
		return ""
	}
	return w.whyUndeposited(s, gap{headers: g.headers}, left)
}

// depositStands reports whether the survivors owe a save for having been called deposited.
func (w *world) depositStands(s *save, survivors []*device, excused func(excuse)) bool {
	if s.deposit == nil {
		return false
	}
	var why excuse
	if w.stocked && !slices.ContainsFunc(survivors, func(d *device) bool { return s.deposit.log.Live(d.id()) }) { // Only a mishap takes them all.
		why = nobodyToCollect
	} else if have := stockOf(survivors); !w.showsIn(s, have) {
		why = w.whyUndeposited(s, w.gapOf(s.versions, have), survivors)
	} else {
		why = w.whyBytesLost(s, survivors)
	}
	if why != "" {
		excused(why)
	}
	return why == ""
}

// whyBytesLost returns the excuse, if a deposited save or a repeat of it shows without bytes that faults have taken.
func (w *world) whyBytesLost(s *save, survivors []*device) excuse {
	if s.text == nil || s.text.expired {
		return ""
	}
	edits := w.watch.twin.editsOf(s.text)
	// A rename of bytes that are given up is said again on the file's earlier ones, so nothing lists them.
	givenUp := s.what == renames && len(edits) > 0 && w.watch.twin.waived().Includes(edits) && !s.text.maySeemSynced()
	if !s.text.lost && !givenUp {
		return ""
	}
	return w.whyUndeposited(s, gap{contents: edits}, survivors)
}

// anyStore reads each chunk from the first place that has it.
type anyStore []func(content.ChunkID, []byte) ([]byte, error)

func (anyStore) Put(content.ChunkID, []byte) error { return errors.ErrUnsupported }

func (a anyStore) Get(id content.ChunkID, buf []byte) ([]byte, error) {
	for _, get := range a {
		if data, err := get(id, buf); err == nil {
			return data, nil
		}
	}
	return nil, replica.ErrNotHere
}

// chunk fetches one as a member would.
func (k *keeper) chunk(as circle.DeviceID, id content.ChunkID) ([]byte, error) {
	var codec parcel.Codec
	conn := k.Connect(as)
	conn.Push(codec.Append(nil, &parcel.Hello{Epoch: k.log.Epoch(), Bulk: true}))
	conn.Push(codec.Append(nil, &parcel.Get{Chunks: []content.ChunkID{id}}))
	if c, ok := must.Get(codec.Parse(conn.Pull())).(*parcel.Chunk); ok && len(c.Data) > 0 {
		return c.Data, nil
	}
	return nil, replica.ErrNotHere
}

// checkDepots requires that the devices have gone quiet. It plays the owner too.
func (w *world) checkDepots(survivors []*device) *problem {
	if w.depots == nil {
		return nil
	}
	for _, d := range survivors {
		if v := d.proc.visit; v == nil || w.now < v.opened+2*heartbeat {
			return problemf(Running, "%v does not stay at a depot", d)
		} else if d.proc.recoverLeft() {
			return problemf(Durable, "%v cannot recover what a removed device has left", d)
		}
	}
	if w.now < w.depots.usedAt+quietFor {
		return problemf(Running, "the devices never stop depositing")
	}
	return nil
}

// keptFor is longer than a depot keeps a parcel for a cache, for a third member, or once it is damaged.
const keptFor = 31 * 24 * time.Hour

// mendedWithin is longer than a device watches a damaged parcel, at one keeper, before it gives that up.
const mendedWithin = 25 * time.Hour

// drainDepots requires that they end with nothing but notes, if need be after that time. pass lets the devices work.
func (w *world) drainDepots(pass func()) {
	for i := 0; w.depots != nil && w.failure == nil; i++ {
		p := w.checkEmpty()
		if p == nil {
			return
		} else if i == 3 {
			w.fail(p.check, "%s", p.detail)
		}
		w.note(nil, "wait for the depot to drain")
		w.skip(keptFor)
		w.useOnly(w.depots.keepers[i%len(w.depots.keepers)]) // A damaged parcel is not passed on, and is kept until members come for it.
		if pass(); len(w.depots.harms) > 0 && w.checkEmpty() != nil {
			w.skip(mendedWithin)
			pass()
		}
	}
}

func (w *world) skip(span time.Duration) {
	w.now += span
	w.stirred = w.now
	w.tendDepots()
}

// drainAwake is the pass of drainDepots for a circle that has settled.
func (w *world) drainAwake() {
	w.run(time.Minute)
	w.await(w.now+settleWithin, func() *problem { return w.checkDepots(w.survivors()) })
}

func (w *world) checkEmpty() *problem {
	for _, k := range w.depots.keepers {
		for _, s := range k.Parcels() {
			if n := w.depots.hoard.find(s.ID); !isNote(w.depots.hoard.parcels[n]) && !w.isInventory(s) {
				label, _ := w.unseal(w.depots.hoard.parcels[n])
				return problemf(Running, "parcel #%d never leaves the depot: %s", n, describeLabel(label))
			}
		}
	}
	return nil
}
