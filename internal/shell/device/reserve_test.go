package device

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"lockbox/internal/base/must"
	"lockbox/internal/fleet/admin"
	"lockbox/internal/replica"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/org"
	"lockbox/internal/shell/link"
)

var errUnplugged = errors.New("unplugged")

// unplugging is a network that fails for good once so many writes have gone out. No answer to the last comes back.
type unplugging struct {
	link.Network
	left atomic.Int64
}

func (u *unplugging) Dial(ctx context.Context, addr string) (net.Conn, error) {
	c, err := u.Network.Dial(ctx, addr)
	if err != nil {
		return nil, err
	}
	return unpluggingConn{c, u}, nil
}

type unpluggingConn struct {
	net.Conn
	of *unplugging
}

func (c unpluggingConn) Write(b []byte) (int, error) {
	if c.of.left.Add(-1) < 0 {
		return 0, errors.Join(errUnplugged, c.Close())
	}
	return c.Conn.Write(b)
}

func (c unpluggingConn) Read(b []byte) (int, error) {
	n, err := c.Conn.Read(b)
	if c.of.left.Load() <= 0 {
		return 0, errUnplugged
	}
	return n, err
}

// unplugged returns a configuration with such a network, on which time flies once it has failed.
func unplugged(cfg Config, writes int) (_ Config, failed func() bool) {
	network, skipped := &unplugging{Network: cfg.Network}, new(atomic.Int64)
	network.left.Store(int64(writes))
	failed = func() bool { return network.left.Load() <= 0 }
	cfg.Network, cfg.Now = network, func() time.Time {
		if !failed() {
			return time.Now()
		}
		return time.Now().Add(time.Duration(skipped.Add(int64(depositPatience))))
	}
	return cfg, failed
}

func TestANetworkThatFailsInInitLeavesAWholeHomeOrNoMember(t *testing.T) {
	helpdesk, a, _ := newOrg(t)
	setPolicy(helpdesk, a, org.UnlockHub)
	for writes, cut := 1, true; cut; writes++ {
		n, user := newNode(t), fmt.Sprint("user", writes)
		n.cfg.Network = a.cfg.Network
		cfg, failed := unplugged(n.cfg, writes)
		_, _, err := Init(cfg, "n", must.Get(helpdesk.Staff.Enrol(user)))
		if cut = failed(); err == nil {
			_, err = Unlock(n.ctx(), n.cfg, nil)
			n.check(err)
		} else if listed, _ := helpdesk.Fleet.Devices(n.ctx(), user); len(listed) > 0 || !cut {
			t.Errorf("after %d writes init gives %v, and %d devices are listed", writes, err, len(listed))
		}
	}
}

func TestCrashesInInitUnderThePolicyLeaveOneMember(t *testing.T) {
	helpdesk, a, _ := newOrg(t)
	setPolicy(helpdesk, a, org.UnlockHub)
	n, enrolment := newNode(t), must.Get(helpdesk.Staff.Enrol("other"))
	n.cfg.Network = a.cfg.Network
	n.untilItSurvives(func(cfg Config) error {
		_, _, err := Init(cfg, "n", enrolment)
		return err
	})
	if listed := must.Get(helpdesk.Fleet.Devices(n.ctx(), "other")); len(listed) != 1 || listed[0].Seal != admin.Sealed {
		t.Errorf("the hubs list %d devices", len(listed))
	}
}

func TestTheSameCodeFinishesAJoinWhoseNetworkFailed(t *testing.T) {
	helpdesk, a, _ := newOrg(t)
	setPolicy(helpdesk, a, org.UnlockHub)
	a.awaitSealed()
	for writes, cut := 1, true; cut; writes++ {
		n, code, before := newNode(t), a.invite(), a.Log().Members()
		n.cfg.Network = link.TCP{}
		cfg, failed := unplugged(n.cfg, writes)
		_, err := Join(n.ctx(), cfg, code, "n", false)
		if cut = failed(); err != nil {
			_, err = Join(n.ctx(), n.cfg, code, "n", false)
		}
		if added := len(a.Log().Members()) - len(before); err != nil || added != 1 {
			t.Fatalf("after %d writes join gives %v, and adds %d members", writes, err, added)
		}
		_, err = Unlock(n.ctx(), n.cfg, nil)
		n.check(err)
	}
}

