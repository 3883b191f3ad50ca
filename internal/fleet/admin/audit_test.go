package admin_test

import (
	"bytes"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"lockbox/internal/fleet/admin"
	"lockbox/internal/rules/org"
	"lockbox/test/hubtest"
)

func TestAnAuditReportProvesItself(t *testing.T) {
	hubtest.Run(t, 2, func(t *testing.T, o *hubtest.Org) {
		o.Circle("=cmd|' /c'", "a", "@b", `"c", d`)
		o.Circle("bob", "away", "lost")[0].Stop()
		o.Evict("=cmd|' /c'", "@b")
		o.Evict("bob", "lost")
		report, err := o.Admin.Fleet.Audit(t.Context())
		o.Check(err)
		root := o.Admin.Hubs().Root

		for _, write := range []func(io.Writer) error{report.WriteCSV, report.WriteJSON} {
			var file bytes.Buffer
			o.Check(write(&file))
			read, err := admin.ParseReport(file.Bytes())
			o.Check(err)
			if v, err := read.Check(root); err != nil || v.Evictions != 2 || v.Complete != 1 || v.Confirmations != 2 || bytes.Contains(file.Bytes(), []byte(",=")) {
				t.Fatalf("got %+v, %v", v, err)
			}
		}
		_, err = report.Check(org.Key{1})
		wantError(t, err, "root key")

		for i := range report.Rows {
			if _, err := (&admin.Report{Rows: slices.Delete(slices.Clone(report.Rows), i, i+1)}).Check(root); err == nil {
				t.Errorf("row %d can be dropped", i)
			}
			for j := range 12 {
				forged := &admin.Report{Rows: slices.Clone(report.Rows)}
				r := &forged.Rows[i]
				*[]*string{&r.Kind, &r.User, &r.Device, &r.By, &r.Member, &r.State, &r.Time, &r.Circle, &r.Eviction, &r.DeviceID, &r.MemberID, &r.Evidence}[j] += "0"
				if _, err := forged.Check(root); err == nil {
					t.Errorf("cell %d of row %d can be changed", j, i)
				}
			}
		}

		// This fails on the evidence, before the admin's signature is looked at.
		report.Rows[slices.IndexFunc(report.Rows, func(r admin.Row) bool { return r.State == "waiting" })].State = "rewrapped"
		_, err = report.Check(root)
		wantError(t, err, "not what the evidence says")
	})
}

func FuzzReport(f *testing.F) {
	f.Add([]byte(`{"rows":[{"kind":"report","state":"format 1","evidence":"AQ=="},{"kind":"signature"}]}`))
	f.Add([]byte("kind,user,device,by,member,state,time,circle,eviction,device_id,member_id,evidence\nreport,,,,,,,,,,,\n"))
	f.Fuzz(func(t *testing.T, data []byte) {
		if r, err := admin.ParseReport(data); err == nil {
			if _, err := r.Check(org.Key{1}); err == nil {
				t.Fatal("a report passed without the organisation's keys")
			}
		}
	})
}

func TestNoAuditFromAHubThatMayLackEvictions(t *testing.T) {
	hubtest.Run(t, 2, func(t *testing.T, o *hubtest.Org) {
		o.Circle("ann", "a", "lost")
		o.Evict("ann", "lost")
		o.Hubs[0].Stop()
		o.Hubs[1].Stop()
		o.Hubs[0].Empty()
		o.Hubs[0].Start()
		o.Pass(10 * time.Second)
		o.Eviction("ann")
		_, err := o.Admin.Fleet.Audit(t.Context())
		wantError(t, err, "start another hub")
	})
}

func TestAReportOfEmptyRowsIsRefusedAtOnce(t *testing.T) {
	const header = "kind,user,device,by,member,state,time,circle,eviction,device_id,member_id,evidence\n"
	for text, want := range map[string]string{
		strings.Repeat(",", 16<<20):                         "a row is over",
		header + strings.Repeat(",,,,,,,,,,,\n", 1<<20):     "has no evidence",
		`{"rows":[` + strings.Repeat("{},", 4<<20) + "{}]}": "has no evidence",
	} {
		_, err := admin.ParseReport([]byte(text))
		wantError(t, err, want)
	}
}
