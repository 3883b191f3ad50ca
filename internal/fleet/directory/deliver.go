package directory

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"lockbox/internal/fleet/admin"
)

// Every hub keeps each notice for ever. So once changes come faster than
// this, they are answered from the disk, and share their notices.
const (
	calmBurst    = 100
	calmEvery    = 10 * time.Second
	deliverEvery = time.Second
)

// ErrUnheard means that a change is saved, and will be passed on when the hubs take it.
var ErrUnheard = errors.New("the change is saved and will be passed on, but the hubs have not confirmed it")

type courier struct {
	calm    *rate.Limiter
	turn    sync.Mutex
	begun   atomic.Uint64
	failure atomic.Pointer[error] // of the last delivery
	late    atomic.Bool           // some dates that were just signed have proved too early
}

func (c *courier) outcome() error {
	if err := c.failure.Load(); err != nil {
		return fmt.Errorf("%w: %w", ErrUnheard, *err)
	}
	return nil
}

func (d *Directory) confirm(ctx context.Context) error {
	if !d.courier.calm.Allow() {
		return d.courier.outcome()
	}
	return d.deliver(context.WithoutCancel(ctx)) // Others may be waiting for the same delivery.
}

// deliver tells the hubs of every change that was saved before the call.
func (d *Directory) deliver(ctx context.Context) error {
	c := &d.courier
	before := c.begun.Load()
	c.turn.Lock()
	defer c.turn.Unlock()
	if !c.begun.CompareAndSwap(before, before+1) { // One has begun and ended meanwhile.
		return c.outcome()
	}
	sent, rulings := d.rulings()
	if len(sent) == 0 {
		return nil
	}
	err := d.staff.Rule(ctx, rulings...)
	if err == nil {
		err = d.noteConfirmed(sent)
	}
	if err == nil {
		c.failure.Store(nil)
	} else if c.failure.Swap(&err) == nil && ctx.Err() == nil {
		d.Log.Warn("cannot pass on the directory's changes yet", "error", err)
	}
	return c.outcome()
}

func (d *Directory) rulings() (sent []*record, rulings []admin.Ruling) {
	d.mu.Lock()
	defer d.mu.Unlock()
	now, q := d.moment(), slices.Clone(d.queue)
	for _, place := range slices.Sorted(maps.Keys(d.unheard)) {
		r := d.people.records[place]
		sent = append(sent, r)
		for _, n := range r.Names {
			if r.Active {
				rulings = append(rulings, admin.Ruling{User: n.Name})
			} else if n.Pending != 0 {
				rulings = append(rulings, admin.Ruling{User: n.Name, Suspend: true, Due: now.date(d.book(&q, n.Name, now.ran+d.Grace))})
			}
		}
	}
	return sent, rulings
}

// noteConfirmed starts the grace periods. They run from when the user could have noticed.
func (d *Directory) noteConfirmed(sent []*record) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	var changed []*record
	var heard []int
	now := d.moment()
	for _, was := range sent {
		r := d.people.records[was.place].clone()
		if d.people.records[was.place] == was {
			heard = append(heard, r.place)
		}
		for i := range r.Names {
			n := &r.Names[i]
			if then := was.name(n.Name); n.Pending == 0 || then == nil || then.Pending != n.Pending {
				continue
			}
			if n.Pending = 0; !r.Active {
				signed := d.staff.Standing(n.Name)
				n.Turn, n.Since, n.Grace = signed.Number, now.ran, d.Grace
				if now.date(d.book(&d.queue, n.Name, n.Since+n.Grace))-signed.Due > leastSlip {
					d.courier.late.Store(true)
				}
				d.Log.Info("the directory suspended a user", "user", n.Name, "unlocking_withheld", d.staff.SuspensionLocks())
			} else if d.staff.IsOffboarded(n.Name) {
				d.Log.Warn("the directory reinstated a user who has been offboarded, and must enrol again", "user", n.Name)
			} else {
				d.Log.Info("the directory reinstated a user", "user", n.Name)
			}
		}
		if !slices.Equal(r.Names, d.people.records[r.place].Names) {
			changed = append(changed, r)
		}
	}
	if err := d.people.save(changed...); err != nil {
		return err
	}
	for _, place := range heard {
		delete(d.unheard, place)
	}
	return nil
}