func TestTheSameCodeFinishesAJoinOfWhichTheHubsHearLate(t *testing.T) {
	onCampus(t, 1, func(c *campus) {
		a, n := c.nodes[0], c.add()
		setPolicy(c.helpdesk, a, org.UnlockHub)
		time.Sleep(time.Minute)
		a.awaitSealed()
		code, sponsor := a.invite(), c.addrsOf(a)[0].Addr()
		c.drop(func(from, to netip.AddrPort, _ bool) bool { return from.Addr() == sponsor && c.isHub(to) })
		for writes := 1; len(a.Log().Members()) == 1; writes++ {
			cfg, _ := unplugged(n.cfg, writes)
			if _, err := Join(n.ctx(), cfg, code, "n", false); err == nil {
				c.t.Fatal("the welcome was not lost")
			}
			time.Sleep(time.Second)
		}
		time.AfterFunc(8*time.Second, func() { c.drop(nil) })
		if _, err := Join(n.ctx(), n.cfg, code, "n", false); err != nil || len(a.Log().Members()) != 2 {
			c.t.Errorf("the repeat gives %v, and the members are %v", err, a.Log().Members())
		}
		_, err := Unlock(n.ctx(), n.cfg, nil)
		n.check(err)
	})
}

// onlyToHubs is a network whose other connections are plain ones.
type onlyToHubs struct {
	link.Network
	hubs *org.HubList
}

func (n onlyToHubs) Dial(ctx context.Context, addr string) (net.Conn, error) {
	if slices.ContainsFunc(n.hubs.Hubs, func(h org.Hub) bool { return h.Addr == addr }) {
		return n.Network.Dial(ctx, addr)
	}
	return link.TCP{}.Dial(ctx, addr)
}

func TestHubsThatFailAJoinWithAKeptKeyLeaveNoMember(t *testing.T) {
	helpdesk, a, b := newOrg(t)
	id := b.ID()
	b.put("note", "kept", replica.Synced)
	a.evict(b)
	b.awaitState(circle.Evicted)
	b.down()
	setPolicy(helpdesk, a, org.UnlockHub)
	a.awaitSealed()
	for writes := 1; !a.Log().Live(id); writes++ {
		cfg, failed := unplugged(b.cfg, writes)
		cfg.Network = onlyToHubs{cfg.Network, helpdesk.Hubs()}
		if _, err := Join(b.ctx(), cfg, a.invite(), "b", true); (err == nil) != a.Log().Live(id) || err != nil && !failed() {
			t.Fatalf("after %d writes join gives %v, and the device is a member: %v", writes, err, a.Log().Live(id))
		}
	}
	b.up().reads("note", "kept")
	b.awaitSealed()
}

func TestHubsThatFailAJoinWithANewKeyLeaveNoMemberAndLoseNoFile(t *testing.T) {
	helpdesk, a, b := newOrg(t)
	a.down()
	b.put("note", "kept", replica.Saved) // So it must come from this disk.
	b.down()
	a.up().evict(b)
	setPolicy(helpdesk, a, org.UnlockHub)
	a.awaitSealed()
	admitted := func() bool { return len(a.Log().Members()) == 2 }
	for writes := 1; !admitted(); writes++ {
		cfg, failed := unplugged(b.cfg, writes)
		cfg.Network = onlyToHubs{cfg.Network, helpdesk.Hubs()}
		if _, err := Join(b.ctx(), cfg, a.invite(), "b", false); (err == nil) != admitted() || err != nil && !failed() {
			t.Fatalf("after %d writes join gives %v, and the device is a member: %v", writes, err, admitted())
		}
	}
	b.up().reads("note", "kept")
	b.awaitSealed()
}
