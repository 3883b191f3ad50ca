package check

import (
	"slices"
	"time"

	"lockbox/test/lab/plan"
	"lockbox/test/lab/record"
)

// A Reason is the first step that a save had not taken when it should have been at the next device.
type Reason string

// The reasons, in the order of a save's way.
const (
	ImpossibleInTime Reason = "no way in the plan"
	AuthorRemoved    Reason = "needs `recover`"
	NotSaved         Reason = "not saved"
	AuthorNoDepot    Reason = "author had no depot"
	NotDeposited     Reason = "not deposited"
	DepotLost        Reason = "its depot was lost"
	ReaderNoHub      Reason = "reader had no hub"
	ReaderNoDepot    Reason = "reader had no depot"
	ReaderLateDepot  Reason = "reader's depot late"
	NotCollected     Reason = "not collected"
	NotRead          Reason = "collected, not read"
)

// An Absence is a save that was not there after a move. Its Wait is the reader's.
type Absence struct {
	Wait
	Reason Reason
}

// lossLead is how long before a hub is lost a deposit there may not have been passed on.
const lossLead = time.Second

// whyAbsent explains a save that could have been there.
func (s *story) whyAbsent(o *operation, move plan.Use) Reason {
	by := move.From + plan.ThereWithin
	author, reader := &s.devices[o.Slot], &s.devices[move.Slot]
	deposited := o.first(func(o *operation) (time.Duration, bool) { return o.depositedAt(), true })
	served := reader.servedSince(by)
	switch {
	case !o.saved():
		return NotSaved
	case reader.shows(o) <= by:
		return NotRead
	case deposited > by && author.servedSince(o.Due) == Never:
		return AuthorNoDepot
	case deposited > by:
		return NotDeposited
	case s.depotLost(author, deposited):
		return DepotLost
	case served == Never && !reader.has(record.Attached, move.From-plan.ThereWithin, by):
		return ReaderNoHub
	case served == Never:
		return ReaderNoDepot
	case served > move.From+plan.ThereWithin/2:
		return ReaderLateDepot
	}
	return NotCollected
}

// depotLost reports whether the hub that a device was using went down just after some time.
func (s *story) depotLost(d *device, at time.Duration) bool {
	e := d.last(at, record.Served)
	return e != nil && s.world.IsDown(e.Hub, at+lossLead)
}

// servedSince returns when the depot that the device had at some time first answered, or Never.
func (d *device) servedSince(at time.Duration) time.Duration {
	if e := d.last(at, record.Served, record.Left, record.Down); e != nil && e.Kind == record.Served {
		return e.At
	}
	return Never
}

// last returns the device's last event of some kinds up to a time, or nil.
func (d *device) last(at time.Duration, kinds ...record.Kind) *record.Event {
	for _, e := range slices.Backward(d.events) {
		if e.At <= at && slices.Contains(kinds, e.Kind) {
			return e
		}
	}
	return nil
}

func (d *device) has(kind record.Kind, from, to time.Duration) bool {
	e := d.last(to, kind)
	return e != nil && e.At >= from
}
