package sim

import (
	"crypto/ed25519"
	"crypto/hpke"
	"slices"
	"time"

	"lockbox/internal/base/must"
	"lockbox/internal/replica"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/org"
	"lockbox/internal/rules/standby"
	"lockbox/internal/storage/sidecar"
	"lockbox/test/sim/simdisk"
)

const maxDevices = 6

// members is the world's part in membership.
type members struct {
	*cast
	circle     circle.ID
	identities int // of the cast, in use
	// anchor is a founder that is never removed and never loses its disk, though
	// it suffers every other fault. Records can be lost along with their
	// writers, so some log has to say who the members should be at the end.
	anchor    *device
	newPhrase bool
	// standbys has the keys of all that have been made.
	standbys []*standby.Keys
}

// found makes the founders, who all start with the whole log.
func (w *world) found(founders int, enrolled bool) {
	w.cast = sharedCast()
	log := w.logs[enrolled][founders]
	if w.standby {
		log = must.Get(log.Merge(w.draftStandby(log, 0)))
	} else if w.padded {
		log = w.pad(log)
	}
	if w.circle = log.ID(); enrolled {
		w.hub = &hub{log}
	}
	for i := range founders {
		d := w.addDevice()
		d.key, d.kems = w.newIdentity()
		if i == 0 {
			must.Get(0, replica.Create(d.disk.Mount(), d.tenure, log))
		} else {
			must.Get(0, replica.Join(d.disk.Mount(), d.tenure, log))
		}
		d.backup = d.disk.Synced()
	}
}

// begin starts the founders.
func (w *world) begin(anchor *device) {
	w.anchor = anchor
	for _, d := range w.devices {
		w.start(d)
	}
}

func (w *world) addDevice() *device {
	d := &device{index: len(w.devices), disk: simdisk.New(w.rng), failedRecoveries: map[circle.DeviceID]int{}}
	if w.oneIn(3) {
		d.skew = time.Duration(w.rng.IntN(97)-48) * time.Hour
	}
	w.devices = append(w.devices, d)
	return d
}

func (w *world) newIdentity() (ed25519.PrivateKey, []hpke.PrivateKey) {
	w.identities++
	return w.keys[w.identities-1], []hpke.PrivateKey{w.kems[w.identities-1]}
}

// ownerOf returns the owner key that a log accepts.
func (w *world) ownerOf(log *circle.Log) ed25519.PrivateKey {
	if log.IsOwner(org.KeyOf(w.owners[1])) {
		return w.owners[1]
	}
	return w.owners[0]
}

func signed(d *circle.Draft, keys ...ed25519.PrivateKey) [][]byte {
	must.Get(0, d.Sign(keys...))
	return [][]byte{d.Marshal()}
}

func (d *device) honest() bool { return d.working() && d.stolen == nil }

func (w *world) join() {
	if sponsor := w.any((*device).honest); sponsor != nil && len(w.devices) < maxDevices && w.identities < maxIdentities {
		key, kems := w.newIdentity()
		w.admit(sponsor, nil, key, kems)
	}
}

// rejoin brings back a device with its disk, under its old keys or new ones.
func (w *world) rejoin() {
	sponsor := w.any((*device).honest)
	if sponsor == nil || w.identities == maxIdentities {
		return
	}
	d := w.any(func(d *device) bool {
		known, ok := sponsor.seen.Device(d.id())
		return ok && known.State != circle.Member
	})
	if d == nil {
		return
	}
	key, kems := d.key, d.kems
	if w.oneIn(2) {
		key, kems = w.newIdentity()
	}
	w.admit(sponsor, d, key, kems)
}

// admit does what an invite does. It makes a new device if d is nil.
func (w *world) admit(sponsor, d *device, key ed25519.PrivateKey, kems []hpke.PrivateKey) {
	owner := w.ownerOf(sponsor.seen)
	draft := must.Get(sponsor.seen.Join(circle.IDOf(key), "d"+circle.IDOf(key).String()[:4], kems[0].PublicKey().Bytes(), sponsor.id(), org.KeyOf(owner)))
	// A device that is alone, or will be by the time that this is called, commits its record first.
	sponsor.proc.extend(claimLog|claimStore, (*replica.Replica).Admit, signed(draft, key, sponsor.key, owner), func() {
		what, isNew := "rejoin", d == nil
		if isNew {
			what, d = "join", w.addDevice()
			d.joinedAt = w.ledger.tick()
		} else {
			if d.proc != nil {
				d.proc.end(false)
			}
			w.noteBelongings(d)
			d.former = append(d.former, d.id())
		}
		w.note(d, what, "by", sponsor, "same key", slices.Equal(key, d.key))
		// It may have joined once more while the log was written, and a home keeps every key that it needs.
		kems = append(kems[:1:1], slices.DeleteFunc(slices.Clone(d.kems), func(k hpke.PrivateKey) bool { return k == kems[0] })...)
		d.key, d.kems, d.side, d.stolen, d.seen = key, kems, sponsor.side, nil, nil
		d.tenure[0]++
		d.indexed = nil
		d.disk.Full, d.disk.Before = 0, nil
		if isNew {
			must.Get(0, replica.Join(d.disk.Mount(), d.tenure, sponsor.seen))
		} else {
			must.Get(0, sidecar.WriteLog(d.disk.Mount(), sponsor.seen))
		}
		w.start(d)
		w.rewire()
	})
}

// target picks a device that log knows and that may be evicted.
func (w *world) target(log *circle.Log, by *device) *device {
	return w.any(func(d *device) bool {
		known, ok := log.Device(d.id())
		return ok && known.State != circle.Evicted && d != w.anchor && d != by
	})
}

func (w *world) evict() {
	if by := w.any((*device).honest); by != nil {
		if d := w.target(by.seen, by); d != nil {
			w.note(d, "evict", "by", by)
			// The device may come back under a new key while the log is written.
			target := d.id()
			if eviction := w.evictBy(by, target); d.id() == target {
				w.maybeStolen(d, eviction)
			}
		}
	}
}

func (w *world) evictBy(by *device, target circle.DeviceID) circle.RecordID {
	owner := w.ownerOf(by.seen)
	draft := must.Get(by.seen.Evict(target, by.id(), org.KeyOf(owner)))
	by.proc.merge(signed(draft, by.key, owner), func() {
		if !by.seen.Has(draft.ID()) {
			w.fail(Sealed, "%v said that it had seen an eviction before it had", by)
		}
	})
	return draft.ID()
}

func (w *world) adminEvict() {
	if w.hub == nil {
		w.evict()
	} else if d := w.target(w.hub.log, nil); d != nil {
		w.note(d, "admin evict")
		draft := must.Get(w.hub.log.AdminEvict(d.id(), w.cert))
		w.setHubLog(must.Get(w.hub.log.Add(draft, w.admin)))
		w.maybeStolen(d, draft.ID())
	}
}

func (w *world) leave() {
	if d := w.any(func(d *device) bool { return d.honest() && d != w.anchor }); d != nil {
		w.note(d, "leave")
		d.proc.merge(signed(must.Get(d.seen.Leave(d.id())), d.key), nil)
	}
}

// replacePhrase happens once, so that the anchor always has a phrase that works.
func (w *world) replacePhrase() {
	if d := w.anchor; d.working() && !w.newPhrase {
		w.note(d, "new phrase")
		w.newPhrase = true
		draft := must.Get(d.seen.Phrase(org.KeyOf(w.owners[1]), d.id(), org.KeyOf(w.owners[0])))
		d.proc.merge(signed(draft, w.owners[1], d.key, w.owners[0]), nil)
	}
}
