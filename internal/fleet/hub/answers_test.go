package hub_test

import (
	"encoding/hex"
	"errors"
	"fmt"
	"testing"
	"time"

	"lockbox/internal/base/must"
	"lockbox/internal/fleet/admin"
	"lockbox/internal/rules/org"
	"lockbox/test/hubtest"
)

// askToOffboard has a helpdesk ask for that, and returns the request as the first admin finds it.
func askToOffboard(t *testing.T, o *hubtest.Org) (*appointee, admin.Approval) {
	laptops(o, 1)
	desk := appoint(t, o, "desk", org.Helpdesk, time.Hour)
	id := wantHeld(t, desk.Staff.Offboard(t.Context(), must.Get(desk.Staff.PreviewOffboarding(t.Context(), "u0"))))
	return desk, must.Get(o.Admin.Approvals.Find(t.Context(), id, org.Approved))
}

func TestARequestThatIsWithdrawnDuringTheQuestionIsNotCarriedOut(t *testing.T) {
	hubtest.Run(t, 3, func(t *testing.T, o *hubtest.Org) {
		desk, request := askToOffboard(t, o)
		plan := must.Get(o.Admin.Approvals.Plan(t.Context(), request))
		o.Check(desk.Approvals.Answer(t.Context(), request, org.Refused))
		wantRefused(t, o.Admin.Approvals.CarryOut(t.Context(), request, plan), "desk has refused")
		if wantEvictions(t, o.Admin, 0); must.Get(desk.Approvals.Get(t.Context(), request.ID)).State != admin.Declined {
			t.Error("it does not read as refused")
		}
	})
}

func TestARefusalThatComesTooLateSaysSo(t *testing.T) {
	hubtest.Run(t, 3, func(t *testing.T, o *hubtest.Org) {
		desk, request := askToOffboard(t, o)
		o.Check(o.Admin.Approvals.CarryOut(t.Context(), request, must.Get(o.Admin.Approvals.Plan(t.Context(), request))))
		wantRefused(t, desk.Approvals.Answer(t.Context(), request, org.Refused), "has approved")
		if wantEvictions(t, o.Admin, 1); must.Get(desk.Approvals.Get(t.Context(), request.ID)).State != admin.Granted {
			t.Error("it does not read as approved")
		}
		// As from a hub that had not heard of the approval.
		o.Check(desk.call(t, 0, desk.notice(org.Statement{Kind: org.Refused, Request: org.NoticeID(must.Get(hex.DecodeString(request.ID)))})))
		if got := must.Get(desk.Approvals.Get(t.Context(), request.ID)); got.State != "crossed" {
			t.Errorf("it was carried out, and reads %q", got.State)
		}
		wantRefused(t, o.Admin.Approvals.Answer(t.Context(), request, org.Approved), "may have been carried out")
	})
}

func TestARefusalIsConfirmedOnlyIfNoApprovalCanMissIt(t *testing.T) {
	for _, reached := range []int{1, 2} {
		t.Run(fmt.Sprint(reached, " hubs"), func(t *testing.T) {
			hubtest.Run(t, 3, func(t *testing.T, o *hubtest.Org) {
				desk, request := askToOffboard(t, o)
				plan := must.Get(o.Admin.Approvals.Plan(t.Context(), request))
				o.Pass(time.Second)
				for _, h := range o.Hubs[reached:] {
					h.Stop()
				}
				if err := desk.Approvals.Answer(t.Context(), request, org.Refused); errors.Is(err, admin.ErrUnconfirmed) != (reached == 1) {
					t.Fatalf("the refusal gives %v", err)
				} else if reached == 1 {
					return
				}
				o.Check(errors.Join(desk.Close(), o.Admin.Close()))
				o.Hubs[0].Stop()
				o.Hubs[1].Stop()
				o.Hubs[2].Start()
				o.Pass(time.Minute)
				root := o.Keep(admin.Open(o.Config(o.Home)))
				wantRefused(t, root.Approvals.CarryOut(t.Context(), request, plan), "may have been refused at the absent hubs")
				if root.Staff.IsOffboarded("u0") {
					t.Error("it has been carried out")
				}
			})
		})
	}
}
