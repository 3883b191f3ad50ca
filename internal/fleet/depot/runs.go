package depot

// Chunks of the bulk lane are gathered into runs, so that an upload lies together however many others share
// the pack. They enter the book only once they are durable, so no commit waits for them.

import (
	"errors"
	"sync"
	"time"

	"lockbox/internal/fleet/depot/packs"
	"lockbox/internal/rules/content"
	rules "lockbox/internal/rules/depot"
	"lockbox/internal/rules/parcel"
)

const (
	// Whole runs are synced when they are bulkBytes, or bulkAge old. A run is cut short at runAge, or when no chunk has come for bulkAge.
	bulkBytes = 32 << 20
	bulkAge   = 250 * time.Millisecond
	runAge    = 2 * time.Second
	// maxRuns may be gathering at once. Further talks write each chunk as it comes.
	maxRuns = 64
	// aheadStep is how much is worth a visit to the other keepers, before its parcel has come.
	aheadStep = packs.RunSize * 3 / 4
)

// pending is a talk's chunks that have yet to enter the book.
type pending struct {
	mu     sync.Mutex
	stored []storedChunk
	run    *run // the rest, or nil
	chunks int  // in both
	bytes  int  // likewise
	since  time.Time
	timer  *time.Timer
}

type storedChunk struct {
	id    content.ChunkID
	place rules.Place
}

type run struct {
	data  []byte
	ids   []content.ChunkID
	sizes []int
}

// wholeRuns have the memory for one, and are kept apart so that only those which count towards maxRuns hold it.
var (
	shortRuns = sync.Pool{New: func() any { return new(run) }}
	wholeRuns = sync.Pool{New: func() any { return &run{data: make([]byte, 0, packs.RunSize)} }}
)

// add takes a whole run's memory only once the upload has proved large. Most are inventories of a few chunks.
func (r *run) add(chunk *parcel.Chunk) *run {
	if len(r.data)+len(chunk.Data) > packs.RunSize/8 && !r.whole() {
		short := r
		r = wholeRuns.Get().(*run)
		r.data, r.ids, r.sizes = append(r.data, short.data...), append(r.ids, short.ids...), append(r.sizes, short.sizes...)
		short.release()
	}
	r.data, r.ids, r.sizes = append(r.data, chunk.Data...), append(r.ids, chunk.ID), append(r.sizes, len(chunk.Data))
	return r
}

func (r *run) whole() bool { return cap(r.data) >= packs.RunSize }

func (r *run) release() {
	r.data, r.ids, r.sizes = r.data[:0], r.ids[:0], r.sizes[:0]
	if r.whole() {
		wholeRuns.Put(r)
	} else {
		shortRuns.Put(r)
	}
}

// storeAhead reports whether it has taken the chunk.
func (t *talk) storeAhead(chunk *parcel.Chunk) (bool, error) {
	d, p := t.account.depot, &t.intake.pending
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.run != nil && len(p.run.data)+len(chunk.Data) > packs.RunSize {
		if err := t.endRun(p.bytes >= bulkBytes || time.Since(p.since) >= bulkAge); err != nil {
			return false, err
		}
	}
	var wanted, last bool
	if _, err := t.account.use(secondHand, func(b *rules.Book) {
		collector, ok := t.party.(*rules.Collector)
		wanted, last = t.party.Wants(b, chunk, p.bytes), ok && collector.Awaited() <= p.chunks+1
	}); err != nil || !wanted || !d.takes(true) {
		return false, err
	}
	crowded := false
	if p.run == nil {
		p.run, crowded = shortRuns.Get().(*run), d.runs.Add(1) > maxRuns
	}
	p.run = p.run.add(chunk)
	d.gathered.Add(int64(len(chunk.Data)))
	if p.chunks, p.bytes = p.chunks+1, p.bytes+len(chunk.Data); p.chunks == 1 {
		p.since, p.timer = time.Now(), time.AfterFunc(bulkAge, func() {
			if t.flush() != nil {
				t.pipe.Close()
			}
		})
	} else {
		p.timer.Reset(min(bulkAge, runAge-time.Since(p.since)))
	}
	if last || crowded {
		return true, t.endRun(last || p.bytes >= bulkBytes)
	}
	return true, nil
}

// flush makes the pending chunks durable, and enters them in the book.
func (t *talk) flush() error {
	t.intake.pending.mu.Lock()
	defer t.intake.pending.mu.Unlock()
	return t.endRun(true)
}

// endRun writes any run, and may go on to flush. The caller holds the lock.
func (t *talk) endRun(flush bool) error {
	p := &t.intake.pending
	if r := p.run; r != nil {
		p.run = nil
		if err := t.store(r); err != nil {
			return err
		}
	}
	if !flush {
		return nil
	}
	return t.enterStored()
}

// store gives up the run's memory before any wait for a sync.
func (t *talk) store(r *run) error {
	d, p := t.account.depot, &t.intake.pending
	defer func() {
		d.gathered.Add(-int64(len(r.data)))
		d.runs.Add(-1)
		r.release()
	}()
	places, err := t.write(r)
	if err != nil {
		d.complain("write a pack", err)
		return errors.Join(t.enterStored(), t.refuse(r))
	}
	for i, place := range places {
		p.stored = append(p.stored, storedChunk{r.ids[i], place})
	}
	return nil
}

// write leaves in the cache only what is about to be passed on, or is too short to be worth a wait for the disk.
func (t *talk) write(r *run) ([]rules.Place, error) {
	d := t.account.depot
	if others, _ := d.hub.Keepers(t.account.id); len(r.data) >= packs.RunSize/4 && (t.withKeeper() || len(others) == 0) {
		return d.bulk.PutAside(r.data, r.sizes)
	}
	places, err := d.bulk.PutRun(r.data, r.sizes)
	if err == nil {
		d.bulk.Pace(places...)
	}
	return places, err
}

// refuse tells the other end that there was no room for a run.
func (t *talk) refuse(r *run) error {
	defer t.wake()
	_, err := t.account.use(secondHand, func(b *rules.Book) {
		rest := r.data
		for i, id := range r.ids {
			t.party.Receive(b, rules.Input{Frame: &parcel.Chunk{ID: id, Data: rest[:r.sizes[i]]}}, func([]byte) rules.Place { return rules.Place{} })
			rest = rest[r.sizes[i]:]
		}
	})
	return err
}

func (t *talk) enterStored() error {
	d, p := t.account.depot, &t.intake.pending
	if p.chunks == 0 {
		return nil
	}
	stored, size := p.stored, int64(p.bytes)
	p.timer.Stop()
	p.stored, p.chunks, p.bytes = nil, 0, 0
	err := d.bulk.Sync()
	if err == nil {
		_, err = t.account.use(secondHand, func(b *rules.Book) {
			for _, c := range stored {
				b.Enter(c.id, c.place)
				t.party.Receive(b, rules.Input{Frame: &parcel.Chunk{ID: c.id}}, d.putUrgent)
			}
		})
	}
	if err != nil {
		for _, c := range stored {
			d.packs.Free(c.place)
		}
	} else if !t.withKeeper() && t.account.unpassed.Add(size) >= aheadStep {
		d.passer.passAhead(t.account)
	}
	return err
}
