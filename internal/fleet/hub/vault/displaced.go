package vault

import (
	"slices"

	"lockbox/internal/base/tuple"
	"lockbox/internal/rules/share"
)

// MaxDisplaced is how many generations an entry keeps beside its own.
const MaxDisplaced = 16

// A Displaced is what a hub has of a generation other than the entry's own. A copy of a
// home can renew its keys, and then the home itself still needs one of these.
type Displaced struct {
	Generation share.Generation
	Piece      *share.Piece // nil until the root key has remade it from the ticket
	Ticket     share.Signed[share.Ticket]
}

// MarshalCBOR leaves out an empty ticket.
func (d Displaced) MarshalCBOR() ([]byte, error) { return tuple.Marshal(&d, 2) }

// UnmarshalCBOR reverses MarshalCBOR.
func (d *Displaced) UnmarshalCBOR(data []byte) error { return tuple.Unmarshal(data, d, 2) }

func (e *Entry) findDisplaced(g share.Generation) int {
	return slices.IndexFunc(e.Displaced, func(old Displaced) bool { return old.Generation == g })
}

// displace adds a generation, and forgets the oldest if there are then too many.
func (e *Entry) displace(d Displaced) {
	e.Displaced = append(e.Displaced[max(0, len(e.Displaced)+1-MaxDisplaced):], d)
}

// Keep takes a member's deposit, whose ticket has been checked.
func (e *Entry) Keep(d share.Deposit) {
	ticket, _ := d.Ticket.Peek()
	if i := e.findDisplaced(ticket.Generation); i >= 0 {
		e.Displaced = slices.Delete(e.Displaced, i, i+1)
	}
	if held, err := e.Ticket.Peek(); err == nil && e.Piece != nil && e.Once == 0 && held.Generation != ticket.Generation {
		e.displace(Displaced{held.Generation, e.Piece, e.Ticket})
	}
	kept := e.Displaced
	for i, old := range kept {
		if old.Piece != nil && old.Piece.Whole && !d.Piece.Whole { // Once shares are split, no one hub may be able to give one.
			kept[i].Piece = nil
		}
	}
	e.DropPiece()
	if e.Ticket, e.Piece = d.Ticket, &d.Piece; len(kept) > 0 {
		e.Displaced = kept
	}
}

// KeepBeside takes a member's deposit as a displaced piece, if the entry's own is current and of the
// same kind. It pushes out no other, since any of those may be the one that is in use.
func (e *Entry) KeepBeside(d share.Deposit) (kept bool) {
	ticket, _ := d.Ticket.Peek()
	held, _ := e.Ticket.Peek()
	beside := Displaced{ticket.Generation, &d.Piece, d.Ticket}
	switch i := e.findDisplaced(ticket.Generation); {
	case !e.Current() || e.Piece.Whole != d.Piece.Whole || held.Generation == ticket.Generation:
		return false
	case i >= 0:
		e.Displaced[i] = beside
	case len(e.Displaced) < MaxDisplaced:
		e.Displaced = slices.Insert(e.Displaced, 0, beside)
	default:
		return false
	}
	return true
}

// NoteTicket keeps a checked ticket, if it is of another generation than the entry's piece and is news.
func (e *Entry) NoteTicket(signed share.Signed[share.Ticket]) (noted bool) {
	ticket, _ := signed.Peek()
	held, _ := e.Ticket.Peek()
	switch i := e.findDisplaced(ticket.Generation); {
	case e.Piece == nil || held.Generation == ticket.Generation || i >= 0 && e.Displaced[i].Ticket != nil:
		return false
	case i >= 0:
		e.Displaced[i].Ticket = signed
	default:
		e.displace(Displaced{Generation: ticket.Generation, Ticket: signed})
	}
	return true
}

// NoteAsker keeps a removed home's checked ticket beside those of its copies that have asked, and
// reports whether its generation is news. The entry has no piece.
func (e *Entry) NoteAsker(signed share.Signed[share.Ticket]) (news bool) {
	ticket, _ := signed.Peek()
	held, err := e.Ticket.Peek()
	news = err != nil || held.Generation != ticket.Generation
	if news && err == nil {
		if i := e.findDisplaced(ticket.Generation); i >= 0 {
			e.Displaced, news = slices.Delete(e.Displaced, i, i+1), false
		}
		e.displace(Displaced{Generation: held.Generation, Ticket: e.Ticket})
	}
	e.Ticket = signed
	return news
}

// DisplacedPiece returns that of a generation, or nil.
func (e *Entry) DisplacedPiece(g share.Generation) *share.Piece {
	if i := e.findDisplaced(g); i >= 0 {
		return e.Displaced[i].Piece
	}
	return nil
}

// DisplacedBefore returns the latest generation before g that has its piece and ticket, or the zero value.
func (e *Entry) DisplacedBefore(g share.Generation) (latest Displaced) {
	for _, d := range e.Displaced {
		if d.Piece != nil && d.Ticket != nil && d.Generation < g && d.Generation >= latest.Generation {
			latest = d
		}
	}
	return latest
}
