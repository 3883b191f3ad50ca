package admin_test

import (
	"errors"
	"os"
	"testing"
	"time"

	"lockbox/internal/base/disk"
	"lockbox/internal/base/must"
	"lockbox/internal/fleet/admin"
	"lockbox/test/hubtest"
)

// eachLoss runs a test for each way in which the only hub can lose what it hears from now on.
func eachLoss(t *testing.T, test func(t *testing.T, o *hubtest.Org, prepare func() (lose func()))) {
	for _, loss := range []string{"emptied", "restored"} {
		t.Run(loss, func(t *testing.T) {
			hubtest.Run(t, 1, func(t *testing.T, o *hubtest.Org) {
				h := o.Hubs[0]
				test(t, o, func() func() {
					next := t.TempDir()
					if h.Stop(); loss == "restored" {
						if _, born, _ := disk.ReadWithBirth(h.Disk, "hubs"); born == 0 {
							t.Skip("this file system keeps no birth times")
						}
						o.Check(os.CopyFS(next, os.DirFS(string(h.Disk.(disk.Dir)))))
					}
					h.Start()
					o.Pass(5 * time.Second)
					return func() {
						o.Pass(5 * time.Second)
						h.Stop()
						h.Disk = disk.Dir(next)
						h.Start()
						o.Pass(5 * time.Second)
					}
				})
			})
		})
	}
}

func TestHubsThatLostAReplacementDoNotCallItEvicted(t *testing.T) {
	eachLoss(t, func(t *testing.T, o *hubtest.Org, prepare func() func()) {
		d := o.Circle("ann", "desk", "laptop")
		o.Evict("ann", "laptop")
		d[1].Stop()
		lose := prepare()
		o.Join(d[0], "laptop").Stop()
		d[0].Stop()
		lose()
		if e := o.Evict("ann", "laptop"); !e.Doubtful {
			t.Fatalf("got %+v", e)
		}
		if e := o.Evict("ann", d[1].ID.String()); e.Doubtful {
			t.Fatalf("by its id, got %+v", e)
		}
	})
}

func TestAnEndingCanKeepACircleThatTheHubsHadLost(t *testing.T) {
	eachLoss(t, func(t *testing.T, o *hubtest.Org, prepare func() func()) {
		file, lose := enrol(t, o, "ann", time.Hour), prepare()
		desk := found(o, "desk", file)
		desk.Stop()
		lose()
		if _, err := o.Admin.Staff.EndEnrolments(t.Context(), "ann", ""); !errors.Is(err, admin.ErrForgotten) {
			t.Fatal(err)
		}
		announce(t, o)
		o.Start(desk)
		must.Get(o.Admin.Staff.EndEnrolments(t.Context(), "ann", ""))
		o.Pass(2 * time.Minute)
		wantConnected(t, desk)
	})
}

func TestACircleThatTheHubsHadLostOutlastsItsEnrolment(t *testing.T) {
	eachLoss(t, func(t *testing.T, o *hubtest.Org, prepare func() func()) {
		file, lose := enrol(t, o, "ann", time.Minute), prepare()
		desk := found(o, "desk", file)
		desk.Stop()
		lose()
		o.Pass(time.Minute)
		o.Start(desk)
		wantConnected(t, desk)
	})
}

func TestEvictionsOutlastTheirAdminsLedger(t *testing.T) {
	for name, see := range map[string]func(*testing.T, *hubtest.Org){
		"revoked": func(t *testing.T, o *hubtest.Org) { o.Check(o.Admin.Colleagues.Revoke(t.Context(), "sam")) },
		"listed":  func(_ *testing.T, o *hubtest.Org) { o.Eviction("ann") },
	} {
		t.Run(name, func(t *testing.T) {
			hubtest.Run(t, 3, func(t *testing.T, o *hubtest.Org) {
				d, sam := o.Circle("ann", "desk", "lost"), addAdmin(t, o, "sam")
				d[0].Stop()
				d[1].Stop()
				must.Get(sam.Evictor.Evict(t.Context(), "ann", "lost"))
				o.Check(sam.Close())
				see(t, o)
				blackout(t, o)
				if o.Start(d[0]); d[0].Log().Live(d[1].ID) {
					t.Fatal("the eviction is gone")
				}
			})
		})
	}
}

func TestARefillGivesARestoredHomeItsEvictionsBack(t *testing.T) {
	for name, away := range map[string]int{"every hub": 0, "one hub down": 1} {
		t.Run(name, func(t *testing.T) {
			hubtest.Run(t, 3, func(t *testing.T, o *hubtest.Org) {
				restore, d := backUp(t, o), o.Circle("ann", "desk", "lost")
				d[0].Stop()
				d[1].Stop()
				o.Evict("ann", "lost")
				o.Pass(5 * time.Second)
				restore()
				for _, h := range o.Hubs[:away] {
					h.Stop()
				}
				if hubs, err := o.Admin.Operator.Refill(t.Context()); hubs != 3-away || (err != nil) != (away > 0) {
					t.Fatalf("refilled %d hubs: %v", hubs, err)
				}
				blackout(t, o)
				if o.Start(d[0]); d[0].Log().Live(d[1].ID) {
					t.Fatal("the eviction is gone")
				}
			})
		})
	}
}
