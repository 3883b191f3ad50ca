package hub_test

import (
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"lockbox/internal/shell/hub/wire"
	"lockbox/internal/shell/link"
	"lockbox/test/hubtest"
)

// A device of release 0.1.0 hangs up on a message that it does not know, and
// unless its pings are echoed.
func TestAReleasedDeviceHearsOfAnEvictionFromAnyHub(t *testing.T) {
	hubtest.Run(t, 5, func(t *testing.T, o *hubtest.Org) {
		d := o.Circle("ann", "old", "stolen")
		d[0].Stop()
		raw, err := o.Host("old").Dial(t.Context(), o.Ranked(d[0])[4].Addr)
		o.Check(err)
		secure, _, err := link.ClientOf(t.Context(), raw, d[0].Key, "", link.ProtoHub1)
		o.Check(err)
		conn := wire.NewConn(secure, wire.MaxFrame)
		_, err = wire.Greet[wire.Log](t.Context(), conn, &wire.Attach{Hubs: o.Admin.Hubs().Marshal(), Circle: d[0].Log().ID(), Heads: d[0].Log().Heads()}, nil)
		o.Check(err)
		known := []wire.Message{&wire.Hubs{}, &wire.Log{}, &wire.Welcome{}, &wire.Stored{}, &wire.Members{}, &wire.Ring{}}
		defer wire.NewCaller(conn, func(m wire.Message) error {
			if !slices.ContainsFunc(known, func(k wire.Message) bool { return wire.Encode(0, k)[0] == wire.Encode(0, m)[0] }) {
				t.Errorf("it was sent a %T", m)
			}
			if log, ok := m.(*wire.Log); ok {
				return d[0].Merge(log.Records)
			}
			return nil
		}).Stop()
		o.Pass(time.Minute)
		if o.Evict("ann", "stolen"); d[0].Log().Live(d[1].ID) {
			t.Fatal("it has not heard")
		}
	})
}

// Such a device tries the next hub only if it has no connection, and its first takes 2.5 s to answer.
func TestAnIsolatedHubSendsOnADeviceOfVersion1(t *testing.T) {
	hubtest.Run(t, 3, func(t *testing.T, o *hubtest.Org) {
		d := o.Circle("ann", "old")[0]
		hubs := o.Ranked(d)
		d.Stop()
		attach := func() (took time.Duration, ended *atomic.Bool) {
			began, ended := time.Now(), new(atomic.Bool)
			raw, err := o.Host("old").Dial(t.Context(), hubs[0].Addr)
			o.Check(err)
			secure, _, err := link.ClientOf(t.Context(), raw, d.Key, "", link.ProtoHub1)
			o.Check(err)
			conn := wire.NewConn(secure, wire.MaxFrame)
			_, err = wire.Greet[wire.Log](t.Context(), conn, &wire.Attach{Hubs: o.Admin.Hubs().Marshal(), Circle: d.Log().ID(), Heads: d.Log().Heads()}, nil)
			o.Check(err)
			caller := wire.NewCaller(conn, func(wire.Message) error { return nil })
			t.Cleanup(func() { caller.Stop() })
			go func() { <-caller.Done(); ended.Store(true) }()
			return time.Since(began), ended
		}
		took, ended := attach()
		if o.Pass(time.Minute); took > time.Second || ended.Load() {
			t.Fatalf("a sound hub answered after %v, and hung up: %v", took, ended.Load())
		}
		o.Cut(hubs[0].Host, hubs[1].Host, hubs[2].Host)
		if o.Pass(12 * time.Second); !ended.Load() {
			t.Fatal("the hub keeps the device")
		}
		if took, _ = attach(); took < 3*time.Second {
			t.Errorf("the hub took it back after %v", took)
		}
	})
}
