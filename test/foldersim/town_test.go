package foldersim

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"lockbox/internal/base/lane"
	"lockbox/internal/replica"
	"lockbox/internal/rules/depot"
)

// A town is a world with a depot. After each frame and job, an oracle judges the units of the device that it has changed.
type town struct {
	*schedule
	oracle
	depot  *depot.Memory
	visits map[*device]*visit
	holds  map[*device]*hold
	// slow says that time passes between frames, so that chores run in the middle of a transfer.
	slow bool
	// bereft says that a device has been lost, and so may have left a part of a state.
	bereft bool
	// lastSize is that of the latest file.
	lastSize int64
}

// A visit is a device's session with the depot.
type visit struct {
	session *replica.DepotSession
	conns   [lane.Count]*depot.Conn
	reset   bool
}

func (*visit) Wake(lane.Lane) {}
func (v *visit) Reset()       { v.reset = true }

// newTown has devices that have met, and are now apart.
func newTown(t *testing.T, seed uint64, devices int, configure func(int, *replica.Config)) *town {
	w := &town{
		schedule: &schedule{world: newWorldOf(t, seed, devices, configure), ctx: t.Context()},
		oracle:   newOracle(), visits: map[*device]*visit{}, holds: map[*device]*hold{},
	}
	w.depot = depot.NewMemory(1, w.devices[0].shared.Log(), time.Now)
	for _, d := range w.devices {
		d.shared.ExpectDepot(true)
	}
	w.connectAll()
	w.run(5 * time.Second)
	w.part(w.devices...)
	return w
}

func (w *town) dial(d *device) {
	if w.visits[d] == nil {
		v := &visit{conns: [lane.Count]*depot.Conn{w.depot.Connect(d.shared.Self()), w.depot.Connect(d.shared.Self())}}
		v.session, w.visits[d] = d.shared.ConnectDepot("hub", v), v
	}
}

func (w *town) hangUp(d *device) {
	if v := w.visits[d]; v != nil {
		v.session.Close()
		delete(w.visits, d)
	}
}

func (w *town) connect(a, b *device) {
	if a != b && !slices.ContainsFunc(w.pipes, func(p *pipe) bool {
		return !p.reset && slices.Contains(p.devices[:], a) && slices.Contains(p.devices[:], b)
	}) {
		if a.name < b.name { // as connectAll has them
			a, b = b, a
		}
		p := &pipe{devices: [2]*device{a, b}}
		p.ends = [2]*replica.Session{a.shared.Connect(b.shared.Self(), p), b.shared.Connect(a.shared.Self(), p)}
		w.pipes = append(w.pipes, p)
	}
}

// part cuts devices off from their peers and the depot.
func (w *town) part(devices ...*device) {
	for _, d := range devices {
		w.isolate(d)
		w.hangUp(d)
	}
}

func (w *town) switchOff(d *device) {
	w.part(d)
	delete(w.holds, d)
	w.cutPower(d)
}

func (w *town) switchOn(d *device) {
	w.start(d)
	d.shared.ExpectDepot(true)
	w.inspect(d)
}

// advance moves a frame or does a job, if there is one.
func (w *town) advance() bool {
	synctest.Wait()
	w.pipes = slices.DeleteFunc(w.pipes, func(p *pipe) bool {
		if p.reset {
			p.close()
		}
		return p.reset
	})
	n := len(w.devices)
	for _, i := range w.Perm(2*n + 4*len(w.pipes)) {
		var changed *device
		if j := i - 2*n; j >= 0 {
			changed = w.carry(w.pipes[j/4], j%2, lane.Lane(j/2%2))
		} else if d := w.devices[i%n]; i < n && w.doJob(d) || i >= n && w.serve(d) {
			changed = d
		}
		if changed != nil {
			synctest.Wait()
			if w.inspect(changed); w.slow && i >= n && w.IntN(8) == 0 {
				time.Sleep(tick)
			}
			return true
		}
	}
	return false
}

// carry returns the device to which it has brought a frame, or nil.
func (w *town) carry(p *pipe, from int, on lane.Lane) *device {
	if p.reset || p.urgentOnly && on != lane.Urgent {
		return nil
	}
	frame := p.ends[from].Next(on, nil)
	if frame == nil {
		return nil
	}
	if err := p.ends[1-from].Receive(on, frame); !p.reset {
		w.check(err)
	}
	return p.devices[1-from]
}

// serve moves a frame between a device and the depot, if there is one.
func (w *town) serve(d *device) bool {
	v := w.visits[d]
	if v == nil {
		return false
	} else if v.reset {
		w.hangUp(d)
		w.dial(d)
		return true
	}
	for _, i := range w.Perm(4) {
		if on := lane.Lane(i % 2); i < 2 {
			if frame := v.session.Next(on, nil); frame != nil {
				v.conns[on].Push(frame)
				return true
			}
		} else if frame := v.conns[on].Pull(); frame != nil {
			if err := v.session.Receive(on, frame); err != nil {
				w.note("%s hangs up on the depot: %v", d.name, err)
				w.hangUp(d)
			}
			return true
		}
	}
	return false
}

// maxSteps is far more than devices take while no time passes, unless they never come to rest.
const maxSteps = 200_000

// run lets some time pass.
func (w *town) run(long time.Duration) {
	for end, pause := time.Now().Add(long), tick; time.Now().Before(end); pause *= 2 {
		for steps := 0; w.advance(); steps++ {
			if pause = tick; steps > maxSteps {
				w.fail("the devices never come to rest")
			}
		}
		time.Sleep(min(pause, time.Until(end), max(tick, w.untilNextJob())))
	}
}

func (w *town) untilNextJob() time.Duration {
	soonest := time.Hour
	for _, d := range w.devices {
		for _, again := range d.shared.again {
			if !again.IsZero() {
				soonest = min(soonest, time.Until(again))
			}
		}
	}
	return soonest
}

// await makes a call while all else goes on, and gives it a minute.
func (w *town) await(call func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(w.ctx, time.Minute)
	defer cancel()
	steps := 0
	return w.call(func() error { return call(ctx) }, func() {
		if steps++; steps > maxSteps {
			w.fail("the devices never come to rest")
		} else if !w.advance() {
			time.Sleep(tick)
		}
	})
}
