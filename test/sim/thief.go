package sim

import (
	"bytes"

	"lockbox/internal/base/must"
	"lockbox/internal/replica/protocol"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/org"
)

// A theft turns a device into a thief's. The thief has the phrase. Its replica
// is the real one, kept ignorant: it is shown no records, and told that every
// peer is in its epoch, so it goes on saving and pushing whatever peers answer.
type theft struct {
	eviction circle.RecordID
	// forges makes its frames claim whichever epoch their receiver is in.
	forges bool
	// asked, unless nil, makes it lie about its copies. It has each peer's last question.
	asked map[*device]*protocol.Copies
}

func (w *world) maybeStolen(d *device, eviction circle.RecordID) {
	if d.stolen == nil && w.oneIn(2) {
		w.note(d, "stolen")
		d.stolen = &theft{eviction: eviction, forges: w.oneIn(2)}
		w.after(w.upTo(w.climate.gap), w.thiefSigns)
	}
}

// tamper returns a copy of a frame, as a thief at either end would have it.
func (e *end) tamper(f frame) []byte {
	frame := bytes.Clone(f.bytes)
	thief := e.other.stolen
	switch {
	case e.stolen != nil && f.parsed.Hello != nil:
		frame = protocol.AppendHello(nil, &protocol.Hello{Epoch: e.seen.Epoch(), Heads: e.seen.Heads(), Ready: true})
		f.parsed.Stamp(frame)
		e.conn.tampered = true
	case thief != nil && thief.forges && f.parsed.Data != nil:
		copy(frame, protocol.BeginData(nil, e.seen.Epoch()))
		f.parsed.Stamp(frame)
		e.conn.tampered = true
	}
	if d := f.parsed.Data; d != nil && d.Answer != nil {
		e.noteYes(d.Answer)
	}
	return e.boast(frame, f.parsed.Data)
}

// thiefSigns has a thief admit an accomplice, evict an honest device, or leave
// in the hope of voiding something. All are valid, and race its eviction.
func (w *world) thiefSigns() {
	d := w.any(func(d *device) bool { return d.stolen != nil && d.working() && !d.seen.Has(d.stolen.eviction) })
	if d == nil {
		return
	}
	switch choice := w.rng.IntN(6); {
	case choice < 4 && w.identities < maxIdentities:
		w.note(d, "thief admits")
		key, kems := w.newIdentity()
		owner := w.ownerOf(d.seen)
		draft := must.Get(d.seen.Join(circle.IDOf(key), "accomplice", kems[0].PublicKey().Bytes(), d.id(), org.KeyOf(owner)))
		w.watch.accomplices = append(w.watch.accomplices, accomplice{circle.IDOf(key), d.stolen.eviction})
		d.proc.merge(signed(draft, key, d.key, owner), nil)
	case choice == 4:
		if victim := w.target(d.seen, d); victim != nil {
			w.note(d, "thief evicts", victim)
			w.evictBy(d, victim.id())
		}
	default:
		w.note(d, "thief leaves")
		d.proc.merge(signed(must.Get(d.seen.Leave(d.id())), d.key), nil)
	}
}
