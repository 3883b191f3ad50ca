package device

import (
	"context"
	"encoding/base64"
	"errors"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"lockbox/internal/base/disk"
	"lockbox/internal/replica"
	"lockbox/internal/rules/org"
	"lockbox/internal/shell/hub/wire"
	"lockbox/internal/shell/link"
	"lockbox/internal/shell/unlock"
	"lockbox/internal/storage/identity"
)

// dying is a disk whose identity directory takes no change after so many. That is
// what a process leaves behind if it is killed there.
type dying struct {
	disk.FS
	left atomic.Int64
}

func (d *dying) step(name string, do func() error) error {
	if strings.HasPrefix(name, "identity") && d.left.Add(-1) < 0 {
		return errCrash
	}
	return do()
}

func (d *dying) Create(name string) (f disk.File, err error) {
	err = d.step(name, func() error { f, err = d.FS.Create(name); return err })
	return f, err
}

func (d *dying) Rename(from, to string) error {
	return d.step(to, func() error { return d.FS.Rename(from, to) })
}

func (d *dying) Remove(name string) error {
	return d.step(name, func() error { return d.FS.Remove(name) })
}

func (d *dying) SyncDir(dirs ...string) error {
	return d.step(dirs[0], func() error { return d.FS.SyncDir(dirs...) })
}

func (n *node) guardedOnDisk() bool {
	_, err := identity.Load(disk.Dir(n.cfg.Home), identity.KeysFile, n.cfg.Secret)
	_, guarded := errors.AsType[*identity.Guarded](err)
	return guarded
}

func TestAKillAtAnyStepOfAChangeOfPolicy(t *testing.T) {
	helpdesk, a, _ := newOrg(t)
	a.put("note", "kept", replica.Saved)
	follow := func(policy string) {
		a.await("followed the policy", func() bool { return a.Latch().NeedsHub() == (policy == org.UnlockHub) })
		if a.guardedOnDisk() != (policy == org.UnlockHub) {
			t.Fatalf("its disk does not follow the policy %s", policy)
		}
	}
	const most = 24 // steps, which is more than either change takes
	for steps := range int64(most) {
		for _, policy := range []string{org.UnlockHub, org.UnlockLocal} {
			d := &dying{FS: disk.Dir(a.cfg.Home)}
			d.left.Store(1 << 30)
			a.down().cfg.Disk = d
			a.up().eventually("reached the hub", func() bool { return a.Status().HubConnected })
			a.cfg.Disk = nil // for the start after a renewal
			d.left.Store(steps)
			a.check(helpdesk.Locking.SetPolicy(a.ctx(), policy))
			a.await("changed over or died", func() bool { return d.left.Load() < 0 || a.Latch().NeedsHub() == (policy == org.UnlockHub) })
			if done := a.Latch().NeedsHub() == (policy == org.UnlockHub); steps == 0 && done || steps == most-1 && !done {
				t.Fatalf("with %d steps, done is %v", steps, done)
			}
			a.down().cfg.Disk = nil
			a.up().reads("note", "kept")
			follow(policy)
		}
	}
}

func TestAKillAtAnyStepOfARenewal(t *testing.T) {
	helpdesk, a, _ := newOrg(t)
	a.put("note", "kept", replica.Saved)
	setPolicy(helpdesk, a, org.UnlockHub)
	for steps, done := int64(0), false; !done; steps++ {
		a.awaitSealed()
		for _, span := range []time.Duration{time.Hour, 0} {
			_, err := Unlock(a.ctx(), a.down().cfg, &span)
			a.check(err)
		}
		d := &dying{FS: disk.Dir(a.cfg.Home)}
		d.left.Store(1 << 30)
		gate := &gated{a.cfg.Network, make(chan struct{})}
		cfg := a.cfg
		key, err := Unlock(a.ctx(), cfg, nil)
		a.check(err)
		a.cfg.Disk, a.cfg.Network, a.cfg.Key = d, gate, key
		a.up()
		d.left.Store(steps)
		close(gate.open)
		a.eventually("was renewed or died", func() bool { return d.left.Load() < 0 || a.Err() != nil })
		done = a.down().latch.renewed()
		a.cfg = cfg
		a.up().awaitSealed()
		a.reads("note", "kept")
	}
}

// gated is a network on which nothing is dialled until open is closed.
type gated struct {
	link.Network
	open chan struct{}
}

func (g *gated) Dial(ctx context.Context, addr string) (net.Conn, error) {
	<-g.open
	return g.Network.Dial(ctx, addr)
}

func TestAStaleHubCannotTurnThePolicyOff(t *testing.T) {
	helpdesk, a, _ := newOrg(t)
	var old *wire.Policy
	for _, policy := range []string{org.UnlockHub, org.UnlockLocal, org.UnlockHub} {
		a.check(helpdesk.Locking.SetPolicy(a.ctx(), policy))
		a.await("followed the policy", func() bool { return a.Latch().NeedsHub() == (policy == org.UnlockHub) })
	}
	report, err := helpdesk.Fleet.Audit(a.ctx())
	a.check(err)
	for _, row := range report.Rows {
		if n, err := org.ParsePolicy(decodeEvidence(row.Evidence), helpdesk.Hubs()); err == nil && !n.NeedsHub() {
			old = &wire.Policy{Notice: n.Marshal()}
		}
	}
	stranger := org.NewKey()
	list, err := org.HubList{Org: "other", Serial: 1}.Sign(stranger)
	a.check(err)
	foreign := &wire.Policy{Notice: org.Statement{Kind: org.Ruled, Time: 1 << 40}.SignAsRoot(list, stranger)}
	hubs := unlock.Hubs{Network: a.cfg.Network, Home: a.Latch().Home(), List: a.Hub().Hubs, Learn: a.Hub().Learn}
	for _, m := range []*wire.Policy{old, foreign, {}, {Notice: []byte("nonsense")}} {
		if a.check(a.Latch().obey(a.ctx(), hubs, m)); !a.guardedOnDisk() {
			t.Fatalf("%.20q took the guard off", m.Notice)
		}
	}
}

func decodeEvidence(text string) []byte {
	data, _ := base64.StdEncoding.DecodeString(text)
	return data
}
