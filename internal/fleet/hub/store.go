package hub

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"lockbox/internal/base/disk"
	"lockbox/internal/fleet/hub/wal"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/org"
	"lockbox/internal/shell/hub/dossier"
	"lockbox/internal/shell/hub/wire"
)

// pageCircles is the number of circles at which a page stops growing.
const pageCircles = 4000

// store holds a room for each circle that the hub keeps or serves, in memory and on disk.
type store struct {
	root    org.Key
	wal     *wal.Log
	peers   *peers
	metrics *metrics
	log     *slog.Logger

	buckets [wire.Buckets]bucket
	circles atomic.Int64
	drops   atomic.Int64 // circles forgotten in this run
	run     uint64
	fed     atomic.Uint64 // times in it that a circle's evictions have changed
	users   directory
	devices locator
	awaited awaited
	orphans orphans
	intact  bool // the disk had a store, and no damage in it

	misdated bool        // the disk had dates that had yet to come, or lacked some
	latest   []circle.ID // of the disk's last entries with records

	probation probation
}

type bucket struct {
	mu    sync.Mutex
	rooms []*room // sorted by id; replaced, never changed
}

func openStore(fsys disk.FS, root org.Key, p *peers, m *metrics, log *slog.Logger) (*store, error) {
	s := &store{devices: newLocator(), root: root, run: rand.Uint64(), peers: p, metrics: m, log: log}
	var found wal.Found
	var err error
	if s.wal, found, err = wal.Open(fsys, s.replay); err != nil {
		return nil, fmt.Errorf("open the hub's store: %w", err)
	}
	if s.intact = found.Segments > 0 && found.Skipped == 0; found.Skipped > 0 {
		log.Warn("skipped torn or damaged bytes in the store", "bytes", found.Skipped)
		s.wal.Compact() // or each start would find them again
	} else if s.misdated {
		s.wal.Compact() // or a later start would believe them
	}
	return s, nil
}

