package admin

// A hub is given up as stopped only if neither this admin nor another hub is in touch with it. One that runs
// is waited for, however far or busy it is, and is removed only on its word that it has no last copy.

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"

	"lockbox/internal/shell/hub/wire"
)

// A removal has the addresses that a change takes off the list, and those of the hubs that the admin says are gone for good.
type removal struct{ leaving, without []string }

// guards reports whether a hub is to leave, and must lose nothing by that.
func (r removal) guards(addr string) bool {
	return slices.Contains(r.leaving, addr) && !slices.Contains(r.without, addr)
}

// standings asks the running hubs how they stand before a change. It fails if one that is to leave may be running, and has not said.
func (p *hubPool) standings(ctx context.Context, r removal) ([]reply[standing], error) {
	leaving := p.linksWhere(r.guards)
	_, undrained := patiently(ctx, leaving, drain(true))
	reached, _ := each(ctx, p, everyHub, p.lists.askStanding)
	if len(r.leaving) == 0 {
		return reached, nil
	}
	reached = slices.DeleteFunc(reached, func(s reply[standing]) bool { return slices.Contains(r.leaving, s.addr) && !r.guards(s.addr) })
	unheard := func(addr string) bool {
		return !slices.ContainsFunc(reached, func(s reply[standing]) bool { return s.addr == addr })
	}
	late, failures := patiently(ctx, p.linksWhere(func(addr string) bool { return unheard(addr) && !slices.Contains(r.without, addr) }), p.lists.askStanding)
	reached = append(reached, late...)

	var err error
	for _, l := range p.linksWhere(r.guards) {
		addr := l.hub.Addr
		if unheard(addr) {
			err = errors.Join(err, mayRun(l, failures[addr], reached))
		} else if undrained[addr] != nil || !slices.Contains(leaving, l) {
			err = errors.Join(err, fmt.Errorf("%s still takes deposits, and so %w: try again or, to give that up, stop it first", addr, errPassing))
		}
	}
	err = errors.Join(err, p.checkGivenUp(r, reached))
	if err == nil {
		err = p.checkHeirs(ctx, r, reached) // First, since what an heir finds missing is then owed to it.
	}
	if err != nil {
		return nil, err
	}
	return reached, p.askLastCopies(ctx, r, reached)
}

// mayRun fails unless all that is known of a hub which has not answered says that it has stopped.
func mayRun(l *hubLink, failure error, others []reply[standing]) error {
	addr := l.hub.Addr
	if wire.Refused(failure, wire.Full) {
		return fmt.Errorf("the disk of %s does not answer, and it may have circles that the other hubs lack: mend it or, to give those up, stop it first", addr)
	} else if l.up() {
		return fmt.Errorf("%s runs, and has not said whether it %w: try again or, to give that up, stop it first (%w)", addr, errPassing, failure)
	}
	for _, other := range others {
		if slices.Contains(other.value.memory.Hears, l.hub.Key) {
			return fmt.Errorf("%s answers %s, and does not answer here, so it may have a last copy: %w or, to give that up, stop it or give --without %[1]s", addr, other.addr, errAway)
		}
	}
	return nil
}

// checkGivenUp fails if a hub that must lose nothing hears one that is given up in the same change. That is not drained, so its copies would count.
func (p *hubPool) checkGivenUp(r removal, running []reply[standing]) error {
	for _, l := range p.linksWhere(func(addr string) bool { return slices.Contains(r.leaving, addr) && !r.guards(addr) }) {
		for _, s := range running {
			if r.guards(s.addr) && slices.Contains(s.value.memory.Hears, l.hub.Key) {
				return fmt.Errorf("%s still answers %s, which may count on it for a last copy: remove it by itself first, or stop it", l.hub.Addr, s.addr)
			}
		}
	}
	return nil
}

