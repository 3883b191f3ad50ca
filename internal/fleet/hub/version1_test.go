package hub_test

import (
	"slices"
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
