package foldersim

import (
	"context"
	"crypto/ed25519"
	"crypto/hpke"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"runtime/debug"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"lockbox/internal/base/disk"
	"lockbox/internal/base/lane"
	"lockbox/internal/base/must"
	"lockbox/internal/replica"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/content"
	"lockbox/internal/rules/folder"
	"lockbox/internal/rules/org"
	"lockbox/internal/shell/files"
	"lockbox/internal/shell/ignored"
	"lockbox/test/sim/simdisk"
)

const tick = 100 * time.Millisecond

type world struct {
	*rand.Rand
	t       *testing.T
	devices []*device
	pipes   []*pipe
	story   []string
}

// A device has a shared replica, and a private one once it has ignored a file.
type device struct {
	files           *files.Folder
	name            string
	disk            *simdisk.Disk
	entropy         *entropy
	shared, private *member
	hasPrivate      bool
	store           *ignored.Store
	stopJudge       func()
}

// A member is a replica, and the shell that does its jobs.
type member struct {
	*replica.Replica
	cfg replica.Config
	log *circle.Log

	mu    sync.Mutex
	due   [replica.JobCount]bool
	again [replica.JobCount]time.Time
}

type entropy struct {
	mu sync.Mutex
	of *rand.ChaCha8
}

func (e *entropy) Read(p []byte) (int, error) {
	e.mu.Lock()
	defer e.mu.Unlock()
	return e.of.Read(p)
}

type pipe struct {
	devices    [2]*device
	ends       [2]*replica.Session
	reset      bool
	urgentOnly bool
}

func (*pipe) Wake(lane.Lane) {}
func (p *pipe) Reset()       { p.reset = true }

func (*pipe) Busy(time.Duration) bool { return false }

func seedFrom(r io.Reader) []byte {
	seed := make([]byte, 32)
	must.Get(r.Read(seed))
	return seed
}

func newMember(r io.Reader) *member {
	m := &member{cfg: replica.Config{
		Sign: ed25519.NewKeyFromSeed(seedFrom(r)), KEM: []hpke.PrivateKey{must.Get(hpke.MLKEM768X25519().NewPrivateKey(seedFrom(r)))}, Now: time.Now, Rand: r,
	}}
	m.cfg.Wake = func(job replica.Job) {
		m.mu.Lock()
		defer m.mu.Unlock()
		m.due[job] = true
	}
	return m
}

func (m *member) kem() []byte { return m.cfg.KEM[0].PublicKey().Bytes() }

// newWorld has two or three devices.
func newWorld(t *testing.T, seed uint64) *world {
	return newWorldOf(t, seed, 2+int(seed%2), func(int, *replica.Config) {})
}

func newWorldOf(t *testing.T, seed uint64, devices int, configure func(i int, cfg *replica.Config)) *world {
	w := &world{Rand: rand.New(rand.NewPCG(seed, 0)), t: t}
	owner := ed25519.NewKeyFromSeed(make([]byte, 32))
	var log *circle.Log
	for i := range devices {
		d := &device{name: string(rune('A' + i)), disk: simdisk.New(rand.New(rand.NewPCG(seed, uint64(1+i))))}
		d.entropy = &entropy{of: rand.NewChaCha8([32]byte(fmt.Appendf(nil, "%031d%d", seed, i)))}
		d.shared, d.private = newMember(d.entropy), newMember(d.entropy)
		d.shared.cfg.Tap = func(e replica.Event) {
			if e.Kind == replica.LongHold && e.Rows > replica.MaxHoldRows {
				t.Errorf("%s held its lock for %d rows, at\n%s", d.name, e.Rows, debug.Stack())
			}
		}
		configure(i, &d.shared.cfg)
		d.private.cfg.Offline, d.private.cfg.Retention = true, folder.Retention{Age: folder.None, Bytes: folder.None}
		d.private.log = must.Get(circle.NewAt(0, d.private.cfg.Sign, d.name, d.private.kem(), owner, nil))
		key := d.shared.cfg.Sign
		if w.devices = append(w.devices, d); i == 0 {
			log = must.Get(circle.NewAt(0, key, d.name, d.shared.kem(), owner, nil))
		} else {
			sponsor := w.devices[0].shared.cfg.Sign
			log = must.Get(log.Add(must.Get(log.Join(circle.IDOf(key), d.name, d.shared.kem(), circle.IDOf(sponsor), org.KeyOf(owner))), key, sponsor, owner))
		}
	}
	for _, d := range w.devices {
		d.shared.log = log
		w.check(replica.Create(d.disk.Mount(), d.shared.cfg.Tenure, log))
		w.start(d)
	}
	return w
}

func (w *world) note(format string, args ...any) {
	w.story = append(w.story, fmt.Sprintf(format, args...))
}

func (w *world) fail(format string, args ...any) {
	w.t.Helper()
	for _, line := range w.story {
		w.t.Log(line)
	}
	w.t.Fatalf(format, args...)
}

func (w *world) check(err error) {
	if w.t.Helper(); err != nil {
		w.fail("%v", err)
	}
}