// checkHeirs fails if a running hub is to leave its deposits to one that cannot show that it has them.
func (p *hubPool) checkHeirs(ctx context.Context, r removal, running []reply[standing]) (err error) {
	if !slices.ContainsFunc(running, func(s reply[standing]) bool { return r.guards(s.addr) }) {
		return nil
	}
	failures, unchecked := map[string]string{}, map[string]bool{}
	for _, s := range running {
		if slices.Contains(r.leaving, s.addr) || slices.Contains(r.without, s.addr) {
			continue
		} else if failure := s.value.memory.StoreFailure; failure != "" {
			failures[s.addr] = failure
		} else {
			unchecked[s.addr] = true
		}
	}
	_, refusals := patiently(ctx, p.linksWhere(func(addr string) bool { return unchecked[addr] }), checkStore)
	for addr, refusal := range refusals {
		failures[addr] = refusal.Error()
	}
	for _, addr := range slices.Sorted(maps.Keys(failures)) {
		err = errors.Join(err, fmt.Errorf("the depot of %s fails (%s), so its copies may be lost: mend that, remove that hub first, or give --without %[1]s", addr, failures[addr]))
	}
	return err
}

func checkStore(ctx context.Context, hub *wire.Caller) (*wire.Done, error) {
	if hub.Before6() {
		return &wire.Done{}, nil
	}
	return wire.Call[wire.Done](ctx, hub, &wire.CheckStore{})
}

// askLastCopies has each running hub that is to leave find out, at this moment, who else has its logs and parcels.
func (p *hubPool) askLastCopies(ctx context.Context, r removal, running []reply[standing]) error {
	ctx, cancel := context.WithTimeout(ctx, settleWait)
	defer cancel()
	for _, s := range running {
		if !r.guards(s.addr) {
			continue
		}
		switch holders, err := wire.Call[wire.Holders](ctx, s.caller, &wire.Handover{}); {
		case err == nil:
			s.value.holders = holders.Groups
		case !wire.Refused(err, wire.Denied): // As it is by a hub of 0.3.0.
			return fmt.Errorf("%s did not say whether the other hubs have its circles: %w", s.addr, err)
		}
		left, err := wire.Call[wire.Left](ctx, s.caller, &wire.ListLeft{})
		if err != nil {
			return fmt.Errorf("%s did not say whether the other hubs have its deposits: %w", s.addr, err)
		}
		s.value.lastCopies = left.LastCopies
	}
	return nil
}

// drain has a hub take no deposits, or take them again. One that ended between a hub's standing and the new list would be only there.
func drain(on bool) func(context.Context, *wire.Caller) (*wire.Done, error) {
	return func(ctx context.Context, hub *wire.Caller) (*wire.Done, error) {
		if hub.Before5() {
			return &wire.Done{}, nil
		}
		return wire.Call[wire.Done](ctx, hub, &wire.Drain{On: on})
	}
}

// undrain follows a removal that has been refused. A hub that misses it takes deposits again by itself.
func (p *hubPool) undrain(ctx context.Context, r removal) {
	ctx, cancel := context.WithTimeout(ctx, wire.Silence)
	defer cancel()
	patiently(ctx, p.linksWhere(r.guards), drain(false))
}

func (p *hubPool) linksWhere(wanted func(addr string) bool) []*hubLink {
	return slices.DeleteFunc(slices.Clone(p.connect()), func(l *hubLink) bool { return !wanted(l.hub.Addr) })
}

// patiently is a round in which no hub is hurried by the others' answers. It returns the failures by address.
func patiently[T any](ctx context.Context, links []*hubLink, exchange func(context.Context, *wire.Caller) (*T, error)) (replies []reply[T], failures map[string]error) {
	ctx, cancel := context.WithTimeout(ctx, settleWait)
	defer cancel()
	results := make([]reply[T], len(links))
	var calls sync.WaitGroup
	for i, l := range links {
		calls.Go(func() {
			results[i] = call(ctx, l, func(ctx context.Context, hub *wire.Caller) (value *T, err error) {
				err = whileWell(ctx, l, hub, func(ctx context.Context) error {
					value, err = exchange(ctx, hub)
					return err
				})
				return value, err
			})
		})
	}
	calls.Wait()
	failures = map[string]error{}
	for _, r := range results {
		if r.err != nil {
			failures[r.addr] = r.err
		} else {
			replies = append(replies, r)
		}
	}
	return replies, failures
}
