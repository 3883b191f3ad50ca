package admin

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"lockbox/internal/rules/org"
	"lockbox/internal/rules/share"
	"lockbox/internal/shell/hub/wire"
)

// awayWait is how long a change waits for a hub that it needs, which may only be starting or busy.
const awayWait = 2 * wire.Silence

var errAway = errors.New("start or connect it first")

// A HubChange removes and adds hubs in one new list. An address in both gets a new key.
type HubChange struct {
	Remove, Add []string
	// Site is that of the new hubs. Without one, those that replace one hub take its site.
	Site string
	// Without names hubs that are gone for good, and so do not hold the change up.
	Without []string
}

// leaving returns the addresses that the change takes off the list.
func (c HubChange) leaving() []string {
	return slices.DeleteFunc(slices.Clone(c.Remove), func(addr string) bool { return slices.Contains(c.Add, addr) })
}

// askHolders has each running hub that is to leave find out, at this moment, who else has its circles.
func askHolders(ctx context.Context, running []reply[standing], leaving []string) error {
	ctx, cancel := context.WithTimeout(ctx, settleWait)
	defer cancel()
	for _, r := range running {
		if !slices.Contains(leaving, r.addr) {
			continue
		}
		switch holders, err := wire.Call[wire.Holders](ctx, r.caller, &wire.Handover{}); {
		case err == nil:
			r.value.holders = holders.Groups
		case !wire.Refused(err, wire.Denied): // As it is by a hub of 0.3.0.
			return fmt.Errorf("%s did not say whether the other hubs have its circles: %w", r.addr, err)
		}
	}
	return nil
}

func (p *hubPool) linksTo(addrs []string) []*hubLink {
	return slices.DeleteFunc(slices.Clone(p.connect()), func(l *hubLink) bool { return !slices.Contains(addrs, l.hub.Addr) })
}

// drain has the hubs that are to leave take no deposits, or take them again. One that ended between a hub's
// standing and the new list would be only there. It returns those that have answered.
func (p *hubPool) drain(ctx context.Context, leaving []string, on bool) []reply[wire.Done] {
	if len(leaving) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, lateWait)
	defer cancel()
	links := p.linksTo(leaving)
	done, _ := round(ctx, links, everyHub, len(links), func(ctx context.Context, hub *wire.Caller) (*wire.Done, error) {
		if hub.Before5() {
			return &wire.Done{}, nil
		}
		return wire.Call[wire.Done](ctx, hub, &wire.Drain{On: on})
	})
	return done
}

// undrained fails if a running hub that is to leave may still take deposits.
func undrained(running []reply[standing], leaving []string, drained []reply[wire.Done]) error {
	for _, r := range running {
		if slices.Contains(leaving, r.addr) && !slices.ContainsFunc(drained, func(d reply[wire.Done]) bool { return d.addr == r.addr }) {
			return fmt.Errorf("%s still takes deposits, and so %w: try again or, to give that up, stop it first", r.addr, errPassing)
		}
	}
	return nil
}

// refuseHung fails if a hub that is to leave says that its disk hangs. It has no standing, and would pass for stopped.
func (p *hubPool) refuseHung(ctx context.Context, leaving []string) error {
	ctx, cancel := context.WithTimeout(ctx, lateWait)
	defer cancel()
	links := p.linksTo(leaving)
	hung, _ := round(ctx, links, everyHub, len(links), func(ctx context.Context, hub *wire.Caller) (*wire.Done, error) {
		if _, err := wire.Call[wire.Health](ctx, hub, &wire.Probe{}); !wire.Refused(err, wire.Full) {
			return nil, errors.New("it tells of no hang")
		}
		return &wire.Done{}, nil
	})
	if len(hung) > 0 {
		return fmt.Errorf("the disk of %s does not answer, and it may have circles that the other hubs lack: mend it or, to give those up, stop it first", hung[0].addr)
	}
	return nil
}

// strands reports whether a hub has a circle that no hub of the next list has.
func (s *standing) strands(last, next *org.HubList) bool {
	return slices.ContainsFunc(s.holders, func(group []org.Key) bool {
		return !slices.ContainsFunc(last.Hubs, func(h org.Hub) bool {
			_, err := findHub(next, h.Addr)
			return err == nil && slices.Contains(group, h.Key)
		})
	})
}

// keepsShares refuses new hubs if, with some listed hub away, they would leave an unlock share whole, or out of reach.
// A removal is never refused here, so a hub that is gone can always be given up.
func keepsShares(d *draft, changes []*org.Notice, without []string) (err error) {
	runs := func(h org.Hub) bool {
		return slices.ContainsFunc(d.running, func(r reply[standing]) bool { return r.addr == h.Addr })
	}
	unstarted := func(h org.Hub) bool {
		return slices.ContainsFunc(changes, func(n *org.Notice) bool { return slices.ContainsFunc(n.Added, h.Is) }) &&
			!slices.ContainsFunc(d.running, func(r reply[standing]) bool { return r.value.met[h.Key] != 0 })
	}
	erases := slices.ContainsFunc(d.last.Hubs, func(h org.Hub) bool { return !d.IsHub(h.Key) && runs(h) })
	for _, h := range d.last.Hubs {
		var harm string
		switch {
		case len(d.change.Added) == 0 || runs(h) || !d.IsHub(h.Key) || slices.Contains(without, h.Addr):
			continue
		case len(d.running) > 0 && unstarted(h):
			harm = "seems never to have started, and with a second new hub that is not running some devices could not unlock"
		case share.Unsplit(d.last) && !share.Unsplit(&d.HubList):
			harm = "does not answer, and would go on holding whole unlock shares, with which it alone could open an evicted device"
		case erases:
			harm = "does not answer, and the hub that is replaced erases its pieces of unlock shares, which may leave too few"
		default:
			continue
		}
		err = errors.Join(err, fmt.Errorf("%s %s: %w or, if it is gone for good, give --without %[1]s", h.Addr, harm, errAway))
	}
	return err
}
