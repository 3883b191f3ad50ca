package depot

import (
	"context"

	"lockbox/internal/fleet/budget"
	rules "lockbox/internal/rules/depot"
	"lockbox/internal/rules/parcel"
)

// urgentShare is how much one talk may add to a commit, and so to every other circle's wait.
const urgentShare = 2 << 20

// intake is a talk's state for what it reads. What comes in the urgent lane enters the book at once, and is synced with the journal.
type intake struct {
	buf     []byte
	urgent  int  // bytes put since the talk last waited for a commit
	heard   bool // a frame has come
	begun   bool // the last frame was part of a deposit, and not its last
	pending pending
	tab     budget.Tab
}

// read returns the next frame, which is valid until the next call.
func (t *talk) read() (in rules.Input, err error) {
	frame, err := t.pipe.Receive(t.intake.buf)
	if err != nil {
		return in, err
	}
	t.account.depot.counts.bytesIn.Add(int64(len(frame)))
	if t.bulk || t.withKeeper() { // The rest are mostly idle, and keep no buffer.
		t.intake.buf = frame
	}
	t.awaitTurn(frame)
	return rules.Read(&t.codec, frame), nil
}

// awaitTurn has a member's deposit wait behind the others' only once, and its requests not at all.
func (t *talk) awaitTurn(frame []byte) {
	t.sendAway(!t.intake.heard)
	kind := t.queue()
	brings, more := parcel.Brings(frame)
	switch {
	case kind != budget.Collect || !brings:
	case t.intake.begun:
		kind = budget.Begun
	default:
		kind = budget.Deposit
	}
	t.intake.heard, t.intake.begun = true, more
	t.intake.tab.Step(t.account.depot.budget, kind, len(frame))
}

// queue returns where the talk waits for its turn, but for a member's deposits.
func (t *talk) queue() budget.Kind {
	switch {
	case t.bulk:
		return budget.Bulk
	case t.withKeeper():
		return budget.Visit
	}
	return budget.Collect
}

func (t *talk) take(ctx context.Context, in rules.Input) error {
	d := t.account.depot
	if chunk, ok := in.Frame.(*parcel.Chunk); ok && t.bulk && !t.drained() {
		if stored, err := t.storeAhead(chunk); stored || err != nil {
			return err
		}
	}
	if err := t.flush(); err != nil {
		return err
	}
	ticket, err := t.account.use(origin(!t.withKeeper()), func(b *rules.Book) {
		if f, ok := in.Frame.(*parcel.Deposit); ok && !t.withKeeper() {
			t.account.fresh = f.ID
		}
		t.party.Receive(b, in, t.put)
	})
	if t.wake(); err != nil || t.intake.urgent < urgentShare {
		return err
	}
	t.intake.urgent = 0
	return d.books.Wait(ctx, ticket)
}

func (t *talk) put(data []byte) rules.Place {
	if t.drained() {
		return rules.Place{}
	}
	t.intake.urgent += len(data)
	return t.account.depot.put(data, t.bulk)
}

func (d *Depot) putUrgent(data []byte) rules.Place { return d.put(data, false) }

// spokenFor is what the books need to record that all has been collected and to take in the journal, and what is about to be written.
func (d *Depot) spokenFor() int64 { return d.owed.Load() + d.gathered.Load() + d.books.Unfiled() }

func (d *Depot) room(bulk bool) bool { return d.packs.Room(d.spokenFor(), bulk) }

func (d *Depot) takes(bulk bool) bool { return d.room(bulk) && !d.books.Stuck() }

func (d *Depot) put(data []byte, bulk bool) rules.Place {
	if !d.takes(bulk) {
		return rules.Place{}
	}
	place, err := d.urgent.Put(data)
	if err != nil {
		d.complain("write a pack", err)
	}
	return place
}
