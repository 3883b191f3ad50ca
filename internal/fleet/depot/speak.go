package depot

import (
	"context"
	"errors"
	"math/bits"
	"slices"
	"sync"
	"time"

	"lockbox/internal/fleet/budget"
	"lockbox/internal/fleet/depot/books"
	rules "lockbox/internal/rules/depot"
	"lockbox/internal/rules/parcel"
	"lockbox/internal/shell/hub/wire"
)

const (
	// A talk reads this much from the packs at once. It is less in the urgent lane, where an answer may be waiting.
	framesAtOnce = 64
	bulkAtOnce   = 2 << 20
	urgentAtOnce = 256 << 10
	// readerRest is how long a talk that says nothing keeps what it has read ahead.
	readerRest = 10 * time.Second
)

// speak sends all that the depot has to say for now, each frame once what it tells of is durable.
func (t *talk) speak(ctx context.Context) (over bool, err error) {
	var tab budget.Tab
	for more := true; more && !over && err == nil; {
		var outs []rules.Output
		var ticket books.Ticket
		ticket, err = t.account.use(secondHand, func(b *rules.Book) {
			t.answerPoll()
			outs, more = t.next(b)
			over = t.party.Over()
		})
		if err == nil && len(outs) == 0 {
			break
		} else if err == nil {
			err = t.account.depot.books.Wait(ctx, ticket)
		}
		size, repay := placed(outs), func() {}
		if err == nil && t.withKeeper() { // They are in memory as they are read, and again as frames.
			if repay, err = t.lenders().out.borrow(ctx, t.keeper, 2*int64(size)); err != nil {
				return over, err
			}
		}
		if size > 0 {
			tab.Step(t.account.depot.budget, t.queue(), size)
		}
		s := scratchFor(size) // Only now, or every talk that waits for a commit would hold one.
		if err == nil {
			err = t.account.fill(ctx, outs, &t.reader, s, map[uint64]bool{})
		}
		if errors.Is(err, errUnread) && t.withKeeper() && ctx.Err() == nil { // It gets what is in the home, and asks for the rest again later.
			t.account.depot.complain("pass parcels on", err)
			t.reader.HomeOnly, err = true, nil
		}
		if err != nil {
			outs = []rules.Output{{Frame: &parcel.Refusal{Code: t.fail(ctx, err)}}}
		}
		err = errors.Join(err, t.send(outs, &s.batch))
		s.release()
		repay()
	}
	return over, err
}

// placed returns how many bytes some frames need from the packs.
func placed(outs []rules.Output) (size int) {
	for _, o := range outs {
		size += int(o.Place.Size)
	}
	return size
}

// hasSlips reports whether some frames give another keeper a parcel's slips.
func hasSlips(outs []rules.Output) bool {
	return slices.ContainsFunc(outs, func(o rules.Output) bool {
		f, ok := o.Frame.(*parcel.Deposit)
		return ok && len(f.Slips) > 0
	})
}

// A scratch has the buffers of a talk while it speaks.
type scratch struct {
	data  []byte
	batch wire.Batch
	offer []byte
	class int
}

// scratches are kept by size, or each of many small talks that wait for the network could hold the buffers of a large one.
// A busy hub collects several times a second, and each would empty a pool.Pool.
var scratches [8]sync.Pool

// scratchFor returns one that can take so many bytes.
func scratchFor(size int) *scratch {
	class := min(bits.Len(uint(size>>15)), len(scratches)-1)
	s, ok := scratches[class].Get().(*scratch)
	if !ok {
		s = &scratch{class: class}
	}
	s.data = slices.Grow(s.data[:0], size)
	return s
}

func (s *scratch) release() { scratches[s.class].Put(s) }

func (s *scratch) take(n int) []byte {
	if cap(s.data)-len(s.data) < n {
		s.data = make([]byte, 0, 2*max(n, cap(s.data)))
	}
	s.data = s.data[:len(s.data)+n]
	return s.data[len(s.data)-n:]
}

func (t *talk) send(outs []rules.Output, batch *wire.Batch) error {
	if hasSlips(outs) {
		t.sentSlips.Store(true)
	}
	for _, o := range outs {
		size := batch.Add(func(b []byte) []byte { return t.codec.Append(b, o.Frame) })
		t.account.depot.counts.sent(o.Frame, size)
	}
	return t.pipe.SendBatch(batch)
}

func (t *talk) next(b *rules.Book) (outs []rules.Output, more bool) {
	room := urgentAtOnce
	if t.bulk {
		room = bulkAtOnce
	}
	for room > 0 && len(outs) < framesAtOnce {
		next := t.party.Next(b)
		if len(next) == 0 {
			return outs, false
		}
		for _, o := range next {
			outs, room = append(outs, o), room-int(o.Place.Size)
		}
		if l, ok := next[0].Frame.(*parcel.Listing); ok && l.More {
			break
		}
	}
	return outs, true
}
