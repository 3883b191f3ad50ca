package hub_test

import (
	"slices"
	"testing"
	"time"

	"lockbox/internal/base/must"
	"lockbox/internal/rules/org"
	"lockbox/internal/shell/hub/wire"
	"lockbox/test/hubtest"
)

func TestARefillCountsOnlyOnceTheAdminHasFinished(t *testing.T) {
	hubtest.Run(t, 1, func(t *testing.T, o *hubtest.Org) {
		sam, list := appoint(t, o, "sam", org.Admin, time.Hour), o.Admin.Hubs()
		conn, _, err := wire.Open[wire.Done](t.Context(), o.Host("admin"), sam.key, list.Hubs[0], nil, &wire.Admin{Hubs: list.Marshal(), Cert: sam.cert.Marshal()}, nil)
		o.Check(err)
		hub := wire.NewCaller(conn, func(wire.Message) error { return nil })
		defer hub.Stop()
		refilled := func() bool {
			return slices.Contains(must.Get(wire.Call[wire.Memory](t.Context(), hub, &wire.Whole{})).Refilled, sam.cert.Key)
		}
		if must.Get(wire.Call[wire.NoticeIDs](t.Context(), hub, &wire.CompareNotices{})); refilled() {
			t.Error("it counts before the notices have come")
		}
		if must.Get(wire.Call[wire.Missing](t.Context(), hub, &wire.Check{})); !refilled() {
			t.Error("it never counts")
		}
	})
}
