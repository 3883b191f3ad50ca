package hub

import (
	"bytes"
	"context"
	"fmt"
	"iter"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"

	"lockbox/internal/circle"
	"lockbox/internal/disk"
	"lockbox/internal/hub/dossier"
	"lockbox/internal/hub/wal"
	"lockbox/internal/hub/wire"
	"lockbox/internal/org"
)

// store holds a room for every circle, in memory and on disk.
type store struct {
	root    org.Key
	wal     *wal.Log
	peers   *peers
	metrics *metrics
	log     *slog.Logger

	buckets [wire.Buckets]bucket
	circles atomic.Int64
	users   directory
}

type bucket struct {
	pulling atomic.Int32 // pulls under way

	mu     sync.Mutex
	rooms  []*room // sorted by id; replaced, never changed
	sum    dossier.Digest
	summed bool
}

func openStore(fsys disk.FS, root org.Key, p *peers, m *metrics, log *slog.Logger) (*store, error) {
	s := &store{root: root, peers: p, metrics: m, log: log}
	var skipped int64
	var err error
	s.wal, skipped, err = wal.Open(fsys, func(entry []byte) error {
		_, m, err := wire.Decode(entry)
		push, err := wire.As[wire.Push](m, err)
		if err != nil {
			return err
		}
		r := s.room(push.Update.Circle)
		// An entry that follows damage may lack its parents. Others refill it.
		next, _, _ := r.dossier().Restore(root, push.Update)
		s.adopt(r, next)
		return nil
	})
	if err != nil {
		return nil, fmt.Errorf("open the hub's store: %w", err)
	}
	if skipped > 0 {
		log.Warn("skipped torn or damaged bytes in the store", "bytes", skipped)
	}
	return s, nil
}

func (b *bucket) search(id circle.ID) (int, bool) {
	return slices.BinarySearchFunc(b.rooms, id, func(r *room, id circle.ID) int { return circle.Compare(r.id, id) })
}

// find returns a circle's room, or nil.
func (s *store) find(id circle.ID) *room {
	b := &s.buckets[wire.BucketOf(id)]
	b.mu.Lock()
	defer b.mu.Unlock()
	if i, ok := b.search(id); ok {
		return b.rooms[i]
	}
	return nil
}

// room returns a circle's room, making it if need be. Rooms are never removed,
// so a stranger's word must not be enough to call it.
func (s *store) room(id circle.ID) *room {
	b := &s.buckets[wire.BucketOf(id)]
	b.mu.Lock()
	defer b.mu.Unlock()
	i, ok := b.search(id)
	if !ok {
		r := &room{id: id, store: s}
		r.current.Store(dossier.New(id))
		b.rooms = slices.Concat(b.rooms[:i], []*room{r}, b.rooms[i:])
	}
	return b.rooms[i]
}

// dossier returns what is known of a circle, which may be nothing.
func (s *store) dossier(id circle.ID) *dossier.Dossier {
	if r := s.find(id); r != nil {
		return r.dossier()
	}
	return dossier.New(id)
}

// adopt makes next the dossier of a room whose lock the caller holds.
func (s *store) adopt(r *room, next *dossier.Dossier) {
	if old := r.current.Swap(next); old.Log.Len() == 0 && next.Log.Len() > 0 {
		s.circles.Add(1)
		s.users.add(next.User(), r)
	}
	b := &s.buckets[wire.BucketOf(r.id)]
	b.mu.Lock()
	defer b.mu.Unlock()
	b.summed = false
}

// rooms returns a bucket's rooms in order of id.
func (s *store) rooms(bucket int) []*room {
	b := &s.buckets[bucket]
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.rooms
}

func (s *store) all(yield func(*room) bool) {
	for i := range s.buckets {
		for _, r := range s.rooms(i) {
			if !yield(r) {
				return
			}
		}
	}
}

// dossiers yields the known circles of a bucket in order of id.
func (s *store) dossiers(bucket int) iter.Seq[*dossier.Dossier] {
	return func(yield func(*dossier.Dossier) bool) {
		for _, r := range s.rooms(bucket) {
			if d := r.dossier(); d.Log.Len() > 0 && !yield(d) {
				return
			}
		}
	}
}

// snapshot yields entries that say all that the store knows.
func (s *store) snapshot(yield func([]byte) bool) {
	for r := range s.all {
		if d := r.dossier(); d.Log.Len() > 0 && !yield(wire.Encode(0, &wire.Push{Update: d.Since(nil)})) {
			return
		}
	}
}

// sum returns the digest of a bucket, which is zero if it has no circles.
func (s *store) sum(bucket int) dossier.Digest {
	b := &s.buckets[bucket]
	b.mu.Lock()
	defer b.mu.Unlock()
	if !b.summed {
		var digests []byte
		for _, r := range b.rooms {
			if d := r.dossier(); d.Log.Len() > 0 {
				digests = append(digests, d.Digest[:]...)
			}
		}
		if b.summed = true; digests != nil {
			b.sum = dossier.Sum(digests)
		}
	}
	return b.sum
}

// sums returns every bucket's digest, and the digest of those.
func (s *store) sums() (buckets []dossier.Digest, root dossier.Digest) {
	buckets = make([]dossier.Digest, wire.Buckets)
	all := make([]byte, 0, wire.Buckets*len(root))
	for i := range buckets {
		buckets[i] = s.sum(i)
		all = append(all, buckets[i][:]...)
	}
	return buckets, dossier.Sum(all)
}

// differences returns a page of what the holder of have lacks of some dossiers.
func differences(dossiers iter.Seq[*dossier.Dossier], after circle.ID, have []wire.Have) *wire.Updates {
	theirs := make(map[circle.ID]wire.Have, len(have))
	for _, h := range have {
		theirs[h.Circle] = h
	}
	page, size := &wire.Updates{}, 0
	for d := range dossiers {
		id := d.Log.ID()
		if bytes.Compare(id[:], after[:]) <= 0 || theirs[id].Digest == d.Digest {
			continue
		}
		if page.More = size >= wire.Page; page.More {
			break
		}
		u := d.Since(theirs[id].Heads)
		page.Updates, size = append(page.Updates, u), size+u.Size()
	}
	return page
}

// tellDevices sends a new hub list to every connected device.
func (s *store) tellDevices(list *org.HubList) {
	frame := wire.Encode(0, &wire.Hubs{List: list.Marshal()})
	for r := range s.all {
		r.mu.Lock()
		for _, session := range r.sessions {
			session.conn.SendFrame(frame)
		}
		r.mu.Unlock()
	}
}

// holds reports whether a room has some records, and waits until they are durable.
func (s *store) holds(ctx context.Context, r *room, records []circle.RecordID) bool {
	log := r.queued()
	return !slices.ContainsFunc(records, func(id circle.RecordID) bool { return !log.Has(id) }) && s.wal.Wait(ctx) == nil
}
