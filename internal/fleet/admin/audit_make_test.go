package admin_test

import (
	"bytes"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"lockbox/internal/base/must"
	"lockbox/internal/fleet/admin"
	"lockbox/test/hubtest"
)

func TestAnAuditOfSeveralBatchesGoesThroughFiles(t *testing.T) {
	hubtest.Run(t, 1, func(t *testing.T, o *hubtest.Org) {
		const users = 270
		for i := range users {
			d := must.Get(hubtest.Found("desk", must.Get(o.Admin.Staff.Enrol(fmt.Sprint("user", i)))))
			o.Check(d.Evict(must.Get(d.Admit("lost"))))
			for o.Start(d); !d.Answered.Load(); {
				o.Pass(10 * time.Millisecond)
			}
			d.Stop()
		}
		dir := t.TempDir()
		report := must.Get(o.Admin.Fleet.SpoolAudit(t.Context(), time.Time{}, dir))
		for _, write := range []func(io.Writer) error{report.WriteCSV, report.WriteJSON} {
			var file bytes.Buffer
			o.Check(write(&file))
			if v, err := admin.CheckReport(&file, o.Admin.Hubs().Root); err != nil || v.Evictions != users || v.Since != "" {
				t.Fatalf("got %+v, %v", v, err)
			}
		}
		_, err := o.Admin.Fleet.SpoolAudit(t.Context(), time.Time{}, filepath.Join(dir, "absent"))
		wantError(t, err, "temporary file")
		if report.Close(); len(must.Get(os.ReadDir(dir))) > 0 {
			t.Fatal("a temporary file is left")
		}
	})
}

func TestAnAuditSinceHasTheCirclesThatChanged(t *testing.T) {
	hubtest.Run(t, 4, func(t *testing.T, o *hubtest.Org) {
		circleOf := func(user string) *hubtest.Device {
			d := must.Get(hubtest.FoundAt(time.Now().Unix(), "desk", must.Get(o.Admin.Staff.Enrol(user))))
			must.Get(d.Admit("lost"))
			o.Start(d)
			return d
		}
		o.Circle("undated", "desk")
		circleOf("quiet")
		circleOf("robbed")
		late := circleOf("late")
		late.Stop()
		o.Evict("late", "lost")
		o.Evict("quiet", "lost")
		o.Pass(5 * time.Second)
		since := time.Now()
		o.Start(late)
		o.Evict("robbed", "lost")
		circleOf("new")

		spooled := must.Get(o.Admin.Fleet.SpoolAudit(t.Context(), since, ""))
		defer spooled.Close()
		var file bytes.Buffer
		o.Check(spooled.WriteCSV(&file))
		report := must.Get(admin.ParseReport(file.Bytes()))
		var got []string
		for _, row := range report.Rows {
			if row.State == "founded" || row.Kind == "enrolment" {
				got = append(got, row.Kind+" "+row.User)
			}
		}
		v := must.Get(report.Check(o.Admin.Hubs().Root))
		if !slices.Equal(got, []string{"join late", "join new", "join robbed", "join undated", "enrolment new"}) || v.Complete != 2 || v.Since != since.UTC().Format(time.RFC3339) {
			t.Fatalf("got %q, %+v", got, v)
		}
		report.Rows = slices.Delete(report.Rows, 1, 2)
		_, err := report.Check(o.Admin.Hubs().Root)
		wantError(t, err, "signature does not fit")
	})
}

func TestAnAuditSinceHasWhatArrivedLate(t *testing.T) {
	hubtest.Run(t, 3, func(t *testing.T, o *hubtest.Org) {
		desks := map[string]*hubtest.Device{}
		for _, user := range []string{"quiet", "late"} {
			desks[user] = must.Get(hubtest.FoundAt(time.Now().Unix(), user, must.Get(o.Admin.Staff.Enrol(user))))
		}
		o.Start(desks["quiet"])
		var key []byte
		o.Check(o.Admin.Colleagues.Add("sam", func(file []byte) error { key = file; return nil }))
		announce(t, o)
		home := o.Config(t.TempDir())
		home.Network = o.Host("sam")
		o.Cut("sam", "hub1", "hub2", "hub3")
		sam := o.Keep(admin.Accept(home, key))
		must.Get(sam.Staff.Enrol("unheard"))
		o.Pass(time.Minute)
		since := time.Now()
		o.Heal()
		o.Start(desks["late"])
		o.Pass(time.Minute)
		must.Get(sam.Operator.Refill(t.Context()))
		for i, h := range o.Hubs { // Neither a restart nor a refill changes when something came.
			if h.Stop(); i == 0 {
				h.Empty()
			}
			h.Start()
			o.Pass(time.Minute)
		}
		spooled := must.Get(o.Admin.Fleet.SpoolAudit(t.Context(), since, ""))
		defer spooled.Close()
		var file bytes.Buffer
		o.Check(spooled.WriteCSV(&file))
		report := must.Get(admin.ParseReport(file.Bytes()))
		must.Get(report.Check(o.Admin.Hubs().Root))
		var got []string
		for _, row := range report.Rows {
			if row.State == "founded" || row.Kind == "enrolment" {
				got = append(got, row.Kind+" "+row.User)
			}
		}
		if !slices.Equal(got, []string{"join late", "enrolment unheard"}) {
			t.Fatalf("got %q", got)
		}
	})
}
