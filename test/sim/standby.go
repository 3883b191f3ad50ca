package sim

import (
	"slices"
	"time"

	"lockbox/internal/base/must"
	"lockbox/internal/replica"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/org"
	"lockbox/internal/rules/share"
	"lockbox/internal/rules/standby"
)

// rescueActions are added to the script of the scene "rescues".
var rescueActions = []action{
	{6, false, (*world).rescue},
	{2, true, (*world).acceptFolder},
	{2, true, (*world).replaceStandby},
}

// draftStandby returns the signed join of a new one.
func (w *world) draftStandby(log *circle.Log, sponsor int) [][]byte {
	key, owner := w.keys[sponsor], w.ownerOf(log)
	s := standby.Derive(owner, log.ID(), share.Share{byte(len(w.standbys))})
	w.standbys = append(w.standbys, s)
	join := must.Get(log.JoinStandby(s.ID, s.KEM.PublicKey().Bytes(), circle.IDOf(key), org.KeyOf(owner)))
	join.Name = "s0" // As long as pad's.
	return signed(join, s.Sign, key, owner)
}

// pad admits a founder again. Faults strike by the byte, so only a log of the same length has the same ones as a twin with a standby.
func (w *world) pad(log *circle.Log) *circle.Log {
	join := must.Get(log.Join(circle.IDOf(w.keys[1]), "d1", w.kems[1].PublicKey().Bytes(), circle.IDOf(w.keys[0]), org.KeyOf(w.owners[0])))
	return must.Get(log.Add(join, w.keys[1], w.keys[0], w.owners[0]))
}

// replaceStandby is `lockbox standby on`. A rescue that the anchor has not heard of is then held.
func (w *world) replaceStandby() {
	d := w.anchor
	if !d.working() {
		return
	}
	w.note(d, "new standby")
	log, owner := d.seen, w.ownerOf(d.seen)
	for _, s := range log.Standbys() {
		log = must.Get(log.Add(must.Get(log.Evict(s.ID, d.id(), org.KeyOf(owner))), d.key, owner))
	}
	d.proc.merge(append(log.Since(d.seen.Heads()), w.draftStandby(log, d.index)...), nil)
}

// rescue admits a new device on the hub's log, with no member's part in it. It may evict one as lost.
func (w *world) rescue() {
	log := w.hub.log
	i := slices.IndexFunc(w.standbys, func(s *standby.Keys) bool { return log.Serves(s.ID) })
	if i < 0 || len(w.devices) == maxDevices || w.identities == maxIdentities {
		return
	}
	by, owner, lost := w.standbys[i], w.ownerOf(log), w.target(log, nil)
	d := w.addDevice()
	d.key, d.kems = w.newIdentity()
	d.joinedAt = w.ledger.tick()
	d.tenure[0]++
	w.note(d, "rescue")
	log = w.joinedBy(by, log, d)
	before := map[circle.DeviceID]time.Time{}
	if lost != nil && !w.oneIn(3) {
		w.note(lost, "evict", "by", d)
		eviction := must.Get(log.Evict(lost.id(), d.id(), org.KeyOf(owner)))
		log = must.Get(log.Add(eviction, d.key, owner))
		w.maybeStolen(lost, eviction.ID())
		before[lost.id()] = genesis.Add(w.now)
	}
	if w.hasInventories() {
		d.taking = &taking{by, before}
	}
	must.Get(0, replica.Join(d.disk.Mount(), d.tenure, log))
	if w.oneIn(2) { // Otherwise the command is cut short, and the hub hears from the device.
		w.setHubLog(log)
	}
	w.start(d)
	w.rewire()
}

// acceptFolder has a rescued device's user stop waiting for a member.
func (w *world) acceptFolder() {
	d := w.any(func(d *device) bool { return d.honest() && d.proc.replica != nil && d.seen.Rescued(d.id()) })
	if d == nil {
		return
	}
	p := d.proc
	p.do(0, claimStore, func() {
		if p.replica.Status().AwaitsFolder {
			w.note(d, "folder accepted")
			w.ledger.everywhere = nil    // There is now a staler device to refill from.
			_ = p.replica.AcceptFolder() // A fault may have struck, and the device then waits on.
		}
	})
}
