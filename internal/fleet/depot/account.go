package depot

import (
	"container/list"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"lockbox/internal/fleet/depot/books"
	"lockbox/internal/rules/circle"
	rules "lockbox/internal/rules/depot"
	"lockbox/internal/rules/org"
	"lockbox/internal/rules/parcel"
)

// leastStored is the size below which a book's pages are not worth rewriting.
const leastStored = 64 << 10

// An account is one circle at this depot. It stays in memory, and its book need not.
type account struct {
	depot      *Depot
	id         circle.ID
	empty      atomic.Bool                // it is known to have no pages
	laden      atomic.Bool                // it holds some bytes, or has yet to be read
	damaged    atomic.Bool                // as its book last said
	seq        atomic.Uint64              // likewise
	visits     atomic.Uint64              // in which it has begun to collect
	refilled   atomic.Bool                // the other keepers have been asked in this run
	whole      atomic.Bool                // and enough of them have given all that they hold
	cutOff     atomic.Bool                // all of them have been unheard, and none has given anything since
	short      atomic.Bool                // see reckon
	pinched    atomic.Bool                // the disk has less room than its quota
	cramped    atomic.Bool                // and most of that is used, so what would give way must be freed ahead of need
	setBack    atomic.Bool                // it has lost or refused something in this run
	collecting turn                       // to fetch from another keeper
	hurrying   turn                       // likewise, among urgent visits
	unpassed   atomic.Int64               // bytes of members' chunks since the other keepers were last offered any
	allowed    atomic.Int64               // its quota, as the hub last gave it
	namedBy    sync.Map                   // the hubs that held something of it when they were asked
	latest     atomic.Pointer[circle.Log] // as Changed last said
	shown      sync.Map                   // for each keeper, the mark of rules.ServeKeeper

	mu         sync.Mutex
	book       *rules.Book  // nil if it is not in memory
	ticket     books.Ticket // of its last change
	counted    bool         // the packs know its places
	stored     int          // bytes of pages
	owed       int64        // as its book last said
	used       int64        // likewise
	sources    []org.Key    // the keepers that have given all, until it is whole
	missed     []org.Key    // the keepers that have been silent, and have not given all since
	setbacks   uint64
	shortfalls map[org.Key]int          // visits to each hub that have found bytes missing, since the last whole one
	levels     map[org.Key]*rules.Level // with each other keeper

	sentAway map[circle.DeviceID]time.Time // see sendAway

	offeredTo parcel.Cursor // the other keepers have been offered all up to here
	fresh     parcel.ID     // a member has deposited it since
	relaying  bool          // the passer will offer the rest

	// The cache's lock guards these.
	cached *list.Element
	weight int64

	talking sync.Mutex // never held while waiting, since an eviction takes it
	talks   []*talk
}

// An origin says how soon the other keepers must hear of a change.
type origin bool

const (
	firstHand  origin = true // only this hub knows of it
	secondHand origin = false
)

// use calls f with the circle's book. What f has learnt may be told once the ticket is durable.
func (a *account) use(from origin, f func(*rules.Book)) (books.Ticket, error) {
	a.mu.Lock()
	defer a.mu.Unlock()
	err := a.useLocked(from, f)
	return a.ticket, err
}

// awaitUse returns once a call of use that is under way has ended.
func (a *account) awaitUse() {
	a.mu.Lock()
	defer a.mu.Unlock()
}

var errUnreadBook = errors.New("read the book")

func (a *account) useLocked(from origin, f func(*rules.Book)) error {
	d := a.depot
	if a.book == nil {
		if err := a.load(); err != nil {
			return fmt.Errorf("%w of circle %v: %w", errUnreadBook, a.id, err)
		}
	}
	seq := a.book.Seq()
	a.follow()
	a.book.Partial, a.book.Short = a.partial(), a.short.Load()
	f(a.book)
	if changes := a.book.Changes(); changes.Size() > 0 {
		a.stored += changes.Size()
		a.empty.Store(false)
		a.ticket = d.books.Append(a.id, changes.Pages)
		d.packs.Free(changes.Freed...)
	}
	if a.book.Seq() != seq {
		a.eachTalk((*talk).wake)
		d.passer.changed(a, from)
	}
	a.laden.Store(a.book.Used() > 0)
	a.damaged.Store(a.book.Damaged())
	a.seq.Store(a.book.Seq())
	a.tally(a.book.Used(), a.book.Owed())
	d.cache.touch(a)
	return nil
}

func (a *account) tally(used, owed int64) {
	a.depot.used.Add(used - a.used)
	a.depot.owed.Add(owed - a.owed)
	a.used, a.owed = used, owed
}

