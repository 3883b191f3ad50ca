package sim

import (
	"context"
	"errors"
	"slices"
	"time"

	"lockbox/internal/base/must"
	"lockbox/internal/replica"
	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/parcel"
)

// maxRecoveries is how often the owner tries, once the faults have ended.
const maxRecoveries = 4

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
	id := slices.MinFunc(left, func(a, b replica.LeftWork) int { return p.failedRecoveries[a.Device] - p.failedRecoveries[b.Device] }).Device
	discard := p.failedRecoveries[id] >= maxRecoveries
	if discard { // This excuses the loss of nothing that was called deposited.
		p.checkIncomplete(id)
	} else if discard = w.oneIn(8); discard {
		for dot := range w.leftBy(id).Union(w.contentsLeftBy(id, w.depots.hoard.parcels)).All() {
			// What it carried for other members is taken first. Its own key may have joined again.
			if author := w.watch.twin[dot].Author; author == id || !p.seen.Live(author) {
				w.depots.discarded.Add(dot)
			}
		}
	}
	p.recovering = true
	p.block(steadyFor, func(ctx context.Context) (err error) {
		if discard {
			_, err = p.replica.DiscardLeft(ctx, id)
		} else {
			_, err = p.replica.TakeLeft(ctx, id, time.Time{})
		}
		return err
	}, func(err error) {
		w.note(p.device, "recover", id.String()[:6], "discard", discard, err)
		if p.recovering = false; err == nil || !w.depots.mended {
			clear(p.failedRecoveries)
		} else if p.failedRecoveries[id]++; p.failedRecoveries[id] >= maxRecoveries && !errors.Is(err, replica.ErrLeftIncomplete) {
			w.fail(Durable, "%v goes on failing to recover: %v", p.device, err)
		} else {
			w.after(2*steadyFor, func() { p.do(0, 0, func() { p.recoverLeft() }) })
		}
	})
	return true
}

// leftBy returns the versions that a device has deposited.
func (w *world) leftBy(id circle.DeviceID) (dots causal.Set) {
	for dot, by := range w.depots.depositors {
		if slices.ContainsFunc(by, func(d depositor) bool { return d.id == id }) {
			dots.Add(dot)
		}
	}
	return dots
}

// contentsLeftBy returns the versions whose bytes a device has put in some parcels. Their headers may have gone another way.
func (w *world) contentsLeftBy(id circle.DeviceID, parcels []*parcel.Sealed) (dots causal.Set) {
	for _, sealed := range parcels {
		if label := w.labelOf(sealed); label != nil && must.Get(parcel.Parse(sealed.Data)).Depositor == id {
			dots.AddAll(label.Whole)
		}
	}
	return dots
}

// checkIncomplete judges a recovery that goes on saying that some changes need what is nowhere.
func (p *process) checkIncomplete(id circle.DeviceID) {
	if p.visit == nil {
		return // The discarding will fail.
	}
	w, here := p.w, stockOf([]*device{p.device})
	all, left := w.withDepots(here, p.visit.keeper), w.leftBy(id)
	for dot, h := range w.watch.twin.within(here.headers) {
		if h.Author == id {
			left.Add(dot)
		}
	}
	carried := w.contentsLeftBy(id, p.visit.keeper.Parcels())
	contents := carried.Intersect(here.inEffect)
	left.AddAll(contents.Intersect(here.current).Union(all.headless(carried)))
	why, whole := whyIncomplete(left.Minus(w.watch.twin.waived()), func(d causal.Dot) (taken, whole bool) {
		if h := w.watch.twin[d]; here.inEffect.Has(d) && h.content.Stored() && p.lacks(h.content) {
			whole = all.offered.Has(d) && w.checkContent(slices.Concat(all.chunks, all.deposited), h.content) == nil
			baseless := all.offered.Has(d) && !whole // A parcel may have only its difference from a version that is lost.
			if baseless || here.current.Has(d) || w.wasHarmed(&save{deposit: new(promise)}, gap{contents: causal.SetOf(d)}) {
				return whole && (p.cacheSize > 0 || !here.current.Has(d)), whole
			}
		}
		return here.inEffect.Has(d), w.lacks(causal.SetOf(d), all).empty()
	})
	if why == "" && len(whole) == 0 { // A waiver does not end a parcel, whose difference would serve if its base turned up.
		why, _ = whyIncomplete(carried.Intersect(w.watch.twin.waived()), func(d causal.Dot) (taken, whole bool) {
			c := w.watch.twin[d].content
			return !c.Stored() || !p.lacks(c), w.checkContent(slices.Concat(all.chunks, all.deposited), c) == nil
		})
	}
	if why == "" && len(whole) == 0 {
		why = whyUnfit(p.cacheSize, w.watch.twin.within(left.Union(contents).Minus(here.current)), func(h twinHeader) bool { return p.lacks(h.content) || p.dropped.Has(h.Dot) })
	}
	if why == "" && len(whole) == 0 && w.hasLostAParcelOf(p.visit.keeper, id) { // Nobody can tell that it brought nothing new.
		why = lostByAKeeper
	}
	if why == "" {
		w.fail(Durable, "%v calls what %.6s has left incomplete, and does not take %v, which lack nothing", p.device, id, whole)
	} else {
		w.excuse(why)
	}
}

// hasLostAParcelOf reports whether a keeper lists one of a device's, and cannot give even its label.
func (w *world) hasLostAParcelOf(k *keeper, id circle.DeviceID) bool {
	hoard := &w.depots.hoard
	return slices.ContainsFunc(k.Parcels(), func(s *parcel.Sealed) bool {
		n := hoard.find(s.ID)
		return len(s.Data) == 0 && n >= 0 && must.Get(parcel.Parse(hoard.parcels[n].Data)).Depositor == id
	})
}

// headless returns those of some versions of which the stock has no header, not even a bare one.
func (s stock) headless(contents causal.Set) causal.Set {
	return contents.Minus(s.headers).Minus(s.bare)
}

// whyIncomplete returns the excuse for giving up on what is left: some of it lacks something, and all
// the rest has been taken. Otherwise it returns that rest.
func whyIncomplete(left causal.Set, state func(causal.Dot) (taken, whole bool)) (why excuse, rest causal.Set) {
	for dot := range left.All() {
		if taken, whole := state(dot); !taken && whole {
			rest.Add(dot)
		} else if !taken {
			why = leftIncomplete
		}
	}
	if len(rest) > 0 {
		return "", rest
	}
	return why, nil
}

// whyUnfit returns the excuse, if there is one, for a recovery that fails though every change has been taken.
func whyUnfit(cacheSize int64, replaced twin, lacks func(twinHeader) bool) excuse {
	for _, h := range replaced {
		if cacheSize > 0 && h.content.Stored() && lacks(h) {
			return historyUnfit
		}
	}
	return ""
}
