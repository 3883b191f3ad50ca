package sim

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"lockbox/internal/base/lane"
	"lockbox/internal/base/must"
	"lockbox/internal/replica"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/deposit"
	"lockbox/internal/rules/folder"
	"lockbox/internal/rules/inventory"
	"lockbox/internal/rules/org"
	"lockbox/internal/rules/standby"
)

// scantInventories is a quota that three large files fill.
const scantInventories = 400 << 10

// A taking is the part of `lockbox rescue` that a machine has yet to finish.
type taking struct {
	by     *standby.Keys
	before map[circle.DeviceID]time.Time
}

// take runs it, and again until it succeeds. A crash has it run at the next start.
func (p *process) take() {
	w, x := p.w, p.taking
	if x == nil || p.recovering {
		return
	}
	var taken replica.Taken
	p.recovering, w.ledger.everywhere = true, nil
	p.block(2*time.Minute, func(ctx context.Context) (err error) {
		taken, err = p.replica.TakeInventories(ctx, []replica.StandbyKey{{ID: x.by.ID, KEM: x.by.KEM}}, inventory.Cut{Before: x.before, Now: genesis.Add(w.now)}, nil)
		return err
	}, func(err error) {
		w.note(p.device, "take inventories", taken, err)
		w.counts["inventory taken"] += taken.Inventories
		if p.recovering = false; err == nil || p.believes() != circle.Member {
			p.taking, p.taken = nil, taken
		}
		w.after(steadyFor, func() { p.do(0, 0, p.take) })
	})
}

// A mishap is the scene in which a user works on one device at a time, for weeks, and then loses all but perhaps a desktop.
type mishap struct {
	*world
	// desktop, unless nil, is never lost.
	desktop *device
	// lost has the time that the user gives for each device that is, and late says that one of them is too late.
	lost map[circle.DeviceID]time.Time
	late bool
	// uncut says that the user gives no time, since nobody else has had the lost devices.
	uncut bool
}

func playMishap(s stage) {
	w := s.w
	m := &mishap{world: w, lost: map[circle.DeviceID]time.Time{}}
	w.beginShifts()
	w.climate.retention = pick(w, []folder.Retention{{}, {}, w.climate.retention})
	if len(w.devices) > 1 && !w.oneIn(3) {
		m.desktop = w.anchor
	}
	for range 1 + w.rng.IntN(2) {
		for range 1 + w.rng.IntN(6) {
			m.sit(pick(w, m.atHand()))
			pick(w, []func(){func() {}, func() { m.wait(40) }, func() { m.wait(9) }, w.backUp, m.restore, w.crashAtWrite, m.meet})()
		}
		if len(m.atHand()) > 2 && w.oneIn(2) {
			m.travel()
		}
		m.loseAll()
		machine := m.rescue()
		if w.oneIn(2) { // It sleeps before it has the content.
			w.endShift(machine)
			for i := w.rng.IntN(4); i > 0 && m.desktop != nil; i-- {
				m.sit(m.desktop)
				m.wait(40)
			}
		}
		if !w.oneIn(5) {
			m.checkPledges(machine)
			w.endShift(machine)
		}
	}
	m.checkPledges(w.devices[len(w.devices)-1])
	w.settle()
	if w.failure == nil {
		m.checkNothingHidden()
	}
	w.checkLastRescue()
}

