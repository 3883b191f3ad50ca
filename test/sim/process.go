package sim

import (
	"cmp"
	"crypto/ed25519"
	"crypto/hpke"
	"time"

	"lockbox/internal/base/disk"
	"lockbox/internal/replica"
	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/folder"
	"lockbox/test/sim/simdisk"
)

// A device is a machine: it outlives its processes, its disks and its keys.
type device struct {
	index  int
	key    ed25519.PrivateKey
	kems   []hpke.PrivateKey
	former []circle.DeviceID
	tenure [8]byte
	skew   time.Duration
	side   int // devices reach each other only on one side; the hub is on 0
	// barred are the devices that it cannot connect to, even on its own side.
	barred []*device

	disk   *simdisk.Disk
	backup *simdisk.Disk
	fuse   fuse
	rotten bool
	asleep bool
	// wasFull is set once its disk has been full, which makes it give up history.
	wasFull bool
	// cutBack is set from a failed fsync until a run has opened the store again.
	cutBack bool
	proc    *process // nil while it is down

	// seen is the log that it last reported as seen, or nil after losing it.
	seen *circle.Log
	// lostAt, joinedAt and killedAt are the ledger's clock when it last lost its disk,
	// joined, and stopped without a flush. removedAt is when a device first saw that tenure end.
	lostAt, joinedAt, killedAt, removedAt int
	belongings                            []belonging
	stolen                                *theft
	// rooms has what each listing of a depot has told it.
	rooms []roomNews
	// damagedAt is that clock when content was last erased or damaged on its disk.
	damagedAt int
	// failedRecoveries counts those in a row of each device's work, which its owner remembers across restarts.
	failedRecoveries map[circle.DeviceID]int
	caching
	thrift
	// indexed are synced saves that its index is known to name: see takeStock.
	indexed []*save
	// taking, unless nil, is a rescue's work that is due at each start. taken is its result.
	taking *taking
	taken  replica.Taken
	// pledged is what it has last said of its inventory, since a rescue was last held to that.
	pledged *pledge
}

func (d *device) id() circle.DeviceID { return circle.IDOf(d.key) }

func (d *device) String() string {
	if d == nil {
		return "--"
	}
	return "d" + string(rune('0'+d.index))
}

// believes returns the device's state by its own log, or zero if it has none.
func (d *device) believes() circle.State {
	if d.seen == nil {
		return 0
	}
	self, _ := d.seen.Device(d.id())
	return self.State
}

func (d *device) working() bool { return d.proc != nil && d.believes() == circle.Member }

// A claim is a part of a replica that a call may hold over an fsync. Real
// goroutines would queue for it. Here the later call is put off instead.
type claim uint8

const (
	claimCPU   claim = 1 << iota // every call needs it, and only a stall or a freeze holds it
	claimLog                     // changing the epoch
	claimStore                   // the jobs that commit
)

// A process is one run of a device, and stands in for the product's shell.
type process struct {
	w *world
	*device
	replica *replica.Replica // nil while it opens
	checker replica.Checker

	held   claim
	frozen bool
	parked []func()
	woken  [replica.JobCount]bool
	alarm  [replica.JobCount]time.Time

	dialling bool
	round    int // of dials
	hubUp    bool
	visit    *visit // nil with no depot in reach
	waiting  []*save
	barriers []barrier
	opened   []folder.Entry // files as an editor saw them, some time ago

	shown       map[*save]bool // of those that it must not deny
	readWhole   map[*text]bool // in this run
	newlyShown  causal.Set     // edits, since the last look
	lastInOrder *save          // by its program
	hasRead     bool
	catchingUp  bool // after a loss
	// collecting is set during a call of the depot's session, and recovering while a removed device's work is taken.
	collecting, recovering bool
	// heard has when each member made the latest report or note that this run has had, by the ledger's clock.
	heard map[*device]int
	// yeses has the versions that each peer has told this run it is keeping.
	yeses map[*device]causal.Set
}

func (p *process) alive() bool { return p.proc == p }

// do calls into the replica, now or as soon as what it needs is free.
func (p *process) do(needs, holds claim, call func()) {
	switch {
	case !p.alive():
	case p.held&(claimCPU|needs|holds) != 0:
		p.parked = append(p.parked, func() { p.do(needs, holds, call) })
	default:
		outer := p.collecting
		p.held, p.collecting = p.held|holds, false
		call()
		p.collecting = outer
		p.release(holds)
		if p.alive() {
			p.look()
		}
	}
}

func (p *process) release(c claim) {
	if p.held &^= c; c != 0 {
		for _, call := range p.parked {
			p.w.after(0, call)
		}
		p.parked = nil
	}
}