func (m *member) open(home disk.FS) (_ *replica.Replica, err error) {
	m.cfg.Disk, m.cfg.Circle = home, m.log.ID()
	if m.Replica, err = replica.Open(m.cfg); err == nil {
		m.DialsSettled()
	}
	return m.Replica, err
}

func (w *world) start(d *device) {
	home := simdisk.Locked(d.disk.Mount())
	apart := disk.Sub(home, "ignored")
	_, err := d.shared.open(home)
	if w.check(err); d.hasPrivate {
		_, err = d.private.open(apart)
		w.check(err)
	}
	store := ignored.New(d.shared.Replica, d.private.Replica, func() (*replica.Replica, error) {
		if err := errors.Join(home.Mkdir("ignored"), home.SyncDir("."), replica.Create(apart, d.private.cfg.Tenure, d.private.log)); err != nil {
			return nil, err
		}
		d.hasPrivate = true
		return d.private.open(apart)
	})
	if d.store != nil && d.store.Ruled() {
		store.ExpectRules()
	}
	d.store, d.files = store, files.Of(store, content.NewCodec([32]byte{1}, d.entropy))
	if d.stopJudge != nil {
		d.stopJudge()
	}
	ctx, stop := context.WithCancel(w.t.Context())
	d.stopJudge = stop
	go d.files.RunJudge(ctx)
	synctest.Wait()
}

func (d *device) members() []*member {
	if d.hasPrivate && d.private.Replica != nil { // The disk may have failed as it was opened.
		return []*member{d.shared, d.private}
	}
	return []*member{d.shared}
}

// cutPower leaves a device off.
func (w *world) cutPower(d *device) {
	w.note("%s loses power", d.name)
	w.isolate(d)
	synctest.Wait()
	d.disk.CutPower()
	for _, m := range d.members() {
		_ = m.Close() // Its disk has gone.
	}
}

func (w *world) isolate(d *device) {
	for _, p := range w.pipes {
		if p.devices[0] == d || p.devices[1] == d {
			p.close()
		}
	}
}

func (p *pipe) close() {
	p.reset = true
	p.ends[0].Close()
	p.ends[1].Close()
}

func (w *world) connectAll() {
	for i, a := range w.devices {
	pairs:
		for _, b := range w.devices[:i] {
			for _, p := range w.pipes {
				if p.devices == [2]*device{a, b} && !p.reset {
					continue pairs
				}
			}
			p := &pipe{devices: [2]*device{a, b}}
			p.ends = [2]*replica.Session{a.shared.Connect(b.shared.Self(), p), b.shared.Connect(a.shared.Self(), p)}
			w.pipes = append(w.pipes, p)
		}
	}
}

// doJob does one of a device's jobs, if any is due.
func (w *world) doJob(d *device) bool {
	synctest.Wait() // Its judge may be opening the private replica.
	members := d.members()
	_ = d.shared.Err() // Taking the lock orders what the test has done before what a timer has the judge do.
	return w.doJobOf(members...)
}

func (w *world) doJobOf(members ...*member) bool {
	synctest.Wait() // for the judges
	for _, i := range w.Perm(len(members) * int(replica.JobCount)) {
		m, job := members[i%len(members)], replica.Job(i/len(members))
		m.mu.Lock()
		due := m.due[job] || !m.again[job].IsZero() && !time.Now().Before(m.again[job])
		m.due[job] = false
		if m.mu.Unlock(); due {
			m.again[job] = m.Do(job)
			return true
		}
	}
	return false
}

// moveFrame delivers one frame, if any is ready.
func (w *world) moveFrame() bool {
	synctest.Wait() // for the judges
	for _, i := range w.Perm(len(w.pipes) * 4) {
		p, from, on := w.pipes[i/4], i%2, lane.Lane(i/2%2)
		if p.reset {
			p.close()
		} else if p.urgentOnly && on != lane.Urgent {
			continue
		} else if frame := p.ends[from].Next(on, nil); frame != nil {
			if err := p.ends[1-from].Receive(on, frame); !p.reset {
				w.check(err)
			}
			return true
		}
	}
	return false
}

// step moves a frame or does a job. If there is neither, time passes.
func (w *world) step() {
	defer synctest.Wait()
	if w.IntN(2) == 0 && w.moveFrame() {
		return
	}
	for _, i := range w.Perm(len(w.devices)) {
		if w.doJob(w.devices[i]) {
			return
		}
	}
	if !w.moveFrame() {
		time.Sleep(tick)
	}
}

// call runs fn to its end, and calls meanwhile whenever fn is waiting.
func (w *world) call(fn func() error, meanwhile func()) error {
	done := make(chan error, 1)
	go func() { done <- fn() }()
	for deadline := time.Now().Add(10 * time.Minute); ; meanwhile() {
		synctest.Wait()
		select {
		case err := <-done:
			return err
		default:
			if time.Now().After(deadline) {
				w.fail("a call never returns")
			}
		}
	}
}
