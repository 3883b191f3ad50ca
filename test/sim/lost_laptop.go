package sim

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"lockbox/internal/base/must"
	"lockbox/internal/replica"
	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/depot"
	"lockbox/internal/rules/folder"
)

// This file has a random script in which a laptop deposits edits and renames of shared files, and is lost. Before
// its work is recovered, the desktop frees all that it can. No excuse applies: what was called deposited must be there.

// A loser is one such script as it is played.
type loser struct {
	*rota
	desktop, laptop *device
	// names has the shared files, as they were named at first.
	names []string
}

func playLostLaptop(s stage) {
	w := s.w
	l := &loser{rota: &rota{world: w, draw: rand.New(rand.NewPCG(w.Seed, 3))}, desktop: w.devices[0], laptop: w.devices[1]}
	l.share()
	for range 1 + l.draw.IntN(3) {
		choose(l.rota, l.workOnLaptop, l.workOnLaptop, l.freeOnDesktop)()
	}
	l.workOnLaptop()
	evictAt := l.draw.IntN(4)
	for i := range 4 {
		if i == evictAt {
			l.note(l.laptop, "admin evict")
			w.setHubLog(must.Get(w.hub.log.Add(must.Get(w.hub.log.AdminEvict(l.laptop.id(), w.cert)), w.admin)))
		}
		if i < 3 && choose(l.rota, true, true, false) {
			l.freeOnDesktop()
		}
	}
	l.recover()
}

// share gives both devices some files that the depot has never had, or has let go of.
func (l *loser) share() {
	l.quota = choose(l.rota, depot.DefaultQuota, depot.DefaultQuota, 8<<20)
	l.climate.gap, l.climate.large = 300*time.Millisecond, false
	l.climate.checkpointAfter = cmp.Or(l.climate.checkpointAfter, 1000) // A purge brings one, so sessions must be ready for that.
	l.climate.retention = choose(l.rota, folder.Retention{Age: time.Minute}, folder.Retention{Bytes: 1})
	l.depots.keepers = l.depots.keepers[:1]
	l.useOnly(l.depots.keepers[0])
	l.limitDepots(int64(l.quota))
	l.on = l.desktop
	for i := range 3 {
		l.names = append(l.names, hidden(fmt.Sprint("file", i)))
		l.write(l.names[i], l.newBytes(choose(l.rota, 20_000, 300_000, 300_000, 600_000)), nil)
	}
	l.run(choose(l.rota, time.Second, stepTime))
	l.keepApart()
	l.end(l.desktop)
	l.putToSleep(l.laptop)
}

// end stops a device cleanly, or kills it.
func (l *loser) end(d *device) {
	if d.proc != nil && choose(l.rota, true, false, false) {
		d.asleep = true
		d.proc.crash(choose(l.rota, true, false))
	}
	l.putToSleep(d)
}

func (l *loser) workOnLaptop() {
	l.on = l.laptop
	l.skip(time.Hour)
	l.wakeUp(l.laptop)
	l.run(stepTime)
	for range 1 + l.draw.IntN(3) {
		l.onAnyFile(choose(l.rota, l.edit, l.edit, l.rename))
		l.run(choose(l.rota, 0, 20*time.Millisecond, time.Second))
	}
	if p := l.laptop.proc; p != nil && len(p.waiting) > 0 && choose(l.rota, true, false) {
		end, receipt := p.replica.InsistOnDeposits(), p.waiting[len(p.waiting)-1].receipt
		p.block(stepTime, func(ctx context.Context) error {
			_, err := p.replica.Wait(ctx, receipt, replica.Deposited)
			return err
		}, func(error) { end() })
	}
	l.run(choose(l.rota, 20*time.Millisecond, stepTime, stepTime))
	l.end(l.laptop)
}

// onAnyFile changes one that is whole on the device which is on.
func (l *loser) onAnyFile(change func(folder.Entry)) {
	l.act(func(p *process) {
		if whole := slices.DeleteFunc(p.files(), func(e folder.Entry) bool { return p.lacks(e.Content) }); len(whole) > 0 {
			change(choose(l.rota, whole...))
		}
	})
}

func (l *loser) edit(e folder.Entry) {
	l.write(e.Path, slices.Concat(l.ledger.textOf(e).data, l.newBytes(tiny)), &e)
}

func (l *loser) rename(e folder.Entry) {
	l.files++
	l.act(func(p *process) { p.renameFile(e.Path, hidden(fmt.Sprint("moved", l.files))) })
}

// freeOnDesktop is a sitting in which it may reach no hub, or only for the log.
func (l *loser) freeOnDesktop() {
	d, offline := l.desktop, choose(l.rota, true, true, false)
	if l.on = d; offline {
		d.side = 1
	}
	l.skip(choose(l.rota, time.Hour, 2*day))
	l.wakeUp(d)
	l.run(stepTime)
	if choose(l.rota, true, false) {
		l.act(func(p *process) { p.merge(l.hub.log.Since(nil), nil) })
	}
	for range 1 + l.draw.IntN(3) {
		name := choose(l.rota, l.names...)
		choose(l.rota,
			func() { l.act(func(p *process) { p.remove(name) }) },
			func() { l.act(func(p *process) { p.remove(name) }) },
			func() { l.write(name, l.newBytes(tiny), nil) },
		)()
		l.run(time.Second)
	}
	if choose(l.rota, true, false) {
		stage{l.world}.sleep()
	}
	l.run(stepTime)
	l.purge(choose(l.rota, true, false))
	l.end(d)
	d.side = 0
}

// purge has the desktop free the chunks that nothing uses, and first its history if all is set.
func (l *loser) purge(all bool) {
	p := l.desktop.proc
	if p == nil || p.replica == nil {
		return
	}
	var past causal.Set
	if all {
		l.note(p.device, "purge")
		_ = p.replica.View(func(t *folder.Tree) { past = slices.Clone(t.Past) }) // Purge reports the same error
	}
	p.block(stepTime, func(ctx context.Context) error {
		_, err := p.replica.Purge(ctx, past)
		return err
	}, func(error) {})
	l.run(2 * stepTime)
}

func (l *loser) recover() {
	l.wakeUp(l.desktop)
	l.run(shiftTime)
	p := l.desktop.proc
	if p == nil || l.failure != nil {
		return
	}
	p.block(steadyFor, func(ctx context.Context) error {
		_, err := p.replica.TakeLeft(ctx, l.laptop.id(), time.Time{})
		return err
	}, func(err error) { l.note(p.device, "recover", err) })
	l.run(shiftTime)
	for _, s := range l.ledger.saves {
		if s.by != l.laptop || s.deposit == nil || s.text == nil || l.wasReplaced(s) || l.desktop.proc != p {
			continue
		}
		l.counts["check of a lost laptop's "+s.what]++
		if !slices.ContainsFunc(p.files(), func(e folder.Entry) bool { return l.ledger.textOf(e) == s.text && !p.lacks(e.Content) }) {
			l.fail(Durable, "%v was called deposited, and is lost with its author", s)
		}
	}
}

// wasReplaced reports whether a save's text has been saved over, or deleted by one who had seen that save.
func (l *loser) wasReplaced(s *save) bool {
	return slices.ContainsFunc(s.text.removals, func(r removal) bool { return r.by.text != nil || r.by.knew.Includes(s.versions) })
}
