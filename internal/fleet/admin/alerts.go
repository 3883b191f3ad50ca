package admin

import (
	"cmp"
	"context"
	"errors"
	"time"

	"golang.org/x/sync/errgroup"

	"lockbox/internal/rules/keepers"
	"lockbox/internal/shell/hub/dossier"
	"lockbox/internal/shell/hub/wire"
)

// Alerts counts, over the whole fleet, what an admin should look into.
type Alerts struct {
	Devices, Online int
	OpenEvictions   int
	Unsynced        int       // members that have the only copy of a file
	Unsealed        int       // members that an eviction is not known to seal
	Hubs, Absent    int       // those listed, and those that are not in the counts
	Forgotten       time.Time // when the hubs lost their records, if circles may still be missing
}

// Alerts counts each circle once, as far as the hubs that answer know it.
func (fl *Fleet) Alerts(ctx context.Context) (*Alerts, error) {
	a := &Alerts{}
	var h *headcount
	var partial *Partial
	var silent int
	var parts errgroup.Group
	parts.Go(func() (err error) {
		h, err = fl.logs.takeHeadcount(ctx, []dossier.Sieve{{Unsynced: true}}, []uint32{0})
		if err == nil {
			a.Unsealed, silent, err = fl.countUnsealed(ctx, h.partial)
		}
		return err
	})
	parts.Go(func() error {
		verified, rest, err := fl.evictor.newestOpen(ctx, "", 0)
		a.OpenEvictions = len(verified) + rest
		partial, err = SplitPartial(err)
		return err
	})
	if err := parts.Wait(); err != nil {
		return nil, err
	}
	for _, part := range h.parts {
		a.Devices, a.Online, a.Unsynced = a.Devices+part.Members, a.Online+part.Online, a.Unsynced+part.Sifted[0].Members
	}
	if lost := fl.logs.addUnheard(ctx, h.partial, func() []*wire.Counts { return h.parts }); lost != nil {
		a.Forgotten = lost.Forgotten
	}
	a.Hubs, a.Absent = len(fl.lists.Hubs().Hubs), max(silent, len(cmp.Or(partial, &Partial{}).Absent))
	return a, nil
}

// countUnsealed asks again about the homes that only some of their keepers doubt, since those may have missed a renewal.
func (fl *Fleet) countUnsealed(ctx context.Context, partial *Partial) (unsealed, silent int, err error) {
	list, question := fl.lists.Hubs(), &wire.ListUnsealed{}
	homes, answered, err := fl.askUnsealed(ctx, partial, question)
	for home, t := range homes {
		if t.keepers < min(answered, keepers.Count) {
			question.Also = append(question.Also, home[:]...)
		}
	}
	if question.Also != nil {
		homes, answered, err = fl.askUnsealed(ctx, partial, question)
	}
	silent = len(list.Hubs) - answered
	for _, t := range homes {
		if t.sealing(list, silent, 0, false).Seal != Sealed {
			unsealed++
		}
	}
	return unsealed, silent, err
}

// A doubtedSeal also counts the keepers that have named its home.
type doubtedSeal struct {
	sealTally
	keepers int
}

func (fl *Fleet) askUnsealed(ctx context.Context, partial *Partial, question *wire.ListUnsealed) (homes map[wire.HomePrint]doubtedSeal, answered int, err error) {
	replies, failures := round(ctx, fl.pool.present(partial), everyHub, fullQuorum, func(ctx context.Context, hub *wire.Caller) (*wire.Unsealed, error) {
		return wire.Call[wire.Unsealed](ctx, hub, question)
	})
	if len(replies) == 0 {
		return nil, 0, errors.Join(ErrNoHub, cmp.Or(failures...))
	}
	homes = map[wire.HomePrint]doubtedSeal{}
	for _, r := range replies {
		for home, seal := range r.value.Homes.All {
			t := homes[home]
			t.add(wire.HomeSeal{Seal: seal}, true)
			t.keepers++
			homes[home] = t
		}
	}
	return homes, len(replies), nil
}
