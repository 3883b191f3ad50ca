package replica

import (
	"cmp"
	"slices"

	"lockbox/internal/rules/causal"
)

// A lone device's changes settle as soon as they are durable. If it has been put back from a backup, they are
// pending on members that it does not know of. So its later changes follow the latest of them all the same.

// maxAlone bounds those, since each start reads them. One header can follow them all.
const maxAlone = maxFollows / 2

// latest has the last maxAlone dots that were added.
type latest struct {
	dots  causal.Set
	queue []causal.Dot
}

func (l *latest) add(d causal.Dot) {
	l.dots.Add(d)
	if l.queue = append(l.queue, d); len(l.queue) > maxAlone {
		l.dots.Remove(pop(&l.queue))
	}
}

// seemsAlone reports whether the device has marks that members may never hear.
func (a *author) seemsAlone() bool {
	lone := &a.r.catchUp.Lone
	return !a.r.cfg.Offline && (lone.Alone || len(lone.Withheld) > 0)
}

// unsettled returns the changes that may have yet to settle on some member.
func (a *author) unsettled() causal.Set {
	pending := a.r.archive.firm.Pending()
	if a.seemsAlone() {
		return pending.Union(a.lone.dots)
	}
	return pending
}

// lastAlone returns the latest changes that earlier runs have made alone.
func (a *author) lastAlone() (dots causal.Set) {
	r := a.r
	if !a.seemsAlone() {
		return nil
	}
	orders := map[causal.Span]uint64{}
	spans := slices.Collect(r.catchUp.Lone.Marks(r.holdings()).Spans())
	for _, s := range spans {
		if v := r.archive.tree.Get(causal.Dot{Chain: s.Chain, Seq: s.To}); v != nil {
			orders[s] = v.Order
		}
	}
	slices.SortStableFunc(spans, func(x, y causal.Span) int { return cmp.Compare(orders[y], orders[x]) })
	for i := 0; i < len(spans) && dots.Len() < maxAlone; i++ {
		s, room := spans[i], uint32(maxAlone-dots.Len())
		s.From = s.To - min(room-1, s.To-s.From)
		dots.AddAll(s.Set())
	}
	return dots
}
