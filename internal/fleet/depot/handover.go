package depot

import (
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"lockbox/internal/rules/org"
)

const handoversAtOnce = 64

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

// LastCopies counts the circles whose parcels no other keeper is known to follow.
func (d *Depot) LastCopies() (circles int) {
	p := &d.passer
	for _, a := range d.accounts() {
		others, _ := d.hub.Keepers(a.id)
		p.mu.Lock()
		if a.laden.Load() && !slices.ContainsFunc(others, func(hub org.Key) bool { _, ok := p.passed[a][hub]; return ok }) {
			circles++
		}
		p.mu.Unlock()
	}
	return circles
}
