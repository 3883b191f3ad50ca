package hub

// Nothing waits for an event to reach the disk. The store and the vault hold what it describes,
// and after a crash the last events are made again from them. journal/feed.md has the reasons.

import (
	"context"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fxamacker/cbor/v2"

	"lockbox/internal/base/disk"
	"lockbox/internal/base/must"
	"lockbox/internal/base/pace"
	"lockbox/internal/fleet/hub/vault"
	"lockbox/internal/fleet/hub/wal"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/event"
	"lockbox/internal/rules/share"
	"lockbox/internal/shell/hub/dossier"
	"lockbox/internal/shell/hub/wire"
)

const (
	eventsDir   = "events"
	eventsSize  = 256 << 20
	eventsEvery = time.Second
	// pushesAhead is how many entries with records the store may have on disk before their events are.
	pushesAhead = 256
	coverFile   = "covered"
)

// events is a hub's record. It is nil in a personal hub, which has no admin to read it.
type events struct {
	ring *wal.Ring
	fsys disk.FS
	addr string
	// began is when this run found an empty disk, until that proves to be a loss.
	began atomic.Int64

	// Only run uses these, and then close.
	saved     cover
	recovered bool // nothing of an earlier run is still to be recorded

	mu             sync.Mutex
	pushes, synced int        // entries with records, and those whose events are durable
	unlock         share.Time // the latest
	safe           share.Time // every earlier unlock is durable
	claimed        share.Time // the latest time that safe has had, or is about to
}

// A cover says how much the ring is known to have.
type cover struct {
	until share.Time // every earlier unlock
	all   bool       // the hub has stopped in good order
}

func (c cover) marshal() []byte {
	data := binary.BigEndian.AppendUint64([]byte{bit(c.all)}, uint64(c.until))
	return binary.BigEndian.AppendUint32(data, crc32.ChecksumIEEE(data))
}

// readCover takes a file that is absent or damaged to cover nothing.
func readCover(fsys disk.FS) cover {
	if data, _ := disk.ReadFile(fsys, coverFile); len(data) > 8 {
		if c := (cover{share.Time(binary.BigEndian.Uint64(data[1:])), data[0] == 1}); slices.Equal(data, c.marshal()) {
			return c
		}
	}
	return cover{}
}

// openEvents needs the store and the memory.
func openEvents(home disk.FS, s *server) (*events, error) {
	if s.personal != nil {
		return nil, nil
	}
	if err := errors.Join(home.Mkdir(eventsDir), home.SyncDir(".")); err != nil {
		return nil, err
	}
	fsys := disk.Sub(home, eventsDir)
	ring, fresh, err := wal.OpenRing(fsys, eventsSize)
	if err != nil {
		return nil, err
	}
	last := readCover(fsys)
	if fresh {
		last = cover{all: true}
	}
	if last.all {
		last.until = now()
	}
	ev := &events{ring: ring, fsys: fsys, addr: s.addr, recovered: last.all, safe: last.until, claimed: last.until}
	switch {
	case fresh && s.store.circles.Load() > 0:
		ev.note(event.Gap, "this hub ran before its record began")
	case fresh:
		ev.note("hub.begin", "this hub has started with an empty disk")
		ev.began.Store(int64(now()))
	case s.memory.Copied:
		ev.note(event.Gap, lostDisk)
	}
	if !last.all {
		for _, id := range slices.Compact(slices.SortedFunc(slices.Values(s.store.latest), circle.Compare)) {
			log := s.store.dossier(id).Log
			ev.addRecords(log, log.Len())
		}
	}
	s.store.wal.Before = ev.keepUp
	if err = ev.sync(); err == nil {
		err = ev.save(cover{until: last.until})
	}
	if err != nil {
		return nil, errors.Join(err, ring.Close())
	}
	return ev, nil
}

func (ev *events) save(c cover) error {
	ev.saved = c
	return disk.WriteFile(ev.fsys, coverFile, c.marshal())
}

// add queues events for the next sync. It may be called under any lock.
func (ev *events) add(events ...event.Event) {
	for _, e := range events {
		e.Heard = time.Now().UnixMilli()
		ev.ring.Append(must.Get(cbor.Marshal(e)))
	}
}

func (ev *events) note(action, detail string) {
	ev.add(event.AtHub(ev.addr, action, detail, time.Now()))
}

const lostDisk = "this hub's disk was emptied, copied or rolled back, and may have lost events"

// noteLoss says that the disk is not the one that the hub last wrote.
func (ev *events) noteLoss() error {
	if ev == nil {
		return nil
	}
	ev.note(event.Gap, lostDisk)
	return ev.sync()
}

