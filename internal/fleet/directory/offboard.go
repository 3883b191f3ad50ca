package directory

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"lockbox/internal/fleet/admin"
)

const (
	lookEvery   = 30 * time.Second
	reviseEvery = time.Hour
	// leaversInLook bounds the look-ups of people who have never enrolled, whom the cap does not count.
	leaversInLook = 1000
)

var errCapped = errors.New("this hour's offboardings are used up")

// look offboards those who are due, and keeps the published dates true.
func (d *Directory) look(ctx context.Context) {
	if d.courier.late.Swap(false) {
		d.reviseAt = 0
	}
	complaint := ""
	behind := d.catchUp(ctx)
	if err := errors.Join(d.judgeNames(ctx), d.publishNames(func() bool { return true }), d.carryOut(ctx, d.plan(), behind)); err != nil && ctx.Err() == nil {
		if complaint = err.Error(); complaint != d.complaint {
			d.Log.Warn("offboarding waits", "error", err)
		}
	}
	d.complaint = complaint
}

func (d *Directory) carryOut(ctx context.Context, p plan, behind error) error {
	hindrance := cmp.Or(d.staff.MayOffboard(1), behind)
	if hindrance == nil && len(p.waiting) > 0 {
		hindrance = d.staff.HearEnough(ctx)
	}
	shutOut := d.Admitted()
	d.mu.Lock()
	var err error
	room := d.PerHour - len(d.watch.Recent)
	if len(p.waiting)+len(d.watch.Recent) > 0 {
		err = d.watch.confirm(cmp.Or(hindrance, shutOut))
	} else {
		d.watch.sure = d.watch.Ran // Nobody's grace has been running.
	}
	d.mu.Unlock()
	err = cmp.Or(err, d.markDone(p.offboarded))
	if err != nil && hindrance == nil && shutOut != nil { // Reinstating needs no word from the directory.
		return errors.Join(err, d.reinstate(ctx, p.reinstated))
	} else if err != nil {
		return err
	}
	var due []leaver
	for _, l := range p.waiting {
		if l.ripe > p.ran || len(due) == leaversInLook {
			break
		} else if l.Due == 0 || l.Due > p.calendar.Unix() { // Nobody goes before the date that admins were shown.
			continue
		} else if !d.staff.IsEnrolled(l.Name) {
			due = append(due, l)
		} else if room--; room >= 0 {
			due = append(due, l)
		}
	}
	return errors.Join(d.reinstate(ctx, p.reinstated), d.offboard(ctx, due), d.correct(ctx, p, due))
}

func (d *Directory) reinstate(ctx context.Context, leavers []leaver) error {
	if len(leavers) == 0 {
		return nil
	}
	d.courier.turn <- struct{}{} // So that it undoes no later change.
	defer func() { <-d.courier.turn }()
	var rulings []admin.Ruling
	d.mu.Lock()
	for _, l := range leavers {
		if d.unchanged(l) {
			rulings = append(rulings, admin.Ruling{User: l.Name})
		}
	}
	d.mu.Unlock()
	return d.staff.Rule(ctx, rulings...)
}

// unchanged reports whether the directory has said nothing new of a leaver. It needs the lock.
func (d *Directory) unchanged(l leaver) bool {
	return slices.Contains(d.people.records[l.place].Names, l.entry)
}

func (d *Directory) correct(ctx context.Context, p plan, except []leaver) error {
	slips := p.ran >= d.reviseAt
	handled := map[string]bool{}
	for _, l := range except {
		handled[l.Name] = true
	}
	p.waiting = slices.DeleteFunc(p.waiting, func(l leaver) bool { return handled[l.Name] })
	if turns := p.corrections(slips); len(turns) > 0 {
		if err := d.staff.HearMost(ctx); err != nil {
			return err
		} else if err := d.staff.Reschedule(ctx, turns); err != nil {
			return err
		}
	}
	if slips {
		d.reviseAt = p.ran + reviseEvery
	}
	return nil
}

func (d *Directory) offboard(ctx context.Context, due []leaver) (failure error) {
	if len(due) == 0 {
		return nil
	} else if err := d.staff.HearMost(ctx); err != nil {
		return err
	}
	var done []leaver
	for _, l := range due {
		signing := false
		switch err := d.staff.OffboardSuspended(ctx, l.Turn, func() error { signing = true; return d.lastWord(l) }); {
		case err == nil:
			if done = append(done, l); signing {
				d.Log.Info("offboarded a user whose grace period is over", "user", l.Name)
			}
		case errors.Is(err, admin.ErrNoHub) || ctx.Err() != nil:
			return errors.Join(err, d.markDone(done))
		case !errors.Is(err, errCapped) && !errors.Is(err, admin.ErrReprieved):
			failure = cmp.Or(failure, err) // One user's trouble must not hold up the rest.
		}
	}
	return errors.Join(failure, d.markDone(done))
}

// lastWord checks that the directory has not changed its mind, and counts the offboarding before it is signed.
func (d *Directory) lastWord(l leaver) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	now := d.watch.read()
	if !d.unchanged(l) || d.spares(d.people.records[l.place], l.entry) {
		return admin.ErrReprieved
	} else if twin := d.people.activeTwin(d.people.records[l.place]); twin != nil {
		return fmt.Errorf("%s has the externalId of %s, who is active: run `lockbox admin reinstate` if they are one person, and `lockbox admin offboard` if not", l.Name, twin.UserName)
	} else if len(d.watch.Recent) >= d.PerHour {
		return errCapped
	}
	d.watch.Recent = append(d.watch.Recent, now)
	return d.watch.save()
}

// markDone keeps a suspension from costing its user a second offboarding, should an admin enrol them again.
func (d *Directory) markDone(leavers []leaver) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	changed := map[int]*record{}
	for _, l := range leavers {
		r := cmp.Or(changed[l.place], d.people.records[l.place].clone())
		if i := slices.Index(r.Names, l.entry); i >= 0 {
			r.Names[i].Done, changed[l.place] = true, r
		}
	}
	return d.people.save(slices.Collect(maps.Values(changed))...)
}
