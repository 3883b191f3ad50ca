package depot

// What is on its way between keepers takes memory at both ends, and any number of them may send or ask at once.
// So a visit borrows that memory first, from sums that do not depend on their number.

import (
	"cmp"
	"context"
	"slices"
	"sync"

	"lockbox/internal/rules/org"
)

// defaultBuffers is all that visits may borrow.
const defaultBuffers = 512 << 20

// A lane's lenders are apart, so that no visit waits for one that waits for it at another hub.
type lenders struct{ in, out lender }

func (d *Depot) shareBuffers(total int64) {
	d.bulkLane.in.free, d.bulkLane.out.free = total/2, total/4
	d.urgentLane.in.free, d.urgentLane.out.free = total/8, total/8
}

func (t *talk) lenders() *lenders {
	if t.bulk {
		return &t.account.depot.bulkLane
	}
	return &t.account.depot.urgentLane
}

// A lender shares some bytes among other hubs. None may hold more than it leaves free, so one that is
// slow or frozen takes at most half, and a smaller loan always has room. It is safe for concurrent use.
type lender struct {
	mu        sync.Mutex
	free      int64
	lent      int64
	borrowers map[org.Key]*borrower // that hold or want any
}

type borrower struct {
	holds   int64
	waiting []*loan // the smallest first, and among equals the earliest
}

type loan struct {
	size    int64
	granted chan struct{}
}

// borrow waits for some bytes. Unless it fails, the caller must repay them once, and borrow no more from l until then.
func (l *lender) borrow(ctx context.Context, hub org.Key, size int64) (repay func(), _ error) {
	if size <= 0 {
		return func() {}, nil
	}
	b, wish := l.ask(hub, size)
	repay = func() { l.end(hub, b, wish) }
	select {
	case <-wish.granted:
		return repay, nil
	case <-ctx.Done():
		repay()
		return nil, ctx.Err()
	}
}

func (l *lender) ask(hub org.Key, size int64) (*borrower, *loan) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.borrowers == nil {
		l.borrowers = map[org.Key]*borrower{}
	}
	if l.borrowers[hub] == nil {
		l.borrowers[hub] = &borrower{}
	}
	b, wish := l.borrowers[hub], &loan{size: min(size, (l.free+l.lent)/2), granted: make(chan struct{})}
	at, _ := slices.BinarySearchFunc(b.waiting, wish.size+1, func(w *loan, size int64) int { return cmp.Compare(w.size, size) })
	b.waiting = slices.Insert(b.waiting, at, wish)
	l.grant()
	return b, wish
}

// end takes back a loan, or the wish for one.
func (l *lender) end(hub org.Key, b *borrower, wish *loan) {
	l.mu.Lock()
	defer l.mu.Unlock()
	select {
	case <-wish.granted:
		b.holds, l.lent, l.free = b.holds-wish.size, l.lent-wish.size, l.free+wish.size
	default:
		b.waiting = slices.DeleteFunc(b.waiting, func(w *loan) bool { return w == wish })
	}
	if b.holds == 0 && len(b.waiting) == 0 {
		delete(l.borrowers, hub)
	}
	l.grant()
}

// grant serves first the hub that needs least to be free. The map's order takes equal ones in turn.
func (l *lender) grant() {
	for {
		var next *borrower
		for _, b := range l.borrowers {
			if len(b.waiting) > 0 && (next == nil || b.need() < next.need()) {
				next = b
			}
		}
		if next == nil || next.need() > l.free {
			return
		}
		wish := next.waiting[0]
		next.waiting = next.waiting[1:]
		next.holds, l.lent, l.free = next.holds+wish.size, l.lent+wish.size, l.free-wish.size
		close(wish.granted)
	}
}

// need returns how much must be free for the next loan.
func (b *borrower) need() int64 { return b.holds + 2*b.waiting[0].size }

// borrowed returns the bytes that visits hold.
func (d *Depot) borrowed() (sum int64) {
	for _, l := range []*lender{&d.bulkLane.in, &d.bulkLane.out, &d.urgentLane.in, &d.urgentLane.out} {
		l.mu.Lock()
		sum += l.lent
		l.mu.Unlock()
	}
	return sum
}
