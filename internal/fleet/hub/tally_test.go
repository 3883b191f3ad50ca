package hub_test

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"lockbox/internal/base/must"
	"lockbox/internal/fleet/admin"
	"lockbox/test/hubtest"
)

func TestAnAuditSinceShowsWhatADeviceEvictedEarlierHasDone(t *testing.T) {
	hubtest.Run(t, 4, func(t *testing.T, o *hubtest.Org) {
		desk := must.Get(hubtest.FoundAt(time.Now().Unix(), "desk", must.Get(o.Admin.Staff.Enrol("ann"))))
		o.Start(desk)
		laptop := o.Join(desk, "laptop")
		o.Pass(time.Second)
		g := guard(t, o, desk, laptop)
		o.Evict("ann", "laptop")
		expectShown := func(what string, want bool) {
			t.Helper()
			spooled := must.Get(o.Admin.Fleet.SpoolAudit(t.Context(), time.Now().Add(-30*time.Second), ""))
			defer spooled.Close()
			var file bytes.Buffer
			o.Check(spooled.WriteCSV(&file))
			report := must.Get(admin.ParseReport(file.Bytes()))
			must.Get(report.Check(o.Admin.Hubs().Root))
			if got := slices.ContainsFunc(report.Rows, func(r admin.Row) bool { return r.Kind == "lock" }); got != want {
				t.Errorf("after %s, the laptop's being in the report is %v", what, got)
			}
			o.Pass(time.Minute)
		}
		o.Pass(time.Minute)
		expectShown("a quiet minute", false)
		g.expectOpens(false)
		expectShown("a refused unlock", true)
		must.Get(o.Admin.Locking.Release(t.Context(), "ann", "laptop"))
		o.Pass(time.Minute)
		g.expectOpens(true)
		expectShown("an unlock", true)
		expectShown("another quiet minute", false)
	})
}
