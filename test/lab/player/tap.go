package player

import (
	"maps"
	"slices"
	"sync"

	"lockbox/internal/replica"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/folder"
	"lockbox/test/lab/record"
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
	// each name, since a save through the mount returns none. A deletion has no name,
	// and is known by the dot that it replaces.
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
		maps.DeleteFunc(t.captures, func(_ string, place **folder.Version) bool { return place == &version })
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
	case replica.FlowStarted:
		l.record(record.Event{Kind: record.Flowing, Peer: record.Short(e.Peer)})
	case replica.VersionSent:
		if l.timed(e.Version) && l.own(e.Version) {
			l.record(record.Event{Kind: record.Sent, Version: record.Short(e.ID), Peer: record.Short(e.Peer)})
		}
	case replica.VersionShown:
		l.observeShown(e.Version)
	case replica.HeaderEntered:
		l.observeStrike(e.Version)
		if l.circle.Evicts() && l.timed(e.Version) && !l.own(e.Version) {
			l.record(record.Event{Kind: record.Admitted, Version: record.Short(e.ID)})
		}
	case replica.ContentHeld:
		l.observeHeld(e.Version)
	case replica.EnvelopeSent, replica.EnvelopeAccepted, replica.EnvelopeStored:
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

func (l *life) own(v *folder.Version) bool { return l.current() != nil && v.Author == l.current().ID() }

func (l *life) timed(v *folder.Version) bool {
	return l.clock.Now() >= 0 && v.Time >= l.clock.Zero().UnixNano() && v.Kind != folder.Dir
}

func (l *life) observeShown(v *folder.Version) {
	if place := l.tap.captures[v.Name]; place != nil && l.timed(v) && l.own(v) {
		*place = v
	} else if place != nil {
		l.tap.captures[v.String()] = place
	}
}

func (l *life) observeStrike(v *folder.Version) {
	for _, ref := range v.Replaces {
		if place := l.tap.captures[ref.String()]; place != nil && v.Strike && l.own(v) {
			*place = v
		}
	}
}

// observeHeld records that another device's version can be read here with no peer.
func (l *life) observeHeld(v *folder.Version) {
	if l.timed(v) && !l.own(v) {
		l.record(record.Event{Kind: record.Shown, Version: record.Short(v.ID)})
		l.arrivals.Add(1)
	}
}
