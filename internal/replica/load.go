package replica

import (
	"cmp"
	"errors"
	"fmt"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"

	"lockbox/internal/circle"
	"lockbox/internal/envelope"
	"lockbox/internal/folder"
	"lockbox/internal/protocol"
	"lockbox/internal/store"
)

// load builds the catalog from the store.
func (r *Replica) load() error {
	r.journal.index = &r.store.Index
	r.order.runs = map[runID]*runOrder{}
	r.fetcher.init()
	r.peers.assignSlots(r.log, r.self)
	r.catalog.tree = folder.NewTree(func(id circle.DeviceID) string {
		device, _ := r.log.Device(id)
		return device.Name
	})
	marks, err := r.readSegments()
	if err != nil {
		return err
	}
	r.dropDuplicates()
	filled, err := r.showLoaded(marks)
	if err != nil {
		return err
	}
	r.loadHolders()
	for e := range r.journal.all() {
		if e.isThin() && r.catalog.essential(e) {
			r.catalog.recount(e)
		}
	}
	if r.upkeep.attic, err = r.findAttic(); err != nil {
		return err
	}
	r.beginCatchUp(filled)
	return nil
}

// readSegments reads the files in order and decodes them side by side. It
// returns each segment's marks.
func (r *Replica) readSegments() ([][]mark, error) {
	nums := r.store.Index.Segments()
	r.journal.segments = make([]*segment, len(nums))
	marks := make([][]mark, len(nums))
	var decoders errgroup.Group
	buffers := make(chan []byte, min(runtime.GOMAXPROCS(0), 16)+1)
	for range cap(buffers) {
		buffers <- nil
	}
	for i, num := range nums {
		data, err := r.store.Index.ReadSegment(num, <-buffers)
		if err != nil {
			return nil, errors.Join(err, decoders.Wait())
		}
		s := &segment{num: num, size: int64(len(data))}
		r.journal.segments[i] = s
		decoders.Go(func() (err error) {
			defer func() { buffers <- data }()
			if marks[i], err = r.decodeSegment(s, data); err != nil {
				return fmt.Errorf("read segment %d of the store: %w", num, err)
			}
			return nil
		})
	}
	return marks, decoders.Wait()
}

// decodeSegment checks no version's signature: only this device can make a
// wrap that opens under its own signed table, and the wrap covers the id.
func (r *Replica) decodeSegment(s *segment, data []byte) (marks []mark, err error) {
	if s.table, err = segmentTable(data); err != nil {
		return nil, err
	}
	if s.table != nil {
		if s.table.Sender != r.self || s.table.Circle != r.cfg.Circle {
			return nil, errors.New("it belongs to another device: move store/ away, and this device refills from its peers")
		}
		if s.opener, err = s.table.Opener(r.self, r.cfg.KEM[0]); err != nil {
			return nil, err
		}
	}
	for record := range store.Records(data) {
		switch record.Kind {
		case store.KindMark:
			marks = parseMarks(marks, record.Payload)
		case store.KindEnvelope:
			e := new(entry)
			if _, err := openEnvelope(r.cfg.Circle, record.Payload, s.opener, e); err == nil {
				s.place(e, record.Off, record.Len)
			} else if errors.Is(err, envelope.ErrNewerFormat) {
				return nil, err
			}
		}
	}
	return s.applyMarks(marks), nil
}

// dropDuplicates keeps one record of each version: the newest that is not a
// stub. A crash in the middle of a rewrite leaves two.
func (r *Replica) dropDuplicates() {
	count := 0
	for _, s := range r.journal.segments {
		count += s.live
	}
	r.catalog.entries = make(map[protocol.Key]*entry, count)
	for e := range r.journal.all() {
		old := r.catalog.entries[e.key()]
		if old != nil && e.Kind == folder.Stub && old.Kind != folder.Stub {
			r.journal.discard(e)
			continue
		} else if old != nil {
			e.shownAt, e.shown = max(e.shownAt, old.shownAt), e.shown || old.shown
			r.journal.discard(old)
		}
		r.catalog.entries[e.key()] = e
	}
}

// inOrderShown returns the entries in the order that they took effect here,
// which a rewrite does not keep and by which history is aged.
func (r *Replica) inOrderShown(now uint32) []*entry {
	entries := slices.AppendSeq(make([]*entry, 0, len(r.catalog.entries)), r.journal.all())
	for _, e := range entries {
		e.shownAt = cmp.Or(e.shownAt, now)
	}
	slices.SortStableFunc(entries, func(a, b *entry) int { return cmp.Compare(a.shownAt, b.shownAt) })
	return entries
}

// showLoaded builds the folder, and reports whether the store is filled.
func (r *Replica) showLoaded(marks [][]mark) (filled bool, err error) {
	for i := range marks {
		marks[i] = slices.DeleteFunc(marks[i], func(m mark) bool {
			e := r.catalog.entries[m.key]
			if e != nil {
				e.shownAt, e.shown = m.shownAt, true
			}
			return e != nil
		})
	}
	if err := r.readFilled(); err != nil {
		return false, err
	}
	c, tree := &r.catchUp, r.catalog.tree
	alone, noPacks := r.alone(), len(r.store.Chunks.Packs()) == 0
	for _, e := range r.showWhole(alone || c.filledOnDisk && !noPacks) {
		if e.durable = r.catalog.replaced(e); !e.durable {
			r.startFetch(e, 0)
		} else if e.Kind != folder.Stub {
			r.forget(e)
		}
	}
	for i, list := range marks {
		r.journal.segments[i].lost = slices.Clone(slices.DeleteFunc(list, func(m mark) bool { return tree.Replaced(m.place) }))
	}
	if c.filledOnDisk && !alone && noPacks && len(r.fetcher.fetches) > 0 {
		// The content was erased. Once there is a pack again, nothing else shows it.
		c.filledOnDisk = false
		return false, r.writeFilled(false)
	}
	return c.filledOnDisk, nil
}

// showWhole shows the versions that are whole, and returns the others. With
// damage it also shows those that once were, since hiding one would pass an
// older version off as current. A refill does hide them: one that no member
// has was never synced, and must not stand in front of what was.
func (r *Replica) showWhole(damage bool) (partial []*entry) {
	tree, walker := r.catalog.tree, r.newWalker(nil)
	for _, e := range r.inOrderShown(uint32(r.cfg.Now().Unix())) {
		tree.SetNow(int64(e.shownAt) * 1e9)
		tree.Add(&e.Version)
		e.whole = e.Kind != folder.Stub && walker.whole(e.Content)
		if e.durable = e.whole; !e.whole {
			partial = append(partial, e)
		} else if !e.shown {
			r.journal.owed = append(r.journal.owed, e.mark()) // the last run ended too soon
		}
		if e.shown = e.whole || damage && e.shown && e.Kind != folder.Stub; e.shown {
			tree.Show(&e.Version)
		}
		run := r.order.run(e)
		run.reached = max(run.reached, e.Seq)
	}
	return partial
}