// witnessed takes another hub's copy of this one's mark, which shows if an empty disk is not its first.
func (ev *events) witnessed(signed share.Signed[share.Mark]) {
	if mark, err := signed.Peek(); err == nil && ev != nil && int64(mark.Time) < ev.began.Load() && ev.began.Swap(0) != 0 {
		ev.note(event.Gap, lostDisk)
	}
}

// addRecords adds the last n of a log.
func (ev *events) addRecords(log *circle.Log, n int) {
	for _, r := range log.Records()[log.Len()-n:] {
		ev.add(event.OfRecord(log, r))
	}
}

// push queues what is new in a log for the store, and its records for the ring.
func (ev *events) push(store *wal.Log, log *circle.Log, news dossier.Update, arrived int64) {
	entry := wire.Encode(uint64(arrived), &wire.Push{Update: news})
	if ev != nil && len(news.Records) > 0 {
		ev.addRecords(log, len(news.Records))
		ev.mu.Lock() // They are counted in the store's order.
		defer ev.mu.Unlock()
		ev.pushes++
	}
	store.Append(entry)
}

// keepUp lets the store get no further ahead than a start would make up for.
func (ev *events) keepUp(snapshot bool) error {
	ev.mu.Lock()
	behind := ev.pushes - ev.synced
	ev.mu.Unlock()
	if snapshot || behind > pushesAhead {
		return ev.sync()
	}
	return nil
}

// unlocked is called before an account with a new release replaces the old one. It waits for
// the disk only if a start could not find one of the two releases in the vault.
func (ev *events) unlocked(log *circle.Log, before, after share.Account) error {
	if ev == nil {
		return nil
	}
	ev.mu.Lock()
	hidden := before.Released.Time != 0 && before.Released.Time >= ev.safe
	if hidden {
		ev.add(event.OfUnlock(log, before)...) // It may be an earlier run's.
	}
	ev.add(event.OfUnlock(log, after)...)
	ev.unlock = after.Released.Time
	late := ev.unlock < ev.claimed
	ev.mu.Unlock()
	if hidden || late {
		return ev.sync()
	}
	return nil
}

// sync returns once every event so far is durable.
func (ev *events) sync() error {
	ev.mu.Lock()
	pushes := ev.pushes
	ev.mu.Unlock()
	if err := ev.ring.Sync(); err != nil {
		return err
	}
	ev.mu.Lock()
	defer ev.mu.Unlock()
	ev.synced = max(ev.synced, pushes)
	return nil
}

// run keeps the ring synced until ctx ends.
func (ev *events) run(ctx context.Context, s *shares) {
	if ev == nil {
		return
	}
	if !ev.recovered {
		ev.recoverUnlocks(ctx, s)
		ev.recovered = ctx.Err() == nil
	}
	for pace.Sleep(ctx, eventsEvery) {
		if err := ev.settle(false); err != nil {
			_ = s.failed(err) // The events stay queued.
		}
	}
}

// recoverUnlocks records those that the last run may not have.
func (ev *events) recoverUnlocks(ctx context.Context, s *shares) {
	unread := false
	for shelf := 0; shelf < vault.Shelves && ctx.Err() == nil; shelf++ {
		homes, err := s.vault.Homes(uint8(shelf))
		unread = unread || err != nil
		for _, home := range homes {
			e, err := s.get(home)
			if unread = unread || err != nil; e != nil && e.Account.Released.Time >= max(ev.saved.until, 1) {
				ev.add(event.OfUnlock(s.store.dossier(home.Circle).Log, e.Account)...)
			}
		}
	}
	if unread {
		ev.note(event.Gap, "this hub crashed, and cannot read all of its last unlocks")
	}
}

// settle moves safe up to the present, and now and then says so on the disk.
func (ev *events) settle(stopping bool) error {
	at := now()
	ev.mu.Lock()
	ev.claimed = max(ev.claimed, at)
	ev.mu.Unlock()
	if err := ev.sync(); err != nil {
		return err
	}
	ev.mu.Lock()
	ev.safe = at
	due := ev.unlock >= ev.saved.until && at.Time().Sub(ev.saved.until.Time()) >= markEvery
	ev.mu.Unlock()
	if due || stopping {
		return ev.save(cover{at, stopping})
	}
	return nil
}

// close follows run. After a failure, the next start takes the stop for a crash.
func (ev *events) close() {
	if ev == nil {
		return
	}
	if ev.recovered {
		_ = ev.settle(true)
	}
	_ = ev.ring.Close()
}
