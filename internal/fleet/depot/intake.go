package depot

import (
	"context"
	"sync"
	"time"

	"lockbox/internal/fleet/depot/packs"
	"lockbox/internal/rules/content"
	rules "lockbox/internal/rules/depot"
	"lockbox/internal/rules/parcel"
)

const (
	// urgentShare is how much one talk may add to a commit, and so to every other circle's wait.
	urgentShare = 2 << 20
	// Chunks of the bulk lane are synced when they are this many bytes, or this old.
	bulkBytes = 32 << 20
	bulkAge   = 250 * time.Millisecond
	// aheadStep is how much of them is worth a visit to the other keepers, before their parcel has come.
	aheadStep = 4 << 20
)

// intake is a talk's state for what it reads.
//
// What comes in the urgent lane enters the book at once, and is synced with the journal.
// Chunks of the bulk lane enter it only once they are durable, so no commit waits for them.
type intake struct {
	buf    []byte
	urgent int // bytes put since the talk last waited for a commit

	mu      sync.Mutex
	pending []storedChunk
	bytes   int
	timer   *time.Timer
}

type storedChunk struct {
	id    content.ChunkID
	place rules.Place
}

// read returns the next frame, which is valid until the next call.
func (t *talk) read() (in rules.Input, err error) {
	frame, err := t.pipe.Receive(t.intake.buf)
	if err != nil {
		return in, err
	}
	t.account.depot.counts.bytesIn.Add(int64(len(frame)))
	if !t.bulk { // Most are idle, and keep no buffer.
		return rules.Read(&t.codec, frame), nil
	}
	t.intake.buf = frame
	defer t.account.takeTurn()()
	return rules.Read(&t.codec, frame), nil
}

// takeTurn shares half of the processors equally among the circles that have bulk work.
func (a *account) takeTurn() (end func()) {
	a.bulkTurn <- struct{}{}
	a.depot.bulkTurns <- struct{}{}
	return func() {
		<-a.depot.bulkTurns
		<-a.bulkTurn
	}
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
	d := t.account.depot
	return d.put(d.urgent, data, t.bulk)
}

func (d *Depot) putUrgent(data []byte) rules.Place { return d.put(d.urgent, data, false) }

// room leaves the books what they need to record that all has been collected, and to take in the journal.
func (d *Depot) room(bulk bool) bool { return d.packs.Room(d.owed.Load()+d.books.Unfiled(), bulk) }

func (d *Depot) put(w *packs.Writer, data []byte, bulk bool) rules.Place {
	if !d.room(bulk) || d.books.Stuck() {
		return rules.Place{}
	}
	place, err := w.Put(data)
	if err != nil {
		d.complain("write a pack", err)
	}
	return place
}

// storeAhead reports whether it has taken the chunk.
func (t *talk) storeAhead(chunk *parcel.Chunk) (bool, error) {
	d, in := t.account.depot, &t.intake
	in.mu.Lock()
	defer in.mu.Unlock()
	var wanted, last bool
	if _, err := t.account.use(secondHand, func(b *rules.Book) {
		collector, ok := t.party.(*rules.Collector)
		wanted, last = t.party.Wants(b, chunk, in.bytes), ok && collector.Awaited() <= len(in.pending)+1
	}); err != nil || !wanted {
		return false, err
	}
	place := d.put(d.bulk, chunk.Data, true)
	if place == (rules.Place{}) {
		return false, nil
	}
	d.bulk.Pace(place)
	if in.pending, in.bytes = append(in.pending, storedChunk{chunk.ID, place}), in.bytes+len(chunk.Data); len(in.pending) == 1 {
		in.timer = time.AfterFunc(bulkAge, func() {
			if t.flush() != nil {
				t.pipe.Close()
			}
		})
	}
	if last || in.bytes >= bulkBytes {
		return true, t.flushLocked()
	}
	return true, nil
}

// flush makes the pending chunks durable, and enters them in the book.
func (t *talk) flush() error {
	t.intake.mu.Lock()
	defer t.intake.mu.Unlock()
	return t.flushLocked()
}

func (t *talk) flushLocked() error {
	d, pending, size := t.account.depot, t.intake.pending, int64(t.intake.bytes)
	if len(pending) == 0 {
		return nil
	}
	t.intake.timer.Stop()
	t.intake.pending, t.intake.bytes = nil, 0
	err := d.bulk.Sync()
	if err == nil {
		_, err = t.account.use(secondHand, func(b *rules.Book) {
			for _, c := range pending {
				b.Enter(c.id, c.place)
				t.party.Receive(b, rules.Input{Frame: &parcel.Chunk{ID: c.id}}, d.putUrgent)
			}
		})
	}
	if err != nil {
		for _, c := range pending {
			d.packs.Free(c.place)
		}
	} else if !t.withKeeper() && t.account.unpassed.Add(size) >= aheadStep {
		d.passer.passAhead(t.account)
	}
	return err
}
