package replica

import (
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"lockbox/internal/base/lane"
	"lockbox/internal/base/must"
	"lockbox/internal/rules/circle"
	hub "lockbox/internal/rules/depot"
	"lockbox/internal/rules/parcel"
)

// A line is a device's two connections to a depot. Like a real shell, it asks for frames only when it has been woken.
type line struct {
	session  *DepotSession
	conns    [lane.Count]*hub.Conn
	woken    [lane.Count]atomic.Bool
	reset    atomic.Bool
	frozen   [lane.Count]bool
	oldHub   bool
	up, down int
	// upTo, unless zero, is the count of bytes up at which the bulk lane waits.
	upTo int
	// short has the depot say that another keeper is silent.
	short bool
	// bare has it lack every chunk.
	bare bool
	// busy has it answer nothing for now.
	busy bool
	// ahead is how many more frames it reads before it hands any over.
	ahead int
	err   error
}

func (l *line) Wake(on lane.Lane) { l.woken[on].Store(true) }
func (l *line) Reset()            { l.reset.Store(true) }

func (l *line) step() (busy bool) {
	for on, conn := range l.conns {
		if l.reset.Load() || l.frozen[on] {
			continue
		}
		if l.woken[on].Swap(false) {
			if busy = true; l.send(lane.Lane(on)) {
				l.woken[on].Store(true)
			}
		}
		if frames := l.pull(conn); frames != nil {
			busy, l.err = true, l.session.ReceiveAll(lane.Lane(on), frames)
			if l.err != nil {
				l.hangUp()
			}
		}
	}
	return busy
}

func (l *line) pull(conn *hub.Conn) (frames [][]byte) {
	for !l.busy && len(frames) <= l.ahead {
		frame := conn.Pull()
		if frame == nil {
			break
		}
		if l.oldHub {
			frame = withoutRooms(frame)
		} else if l.short {
			frame = calledShort(frame)
		}
		if l.bare {
			frame = withoutData(frame)
		}
		frames, l.down = append(frames, frame), l.down+len(frame)
	}
	return frames
}

func withoutRooms(frame []byte) []byte {
	f, _ := new(parcel.Codec).Parse(frame)
	if page, ok := f.(*parcel.Listing); ok {
		return (&parcel.Codec{Before5: true}).Append(nil, page)
	}
	return frame
}

func calledShort(frame []byte) []byte {
	f, _ := new(parcel.Codec).Parse(frame)
	if page, ok := f.(*parcel.Listing); ok {
		page.Short = true
		return new(parcel.Codec).Append(nil, page)
	}
	return frame
}

func withoutData(frame []byte) []byte {
	f, _ := new(parcel.Codec).Parse(frame)
	if chunk, ok := f.(*parcel.Chunk); ok {
		return new(parcel.Codec).Append(nil, &parcel.Chunk{ID: chunk.ID})
	}
	return frame
}

func (l *line) send(on lane.Lane) bool {
	if on == lane.Bulk && l.upTo > 0 && l.up >= l.upTo {
		return false
	}
	frame := l.session.Next(on, nil)
	if l.up += len(frame); frame != nil {
		l.conns[on].Push(frame)
	}
	return frame != nil
}

func (l *line) hangUp() {
	l.Reset()
	l.session.Close()
}

// A town is a world with a depot.
type town struct {
	*world
	depot *hub.Memory
	// oldHub has it list no rooms, as a hub of 0.3.1 does.
	oldHub bool
	// hasty, if not nil, is a device whose lid is always shut before anything large has left.
	hasty *node
}

// newTown returns a circle whose devices have met, and are now all asleep.
func newTown(t *testing.T, names ...string) (*town, []*node) {
	t.Parallel()
	w, nodes := newWorld(t, names...)
	for _, n := range nodes {
		w.isolate(n)
		n.ExpectDepot(true)
	}
	w.connectAll()
	w.run(depotDialTime)
	for _, n := range nodes {
		w.isolate(n)
	}
	return &town{world: w, depot: hub.NewMemory(1, nodes[0].Log(), func() time.Time { return w.now })}, nodes
}

func (w *town) dial(n *node) *line {
	l := &line{conns: [lane.Count]*hub.Conn{w.depot.Connect(n.self), w.depot.Connect(n.self)}, oldHub: w.oldHub}
	l.frozen[lane.Bulk] = n == w.hasty
	l.session = n.ConnectDepot("hub", l)
	if !w.oldHub {
		l.session.BeEager()
	}
	w.others = append(w.others, l.step)
	return l
}

// visit has a device wake, collect, do some things, deposit, and sleep again.
func (w *town) visit(n *node, things ...func()) *line {
	w.t.Helper()
	l := w.dial(n)
	w.run(time.Second)
	for _, do := range things {
		do()
		w.run(time.Second)
	}
	if n != w.hasty {
		_ = n.during(n.DepositAll) // The status tells of a refusal too.
	}
	if l.hangUp(); l.err != nil {
		w.t.Fatalf("%s: %v", n.name, l.err)
	}
	return l
}

// reboot is restart for a device with hubs.
func (n *node) reboot(meddle ...func()) {
	n.restart(func() {
		for _, f := range meddle {
			f()
		}
	})
	n.ExpectDepot(true)
}

// parcels counts those in the depot that are no notes.
func (w *town) parcels() (count int) {
	for _, sealed := range w.depot.Parcels() {
		if p, err := parcel.Parse(sealed.Data); err != nil || !p.IsNote() {
			count++
		}
	}
	return count
}

func (w *town) wantParcels(want int) {
	w.t.Helper()
	if got := w.parcels(); got != want {
		w.t.Fatalf("the depot has %d parcels, want %d", got, want)
	}
}

// remove has one device evict another, and the depot hear of it.
func (w *town) remove(by, target *node) {
	by.evict(target)
	w.depot.SetLog(by.Log())
}

// newcomer has a device join, and meet nobody yet.
func (w *town) newcomer(sponsor *node, cacheSize int64) *node {
	c, log := w.newNode(), sponsor.Log()
	log = must.Get(log.Add(must.Get(log.Join(circle.IDOf(c.cfg.Sign), "c", c.cfg.KEM[0].PublicKey().Bytes(), sponsor.self, w.ownerKey())), c.cfg.Sign, sponsor.cfg.Sign, w.owner))
	c.name, c.cfg.Circle, c.cfg.CacheSize = "c", log.ID(), cacheSize
	must.Get(0, errors.Join(Join(c.cfg.Disk, c.cfg.Tenure, log), sponsor.Admit(log.Since(nil))))
	c.open()
	c.ExpectDepot(true)
	w.depot.SetLog(log)
	return c
}