// playTrip has two devices go away from a desktop, sign checkpoints over work that the hubs may not keep, and be lost together.
// The keepers may lag meanwhile, and their clocks be ahead.
func playTrip(s stage) {
	w := s.w
	m := &mishap{world: w, desktop: w.anchor, lost: map[circle.DeviceID]time.Time{}, uncut: true}
	w.beginShifts()
	w.climate.retention, w.climate.checkpointAfter = pick(w, []folder.Retention{{}, {}, w.climate.retention}), pick(w, []int{1, 1, 4})
	w.depots.inventories = scantInventories
	for _, k := range w.depots.keepers {
		k.SetInventories(scantInventories)
	}
	for range 1 + w.rng.IntN(3) {
		m.sit(pick(w, m.atHand()))
	}
	m.meet()
	for range 1 + w.rng.IntN(3) {
		w.depots.lagging, w.depots.ahead = w.oneIn(3), pick(w, []time.Duration{0, 0, time.Hour, 2 * day})
		if w.depots.lagging {
			m.note(nil, "lagging keepers")
		}
		if w.depots.ahead > 0 {
			m.note(nil, "keepers' clocks ahead", w.depots.ahead)
		}
		m.travel()
		m.sit(pick(w, m.away()))
		w.depots.lagging, w.depots.ahead = false, 0
		w.passParcels()
		pick(w, []func(){func() {}, func() { m.wait(9) }, w.crashAtWrite})()
	}
	m.run(10 * time.Second)
	for _, d := range m.away() {
		m.note(d, "lost")
		m.lost[d.id()] = genesis.Add(m.now)
	}
	machine := m.rescue()
	if w.oneIn(2) { // They take turns at first.
		m.sit(machine)
		m.sit(m.desktop)
	}
	m.checkPledges(machine)
	w.settle()
	if w.failure == nil {
		m.checkNothingHidden()
	}
	w.checkLastRescue()
}

// playCuts has a lone device make additions that take several parcels. Rescues are then given times that fall among those.
func playCuts(s stage) {
	w, d := s.w, s.w.devices[0]
	m := &mishap{world: w, lost: map[circle.DeviceID]time.Time{}}
	w.beginShifts()
	w.climate.retention = pick(w, []folder.Retention{{}, w.climate.retention})
	for round := range 2 {
		m.awaken(d)
		w.onWriter(func(p *process) {
			for i := range deposit.MaxVersions + 1 + w.rng.IntN(20) {
				p.put(lane.Bulk, fmt.Sprint(secret, round, "/", secret, i%4), nil)
			}
		})
		m.work(6)
		m.run(inventory.Delay + shiftTime)
		m.endShift(d)
		m.wait(9)
	}
	for i, a := range w.depots.additions {
		if !a.ends && i+1 < len(w.depots.additions) && w.failure == nil {
			w.counts["cut inside an addition"]++
			w.checkCut(d, w.depots.additions[i+1].at) // That leaves only once the depot has this one.
		}
	}
	w.checkCut(d, w.now)
}

func (m *mishap) atHand() []*device {
	return slices.DeleteFunc(slices.Clone(m.devices), func(d *device) bool { return !m.lost[d.id()].IsZero() })
}

func (m *mishap) away() []*device {
	return slices.DeleteFunc(m.atHand(), func(d *device) bool { return d == m.desktop })
}

// sit has the user work on a device, which may be shut before it has made an addition.
func (m *mishap) sit(d *device) {
	m.awaken(d)
	m.work(6)
	if m.oneIn(2) {
		m.run(inventory.Delay + shiftTime)
	}
	m.notePledge(d)
	m.endShift(d)
	m.checkSeries()
}

func (m *mishap) awaken(d *device) {
	m.wakeUp(d)
	m.run(m.upTo(30 * time.Second))
}

func (m *mishap) work(most int) {
	for range m.rng.IntN(most) {
		pick(m.world, []func(*world){
			(*world).put, (*world).put, (*world).put, (*world).putMany, (*world).edit, (*world).autosave, (*world).rename, (*world).remove, (*world).link, (*world).touch,
		})(m.world)
		m.run(m.upTo(m.climate.gap))
	}
}

// wait lets up to some days pass.
func (m *mishap) wait(days int) {
	m.run(5 * time.Second)
	m.note(nil, "days pass")
	m.skip(time.Duration(m.rng.Int64N(int64(days) * int64(day))))
}

