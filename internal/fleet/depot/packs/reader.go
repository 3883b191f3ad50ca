package packs

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"lockbox/internal/base/disk"
	"lockbox/internal/base/pace"
	"lockbox/internal/fleet/depot/blob"
	"lockbox/internal/rules/depot"
)

const (
	// RunSize is how much of an upload is written in one piece, and read from a store with one request.
	RunSize = 4 << 20
	// One request covers a gap of up to maxGap between two places.
	maxGap = 128 << 10
	// A reader that wants leastRun in one piece, or has used that much of the last, is taken to want a whole run.
	leastRun = 128 << 10
	// readPatience is how long the store may give no byte, before a member is sent on to another keeper.
	readPatience = 5 * time.Second
	// aheadTime is how long a request goes on for bytes that nobody has asked for yet.
	aheadTime = time.Second
	// A store is asked up to storeTries times, with retryPause between.
	storeTries = 3
	retryPause = 50 * time.Millisecond
)

// ErrDamaged means that a place has been read, and has other bytes than were stored.
var ErrDamaged = errors.New("the bytes are not those that were stored")

// ErrAway is the error of a read that has not been tried.
var ErrAway = errors.New("the bytes are not in the hub's home")

// A Read is the bytes of one Place, or why there are none. The error may match ErrDamaged or blob.ErrLost.
type Read struct {
	Place depot.Place
	Data  []byte // the caller's, as long as the Place
	Err   error
}

// A Reader reads what lies together in the store with one request, and keeps the rest of the last
// run for its next call. The zero Reader is ready. It is not safe for concurrent use.
type Reader struct {
	// HomeOnly makes the reads of what is in the store fail at once, with ErrAway.
	HomeOnly bool
	last     span
}

// A span is the part of a pack that one request brings.
type span struct {
	pack       uint64
	start, end uint32
	data       []byte
	used       uint32 // bytes that it has given
	reads      []*Read
}

// give reports whether the span has had sound bytes for a Read.
func (s *span) give(r *Read) bool {
	at := r.Place
	if at.Pack != s.pack || at.Offset < s.start || int(at.Offset+at.Size-s.start) > len(s.data) || !at.Holds(s.data[at.Offset-s.start:][:at.Size]) {
		return false
	}
	copy(r.Data, s.data[at.Offset-s.start:])
	r.Err, s.used = nil, s.used+at.Size
	return true
}

// Holds reports whether the Reader keeps any bytes.
func (r *Reader) Holds() bool { return r.last.data != nil }

// Read does all of some reads. Requests to the store are made side by side, since each costs a round trip.
func (r *Reader) Read(ctx context.Context, p *Packs, reads []*Read) {
	var away []*Read
	for _, read := range reads {
		if r.last.give(read) {
			continue
		}
		read.Err = p.ReadHome(read.Place, read.Data)
		switch {
		case !errors.Is(read.Err, blob.ErrLost) || p.store == nil:
		case r.HomeOnly:
			read.Err = ErrAway
		default:
			away = append(away, read)
		}
	}
	if len(away) == 0 {
		return
	}
	final := away[len(away)-1]
	spans := spansOf(away)
	var requests sync.WaitGroup
	for _, s := range spans {
		needed := int(s.end - s.start)
		if slices.Contains(s.reads, final) {
			if max(s.end-s.start, r.last.used) >= leastRun || r.last.leadsTo(s) {
				s.end = s.start + RunSize
			}
			defer func() { r.last, r.last.reads = *s, nil }()
		}
		requests.Go(func() { p.noteRead(ctx, s.pack, s.fetch(ctx, p.store, needed)) })
	}
	requests.Wait()
}

// leadsTo reports whether another span takes up where this one has ended.
func (s *span) leadsTo(next *span) bool {
	return next.pack == s.pack && next.start > s.start && next.start <= s.end
}

func spansOf(reads []*Read) (spans []*span) {
	slices.SortFunc(reads, func(x, y *Read) int { return x.Place.Compare(y.Place) })
	var s *span
	for _, read := range reads {
		at := read.Place
		if s == nil || at.Pack != s.pack || at.Offset > s.end+maxGap || at.Offset+at.Size > s.start+RunSize {
			s = &span{pack: at.Pack, start: at.Offset}
			spans = append(spans, s)
		}
		s.end, s.reads = max(s.end, at.Offset+at.Size), append(s.reads, read)
	}
	return spans
}

// fetch asks again after a reply that has failed or has wrong bytes, since one bad reply says little of a bucket.
func (s *span) fetch(ctx context.Context, store blob.Store, needed int) error {
	lacking := slices.Clone(s.reads)
	for try := 1; ; try++ {
		err := s.request(ctx, store, needed)
		for _, read := range lacking {
			read.Err = cmp.Or(err, ErrDamaged)
		}
		if err == nil {
			lacking = slices.DeleteFunc(lacking, s.give)
		}
		final := errors.Is(err, blob.ErrLost) || errors.Is(err, context.DeadlineExceeded) || try == storeTries
		if len(lacking) == 0 || final || !pace.Sleep(ctx, pace.Jitter(retryPause)) {
			return err
		}
	}
}

// request goes on for as long as bytes come. On a slow line it ends the span early, once that has the bytes that are needed.
func (s *span) request(ctx context.Context, store blob.Store, needed int) error {
	ctx, renew, cancel := pace.WithPatience(ctx, readPatience)
	defer cancel()
	var filled atomic.Int64
	data, began := make([]byte, s.end-s.start), time.Now()
	err := store.Read(blob.WithProgress(ctx, func(n int) {
		filled.Store(int64(n))
		if n >= needed && time.Since(began) >= aheadTime {
			cancel()
		} else {
			renew(readPatience)
		}
	}), nameOf(s.pack), data, int64(s.start))
	if n := int(filled.Load()); err != nil && n >= needed {
		data, s.end = data[:n], s.start+uint32(n)
	} else if err != nil {
		return cmp.Or(context.Cause(ctx), err)
	}
	s.data = data
	return nil
}

// AtHome reports whether a Place can probably be read without the store.
func (p *Packs) AtHome(at depot.Place) (home bool) {
	p.update(at.Pack, func(k *pack) { home = k.home })
	return home
}

// ReadHome fills b with what is at a Place, if that is in the hub's home. The errors are those of a Read.
func (p *Packs) ReadHome(at depot.Place, b []byte) error {
	if !p.readOpen(at, b) {
		if err := p.home.Read(context.Background(), nameOf(at.Pack), b, int64(at.Offset)); err != nil {
			return err
		}
	}
	if !at.Holds(b) {
		return ErrDamaged
	}
	return nil
}

// readOpen saves opening a pack that is being written, which has most of what is read.
func (p *Packs) readOpen(at depot.Place, b []byte) bool {
	p.closing.RLock()
	defer p.closing.RUnlock()
	var f disk.File
	if p.update(at.Pack, func(k *pack) { f = k.file }); f == nil {
		return false
	}
	n, _ := f.ReadAt(b, int64(at.Offset)) // The caller's second try reports a failure.
	return n == len(b)
}
