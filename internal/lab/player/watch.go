package player

import (
	"context"
	"errors"
	"io/fs"
	"slices"
	"sync"
	"time"

	"lockbox/internal/circle"
	"lockbox/internal/folder"
	"lockbox/internal/lab/plan"
	"lockbox/internal/lab/record"
	"lockbox/internal/replica"
)

// tap is what a life remembers of its device's audit stream.
type tap struct {
	mu sync.Mutex
	// recipients are those of the last envelope of each kind of event, since
	// the log last changed.
	recipients map[replica.EventKind][]circle.DeviceID
	// contentKeys fingerprints the keys of the versions stored during a save.
	contentKeys map[folder.VersionID]record.Hash
	saving      int
	// captures has a place for the next version that this device makes under
	// each name, since a save through the mount returns none.
	captures map[string]**folder.Version
}

// keepKeys has the content keys of stored versions noted until done is called.
func (t *tap) keepKeys() (done func()) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.saving++; t.contentKeys == nil {
		t.contentKeys = map[folder.VersionID]record.Hash{}
	}
	return func() {
		t.mu.Lock()
		defer t.mu.Unlock()
		if t.saving--; t.saving == 0 {
			t.contentKeys = nil
		}
	}
}

// capture watches for a version of the device's own under any of the names.
func (t *tap) capture(names ...string) (result func() *folder.Version) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.captures == nil {
		t.captures = map[string]**folder.Version{}
	}
	var version *folder.Version
	for _, name := range names {
		t.captures[name] = &version
	}
	return func() *folder.Version {
		t.mu.Lock()
		defer t.mu.Unlock()
		for _, name := range names {
			delete(t.captures, name)
		}
		return version
	}
}

var ways = map[replica.EventKind]string{
	replica.EnvelopeSent: "sent", replica.EnvelopeAccepted: "accepted", replica.EnvelopeStored: "stored",
}

// observe records the audit stream. It may run under the replica's lock.
func (l *life) observe(e replica.Event) {
	if l.waiting.Load() != nil {
		return // setup ends by recording the log that it led to
	}
	l.tap.mu.Lock()
	defer l.tap.mu.Unlock()
	switch e.Kind {
	case replica.EpochSeen:
		l.tap.recipients = nil
		l.recordLog(e.Log)
	case replica.PushRefused:
		l.record(record.Event{Kind: record.Refused})
	case replica.VersionShown:
		l.observeShown(e.Version)
	default:
		if l.tap.contentKeys != nil && e.Kind == replica.EnvelopeStored {
			l.tap.contentKeys[e.ID] = contentKey(e.Envelope)
		}
		if !l.circle.Evicts() || slices.Equal(l.tap.recipients[e.Kind], e.Table.Recipients) {
			return
		}
		if l.tap.recipients == nil {
			l.tap.recipients = map[replica.EventKind][]circle.DeviceID{}
		}
		l.tap.recipients[e.Kind] = slices.Clone(e.Table.Recipients)
		l.record(record.Event{Kind: record.Wrapped, Way: ways[e.Kind], Recipients: shorts(e.Table.Recipients)})
	}
}

func (l *life) observeShown(v *folder.Version) {
	if l.clock.Now() < 0 || v.Time < l.clock.Zero().UnixNano() || v.Kind == folder.Dir {
		return
	}
	if r := l.current(); r == nil || v.Author.Value() != r.ID() {
		l.record(record.Event{Kind: record.Shown, Version: record.Short(v.ID)})
	} else if place := l.tap.captures[v.Name]; place != nil {
		*place = v
	}
}

func shorts(ids []circle.DeviceID) []record.Hash {
	hashes := make([]record.Hash, len(ids))
	for i, id := range ids {
		hashes[i] = record.Short(id)
	}
	return hashes
}

func (l *life) recordLog(log *circle.Log) {
	l.record(record.Event{Kind: record.Logged, Log: l.describe(log)})
}

func (l *life) describe(log *circle.Log) *record.Log {
	described := &record.Log{
		Epoch: record.Short(log.Epoch()), Digest: record.Short(log.RecipientDigest()),
		Members: map[record.Hash]int{}, Evicted: map[record.Hash]int{},
	}
	for _, d := range log.Devices() {
		switch d.State {
		case circle.Member:
			described.Members[record.Short(d.ID)] = l.circle.Slot(d.Name)
		case circle.Evicted:
			described.Evicted[record.Short(d.ID)] = l.circle.Slot(d.Name)
		default:
		}
	}
	return described
}

// watch records the device's claims to have rewrapped, and any stop that the
// plan did not ask for.
func (l *life) watch(ctx context.Context, r *running) {
	for {
		var changed <-chan struct{}
		var again <-chan time.Time
		if l.circle.Evicts() {
			if changed = r.Replica().Changed(replica.Membership); !l.checkRewrapped(r) {
				again = time.After(poll)
			}
		}
		select {
		case <-changed:
		case <-again:
		case <-r.Done():
			l.crashed(r.Err())
			return
		case <-ctx.Done():
			return
		}
	}
}

// checkRewrapped scans the disk once the device says that nothing is stale. It
// reports false if the scan has to be repeated.
func (l *life) checkRewrapped(r *running) bool {
	s := r.Status()
	at, log := l.clock.Now(), l.describe(s.Log)
	if s.StaleEnvelopes > 0 || s.Epoch != s.Log.Epoch() || len(log.Evicted) == 0 || record.Hash(r.rewrapped.Load()) == log.Epoch {
		return true
	}
	stored, err := l.scan()
	if errors.Is(err, fs.ErrNotExist) {
		return false // the device removed a file under the scan
	}
	l.crashed(err)
	recipients := slices.Compact(slices.Sorted(slices.Values(slices.Concat(stored.recipients...))))
	l.record(record.Event{Kind: record.Rewrapped, At: at, Log: log, Recipients: recipients})
	if slices.ContainsFunc(recipients, func(key record.Hash) bool { _, stale := log.Evicted[key]; return stale }) && l.circle.Role(l.slot, at) == plan.Member {
		return false
	}
	r.rewrapped.Store(uint64(log.Epoch))
	return true
}
