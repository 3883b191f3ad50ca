package sim

import (
	"bytes"
	"cmp"
	"runtime/debug"
	"slices"

	"lockbox/internal/replica"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/content"
	"lockbox/internal/rules/envelope"
	"lockbox/internal/rules/folder"
)

// watch is what the checks during a run remember.
type watch struct {
	wrappedFor  []circle.DeviceID // by the frame being written
	accomplices []accomplice
	// commitments and chunkKeys show up a key that is used twice.
	commitments map[[32]byte]folder.VersionID
	chunkKeys   map[[32]byte]content.ChunkID
	wraps       []storedWrap
	twin        twin
}

// An accomplice is a key that a thief admitted after the given eviction was signed.
type accomplice struct {
	id       circle.DeviceID
	eviction circle.RecordID
}

// A storedWrap is a sample of bytes that must be gone once their epoch is over.
type storedWrap struct {
	on    *device
	epoch circle.Epoch
	bytes []byte
}

func newWatch() watch {
	return watch{commitments: map[[32]byte]folder.VersionID{}, chunkKeys: map[[32]byte]content.ChunkID{}, twin: twin{}}
}

// tap hears the replica's events, often under its lock.
func (p *process) tap(e replica.Event) {
	if !p.alive() {
		return // nothing that it does can leave the process
	} else if p.w.rehearsal && e.Kind != replica.EpochSeen {
		return
	}
	switch e.Kind {
	case replica.EpochSeen:
		p.sawLog(e.Log)
	case replica.EnvelopeSent, replica.EnvelopeAccepted, replica.EnvelopeStored:
		p.checkEnvelope(e)
	case replica.ContentDropped:
		p.checkDrop(e.Version)
	case replica.ContentHeld:
		p.dropped.Remove(e.Version.Dot)
		p.w.tracef("%v holds %.6s", p.device, e.Version.ID)
		if t := p.w.ledger.texts[e.Version.Content.Sum]; t != nil {
			t.beenOn[p.device] = holding{p.w.ledger.tick(), p.w.now}
			if h, entered := p.w.watch.twin[e.Version.Dot]; entered {
				h.held[p.device] = p.w.ledger.tick()
			}
			t.alone = t.alone || p.onlyMember()
			if p.stolen == nil {
				t.leftToThieves.Remove(e.Version.Dot)
			}
		}
	case replica.HeaderEntered:
		if v := e.Version; v.Kind == folder.Stub && !v.Strike && !p.w.watch.twin.mayBeBare(v.Dot) {
			p.w.fail(Kept, "%v has only the header of %v, which nothing has replaced", p.device, v.Dot)
		}
		p.w.watch.twin.enter(p.device, e.Version)
		if first := p.w.watch.twin[e.Version.Dot].firstOn; first[p.device] == 0 {
			first[p.device] = p.w.ledger.tick()
		}
		if p.collecting {
			p.checkCollected(e.Version.Dot)
		}
		if v := e.Version; p.w.trace != nil {
			p.w.tracef("%v enters %.6s kind %d role %d %s file %.2x sum %.2x at %v replacing %v needing %v",
				p.device, v.ID, v.Kind, v.Role, v.Name, v.File[14:], v.Content.Sum[:], v.Dot, v.Replaces, v.Needs)
		}
	case replica.VersionDeposited:
		p.w.tracef("%v deposits %v", p.device, e.Version.Dot)
		by := p.w.depots.depositors
		by[e.Version.Dot] = append(by[e.Version.Dot], depositor{p.id(), p.seen})
	case replica.Marked:
		if unfounded := p.w.watch.twin.neverSynced(e.Dots, p.w.ledger.texts); len(unfounded) > 0 && p.stolen == nil {
			p.w.fail(Durable, "%v marks %v as synced, whose bytes two devices have never had", p.device, unfounded)
		}
	case replica.CheckpointAdopted:
		p.w.note(p.device, "checkpoint", e.ID.String()[:6])
		for _, h := range p.w.watch.twin.within(e.Dots) { // It stands for the headers that it covers.
			h.firstOn[p.device] = cmp.Or(h.firstOn[p.device], p.w.ledger.clock)
		}
	case replica.LongHold:
		if e.Rows > replica.MaxHoldRows {
			p.w.fail(Running, "%v held its lock for %d rows, at\n%s", p.device, e.Rows, debug.Stack())
		}
	case replica.PushRefused:
		p.w.note(p.device, "refuse push")
	case replica.VersionShown:
		v := e.Version
		if p.w.tracef("%v shows %.6s", p.device, v.ID); v.Role == folder.Edit && p.w.ledger.texts[v.Content.Sum] != nil {
			p.newlyShown.Add(v.Dot)
		}
		if other, used := p.w.watch.chunkKeys[v.Content.Key]; used && other != v.Content.ID {
			p.w.fail(Opaque, "two chunks are encrypted under one key")
		}
		p.w.watch.chunkKeys[v.Content.Key] = v.Content.ID
	}
}

func (d *device) onlyMember() bool {
	return d.believes() == circle.Member && len(d.seen.Members()) == 1
}

