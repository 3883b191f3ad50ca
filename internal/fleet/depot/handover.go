package depot

import (
	"context"
	"maps"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"lockbox/internal/base/pace"
	"lockbox/internal/rules/org"
)

const (
	handoversAtOnce = 64
	// passingWait allows for an urgent visit to a distant keeper.
	passingWait = 1500 * time.Millisecond
)

// handOver forgets the circles that the hub no longer keeps, once all their keepers have
// what it holds. Until then it asks for their records, since it is sent none.
func (d *Depot) handOver(ctx context.Context) error {
	var circles errgroup.Group
	circles.SetLimit(handoversAtOnce)
	for _, a := range d.accounts() {
		if others, keeps := d.hub.Keepers(a.id); !keeps && !a.empty.Load() {
			circles.Go(func() error {
				if d.hub.Consult(ctx, a.id); d.options.Off {
					return nil
				}
				return a.forget(ctx, func(seq uint64) bool { return d.passer.hasPassed(a, others, seq) })
			})
		}
	}
	return circles.Wait()
}

func (p *passer) notePassed(a *account, to org.Key, seq uint64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.passed[a] == nil {
		p.passed[a] = map[org.Key]uint64{}
	}
	p.passed[a][to] = seq
}

// hasPassed reports whether all of some keepers have taken a circle's book as of seq.
// If not, it offers it again.
func (p *passer) hasPassed(a *account, keepers []org.Key, seq uint64) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	all := len(keepers) > 0
	for _, hub := range keepers {
		if taken, ok := p.passed[a][hub]; !ok || taken != seq {
			p.order(routeKey{hub: hub, bulk: true}, a, 0)
			all = false
		}
	}
	if all {
		delete(p.passed, a)
	}
	return all
}

// LastCopies counts the circles of which no other keeper is known to have all that is here now.
// It offers those again, and waits a moment, since a busy hub always has something on its way.
func (d *Depot) LastCopies() (circles int) {
	p, owed := &d.passer, map[*account]uint64{}
	for _, a := range d.accounts() {
		if seq := a.seq.Load(); a.laden.Load() && !p.anyHas(a, seq) {
			owed[a] = seq
			p.orderAll(routeKey{}, a, 0, nil)
		}
	}
	for end := time.Now().Add(passingWait); len(owed) > 0 && time.Now().Before(end) && pace.Sleep(p.ctx, passingWait/20); {
		maps.DeleteFunc(owed, p.anyHas)
	}
	return len(owed)
}

// anyHas reports whether another keeper has taken a circle's book as of seq, or later.
func (p *passer) anyHas(a *account, seq uint64) bool {
	others, _ := p.depot.hub.Keepers(a.id)
	p.mu.Lock()
	defer p.mu.Unlock()
	return slices.ContainsFunc(others, func(hub org.Key) bool { taken, ok := p.passed[a][hub]; return ok && taken >= seq })
}