// look does what the shell does whenever the replica signals a change.
func (p *process) look() {
	if err := p.replica.Err(); err != nil {
		p.stopped(err)
		return
	} else if p.w.rehearsal {
		return
	}
	if p.w.oneIn(p.w.climate.audit) {
		if err := p.checker.Check(p.replica); err != nil {
			p.w.fail(Running, "%v: %v", p.device, err)
		}
	}
	p.checkReceipts()
	p.checkBarriers()
	p.checkShown()
	p.checkAnswers()
	p.checkFirstReads()
	p.catchingUp = p.indexedAt() > 0 && p.replica.Status().State == replica.CatchingUp
}

// stopped ends a process that gave up on its disk.
func (p *process) stopped(err error) {
	if !p.fuse.blown && p.disk.Full == 0 {
		p.w.fail(Running, "%v stopped on a sound disk: %v", p.device, err)
	}
	p.w.note(p.device, "stop", err)
	p.end(false)
}

// end stops the process at once, and starts another later.
func (p *process) end(power bool) {
	w, d := p.w, p.device
	if d.proc, d.killedAt = nil, w.ledger.tick(); power {
		d.disk.CutPower()
		w.watch.twin.forgetTorn(d)
	} else {
		d.disk.Kill()
	}
	w.dropConns(p)
	w.after(w.upTo(w.climate.downtime), func() { w.start(d) })
}

func (w *world) config(d *device, fsys disk.FS) replica.Config {
	return replica.Config{
		Disk: fsys, Circle: w.circle, Verified: cmp.Or(d.seen, w.anchor.seen, w.logs[w.hub != nil][maxFounders]), Tenure: d.tenure, Sign: d.key, KEM: d.kems, Former: d.former,
		Now:  func() time.Time { return genesis.Add(w.now + d.skew) },
		Rand: w.bytes, Retention: w.climate.retention, CacheSize: d.cacheSize, CheckpointAfter: w.climate.checkpointAfter, MergeAt: 2 + int(w.Seed%4), Wake: func(replica.Job) {},
	}
}

// start boots a device, unless it is up or asleep.
func (w *world) start(d *device) {
	if d.proc != nil || d.asleep {
		return
	}
	w.note(d, "start")
	p := &process{w: w, device: d, shown: map[*save]bool{}, readWhole: map[*text]bool{}, heard: map[*device]int{}}
	d.proc, d.fuse.blown, d.disk.Before = p, false, p.beforeDisk
	cfg := w.config(d, d.disk.Mount())
	cfg.Wake, cfg.Tap = p.wake, p.tap
	r, err := replica.Open(cfg)
	if !p.alive() {
		return
	} else if err != nil {
		p.stopped(err)
		return
	}
	if d.cutBack {
		w.watch.twin.forgetTorn(d)
	}
	if p.replica, d.cutBack = r, false; w.depots != nil {
		r.ExpectDepot(true)
	}
	p.applyThrift()
	p.redial(0)
	p.take()
}

func (p *process) wake(job replica.Job) {
	if p.woken[job] {
		return
	}
	p.woken[job] = true
	needs, holds, delay := claim(0), claimStore, p.w.climate.jobDelay
	switch job {
	case replica.Timers:
		holds, delay = 0, time.Millisecond
	case replica.Rewrap:
		needs, delay = claimLog, p.w.climate.rewrapDelay
	case replica.Upkeep: // It may owe a write of the log.
		needs = claimLog
	default:
	}
	p.w.after(p.w.upTo(delay), func() { p.do(needs, holds, func() { p.work(job) }) })
}

func (p *process) work(job replica.Job) {
	if p.woken[job] = false; p.w.events > maxEvents-20 {
		p.w.tracef("%v does job %d", p.device, job)
	}
	again := p.replica.Do(job)
	if again.Equal(p.alarm[job]) {
		return
	}
	if p.alarm[job] = again; !again.IsZero() && p.alive() {
		p.w.after(again.Sub(p.replica.Now()), func() {
			if p.alarm[job].Equal(again) {
				p.alarm[job] = time.Time{}
				p.wake(job)
			}
		})
	}
}

// merge adds records as the device's own commands and its hub client do, and
// calls then if the replica has seen them.
func (p *process) merge(records [][]byte, then func()) {
	p.extend(claimLog, (*replica.Replica).Merge, records, then)
}

// extend is merge by a given method.
func (p *process) extend(holds claim, add func(*replica.Replica, [][]byte) error, records [][]byte, then func()) {
	p.do(0, holds, func() {
		err := add(p.replica, records)
		if !p.alive() || p.replica.Err() != nil {
			return
		}
		if err != nil {
			p.w.fail(Agreed, "%v refused valid records: %v", p.device, err)
		} else if then != nil {
			then()
		}
	})
}