// replay takes one stored entry. What follows damage may be no entry at all, but bytes
// that a device chose, so its signatures are checked.
func (s *store) replay(entry []byte, afterDamage bool) error {
	call, m, err := wire.Decode(entry)
	push, err := wire.As[wire.Push](m, err)
	if err != nil && afterDamage {
		return nil
	} else if err != nil {
		return err
	}
	r := s.open(push.Update.Circle)
	defer s.release(r)
	merge := r.dossier().Restore
	if afterDamage || call == unverified {
		merge = r.dossier().Merge
	} else {
		r.arrived = max(r.arrived, int64(call))
	}
	believed := push.Update.AsOf(time.Now())
	s.misdated = s.misdated || !slices.Equal(believed.Contacts, push.Update.Contacts)
	next, news, err := merge(s.root, believed)
	next, news = s.orphans.rejoin(s.root, next, news)
	next, news = s.stampStored(r, next, news)
	if errors.Is(err, circle.ErrMissingParent) {
		s.orphans.add(r.id, push.Update.Records)
	}
	if s.adopt(r, next, news); len(push.Update.Records) > 0 {
		s.latest = append(s.latest[max(0, len(s.latest)+1-pushesAhead):], r.id)
	}
	return nil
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

// open returns a circle's room, making it if need be. The room stays until release.
func (s *store) open(id circle.ID) *room {
	b := &s.buckets[wire.BucketOf(id)]
	b.mu.Lock()
	defer b.mu.Unlock()
	i, ok := b.search(id)
	if !ok {
		r := &room{id: id, store: s}
		r.current.Store(dossier.New(id))
		b.rooms = slices.Concat(b.rooms[:i], []*room{r}, b.rooms[i:])
	}
	b.rooms[i].users++
	return b.rooms[i]
}

// release undoes open. A room with no log lasts only while it is in use.
func (s *store) release(r *room) {
	b := &s.buckets[wire.BucketOf(r.id)]
	b.mu.Lock()
	defer b.mu.Unlock()
	if r.users--; r.users == 0 && r.dossier().Log.Len() == 0 {
		b.remove(r)
	}
}

// drop forgets a circle, if nobody uses its room and unchanged still holds.
func (s *store) drop(r *room, unchanged func() bool) bool {
	b := &s.buckets[wire.BucketOf(r.id)]
	b.mu.Lock()
	defer b.mu.Unlock()
	if r.users > 0 || !unchanged() {
		return false
	}
	b.remove(r)
	s.circles.Add(-1)
	s.drops.Add(1)
	s.devices.replace(r, leadKeys(r.dossier()), nil)
	s.users.remove(r.dossier().User(), r)
	return true
}

func (b *bucket) remove(r *room) {
	i, _ := b.search(r.id)
	b.rooms = slices.Concat(b.rooms[:i], b.rooms[i+1:])
}

// matches reports whether the store has just what another hub describes.
func (s *store) matches(h wire.Have) bool {
	r := s.find(h.Circle)
	return r != nil && r.dossier().Digest == h.Digest
}

// mergeFrom takes an update that another hub was asked for.
func (s *store) mergeFrom(l *peerLink, u dossier.Update) {
	r := s.open(u.Circle)
	defer s.release(r)
	if err := r.merge(u, l); err != nil {
		s.metrics.rejected.Add(1)
		s.log.Warn("left out part of what a hub sent", "circle", u.Circle.String(), "err", err)
	}
}

// take merges another hub's news, and reports whether that leaves nothing to fetch.
func (s *store) take(l *peerLink, m *wire.News) bool {
	r := s.open(m.Have.Circle)
	defer s.release(r)
	_ = r.merge(m.Update, l) // What came too early is fetched.
	return m.Have.Within(r.dossier().Log)
}

// dossier returns what is known of a circle, which may be nothing.
func (s *store) dossier(id circle.ID) *dossier.Dossier {
	if r := s.find(id); r != nil {
		return r.dossier()
	}
	return dossier.New(id)
}

// adopt makes next the dossier of a room whose lock the caller holds.
func (s *store) adopt(r *room, next *dossier.Dossier, news dossier.Update) {
	if len(next.Evictions) > 0 && len(news.Records)+len(news.Confirmations) > 0 {
		s.awaited.follow(next)
	}
	if news.Signed() {
		r.summary = next.Summary()
	}
	old := r.current.Swap(next)
	s.devices.follow(r, old, next, news)
	if !slices.Equal(old.Evictions, next.Evictions) {
		r.fed = s.fed.Add(1)
	}
	if old.Log.Len() == 0 && next.Log.Len() > 0 {
		s.circles.Add(1)
		s.users.add(next.User(), r)
	}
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

// page visits whole buckets until visit has counted enough circles, and returns
// the bucket to go on from, or 0.
func (s *store) page(from uint16, visit func(*room) bool) uint16 {
	for bucket, count := int(from), 0; bucket < wire.Buckets; bucket++ {
		if count >= pageCircles {
			return uint16(bucket)
		}
		for _, r := range s.rooms(bucket) {
			if r.dossier().Log.Len() > 0 && visit(r) {
				count++
			}
		}
	}
	return 0
}

// snapshot yields entries that say all that the store knows.
func (s *store) snapshot(yield func([]byte) bool) {
	for _, u := range s.orphans.all() { // First, since they move into the rooms.
		if !yield(wire.Encode(unverified, &wire.Push{Update: u})) {
			return
		}
	}
	for r := range s.all {
		var g glance
		if g.take(r, false) && !yield(wire.Encode(uint64(g.arrived), &wire.Push{Update: g.Since(nil)})) {
			return
		}
	}
}

// fetch returns a page of what the holder of have lacks.
func (s *store) fetch(have []wire.Have) *wire.Updates {
	page, size := &wire.Updates{}, 0
	for _, h := range have {
		d := s.dossier(h.Circle)
		if d.Log.Len() == 0 || d.Digest == h.Digest {
			continue
		}
		if page.More = size >= wire.Page; page.More {
			break
		}
		u := d.Since(h.Heads)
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

// has reports whether a record has been queued for the disk.
func (s *store) has(ref wire.Ref) bool {
	r := s.find(ref.Circle)
	return r != nil && r.queued().Has(ref.Record)
}

// holds reports whether a room has some records, and waits until they are durable.
func (s *store) holds(ctx context.Context, r *room, records []circle.RecordID) bool {
	return wire.Have{Heads: records}.Within(r.queued()) && s.wal.Wait(ctx) == nil
}
