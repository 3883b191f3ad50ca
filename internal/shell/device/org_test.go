package device

import (
	"context"
	"errors"
	"io/fs"
	"net"
	"sync"
	"syscall"
	"testing"
	"time"

	"lockbox/internal/base/disk"
	"lockbox/internal/fleet/admin"
	"lockbox/internal/fleet/hub"
	"lockbox/internal/replica"
	"lockbox/internal/rules/circle"
	"lockbox/internal/shell/link"
	"lockbox/internal/storage/identity"
)

// walled is a network on which only the hub can be dialled.
type walled struct {
	link.TCP
	hub net.Listener
}

func (w walled) Dial(ctx context.Context, addr string) (net.Conn, error) {
	if addr != w.hub.Addr().String() {
		return nil, errors.New("blocked")
	}
	return w.TCP.Dial(ctx, addr)
}

// hubSide gives the hub the listener that already holds its port.
type hubSide struct{ walled }

func (h hubSide) Listen(string) (net.Listener, error) { return h.hub, nil }

// newOrg returns an admin, and two of its user's devices that can meet only
// through the hub.
func newOrg(t *testing.T) (helpdesk *admin.Admin, a, b *node) {
	t.Parallel()
	a, b = newNode(t), newNode(t)
	l, err := link.TCP{}.Listen("127.0.0.1:0")
	a.check(err)
	network := walled{hub: l}
	a.cfg.Network, b.cfg.Network = network, network
	helpdesk, err = admin.Init(admin.Config{Home: t.TempDir(), Secret: identity.RawKey([32]byte{}), Network: network}, "org", []string{l.Addr().String()})
	a.check(err)
	t.Cleanup(func() { _ = helpdesk.Close() })
	file, err := helpdesk.Operator.HubConfig(l.Addr().String())
	a.check(err)

	var running sync.WaitGroup
	cfg := hub.Config{File: file, Disk: disk.Dir(t.TempDir()), Network: hubSide{network}}
	running.Go(func() {
		if err := hub.Run(t.Context(), cfg); err != nil {
			t.Error(err)
		}
	})
	t.Cleanup(running.Wait)

	// An enrolment from before the hub's first start makes answers about the fleet partial.
	a.eventually("seen the hub start", func() bool { _, err := helpdesk.Fleet.Devices(a.ctx(), ""); return err == nil })
	enrolment, err := helpdesk.Staff.Enrol("user")
	a.check(err)
	a.init("a", enrolment).eventually("reached the hub", func() bool { return a.Status().HubConnected })
	settle(a, b.join(a, "b", false))
	return helpdesk, a, b
}

func TestJoinSyncAndAdminEvictionThroughAHub(t *testing.T) {
	helpdesk, a, b := newOrg(t)
	a.put("note", "relayed", replica.Synced)
	b.reads("note", "relayed")
	eviction, err := helpdesk.Evictor.Evict(a.ctx(), "user", "b")
	a.check(err)
	_, err = helpdesk.Evictor.Wait(a.ctx(), eviction)
	a.check(err)
	if s := a.Status(); s.Log.Live(b.ID()) || s.StaleEnvelopes > 0 {
		t.Errorf("after a complete eviction: %+v", s)
	}
	b.awaitState(circle.Evicted)
}

// muffled is a network on which the hub refuses, or is silent, until it opens.
type muffled struct {
	link.TCP
	hub    string
	refuse bool
	open   chan struct{}
}

func (m muffled) Dial(ctx context.Context, addr string) (net.Conn, error) {
	select {
	case <-m.open:
	default:
		if addr == m.hub && m.refuse {
			return nil, syscall.ENETUNREACH
		} else if addr == m.hub {
			<-ctx.Done()
			return nil, ctx.Err()
		}
	}
	return m.TCP.Dial(ctx, addr)
}

func TestAStaleMemberHearsBeforeItTalksToTheThief(t *testing.T) {
	for name, refuse := range map[string]bool{"the hub is silent": false, "the network refuses": true} {
		t.Run(name, func(t *testing.T) {
			helpdesk, a, thief := newOrg(t)
			a.down()
			thief.down()
			_, err := helpdesk.Evictor.Evict(a.ctx(), "user", "b")
			a.check(err)

			hubAddr, open := helpdesk.Hubs().Hubs[0].Addr, make(chan struct{})
			a.cfg.Network, thief.cfg.Network = muffled{hub: hubAddr, refuse: refuse, open: open}, muffled{hub: hubAddr}
			a.up().put("new", "written after the eviction", replica.Saved)
			thief.up().eventually("met the member", func() bool { return thief.net.Load().mesh.Online(a.ID()) })
			time.Sleep(1500 * time.Millisecond) // The outage.
			close(open)
			a.eventually("heard", func() bool { return !a.Log().Live(thief.ID()) })
			thief.awaitState(circle.Evicted)
			thief.down()
			enrolment, err := helpdesk.Staff.Enrol("thief")
			a.check(err)
			_, _, err = Refound(thief.cfg, "loot", enrolment)
			a.check(err)
			if _, err := thief.up().Files().Open(thief.ctx(), "new"); !errors.Is(err, fs.ErrNotExist) {
				t.Fatalf("the thief opens the new file: %v", err)
			}
		})
	}
}

func TestForgottenPhraseWorksOnceApproved(t *testing.T) {
	helpdesk, a, b := newOrg(t)
	phrase, code, err := a.Owner().ForgotPhrase(a.ctx(), "")
	a.check(err)
	_, err = a.Owner().Invite(phrase)
	wantErr(t, err, circle.ErrWrongPhrase)

	request, err := helpdesk.Phrases.FindRequest(a.ctx(), "user", "a", code)
	a.check(err)
	_, err = helpdesk.Phrases.Approve(a.ctx(), request)
	a.check(err)
	b.eventually("took the new phrase", func() bool { _, err := b.Owner().Invite(phrase); return err == nil })
	_, err = b.Owner().Invite(b.phrase)
	wantErr(t, err, circle.ErrWrongPhrase)
}

func TestHubAloneLetsALeaverDestroyItsKey(t *testing.T) {
	_, a, b := newOrg(t)
	a.down()
	_, err := b.Owner().Leave(b.ctx())
	b.check(err)
	b.eventually("destroyed its key", func() bool { return b.keysOnDisk().Sign == nil })
	a.up().eventually("heard of the leave", func() bool { return !a.Log().Live(b.ID()) })
}
