package sim

import (
	"context"
	"slices"
	"time"

	"lockbox/internal/rules/catchup"
	"lockbox/internal/rules/folder"
)

// playWakings has one device or two sleep through a save. Each is asked for the file as it wakes, with its network
// up, coming up, or gone. With a depot the author may be asleep by then.
func playWakings(s stage) {
	w := s.w
	w.climate.latency = pick(w, []time.Duration{1, 10, 60}) * time.Millisecond
	s.save(0, "note")
	for range 1 + w.rng.IntN(3) {
		s.rest()
		sleepers := w.devices[1 : 2+w.rng.IntN(2)]
		for _, d := range sleepers {
			d.proc.freeze()
		}
		w.run(w.upTo(time.Minute))
		s.save(0, "note")
		s.rest()
		saved := w.ledger.saves[len(w.ledger.saves)-1]
		if w.depots != nil && w.oneIn(2) {
			for _, d := range w.devices {
				d.proc.freeze()
			}
		}
		s.rest()
		late := pick(w, []time.Duration{0, w.upTo(catchup.NetworkTime - time.Second), time.Minute})
		w.wakeTogether(sleepers, late, saved)
		w.run(late)
		s.rest()
		for _, d := range w.devices {
			d.proc.thaw()
		}
	}
}

// wakeTogether thaws some devices, whose network comes after a delay. Until then they reach nobody.
func (w *world) wakeTogether(sleepers []*device, late time.Duration, saved *save) {
	for i, d := range sleepers {
		if late > 0 {
			d.side = 1 + i
		}
		d.proc.thaw()
		d.proc.checkWakingRead(saved, late < catchup.NetworkTime)
	}
	w.after(late, func() {
		w.heal()
		for _, d := range sleepers {
			p := d.proc
			p.do(0, 0, func() {
				p.replica.NetworkChanged()
				p.dialAll()
			})
		}
	})
}

// checkWakingRead opens a file as a program does. It has to get a save if that comes in reach, and otherwise an answer in time.
func (p *process) checkWakingRead(saved *save, inReach bool) {
	w := p.w
	open := func(ctx context.Context) error { return p.replica.AwaitName(ctx, folder.DirID{}, saved.path, true) }
	limit := agreeWithin
	if !inReach {
		limit = catchup.NetworkTime + time.Second
	}
	p.block(limit, open, func(err error) {
		isSaved := func(e folder.Entry) bool { return w.ledger.textOf(e) == saved.text }
		if err != nil {
			w.fail(Running, "%v has no answer %v after waking: %v", p.device, limit, err)
		} else if inReach && !slices.ContainsFunc(p.files(), isSaved) {
			w.fail(Honest, "%v wakes and serves what %v has replaced, though that is in reach", p.device, saved)
		}
	})
}
