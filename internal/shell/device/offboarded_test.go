package device

import (
	"testing"
	"time"

	"lockbox/internal/base/must"
	"lockbox/internal/rules/circle"
)

func TestACircleThatTurnsUpAfterAnOffboardingCloses(t *testing.T) {
	helpdesk, a, _ := newOrg(t)
	late := newNode(t)
	late.cfg.Network = a.cfg.Network
	_, _, err := Init(late.cfg, "late", must.Get(helpdesk.Staff.Enrol("ann")))
	a.check(err)
	a.check(helpdesk.Staff.Offboard(a.ctx(), must.Get(helpdesk.Staff.PreviewOffboarding(a.ctx(), "ann"))))
	late.up().awaitState(circle.Left)
	late.eventually("been evicted too", func() bool { return len(must.Get(helpdesk.Staff.Enforce(a.ctx()))) == 1 })
}

// A hub that has lost the later enrolment has only that date by which to spare the circle.
func TestSomeoneWhoIsBackFoundsNoCircleBeforeTheirOffboarding(t *testing.T) {
	helpdesk, a, _ := newOrg(t)
	offboarded := time.Now().Unix()
	a.check(helpdesk.Staff.Offboard(a.ctx(), must.Get(helpdesk.Staff.PreviewOffboarding(a.ctx(), "user"))))
	back := newNode(t)
	back.cfg.Network, back.cfg.Now = a.cfg.Network, func() time.Time { return time.Now().Add(-time.Hour) }
	enrolment := must.Get(helpdesk.Staff.Enrol("user"))
	if unheard := helpdesk.Operator.Announce(a.ctx()); unheard != nil {
		t.Fatal(unheard)
	}
	if founded := back.init("back", enrolment).Log().Records()[0].Time; founded < offboarded {
		t.Errorf("the circle is dated %d s before it", offboarded-founded)
	}
}