// meet has the devices on together, so that their work is synced.
func (m *mishap) meet() {
	m.apart = false
	for _, d := range m.atHand() {
		m.wakeUp(d)
	}
	m.run(shiftTime)
	m.keepApart()
	for _, d := range m.atHand() {
		m.endShift(d)
	}
}

// travel has all but the desktop sync some work between them, which may be too large to keep.
func (m *mishap) travel() {
	m.note(nil, "travel")
	away := m.away()
	m.apart = false
	for _, d := range away {
		m.wakeUp(d)
	}
	m.run(shiftTime)
	for range 3 {
		m.climate.huge = m.oneIn(2) && m.depots.inventories == scantInventories
		m.work(3)
	}
	m.climate.huge = false
	m.run(inventory.Delay + shiftTime)
	m.keepApart()
	for _, d := range away {
		m.endShift(d)
	}
}

// restore puts a device back from its backup.
func (m *mishap) restore() {
	if d := pick(m.world, m.atHand()); d != m.desktop && d.backup != nil {
		m.lose(func() loss { return oldDisk }, d)
	}
}

// loseAll may leave one to a thief, who works on it until the rescue.
func (m *mishap) loseAll() {
	m.run(5 * time.Second)
	losers := m.away()
	for _, d := range losers {
		m.note(d, "lost")
		m.lost[d.id()] = genesis.Add(m.now)
	}
	if d := pick(m.world, losers); m.oneIn(2) {
		m.note(d, "stolen")
		d.stolen = new(theft)
		m.wait(5)
		m.awaken(d)
		m.work(12)
		m.run(inventory.Delay + shiftTime)
		m.endShift(d)
		if m.oneIn(3) {
			m.note(d, "time too late")
			m.lost[d.id()], m.late = genesis.Add(m.now+time.Second), true
		}
	} else {
		m.wait(60)
	}
	m.run(5 * time.Second)
}

// rescue returns the machine as soon as it lists the folder.
func (m *mishap) rescue() *device {
	log, by, d := m.hub.log, m.standbys[0], m.addDevice()
	d.key, d.kems = m.newIdentity()
	d.joinedAt, d.tenure[0] = m.ledger.tick(), 1
	m.note(d, "rescue")
	log = m.joinedBy(by, log, d)
	for _, lost := range m.devices {
		if !m.lost[lost.id()].IsZero() && log.Live(lost.id()) {
			log = must.Get(log.Add(must.Get(log.Evict(lost.id(), d.id(), org.KeyOf(m.ownerOf(log)))), d.key, m.ownerOf(log)))
		}
	}
	must.Get(0, replica.Join(d.disk.Mount(), d.tenure, log))
	m.setHubLog(log)
	m.run(5 * time.Second)
	d.taking = &taking{by, maps.Clone(m.lost)}
	for id := range m.lost {
		if m.uncut {
			d.taking.before[id] = standby.NoCutOff
		}
	}
	if m.oneIn(3) {
		d.fuse.crashIn = 8 + m.rng.IntN(40)
	}
	m.start(d)
	for deadline := m.now + settleWithin; m.failure == nil && (d.taking != nil || d.proc == nil); m.run(m.climate.latency) {
		if m.now > deadline {
			m.fail(Running, "%v never takes the inventories", d)
		}
	}
	if d.fuse.crashIn = 0; m.failure != nil {
		return d
	} else if m.desktop == nil {
		m.anchor = d
		d.proc.do(0, claimStore, func() { must.Get(0, d.proc.replica.AcceptFolder()) })
	}
	m.checkTaken(d)
	return d
}

func (w *world) joinedBy(by *standby.Keys, log *circle.Log, d *device) *circle.Log {
	owner := w.ownerOf(log)
	join := must.Get(log.Join(d.id(), "d"+d.id().String()[:4], d.kems[0].PublicKey().Bytes(), by.ID, org.KeyOf(owner)))
	return must.Get(log.Add(join, d.key, by.Sign, owner))
}
