package event

import (
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/org"
	"lockbox/internal/rules/share"
)

// OfRescue describes a machine's approval, which has been verified, or with Released its being given a piece of a standby's share.
func OfRescue(log *circle.Log, r share.Rescue, by *org.Cert) Event {
	a, _ := r.Approval.Peek()
	e := about(log, a.Machine.Device)
	e.Source, e.Device = FromHub, r.Name
	if r.Released == 0 {
		e.Action, e.Actor = "rescue.approve", "admin:"+by.Name
		e.Time, e.Until = a.Time.Time().Unix(), a.Time.Time().Add(share.ApprovalLasts).Unix()
	} else {
		e.Action, e.Actor, e.Time, e.Detail = "rescue.release", e.Whom(), r.Released.Time().Unix(), "approved by "+by.Name
	}
	e.ID = IDOf(FromHub, e.Action, r.Approval)
	return e
}
