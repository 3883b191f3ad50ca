package space

import (
	"crypto/rand"
	"testing"
	"time"

	"lockbox/internal/base/disk"
	"lockbox/internal/base/lock"
	"lockbox/internal/base/must"
	"lockbox/internal/rules/cache"
	"lockbox/internal/storage/store"
)

// sized is a disk that states its own room.
type sized struct {
	disk.FS
	free int64
}

func (d *sized) Space() (free, total int64, err error) { return d.free, 100 << 20, nil }

type world struct {
	*Gauge
	disk   *sized
	now    time.Time
	filled int
}

func newWorld(t *testing.T) *world {
	w := &world{disk: &sized{disk.Dir(t.TempDir()), 37 << 20}, now: time.Unix(1e9, 0)}
	st := must.Get(store.Open(store.Config{Disk: w.disk, Rand: rand.Reader, PackFull: func() {}, SaveDue: func() {}}))
	t.Cleanup(st.Close)
	w.Gauge = New(Config{Lock: new(lock.Mutex), Disk: w.disk, Store: st, Now: func() time.Time { return w.now }, Cache: new(cache.Ledger), Filled: func() { w.filled++ }})
	w.cfg.Lock.Lock()
	must.Get(w.Refill(0, 0))
	return w
}

func (w *world) gain(bytes int64) { w.disk.free, w.now = w.disk.free+bytes, w.now.Add(2*time.Second) }

func TestASpellOfBeingFullIsToldOnceAndEndsWithARefill(t *testing.T) {
	w := newWorld(t)
	if w.cfg.Store.Reserve.MarkShort(); w.KnownFull() || !w.Full() || !w.Full() || w.filled != 1 || w.Retry(true, true) {
		t.Fatalf("a spent reserve was told %d times", w.filled)
	}
	if !must.Get(w.Refill(0, 0)) || w.Full() || must.Get(w.Refill(0, 0)) {
		t.Error("the first refill, and only that, is to end it")
	}
}

func TestWhatDidNotFitIsRetriedOnlyWithMoreRoom(t *testing.T) {
	w := newWorld(t)
	const size = 64 << 20
	if w.NoteUnfit(size); w.Fits(size) || w.Retry(true, false) {
		t.Fatal("it is retried with no more room")
	} else if w.gain(1 << 20); w.Retry(true, false) {
		t.Fatal("it is retried for a little more")
	} else if w.gain(2 << 20); !w.Retry(true, false) || w.Retry(true, false) {
		t.Fatal("a sixteenth more is to bring one retry")
	}
	w.NoteUnfit(size)
	w.disk.free += 8 << 20
	if w.Collected(true, false); w.Retry(true, false) {
		t.Error("it is retried for the room that its own chunks took")
	} else if w.Collected(false, true); !w.Retry(true, false) {
		t.Error("it is not retried after a cache has made room")
	}
}
