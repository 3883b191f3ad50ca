package admin

// The undo of a standby's eviction, for someone who has no device left on which to make another.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/keepers"
	"lockbox/internal/rules/share"
	"lockbox/internal/rules/standby"
	"lockbox/internal/shell/hub/dossier"
	"lockbox/internal/shell/hub/wire"
)

// Revivals has the users whose standby is Back, and those whose standby is Doubted: it waits for an admin to vouch for it.
type Revivals struct{ Back, Doubted []string }

var errDoubtedStandby = errors.New("it may be a thief's")

// ReviveStandbys brings a standby back in each circle that has lost its last one along with its devices, as standby.ToRevive
// chooses, with the admin's word for those of some users. It needs the root key, and passes over whoever has another circle.
func (lk *Locking) ReviveStandbys(ctx context.Context, vouched ...string) (users Revivals, err error) {
	r, err := lk.newRestorer(ctx)
	if err != nil || !lk.self.register.Rescuing().AllowsRescue() {
		return users, err
	}
	c, err := lk.logs.takeCensus(ctx)
	if err != nil {
		return users, err
	}
	settled := c.usersWithACircle()
	stranded := func(one *counted) bool {
		return !settled[dossier.Fold(one.User)] && slices.ContainsFunc(one.Devices, func(d dossier.Listed) bool { return d.Name == circle.StandbyName })
	}
	if err := c.fetch(ctx, lk.logs, stranded); err != nil {
		return users, err
	}
	for id, one := range c.circles {
		if !stranded(one) || lk.logs.isClosed(id) {
			continue
		}
		named := slices.ContainsFunc(vouched, func(user string) bool { return dossier.Fold(user) == dossier.Fold(one.User) })
		revived, failure := lk.revive(ctx, r, lk.logs.dossier(id).Log, named)
		if errors.Is(failure, errDoubtedStandby) {
			users.Doubted = append(users.Doubted, one.User)
		} else if failure != nil {
			err = errors.Join(err, fmt.Errorf("the standby of %q has not been brought back: %w", one.User, failure))
		} else if revived {
			users.Back = append(users.Back, one.User)
		}
	}
	slices.Sort(users.Back)
	slices.Sort(users.Doubted)
	return users, err
}

func (lk *Locking) revive(ctx context.Context, r *restorer, log *circle.Log, vouched bool) (bool, error) {
	var held wire.Standbys
	var unready error
	for _, keeper := range keepers.Of(r.list, log.ID()) {
		if hub := r.hubs[keeper.Key]; hub == nil { // It may run 0.4.0, and would then take no later record of the circle.
			unready = fmt.Errorf("start the hub %s, or remove it, and run this again", keeper.Addr)
		} else if hub.Before6() {
			unready = fmt.Errorf("upgrade the hub %s, and run this again", keeper.Addr)
		} else {
			told, err := wire.Call[wire.Standbys](ctx, hub, &wire.ListStandbys{Circles: []circle.ID{log.ID()}, Tickets: true})
			if err != nil {
				return false, err
			}
			held.Include(told)
		}
	}
	kept := func(id circle.DeviceID) bool { return held.Of(share.HomeOf(log.ID(), id)).Ticket != nil }
	id, ok := standby.ToRevive(log, vouched, kept)
	// The eviction may have been meant to stop an approved machine, whose approval would hold again, and which may have kept the keys.
	used := slices.ContainsFunc(held.Held, func(s wire.Standby) bool { return s.Ticket != nil && len(s.Rescues) > 0 })
	if _, possible := standby.ToRevive(log, true, kept); !possible {
		return false, nil
	} else if !ok || used && !vouched {
		return false, errDoubtedStandby
	} else if unready != nil {
		return false, unready
	}
	draft, err := log.Revive(id, lk.self.cert)
	if err != nil {
		return false, err
	}
	draft.Stamp(time.Now())
	if log, err = log.Add(draft, lk.self.key); err != nil {
		return false, err
	}
	u := dossier.Update{Circle: log.ID(), Records: log.Since(nil)}
	replies, failures := lk.pool.deliver(ctx, log.ID(), func(ctx context.Context, _ string, hub *wire.Caller) (*wire.Done, error) {
		return wire.Call[wire.Done](ctx, hub, &wire.Submit{Updates: []dossier.Update{u}})
	}, func(addr string) bool { return lk.lists.accepts(log.ID(), addr) })
	if len(replies) == 0 {
		return false, cmp.Or(errors.Join(failures...), ErrNoHub)
	}
	// Emptied hubs take it from the rescued machine only until this key is replaced.
	return true, lk.self.ledger.add(log, draft.ID())
}

// usersWithACircle returns the folded names of those who have a member or a live standby.
func (c *census) usersWithACircle() map[string]bool {
	users := map[string]bool{}
	for _, one := range c.circles {
		if one.has(circle.Member) || one.has(circle.Standby) {
			users[dossier.Fold(one.User)] = true
		}
	}
	return users
}

func (one *counted) has(state circle.State) bool {
	return slices.ContainsFunc(one.Devices, func(d dossier.Listed) bool { return d.State == state })
}

// isClosed reports whether an offboarding has ended a circle whose log has been fetched.
func (lib *library) isClosed(id circle.ID) bool {
	log := lib.dossier(id).Log
	if log.Enrolment() == nil {
		return false
	}
	order, _ := lib.self.register.Order(log)
	return order != nil
}
