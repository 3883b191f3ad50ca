package hub_test

import (
	"bytes"
	"io"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"lockbox/internal/shell/hub/client"
	"lockbox/internal/shell/hub/wire"
	"lockbox/test/hubtest"
)

func stream(t *testing.T, o *hubtest.Org, from, to *hubtest.Device) (near, far net.Conn) {
	t.Helper()
	near, err := from.DialRelay(t.Context(), to.ID)
	o.Check(err)
	far = <-to.Streams
	t.Cleanup(func() { _, _ = near.Close(), far.Close() })
	return near, far
}

// expectCarried sends some megabytes and closes. All must arrive.
func expectCarried(t *testing.T, near, far net.Conn) {
	t.Helper()
	sent := bytes.Repeat([]byte("0123456"), 300_000)
	go func() { _, _ = near.Write(sent); _ = near.Close() }()
	if got, err := io.ReadAll(far); err != nil || !bytes.Equal(got, sent) {
		t.Fatalf("got %d of %d bytes: %v", len(got), len(sent), err)
	}
	_ = far.Close()
}

func TestRelayBetweenMembersOnDifferentHubs(t *testing.T) {
	hubtest.Run(t, 2, func(t *testing.T, o *hubtest.Org) {
		a := o.Circle("ann", "a")[0]
		o.Cut("b", o.Ranked(a)[0].Host)
		b := o.Join(a, "b")
		o.Pass(time.Second)
		near, far := stream(t, o, b, a)
		expectCarried(t, near, far)
	})
}

func TestRelayIsForMembersOfOneCircle(t *testing.T) {
	hubtest.Run(t, 1, func(t *testing.T, o *hubtest.Org) {
		ann, bob := o.Circle("ann", "a", "b"), o.Circle("bob", "x")
		refused := func(from *hubtest.Device, hello wire.Message) {
			t.Helper()
			if _, _, err := wire.Open[wire.Done](t.Context(), o.Host(from.Name), from.Key, o.Admin.Hubs().Hubs[0], nil, hello, nil); err == nil {
				t.Fatalf("%s got a stream with %+v", from.Name, hello)
			}
		}
		refused(bob[0], &wire.Dial{Circle: ann[0].Log().ID(), Peer: ann[0].ID})
		refused(bob[0], &wire.Dial{Circle: bob[0].Log().ID(), Peer: ann[0].ID})
		refused(bob[0], &wire.Answer{})
		refused(bob[0], &wire.Knock{})

		_, far := stream(t, o, ann[1], ann[0])
		o.Evict("ann", "b")
		if _, err := far.Read(make([]byte, 1)); err == nil {
			t.Fatal("the evicted device's stream is open")
		}
		refused(ann[1], &wire.Dial{Circle: ann[0].Log().ID(), Peer: ann[0].ID})
	})
}

func TestANewcomerReachesItsSponsorUntilTheInviteExpires(t *testing.T) {
	hubtest.Run(t, 3, func(t *testing.T, o *hubtest.Org) {
		a, token := o.Circle("ann", "a")[0], [16]byte{1}
		a.Invite(token, time.Now().Add(10*time.Minute))
		addrs := a.HubAddrs()
		o.Ranked(a)[0].Stop()
		near, err := client.DialInvite(t.Context(), o.Host("new"), addrs, token)
		o.Check(err)
		expectCarried(t, near, <-a.Streams)
		o.Pass(11 * time.Minute)
		if _, err := client.DialInvite(t.Context(), o.Host("new"), addrs, token); err == nil {
			t.Fatal("an expired invite still works")
		}
	})
}

func TestCrowdedRelayRefusesStripesButNotSessions(t *testing.T) {
	hubtest.Run(t, 1, func(t *testing.T, o *hubtest.Org) {
		o.Limits.Stripes = 5
		restart(o, o.Hubs...)
		d := o.Circle("ann", "a", "b", "c")
		for range 2 { // Sessions do not count.
			stream(t, o, d[1], d[2])
			stream(t, o, d[0], d[1])
		}
		for range o.Limits.Stripes - 1 {
			stream(t, o, d[0], d[1])
		}
		near, far := stream(t, o, d[0], d[1])
		if _, err := d[0].DialRelay(t.Context(), d[1].ID); !wire.Refused(err, wire.Full) {
			t.Errorf("one stripe too many ended with %v", err)
		}
		stream(t, o, d[0], d[2])
		_, _ = near.Close(), far.Close()
		o.Pass(time.Minute)
		stream(t, o, d[0], d[1]) // Its place is free again.
	})
}

func TestAStreamEndsOnceItsEndsHaveVanished(t *testing.T) {
	hubtest.Run(t, 1, func(t *testing.T, o *hubtest.Org) {
		d := o.Circle("ann", "a", "b")
		o.Pass(time.Second)
		began := time.Now()
		stream(t, o, d[0], d[1])
		wantStreams := func(n string) {
			t.Helper()
			o.Pass(3 * time.Minute)
			if _, metrics := get(o, "http://"+o.Hubs[0].Host+":9400/metrics"); !strings.Contains(metrics, "\nlockbox_hub_relay_streams "+n+"\n") {
				t.Errorf("the hub does not relay %s streams", n)
			}
		}
		wantStreams("1")
		o.Forget(began)
		wantStreams("0")
	})
}

type counter struct{ atomic.Int64 }

func (c *counter) Write(p []byte) (int, error) { c.Add(int64(len(p))); return len(p), nil }

func TestCirclesShareTheRelayAndRecordsOvertakeIt(t *testing.T) {
	hubtest.Run(t, 1, func(t *testing.T, o *hubtest.Org) {
		o.Limits.RelayMbit = 8
		restart(o, o.Hubs...)
		greedy, modest := o.Circle("ann", "a", "b", "lost"), o.Circle("bob", "x", "y")
		var got [2]counter
		flood := func(d []*hubtest.Device, into *counter) {
			near, far := stream(t, o, d[0], d[1])
			go func() { _, _ = io.Copy(into, far) }()
			go func() {
				for buf := make([]byte, 16<<10); ; {
					if _, err := near.Write(buf); err != nil {
						return
					}
				}
			}()
		}
		for range 6 {
			flood(greedy, &got[0])
		}
		flood(modest, &got[1])
		o.Pass(4 * time.Second)
		for i := range got {
			if n := got[i].Load(); n < 1_800_000 || n > 2_200_000 {
				t.Errorf("circle %d got %d of 4 MB", i, n)
			}
		}
		start := time.Now()
		if o.Evict("ann", "lost"); greedy[1].Log().Live(greedy[2].ID) || time.Since(start) > 0 {
			t.Fatal("an eviction waited behind relayed data")
		}
	})
}
