package admin

import (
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
			!slices.ContainsFunc(d.running, func(r reply[standing]) bool { return r.value.memory.Met[h.Key] != 0 })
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
