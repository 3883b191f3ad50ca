package depot

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"

	"lockbox/internal/base/pace"
	"lockbox/internal/fleet/budget"
	"lockbox/internal/fleet/depot/books"
	"lockbox/internal/rules/circle"
	rules "lockbox/internal/rules/depot"
	"lockbox/internal/rules/org"
	"lockbox/internal/rules/parcel"
	"lockbox/internal/shell/hub/wire"
)

// An inbox takes the offers of one trunk. Each circle's are taken in order, and wait for no other circle's.
type inbox struct {
	depot    *Depot
	trunk    *wire.Trunk
	caller   org.Key
	tasks    *sync.WaitGroup
	answered chan struct{}

	mu      sync.Mutex
	waiting map[circle.ID][]received // the first of each is being taken
	bytes   int                      // of all that have no answer
	answers []parcel.Answer
	taken   int          // bytes of their offers
	ticket  books.Ticket // that makes them true
}

type received struct {
	*parcel.Offer
	size int
	held int64 // its part of the depot's offered
}

func newInbox(d *Depot, t *wire.Trunk, caller org.Key, tasks *sync.WaitGroup) *inbox {
	return &inbox{depot: d, trunk: t, caller: caller, tasks: tasks, answered: make(chan struct{}, 1), waiting: map[circle.ID][]received{}}
}

// add does not block.
func (in *inbox) add(ctx context.Context, notice []byte) error {
	o, err := parcel.ParseOffer(slices.Clone(notice))
	if err != nil {
		return err
	}
	in.depot.counts.bytesIn.Add(int64(len(notice)))
	in.mu.Lock()
	defer in.mu.Unlock()
	if in.bytes += len(notice); in.bytes > offerWindow {
		return errors.New("too many offers await an answer")
	}
	r := in.depot.hold(o, len(notice))
	in.waiting[o.Circle] = append(in.waiting[o.Circle], r)
	if len(in.waiting[o.Circle]) == 1 {
		in.tasks.Go(func() {
			pace.GrowStack()
			var tab budget.Tab
			for next := r; next.Offer != nil; {
				tab.Step(in.depot.budget, budget.Begun, int(next.held))
				level, ticket := in.take(ctx, next.Offer)
				in.depot.offered.Add(-next.held)
				next = in.finish(next.Circle, level, ticket)
			}
		})
	}
	return nil
}

// hold keeps an offer's frames, unless those that wait already take their part of the buffers. Each trunk's window alone would let
// a slow hub's backlog grow with the number of hubs. An offer with none leaves this keeper behind, so a visit follows.
func (d *Depot) hold(o *parcel.Offer, size int) received {
	held := int64(size)
	if d.offered.Add(held) > cmp.Or(d.options.Buffers, defaultBuffers)/4 {
		d.offered.Add(-held)
		o.Frames, held = nil, 0
	}
	return received{o, size, held}
}

// take reports whether the offer leaves this keeper level with the caller, once a ticket is durable.
func (in *inbox) take(ctx context.Context, o *parcel.Offer) (level bool, _ books.Ticket) {
	d := in.depot
	if d.options.Off || ctx.Err() != nil || d.receive(ctx, &parcel.Visit{Circle: o.Circle, Epoch: o.Epoch}, in.caller) != 0 {
		return false, 0
	}
	var codec parcel.Codec
	frames := make([]rules.Input, len(o.Frames))
	for i, frame := range o.Frames {
		frames[i] = rules.Read(&codec, frame)
	}
	a := d.account(o.Circle)
	var listing *parcel.Listing
	ticket, err := a.use(secondHand, func(b *rules.Book) {
		if listing = b.TakeOffer(o.Epoch, frames, d.putUrgent); listing != nil {
			// An offer may be from before a silence, so only a visit ends the doubt that that leaves.
			level = a.levelWith(in.caller).Add(o.Since, listing.Cursor) && !a.cutOff.Load() && !slices.Contains(a.missed, in.caller)
		}
	})
	if len(frames) > 1 {
		d.books.Start(ticket)
	}
	if level && err == nil {
		a.exhausted(!listing.Partial, in.caller)
	}
	return level && err == nil && !d.draining(), ticket
}

// finish queues the answer to a circle's first offer, and returns its next, if any.
func (in *inbox) finish(id circle.ID, level bool, ticket books.Ticket) received {
	in.mu.Lock()
	defer in.mu.Unlock()
	done, rest := in.waiting[id][0], in.waiting[id][1:]
	in.answers = append(in.answers, parcel.Answer{Number: done.Number, Level: level})
	in.taken, in.ticket = in.taken+done.size, max(in.ticket, ticket)
	if len(in.answers) == 1 {
		pace.Poke(in.answered)
	}
	if len(rest) == 0 {
		delete(in.waiting, id)
		return received{}
	}
	in.waiting[id][0], in.waiting[id] = received{}, rest
	return rest[0]
}

// keepAnswering runs until ctx ends.
func (in *inbox) keepAnswering(ctx context.Context) {
	for {
		select {
		case <-in.answered:
		case <-ctx.Done():
		}
		if !pace.Sleep(ctx, linger) {
			return
		}
		in.mu.Lock()
		answers, size, ticket := in.answers, in.taken, in.ticket
		in.answers, in.taken = nil, 0
		in.mu.Unlock()
		if in.depot.books.Wait(ctx, ticket) != nil {
			for i := range answers {
				answers[i].Level = false
			}
		}
		in.mu.Lock()
		in.bytes -= size
		in.mu.Unlock()
		for step := range slices.Chunk(answers, parcel.MaxIDs) {
			in.trunk.Notify(parcel.AppendAnswers(nil, step), 0)
		}
	}
}
