package admin_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"lockbox/internal/base/disk"
	"lockbox/internal/base/must"
	"lockbox/internal/fleet/admin"
	"lockbox/internal/rules/org"
	"lockbox/test/hubtest"
)

// datedCircle is a laptop and the desktop that it has admitted. Every join that either signs has the date of the founding.
func datedCircle(o *hubtest.Org) (laptop, desktop *hubtest.Device, lost time.Time) {
	laptop = foundAt(o, time.Now().Unix(), "laptop", must.Get(o.Admin.Staff.Enrol("ann")))
	desktop = o.Join(laptop, "desktop")
	o.Pass(time.Minute)
	lost = time.Now()
	o.Pass(time.Minute)
	return laptop, desktop, lost
}

// helpdeskWith returns a helpdesk that has so many of its hour's evictions left.
func helpdeskWith(t *testing.T, o *hubtest.Org, left int) *admin.Admin {
	var key []byte
	o.Check(o.Admin.Colleagues.Appoint(t.Context(), "desk", org.Helpdesk, time.Now().AddDate(1, 0, 0), func(file []byte) error { key = file; return nil }))
	desk := o.Keep(admin.Accept(o.Config(t.TempDir()), key))
	for i := range org.Helpdesk.PerHour() - left {
		user := fmt.Sprint("spare", i)
		spare := o.Circle(user, user)[0]
		must.Get(desk.Evictor.Evict(t.Context(), user, spare.ID.String()))
	}
	return desk
}

func evictSince(t *testing.T, by *admin.Admin, lost time.Time) error {
	p := must.Get(by.Evictor.Identify(t.Context(), admin.Clue{User: "ann", Device: "laptop", Since: lost}))
	_, err := by.Evictor.EvictShown(t.Context(), p)
	if err == nil {
		_, err = by.Evictor.EvictSuspects(t.Context(), p)
	}
	return err
}

func wantAlone(t *testing.T, o *hubtest.Org, d *hubtest.Device) {
	t.Helper()
	if wantMembers(t, o, d, 1); !d.Log().Live(d.ID) {
		t.Errorf("%s is out", d.Name)
	}
}

func TestAJoinCountsFromWhenAHubFirstHeldIt(t *testing.T) {
	for name, meanwhile := range map[string]func(*hubtest.Org){
		"at once": func(*hubtest.Org) {},
		"after the hubs have restarted": func(o *hubtest.Org) {
			for _, h := range o.Hubs {
				h.Stop()
			}
			for _, h := range o.Hubs {
				h.Start()
			}
		},
		"after each has been emptied in turn": func(o *hubtest.Org) {
			for _, h := range o.Hubs {
				h.Stop()
				h.Empty()
				h.Start()
				o.Pass(time.Minute)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			hubtest.Run(t, 3, func(t *testing.T, o *hubtest.Org) {
				laptop, desktop, lost := datedCircle(o)
				o.Join(laptop, "backdated")
				o.Pass(time.Minute)
				meanwhile(o)
				o.Pass(time.Minute)
				o.Check(evictSince(t, o.Admin, lost))
				wantAlone(t, o, desktop)
			})
		})
	}
}

func TestAnEarlierStandbyIsNoSuspectWhileItsHoldersAreAway(t *testing.T) {
	hubtest.Run(t, 3, func(t *testing.T, o *hubtest.Org) {
		_, err := admin.SplitPartial(o.Admin.Operator.SetRescuing(t.Context(), true, 1<<30))
		o.Check(err)
		laptop, _, _ := datedCircle(o)
		must.Get(laptop.MakeStandby(t.Context(), o.Host("laptop")))
		o.Pass(time.Minute)
		lost := time.Now()
		o.Pass(time.Minute)
		for _, h := range o.Hubs {
			h.Stop()
		}
		o.Check(os.RemoveAll(filepath.Join(string(o.Hubs[0].Disk.(disk.Dir)), "standbys")))
		o.Hubs[0].Start()
		o.Pass(time.Minute)
		p := must.Get(o.Admin.Evictor.Identify(t.Context(), admin.Clue{User: "ann", Device: "laptop", Since: lost}))
		if len(p.Suspects) > 0 {
			t.Errorf("the suspects are %v", p.Suspects)
		}
	})
}

func TestAnApprovalTakesWhatTheThiefHasAdmittedSinceTheRequest(t *testing.T) {
	for name, left := range map[string]int{"the laptop is held too": 0, "only its keys are held": 1} {
		t.Run(name, func(t *testing.T) {
			hubtest.Run(t, 3, func(t *testing.T, o *hubtest.Org) {
				laptop, desktop, lost := datedCircle(o)
				thiefs := o.Join(laptop, "first")
				held, ok := errors.AsType[*admin.Held](evictSince(t, helpdeskWith(t, o, left), lost))
				if !ok {
					t.Fatal("nothing is held")
				}
				o.Pass(time.Second)
				o.Join(thiefs, "before the plan")
				request := must.Get(o.Admin.Approvals.Find(t.Context(), held.Requests[0], org.Approved))
				plan := must.Get(o.Admin.Approvals.Plan(t.Context(), request))
				if len(plan.Suspects) != 1 || !slices.Contains(plan.Outcomes[0].Warnings, admin.PhraseKnown) {
					t.Errorf("the approver is shown %v and %q", plan.Suspects, plan.Outcomes[0].Warnings)
				}
				o.Join(thiefs, "after the plan")
				o.Check(o.Admin.Approvals.CarryOut(t.Context(), request, plan))
				wantAlone(t, o, desktop)
			})
		})
	}
}

func TestARequestIsNotMootWhileTheThiefHasAKey(t *testing.T) {
	hubtest.Run(t, 3, func(t *testing.T, o *hubtest.Org) {
		laptop, _, lost := datedCircle(o)
		thiefs := o.Join(laptop, "first")
		wantError(t, evictSince(t, helpdeskWith(t, o, 1), lost), "second admin")
		o.Pass(time.Second)
		o.Join(thiefs, "second")
		for _, step := range [][2]string{{"first", admin.Awaited}, {"second", admin.Moot}} {
			o.Evict("ann", step[0])
			if state := must.Get(o.Admin.Approvals.List(t.Context()))[0].State; state != step[1] {
				t.Errorf("without %s, the request is %s", step[0], state)
			}
		}
	})
}

func TestEvictionsThatSettleEachOthersNamesAreHeldTogether(t *testing.T) {
	afterABlackout(t, func(t *testing.T, o *hubtest.Org, device *hubtest.Device) {
		desk := helpdeskWith(t, o, 1)
		var calls sync.WaitGroup
		for _, name := range []string{"laptop", "tablet"} {
			calls.Go(func() {
				p, err := desk.Evictor.Identify(t.Context(), admin.Clue{User: "ann", Device: name, Ordered: true})
				if err == nil {
					_, err = desk.Evictor.EvictShown(t.Context(), p)
				}
				if _, held := errors.AsType[*admin.Held](err); !held {
					t.Errorf("evicting %s gives %v", name, err)
				}
			})
		}
		calls.Wait()
		wantMembers(t, o, device, 3)
	}, "laptop", "tablet")
}
