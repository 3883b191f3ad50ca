package event

import (
	"time"

	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/share"
)

func about(log *circle.Log, id circle.DeviceID) Event {
	device, _ := log.Device(id)
	e := Event{Device: device.Name, Key: id[:]}
	if cert := log.Enrolment(); cert != nil {
		e.User = cert.Name
	}
	e.Actor = e.Whom()
	return e
}

// OfRecord describes one of a log's records.
func OfRecord(log *circle.Log, r *circle.Record) Event {
	e := about(log, r.Subject)
	if r.Kind == circle.Phrase {
		e = about(log, r.Member)
		e.Target = "user:" + e.User
	}
	e.ID, e.Source, e.Time, e.Action = IDOf(FromLog, r.ID), FromLog, r.Time, r.Kind.String()
	switch {
	case r.Kind == circle.Found:
		e.Action, e.Actor, e.Detail = circle.Join.String(), "owner:"+e.User, "the first device of a new circle"
	case r.Cert != nil:
		e.Actor = "admin:" + r.Cert.Name
	case r.Kind != circle.Leave:
		e.Actor, e.Detail = "owner:"+e.User, "from "+log.Label(r.Member)
	}
	if subject, _ := log.Device(r.Subject); r.ForStandby() { // So that a count of joins is one of devices.
		e.Action, e.Time = "standby.add", r.Date().Unix()
	} else if subject.Standby && r.Kind == circle.Evict {
		e.Action = "standby.evict"
	}
	return e
}

// OfUnlock describes an account's last release of a piece, and the allowance that came with it, if any.
func OfUnlock(log *circle.Log, a share.Account) []Event {
	e, at := about(log, a.Home.Device), a.Released.Time.Time()
	e.ID, e.Source, e.Time, e.Action = IDOf(FromHub, a.Home, a.Released.Spell), FromHub, at.Unix(), "unlock"
	if a.Offline == 0 {
		return []Event{e}
	}
	allowance, length := e, a.Offline.Time().Sub(at).Round(time.Second) // Keepers agree on that, whatever their clocks.
	allowance.ID, allowance.Action, allowance.Until = IDOf(e.ID, length), "allowance", a.Offline.Time().Unix()
	return []Event{e, allowance}
}
