package wire

import (
	"crypto/tls"
	"testing"

	"lockbox/internal/base/must"
	"lockbox/internal/rules/org"
	"lockbox/internal/shell/link"
)

func TestADeviceWithATicketReachesAHubThatWasDowngraded(t *testing.T) {
	key, listener := org.NewKey(), must.Get(link.TCP{}.Listen("127.0.0.1:0"))
	defer listener.Close()
	go func() {
		for n := 0; ; n++ {
			raw, err := listener.Accept()
			if err != nil {
				return
			}
			defer raw.Close()
			var secure *tls.Conn
			if n < 2 {
				secure, _, err = link.NewResumer(key, Protocols...).Server(t.Context(), raw)
			} else {
				secure, _, err = link.Server(t.Context(), raw, key, link.ProtoHub3)
			}
			if err == nil {
				NewConn(secure, MaxHello).Write(0, &Log{})
			}
		}
	}()
	device := &Regular{Network: link.TCP{}, Key: org.NewKey()}
	for i, resumed := range []bool{false, true, false} {
		c, _, err := device.Open(t.Context(), org.Hub{Addr: listener.Addr().String(), Key: org.KeyOf(key)}, nil, nil, &Watch{}, nil)
		if err != nil {
			t.Fatal(err)
		}
		if c.Close(); c.Resumed() != resumed {
			t.Errorf("connection %d resumed: %v", i, c.Resumed())
		}
	}
}