func (p *process) sawLog(log *circle.Log) {
	w := p.w
	w.note(p.device, "epoch", log.EpochString()[:6], "members", len(log.Members()))
	if p.seen != nil && slices.ContainsFunc(p.seen.Heads(), func(id circle.RecordID) bool { return !log.Has(id) }) {
		w.fail(Agreed, "%v has forgotten a record that it had seen", p.device)
	}
	p.seen, w.stirred = log, w.now
	for _, d := range w.devices {
		if _, known := log.Device(d.id()); known && !log.Live(d.id()) && d.removedAt <= d.joinedAt && !w.rehearsal {
			d.removedAt = w.ledger.clock
		}
	}
	for _, t := range w.ledger.texts {
		_, held := t.beenOn[p.device]
		t.alone = t.alone || held && p.onlyMember()
	}
	for _, a := range w.watch.accomplices {
		if log.Has(a.eviction) && log.Live(a.id) {
			w.fail(Agreed, "%v counts a device that a thief admitted", p.device)
		}
	}
	if undone := undoneRevocation(log); undone != nil {
		w.fail(Agreed, "%v counts a device that has not joined since its %v record", p.device, undone.Kind)
	}
	p.redial(0)
	if p.hubUp || p.stolen != nil {
		p.callHub()
	}
}

// undoneRevocation returns a record whose subject is a member though no join
// of that key descends from it. It uses none of the product's fold.
func undoneRevocation(log *circle.Log) *circle.Record {
	records := log.Records()
	for i, r := range records {
		if r.Kind != circle.Evict && r.Kind != circle.Leave || !log.Live(r.Subject) {
			continue
		}
		after, rejoined := map[circle.RecordID]bool{r.ID: true}, false
		for _, later := range records[i+1:] {
			after[later.ID] = slices.ContainsFunc(later.Parents, func(id circle.RecordID) bool { return after[id] })
			rejoined = rejoined || after[later.ID] && later.Kind == circle.Join && later.Subject == r.Subject
		}
		if !rejoined {
			return r
		}
	}
	return nil
}

// wrappedForMembers reports whether an envelope has one wrap for each of log's
// members and no other, made in log's epoch.
func wrappedForMembers(e envelope.Envelope, t *envelope.Table, log *circle.Log) bool {
	return t.Epoch == log.Epoch() && len(e.Wraps) == len(t.Recipients)*envelope.WrapSize &&
		slices.EqualFunc(t.Recipients, log.Members(), func(id circle.DeviceID, d circle.Device) bool { return id == d.ID })
}

func (p *process) checkEnvelope(e replica.Event) {
	w := p.w
	verb := "stored"
	switch e.Kind {
	case replica.EnvelopeSent:
		verb, w.watch.wrappedFor = "sent", e.Table.Recipients
	case replica.EnvelopeAccepted:
		verb = "accepted"
	default:
		if w.oneIn(4) {
			w.watch.wraps = append(w.watch.wraps, storedWrap{p.device, e.Epoch, bytes.Clone(e.Envelope.Wraps[:envelope.WrapSize])})
		}
	}
	if !p.seen.Live(e.Peer) || !p.seen.Live(p.id()) {
		w.fail(Sealed, "%v %s %.6s, with a device at one end that it knows to be no member", p.device, verb, e.ID)
	} else if !wrappedForMembers(e.Envelope, e.Table, p.seen) {
		w.fail(Sealed, "%v %s %.6s wrapped for other than the members of its epoch", p.device, verb, e.ID)
	}
	commitment := [32]byte(e.Envelope.Body)
	if other, used := w.watch.commitments[commitment]; used && other != e.ID {
		w.fail(Opaque, "versions %.6s and %.6s have one content key", other, e.ID)
	}
	w.watch.commitments[commitment] = e.ID
}

// checkLeaving judges a frame as it leaves the machine, which may be well after
// the replica wrote it.
func (e *end) checkLeaving(f frame) {
	e.checkNoPlaintext(f.bytes)
	d := f.parsed.Data
	if d == nil || len(d.Envelopes)+len(d.Chunks) == 0 {
		return
	}
	if e.paused {
		e.w.fail(Running, "file data left %v while it was paused", e.device)
	} else if !e.seen.Live(e.peer) {
		e.w.fail(Sealed, "file data left %v for %v after it had seen that device's removal", e.device, e.other.device)
	} else if slices.ContainsFunc(f.recipients, func(id circle.DeviceID) bool { return !e.seen.Live(id) }) {
		e.w.fail(Sealed, "a wrap for a removed device left %v after it had seen the removal", e.device)
	}
}

func (p *process) checkNoPlaintext(frame []byte) {
	if bytes.Contains(frame, []byte(secret)) {
		p.w.fail(Opaque, "%v sent plaintext", p.device)
	}
}

func (w *world) checkOpaque(d *device) {
	for name, data := range d.disk.Files() {
		if bytes.Contains(data, []byte(secret)) || bytes.Contains([]byte(name), []byte(secret)) {
			w.fail(Opaque, "%v has plaintext in %s", d, name)
		}
	}
}
