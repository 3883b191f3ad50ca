package replica

import (
	"slices"

	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/copies"
	"lockbox/internal/rules/deposit"
)

// Notes carry the members' questions and answers, as flows do, so that a doubt can end with no meeting.
// A note's report is no answer by itself, since it may be older than the doubt. An answer names its
// question, and so needs no nonce.

// hearNotes takes the questions in the notes that have been read, and their answers once all else
// that their depositors had is here.
func (c *catchUp) hearNotes() {
	r, d := c.r, &c.r.depot
	d.carrying = slices.DeleteFunc(d.carrying, func(note *deposit.Item) bool {
		report := note.Label.Report
		switch {
		case note.Gone || note.Garbage || !d.listing.ByMember(note):
			return true
		case report.Carried.Epoch != r.log.Epoch():
			return false
		case !c.levelWithNote(report) || slices.Contains(d.unheard, note):
			c.takeQuestions(report.Carried.Unanswered(), nil)
			return false
		}
		c.takeQuestions(report.Carried.Questions, append(d.noters(), r.peers.inReach()...))
		if report.Current {
			c.HearWitness(r.holdings(), note.Depositor, &report.Carried)
		}
		return true
	})
}

// levelWithNote reports whether a note's depositor had no header, mark or envelope that this device
// lacks. A note does not say which envelopes it had, so none may be wanted.
func (c *catchUp) levelWithNote(note *deposit.Report) bool {
	h := c.r.holdings()
	return !c.Partial && len(h.Missing)+len(h.Skipped) == 0 && note.Resolve(h.Log.Frontier) &&
		h.LevelWith(&copies.Report{Headers: note.Tips.Dots(), Firm: note.Firm})
}

// noters returns the devices that have a note in the depot.
func (d *depot) noters() (ids []circle.DeviceID) {
	for _, it := range d.listing.Of(deposit.Notes) {
		ids = append(ids, it.Depositor)
	}
	return ids
}
