package directory

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"lockbox/internal/fleet/admin"
)

// Every hub keeps each notice for ever. So once changes come faster than
// this, they wait for each other, and share their notices.
const (
	calmBurst    = 100
	calmEvery    = 250 * time.Millisecond
	deliverEvery = time.Second
)

// ErrUnheard means that a change is saved, and will be passed on when the hubs take it.
var ErrUnheard = errors.New("the change is saved and will be passed on, but the hubs have not confirmed it")

type courier struct {
	calm    *rate.Limiter
	turn    chan struct{} // full during a delivery
	level   atomic.Bool   // the hubs have been heard since the start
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

// catchUp returns nil once the register has what it may have lost with the home.
func (d *Directory) catchUp(ctx context.Context) error {
	if d.courier.level.Load() {
		return nil
	} else if err := d.staff.Rule(ctx); err != nil {
		return err
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.courier.level.Load() {
		return nil
	}
	err := d.reconcile()
	d.courier.level.Store(err == nil)
	return err
}

// deliver tells the hubs of every change that was saved before the call.
func (d *Directory) deliver(ctx context.Context) error {
	c := &d.courier
	before := c.begun.Load()
	c.turn <- struct{}{}
	defer func() { <-c.turn }()
	if c.begun.Load() != before { // One has begun and ended meanwhile.
		return c.outcome()
	} else if err := c.calm.Wait(ctx); err != nil {
		return err
	}
	c.begun.Add(1)
	d.mu.Lock()
	idle := len(d.unheard) == 0
	d.mu.Unlock()
	if idle {
		return nil
	}
	err := d.send(ctx)
	if err == nil {
		c.failure.Store(nil)
	} else if c.failure.Swap(&err) == nil && ctx.Err() == nil {
		d.Log.Warn("cannot pass on the directory's changes yet", "error", err)
	}
	return c.outcome()
}

func (d *Directory) send(ctx context.Context) error {
	if err := d.catchUp(ctx); err != nil {
		return err
	}
	sent, rulings := d.rulings()
	if err := d.staff.Rule(ctx, rulings...); err != nil {
		return err
	}
	return d.noteConfirmed(sent)
}

func (d *Directory) rulings() (sent []*record, rulings []admin.Ruling) {
	d.mu.Lock()
	defer d.mu.Unlock()
	now, q := d.moment(), slices.Clone(d.queue)
	for _, place := range slices.Sorted(maps.Keys(d.unheard)) {
		r := d.people.records[place]
		sent = append(sent, r)
		for _, n := range r.Names {
			if n.Pending != 0 && r.Active {
				rulings = append(rulings, admin.Ruling{User: n.Name, Active: true})
			} else if n.Pending != 0 && n.Freed {
				rulings = append(rulings, admin.Ruling{User: n.Name, Suspend: true, Turn: n.For})
			} else if n.Pending != 0 {
				rulings = append(rulings, admin.Ruling{User: n.Name, Suspend: true, Turn: n.For, Due: now.date(d.book(&q, n.Name, now.ran+d.Grace))})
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
				n.Done, n.DoneBy = d.staff.IsOffboarded(n.Name), d.staff.Offboardings(n.Name)+1
				if !signed.Suspended() { // An admin has ended it already.
					continue
				}
				if !n.Freed && now.date(d.book(&d.queue, n.Name, n.Since+n.Grace))-signed.Due > leastSlip {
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
