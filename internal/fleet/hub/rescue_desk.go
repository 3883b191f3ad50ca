package hub

// The helpdesk's part in a rescue. Requests are only in memory, and approvals are kept with the pieces that they are for.

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"lockbox/internal/fleet/hub/vault"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/event"
	"lockbox/internal/rules/org"
	"lockbox/internal/rules/share"
	"lockbox/internal/shell/hub/wire"
)

// maxSuits is for one circle.
const maxSuits = 8

var errNotWaiting = wire.Refuse(wire.Unreachable, "that machine is no longer waiting, so its code has expired: have the user run `lockbox rescue` again")

// suits has the requests that are held. The zero value is ready, and it is safe for concurrent use.
type suits struct {
	mu      sync.Mutex
	circles map[circle.ID][]*suit
}

// add reports whether there is room. It hangs up on the same machine's earlier request.
func (all *suits) add(su *suit) bool {
	if old := all.find(su.machine); old != nil {
		old.conn.Close()
		all.remove(old)
	}
	all.mu.Lock()
	defer all.mu.Unlock()
	id := su.machine.Circle
	if len(all.circles[id]) >= maxSuits {
		return false
	} else if all.circles == nil {
		all.circles = map[circle.ID][]*suit{}
	}
	all.circles[id] = append(all.circles[id], su)
	return true
}

func (all *suits) remove(su *suit) {
	all.mu.Lock()
	defer all.mu.Unlock()
	id := su.machine.Circle
	all.circles[id] = slices.DeleteFunc(all.circles[id], func(other *suit) bool { return other == su })
	if len(all.circles[id]) == 0 {
		delete(all.circles, id)
	}
}

func (all *suits) of(id circle.ID) []*suit {
	all.mu.Lock()
	defer all.mu.Unlock()
	return slices.Clone(all.circles[id])
}

func (all *suits) find(machine share.Home) *suit {
	for _, su := range all.of(machine.Circle) {
		if su.machine == machine {
			return su
		}
	}
	return nil
}

func (d *desk) listRescues(m *wire.ListRescues) *wire.Rescues {
	answer := &wire.Rescues{}
	for _, r := range d.store.users.circlesOf(m.User) {
		for _, su := range d.shares.suits.of(r.id) {
			answer.Waiting = append(answer.Waiting, wire.WaitingMachine{Machine: su.machine, Name: su.name, Since: su.since})
		}
	}
	return answer
}

// approveRescue takes an approval for a machine that waits, and that it would let in.
func (d *desk) approveRescue(ctx context.Context, m *wire.ApproveRescue) error {
	a, _, err := share.OpenApproval(m.Approval)
	if err != nil {
		return err
	}
	r := d.store.open(a.Machine.Circle)
	defer d.store.release(r)
	d.peers.consult(ctx, r) // The release asks again, and needs to be sure.
	su := d.shares.suits.find(a.Machine)
	if su == nil {
		return errNotWaiting
	} else if refusal := d.shares.bars(r.dossier().Log, su); refusal != nil {
		return refusal
	} else if err := d.shares.takeApproval(ctx, r, su, m.Approval); err != nil {
		return err
	}
	select {
	case su.approved <- m.Approval:
	default: // It has one.
	}
	return nil
}

// checkApproval returns the signer of an approval that holds now for a machine.
func (s *shares) checkApproval(signed share.Signed[share.Approval], machine share.Home) (*org.Cert, error) {
	a, by, err := share.OpenApproval(signed)
	switch {
	case err != nil:
		return nil, err
	case a.Machine != machine:
		return nil, errors.New("the approval is for another machine")
	case !s.register.IsAdmin(by):
		return nil, fmt.Errorf("%q, who signed the approval, has been revoked, or is no admin here", by.Name)
	}
	return by, errors.Join(s.register.CheckRole(by, org.Helpdesk, time.Now()), a.Check(time.Now()))
}

// takeApproval checks one that is new here, counts it against its signer's limit, and makes it durable.
func (s *shares) takeApproval(ctx context.Context, r *room, su *suit, signed share.Signed[share.Approval]) error {
	if !s.peers.awaitInformed(ctx) {
		return errUninformed
	}
	by, err := s.checkApproval(signed, su.machine)
	if err != nil {
		return err
	}
	// Two admins' wish to evict the machine must not pass for one to rescue it.
	if err := s.desk.charge(ctx, by, []wire.Removal{sha256.Sum256(append([]byte("rescue"), su.machine.Device[:]...))}); err != nil {
		return err
	}
	rescue := share.Rescue{Approval: signed, Name: su.name}
	for _, home := range standbysOf(r.dossier().Log, su.owner) {
		err = errors.Join(err, s.update(home, func(e *vault.Entry, _ bool) bool { return e.Standby != nil && e.Standby.Note(rescue) }))
	}
	if err = errors.Join(err, s.recordRescue(r, rescue, by)); err != nil {
		return s.failed(err)
	}
	return nil
}

// approvalOf returns one that holds for a machine: this hub's own, or else the one that it has brought from another.
// Without any, it reports whether one has lapsed.
func (s *shares) approvalOf(ctx context.Context, r *room, su *suit, brought share.Signed[share.Approval]) (_ share.Signed[share.Approval], lapsed bool, _ *wire.Refusal) {
	holds := func(signed share.Signed[share.Approval]) bool {
		_, err := s.checkApproval(signed, su.machine)
		lapsed = lapsed || errors.Is(err, share.ErrLapsed)
		return err == nil
	}
	for _, home := range standbysOf(r.dossier().Log, su.owner) {
		e, _ := s.get(home) // The release reports a failing disk.
		if e == nil || e.Standby == nil {
			continue
		}
		for _, rescue := range e.Standby.RescuesOf(su.machine.Device) {
			if holds(rescue.Approval) {
				return rescue.Approval, false, nil
			}
		}
	}
	if !holds(brought) {
		return nil, lapsed, nil
	} else if err := s.takeApproval(ctx, r, su, brought); err != nil {
		return nil, false, wire.Refuse(wire.Refilling, err.Error())
	}
	return brought, false, nil
}

// recordRescue returns once an approval or a release is in the record of events. It has the members here told.
func (s *shares) recordRescue(r *room, rescue share.Rescue, by *org.Cert) error {
	e := event.OfRescue(r.dossier().Log, rescue, by)
	s.log.Info("a step of a rescue", "action", e.Action, "admin", by.Name, "user", e.User, "circle", r.id.String(), "device", fmt.Sprintf("%x", e.Key))
	s.events.add(e)
	s.retell(r)
	return s.events.sync()
}