func (a *account) load() error {
	d := a.depot
	d.counts.loads.Add(1)
	changes, whole, err := d.books.Read(a.id)
	if err != nil {
		return err
	}
	pages := rules.Join(changes)
	book, err := rules.Load(a.run(true), pages)
	if whole = whole && err == nil; !whole {
		book = rules.Salvage(a.run(false), changes, time.Now())
		d.log.Warn("part of a circle's book is damaged, so its keepers and members must send that again", "circle", a.id.String())
		pages = book.Snapshot()
		if err := d.books.Replace(a.id, pages); err != nil {
			return err
		}
		a.lose()
	}
	if !a.counted || !whole { // Damage brings back places that have been freed. Counting one twice only keeps its pack.
		for place := range book.Places {
			d.packs.Use(place)
		}
	}
	if !a.counted { // A hub that starts visits the others for all that it has.
		a.offeredTo = book.Cursor()
	}
	a.book, a.counted, a.stored = book, true, pages.Size()
	a.empty.Store(a.stored == 0)
	return nil
}

// lose has the circle's other keepers asked for all that they hold. The caller holds the lock.
func (a *account) lose() {
	a.levels = nil
	a.doubt()
	a.depot.counts.losses.Add(1)
	a.depot.passer.refill(a)
}

// shrink rewrites the circle's pages, if most of their file is outdated or filler, or it lacks twins.
func (a *account) shrink(ctx context.Context) error {
	a.mu.Lock()
	defer a.mu.Unlock()
	filed, unpaired := a.depot.books.Filed(a.id)
	if unpaired = unpaired && a.stored > 0; max(filed, int64(a.stored)) < leastStored && !unpaired {
		return nil
	} else if err := a.settle(ctx); err != nil {
		return err
	}
	snapshot := a.book.Snapshot()
	if size := snapshot.Size(); size > a.stored/2 && int64(size) > filed/8 && !unpaired {
		return nil
	} else if err := a.depot.books.Replace(a.id, snapshot); err != nil {
		return err
	}
	a.stored = snapshot.Size()
	return nil
}

// settle brings the book into memory and up to date, and waits until that is durable. The caller holds the lock.
func (a *account) settle(ctx context.Context) error {
	if err := a.useLocked(secondHand, func(*rules.Book) {}); err != nil {
		return err
	}
	return a.depot.books.Wait(ctx, a.ticket)
}

// forget drops all that is held, if the book is still at a seq for which passed holds.
func (a *account) forget(ctx context.Context, passed func(seq uint64) bool) error {
	a.mu.Lock()
	defer a.mu.Unlock()
	if err := a.settle(ctx); err != nil || !passed(a.book.Seq()) {
		return err
	}
	places := slices.Collect(a.book.Places)
	if a.book.Damaged() { // No keeper has taken what is missed.
		return nil
	}
	a.book, a.levels = nil, nil
	a.doubt()
	a.refilled.Store(false)
	a.run(false)
	if err := a.depot.books.Replace(a.id, rules.Pages{}); err != nil {
		return err
	}
	a.depot.packs.Free(places...)
	a.empty.Store(true)
	a.laden.Store(false)
	a.tally(0, 0)
	return nil
}

// run returns the number for the circle's book, which changes when that goes back in time, so that no cursor fits it.
func (a *account) run(same bool) uint64 {
	if !same {
		a.setbacks++
		a.eachTalk(func(t *talk) { t.pipe.Reset() })
	}
	return a.depot.run + 2*a.setbacks
}

func (a *account) eachTalk(f func(*talk)) {
	a.talking.Lock()
	defer a.talking.Unlock()
	for _, t := range a.talks {
		f(t)
	}
}

// A cache drops the books that were used longest ago.
type cache struct {
	mu            sync.Mutex
	recent        list.List
	weight, limit int64
}

// touch is called with the account's lock.
func (c *cache) touch(a *account) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if a.cached == nil {
		a.cached = c.recent.PushFront(a)
	}
	c.recent.MoveToFront(a.cached)
	c.weight, a.weight = c.weight-a.weight+a.book.Weight(), a.book.Weight()
	for e := c.recent.Back(); e != nil && c.weight > c.limit; {
		old := e.Value.(*account)
		if e = e.Prev(); old.mu.TryLock() {
			c.recent.Remove(old.cached)
			c.weight, old.book, old.cached, old.weight = c.weight-old.weight, nil, nil, 0
			old.mu.Unlock()
		}
	}
}

func (c *cache) size() int64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.weight
}
