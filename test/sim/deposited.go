package sim

import (
	"context"
	"errors"
	"slices"
	"time"

	"lockbox/internal/base/lane"
	"lockbox/internal/base/must"
	"lockbox/internal/replica"
	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/content"
	"lockbox/internal/rules/deposit"
	"lockbox/internal/rules/depot"
	"lockbox/internal/rules/parcel"
)

// This file has the checks of the depot's promises, and the owner's part in keeping them.

// quietFor is longer than a device puts off a note.
const quietFor = 35 * time.Second

// A depositor is a device, with its log as it sealed a parcel.
type depositor struct {
	id  circle.DeviceID
	log *circle.Log
}

// removedIn reports whether a log has ended that tenure, even if the key has since joined again.
func (d depositor) removedIn(log *circle.Log) bool {
	return !log.Live(d.id) || slices.ContainsFunc(log.Records(), func(r *circle.Record) bool {
		return r.Kind == circle.Evict && r.Subject == d.id && !d.log.Has(r.ID)
	})
}

// checkCollected is called with a header that has come from a depot unasked.
func (p *process) checkCollected(dot causal.Dot) {
	p.w.counts["version collected"]++
	if !slices.ContainsFunc(p.w.depots.depositors[dot], func(d depositor) bool { return !d.removedIn(p.seen) }) {
		p.w.fail(Sealed, "%v has admitted %v, which only removed devices have deposited", p.device, dot)
	}
}

// checkDeposit judges a frame as it leaves the machine.
func (v *visit) checkDeposit(f parcel.Frame) {
	d, ok := f.(*parcel.Deposit)
	if !ok {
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
	if slices.ContainsFunc(k.Holders(), func(t depot.Tenure) bool { return !k.log.Live(t.Device) }) {
		w.fail(Rewrapped, "a depot keeps a slip for a device whose removal it has seen")
	}
}

// noteDeposited notes a save at the instant that it could be called deposited.
func (p *process) noteDeposited(s *save) {
	w := p.w
	if w.depots == nil || s.awaitedBy != nil {
		return
	}
	holders, ok := p.replica.Reached(s.receipt, replica.Deposited)
	if !ok {
		return
	} else if s.awaitedBy = []circle.DeviceID{}; len(holders) > 1 { // It is synced, which has its own checks.
		return
	}
	w.note(p.device, "deposited", s.last.ID.String()[:6])
	for _, m := range p.seen.Members() {
		if m.ID != p.id() {
			s.awaitedBy = append(s.awaitedBy, m.ID)
		}
	}
	if p.visit != nil && p.replica.Status().Depot.Open > 0 {
		s.listedAt = p.visit.began
	}
	if !w.oneIn(4) {
		return
	}
	if w.checkOnDisk(s, p.device); w.depositStands(s, w.devices) {
		w.checkElsewhere(s)
	}
}

// depositStands reports whether all that a deposited save may rest on is as it was: the depot, and
// the other members, whose reports may be older than the save.
func (w *world) depositStands(s *save, among []*device) bool {
	return len(s.awaitedBy) > 0 && w.depots.soundSince(max(1, s.listedAt)) && !w.depots.discarded &&
		!slices.ContainsFunc(s.awaitedBy, func(id circle.DeviceID) bool {
			d := w.holder(id, s)
			return !slices.Contains(among, d) || d.lostAt > 0 || !w.hub.log.Live(id)
		})
}

// checkElsewhere looks for a save's headers and bytes in the depots and on the other members' disks.
func (w *world) checkElsewhere(s *save) {
	w.counts["check of a deposit"]++
	var headers causal.Set
	var stores anyStore
	for _, id := range s.awaitedBy {
		d := w.holder(id, s)
		cfg := w.config(d, d.disk.Synced().Mount())
		cfg.Salvage = true
		r := must.Get(replica.Open(cfg))
		headers, stores = headers.Union(replica.Frontier(r)), append(stores, r.Lease(lane.Urgent).Local().Get)
	}
	for _, k := range w.depots.keepers {
		stores = append(stores, func(id content.ChunkID, _ []byte) ([]byte, error) { return k.chunk(w.anchor.id(), id) })
		for _, sealed := range k.Parcels() {
			if label, _ := w.unseal(sealed); label != nil {
				headers.AddAll(must.Get(deposit.ParseLabel(label)).Dots)
			}
		}
	}
	if !headers.Includes(s.versions) {
		w.fail(Durable, "%v was called deposited, and only its author has its header", s)
	} else if t := s.text; t != nil && s.source == nil && s.borrowed == nil && len(t.removals) == 0 {
		if err := w.checkContent(stores, t.ref); err != nil {
			w.fail(Durable, "%v was called deposited, and only its author has its bytes: %v", s, err)
		}
	}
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

func (w *world) recoverAny() {
	if d := w.any((*device).honest); d != nil {
		d.proc.do(0, 0, func() { d.proc.recoverLeft() })
	}
}

// recoverLeft has the owner take a removed device's last work, or now and then discard it. It reports whether there is any.
func (p *process) recoverLeft() bool {
	w, left := p.w, p.replica.Status().Left
	if p.recovering || len(left) == 0 {
		return p.recovering
	}
	id, discard := pick(w, left).Device, w.oneIn(8)
	w.depots.discarded = w.depots.discarded || discard
	// What stays incomplete is discarded too. That excuses the loss of nothing that was called deposited.
	p.recovering, discard = true, discard || p.failedRecoveries > 3
	p.block(steadyFor, func(ctx context.Context) (err error) {
		if discard {
			_, err = p.replica.DiscardLeft(ctx, id)
		} else {
			_, err = p.replica.TakeLeft(ctx, id, time.Time{})
		}
		return err
	}, func(err error) {
		if p.recovering = false; err != nil && w.depots.mended {
			if p.failedRecoveries++; p.failedRecoveries > 3 && !errors.Is(err, replica.ErrLeftIncomplete) {
				w.fail(Durable, "%v goes on failing to recover: %v", p.device, err)
			}
		} else {
			p.failedRecoveries = 0
		}
		w.note(p.device, "recover", id.String()[:6], "discard", discard, err)
	})
	return true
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
		w.now += keptFor
		w.stirred = w.now
		w.tendDepots()
		w.useOnly(w.depots.keepers[i%len(w.depots.keepers)]) // A damaged parcel is not passed on, and is kept until members come for it.
		pass()
	}
}

// drainAwake is the pass of drainDepots for a circle that has settled.
func (w *world) drainAwake() {
	w.run(time.Minute)
	w.await(w.now+settleWithin, func() *problem { return w.checkDepots(w.survivors()) })
}

func (w *world) checkEmpty() *problem {
	for _, k := range w.depots.keepers {
		for _, s := range k.Parcels() {
			if n := w.depots.hoard.find(s.ID); !isNote(w.depots.hoard.parcels[n]) {
				label, _ := w.unseal(w.depots.hoard.parcels[n])
				return problemf(Running, "parcel #%d never leaves the depot: %s", n, describeLabel(label))
			}
		}
	}
	return nil
}
