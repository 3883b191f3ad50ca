package sim

import (
	"maps"
	"slices"
	"strings"
	"time"

	"lockbox/internal/base/lane"
	"lockbox/internal/replica"
	"lockbox/internal/rules/folder"
)

// A scene is a written script. It says what users and faults do, and nothing of
// how the product answers. A window that is a few frames wide is not aimed at:
// the scene is played many times, each with other delays.
type scene struct {
	devices int
	takes   uint64 // how many seeds the tests play
	stall   int    // one frame in this many is held up for as long as two seconds; zero for none
	depot   bool
	script  func(stage)
	// rescues has it play an ordinary random schedule instead, with a standby and rescueActions.
	rescues bool
	// inventories gives the circle a standby, and the depots room for its inventories.
	inventories bool
}

// Scenes returns the names of the written scenes.
func Scenes() []string { return slices.Sorted(maps.Keys(scenes)) }

// perform plays a scene, with all the checks of a random schedule. The devices
// keep history for a minute, and device 0 must keep its disk.
func (w *world) perform(s scene) {
	if w.standby, w.stocked = w.standby || s.rescues || s.inventories, s.inventories; s.rescues {
		w.playOrdinary(rescueActions)
		w.checkLastRescue()
		return
	}
	w.setStage(s)
	if s.script(stage{w}); s.inventories { // It has settled.
		return
	}
	w.run(10 * time.Second)
	w.settle()
}

func (w *world) setStage(s scene) {
	const ms = time.Millisecond
	w.climate = climate{
		latency: ms, fsync: pick(w, []time.Duration{ms, 8 * ms}), jobDelay: ms, rewrapDelay: ms, downtime: time.Second,
		stall: s.stall, retention: folder.Retention{Age: time.Minute}, large: true, checkpointAfter: pick(w, []int{0, 1}), audit: 10,
	}
	if w.found(s.devices, s.depot); s.depot {
		w.openDepots()
	}
	w.begin(w.devices[0])
	w.run(5 * time.Second)
}

// A stage has the words that scenes are written in. Devices go by their numbers.
// A user's step is left out if its device is down.
type stage struct{ w *world }

// hidden marks every name in a path, so that the search for plaintext finds it.
func hidden(path string) string { return secret + strings.ReplaceAll(path, "/", "/"+secret) }

func (s stage) on(device int, call func(*process)) {
	if d := s.w.devices[device]; d.working() && d.proc.replica != nil {
		p := d.proc
		p.do(0, 0, func() { call(p) })
	}
}

func (s stage) save(device int, paths ...string) {
	for _, path := range paths {
		s.on(device, func(p *process) { p.put(lane.Urgent, hidden(path), nil) })
	}
}

// copyIn saves as an import does.
func (s stage) copyIn(device int, paths ...string) {
	for _, path := range paths {
		s.on(device, func(p *process) { p.put(lane.Bulk, hidden(path), nil) })
	}
}

func (s stage) rename(device int, from, to string) {
	s.on(device, func(p *process) { p.renameFile(hidden(from), hidden(to)) })
}

func (s stage) remove(device int, path string) {
	s.on(device, func(p *process) { p.remove(hidden(path)) })
}

// sync starts `lockbox sync`, and syncAll `lockbox sync --wait all`. Each has to return.
func (s stage) sync(device int)    { s.on(device, func(p *process) { p.sync(replica.Synced) }) }
func (s stage) syncAll(device int) { s.on(device, func(p *process) { p.sync(replica.All) }) }

// kill stops a device, which starts again a little later.
func (s stage) kill(device int) {
	if p := s.w.devices[device].proc; p != nil {
		p.crash(false)
	}
}

// hangDisk keeps a device from committing anything for a second.
func (s stage) hangDisk(device int) {
	if p := s.w.devices[device].proc; p != nil && p.held&claimStore == 0 {
		p.held |= claimStore
		s.w.after(time.Second, func() { p.release(claimStore) })
	}
}

// empty restarts devices with nothing but their keys.
func (s stage) empty(devices ...int) {
	var losers []*device
	for _, i := range devices {
		losers = append(losers, s.w.devices[i])
	}
	s.w.lose(func() loss { return emptyDisk }, losers...)
}

// loseChunks has every keeper lose all of them.
func (s stage) loseChunks() {
	chunks := s.w.depots.hoard.chunks
	lost := map[string]bool{}
	for id, data := range chunks {
		lost[string(data)] = true
		s.w.harmChunks(id)
	}
	for _, k := range s.w.depots.keepers {
		k.Lose(func(data []byte) bool { return lost[string(data)] })
	}
}

// cut parts two devices until the next heal. What is on its way between them is lost.
func (s stage) cut(i, j int) {
	a, b := s.w.devices[i], s.w.devices[j]
	s.w.note(a, "cut link", b)
	a.barred, b.barred = append(a.barred, b), append(b.barred, a)
	for _, c := range slices.Clone(s.w.conns) {
		if slices.Contains(c.ends[0].barred, c.ends[1].device) {
			c.cut()
		}
	}
}

func (s stage) heal() { s.w.heal() }

// rest gives the devices time to finish what they are doing.
func (s stage) rest() { s.w.run(20 * time.Second) }

// sleep has every device wake a day later, when its history has expired.
func (s stage) sleep() {
	s.w.note(nil, "sleep")
	s.w.now += 25 * time.Hour
	s.w.stirred = s.w.now
}

// soon takes steps at some point in the next few round trips and fsyncs, which
// may be in the middle of either.
func (s stage) soon(steps func()) {
	w, taken := s.w, false
	w.after(time.Duration(w.rng.Int64N(int64(4*w.climate.latency+w.climate.fsync))), func() { steps(); taken = true })
	s.until(func() bool { return taken })
}

// meet waits until two devices have a connection.
func (s stage) meet(i, j int) {
	s.until(func() bool {
		return slices.ContainsFunc(s.w.conns, func(c *conn) bool {
			a, b := c.ends[0], c.ends[1]
			return !a.closed && !b.closed && min(a.index, b.index) == min(i, j) && max(a.index, b.index) == max(i, j)
		})
	})
}

// hears waits until a device shows the latest save, whether or not it has the content.
func (s stage) hears(device int) {
	last := s.w.ledger.saves[len(s.w.ledger.saves)-1]
	s.until(func() bool {
		return slices.ContainsFunc(s.w.devices[device].proc.files(), func(e folder.Entry) bool { return e.Dot == last.edit })
	})
}

// until fails the scene if it would have to go on without what it waits for.
func (s stage) until(holds func() bool) {
	for w, deadline := s.w, s.w.now+agreeWithin; w.failure == nil && !holds(); w.run(w.climate.latency / 4) {
		if w.now > deadline {
			w.fail(Running, "the scene waited for a minute in vain")
		}
	}
}
