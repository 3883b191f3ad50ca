package device

import (
	"testing"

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
