package hub

import (
	"bytes"
	"container/list"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"sync"
	"time"

	"lockbox/internal/fleet/budget"
	"lockbox/internal/shell/hub/wire"
	"lockbox/internal/shell/link"
)

// In a reconnect storm a bounded number of handshakes run at once, so that evictions
// and heartbeats do not queue for a core behind thousands of them. Whoever waits has
// no goroutine, whose stack the collector would scan, and no work is done for it yet.
const (
	turnsPerCore = 64
	// After turnWait, a patient client is told that it is still in line, and any other is dropped.
	// Telling costs a tenth of a handshake, so each pause before the next time is twice the last.
	turnWait = 2 * time.Second
	// recentAwaited is how many newly awaited members a waiter is compared with, at each turnWait.
	recentAwaited = 128
	// turnLength ends the turn, though not the handshake, of a client that stalls.
	turnLength = 500 * time.Millisecond
	// A hub that starts into a crowd takes only firstDevices until headStart is
	// over. That is time for the other hubs and an open console to bring the
	// evictions, which would otherwise wait for a core behind every device.
	headStart    = 1500 * time.Millisecond
	firstDevices = 100
	// A client that has sent no byte after silentAfter gives way if another waits at a
	// full hub, since that may be an admin. It leaves time to send a lost packet again.
	silentAfter = 500 * time.Millisecond

	tlsHeader = 5
	tlsRecord = 16 << 10
)

// turns decides when each handshake runs. Hubs and admins, which bring evictions, have
// a queue of their own, and share it with the members that have missed one. Anyone
// can claim a place in it, and at worst makes it as slow as the other.
type turns struct {
	*server
	open    accepted
	giveWay chan struct{}  // the clients that are silent receive from it, the oldest first
	shake   func(net.Conn) // runs a handshake
	opens   time.Time
	opening *time.Timer
	running sync.WaitGroup

	mu             sync.Mutex
	usual, express queue
	closed         bool
}

// A queue takes from its two lines in turn, so that those who will soon be dropped
// do not stand behind all who can wait. They are unlocks, relays and older devices.
type queue struct {
	hasty, patient list.List // of *waiter
	active, begun  int       // turns
}

// A waiter is a client whose first TLS record has been read. It yields that again.
type waiter struct {
	net.Conn
	first   []byte
	patient bool
	holds   int
	untold  time.Duration // until its next hold
	known   uint64        // for awaited.sent

	// The turns' lock guards these.
	line    *list.List // nil once it has left
	place   *list.Element
	timer   *time.Timer
	holding bool // it is being written to, so can have no turn
}

func newTurns(s *server, open accepted, shake func(net.Conn)) *turns {
	t := &turns{server: s, open: open, giveWay: make(chan struct{}), shake: shake, opens: time.Now().Add(headStart)}
	t.opening = time.AfterFunc(headStart, func() { t.change(func() {}) })
	return t
}

// close drops whoever waits, and returns once the handshakes have.
func (t *turns) close() {
	t.opening.Stop()
	t.change(func() { t.closed = true })
	t.running.Wait()
}

// change calls f under the lock, and then gives out the turns that are free.
func (t *turns) change(f func()) {
	t.mu.Lock()
	defer t.mu.Unlock()
	f()
	for _, q := range []*queue{&t.express, &t.usual} {
		for w := t.next(q); w != nil; w = t.next(q) {
			if t.closed {
				t.open.drop(w)
			} else {
				t.running.Go(func() { t.work(q, w) })
			}
		}
	}
}

// next takes a turn for the first in line, or returns nil. The caller holds the lock.
func (t *turns) next(q *queue) *waiter {
	if !t.closed && (q.active >= t.limits.Handshakes || q == &t.usual && q.begun >= firstDevices && time.Now().Before(t.opens)) {
		return nil
	}
	lines := [...]*list.List{&q.hasty, &q.patient}
	for i := range lines {
		for place := lines[(q.begun+i)%len(lines)].Front(); place != nil; place = place.Next() {
			if w := place.Value.(*waiter); !w.holding {
				w.leave()
				q.active, q.begun = q.active+1, q.begun+1
				return w
			}
		}
	}
	return nil
}

// work runs one turn after another, on a stack that has grown for the first.
func (t *turns) work(q *queue, w *waiter) {
	for w != nil {
		if q == &t.usual {
			t.budget.Spend(budget.Handshake, budget.HandshakeCost)
		}
		expiry := time.AfterFunc(turnLength, func() { t.change(func() { q.active-- }) })
		if link.HungUp(w) { // It has found another hub.
			t.open.drop(w)
		} else {
			t.shake(w)
		}
		if !expiry.Stop() {
			return
		}
		t.mu.Lock()
		q.active--
		w = t.next(q)
		t.mu.Unlock()
	}
}

// join waits for a client's first TLS record, so that a silent one holds no turn, and puts it in line.
func (t *turns) join(raw net.Conn) error {
	first, err := t.readRecord(raw)
	if err != nil {
		return err
	}
	w, q := &waiter{Conn: raw, first: first, patient: bytes.Contains(first, []byte(link.Patient))}, &t.usual
	short := len(t.open) > t.lineLimit()
	if bytes.Contains(first, []byte(wire.Express)) || (short || t.mayWait()) && t.store.awaited.sent(first, &w.known, maxAwaited) {
		q = &t.express
	} else if short || bytes.Contains(first, []byte(wire.Optional)) && t.busy() {
		t.metrics.shed.Add(1)
		return errFull
	}
	t.change(func() {
		w.timer = time.AfterFunc(turnWait, func() { t.hold(w) })
		w.enter(q)
	})
	return nil
}

// mayWait reports whether a device might have to wait for its turn.
func (t *turns) mayWait() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.usual.active > t.limits.Handshakes/2 || time.Now().Before(t.opens)
}

// busy reports whether the hub should take on no work that can be left.
func (t *turns) busy() bool { return t.mayWait() || t.budget.State().Short }

// hold keeps a client in line for another turnWait, or drops it.
func (t *turns) hold(w *waiter) {
	waits, waiting := false, 0
	t.change(func() { waits, w.holding, waiting = w.line != nil, true, t.usual.patient.Len() })
	if !waits {
		return
	}
	if w.untold -= turnWait; w.untold <= 0 {
		w.holds++
		w.untold = min(turnWait<<w.holds, link.LongestHold)
		if !w.patient || w.holds > link.MaxHolds || int64(waiting)+t.lasting() > int64(budgetOf(t.limits.Files)) || link.Hold(w.Conn) != nil {
			t.change(w.leave)
			t.metrics.shed.Add(1)
			t.open.drop(w)
			return
		}
		t.metrics.held.Add(1)
	}
	missed := t.store.awaited.sent(w.first, &w.known, recentAwaited) // An eviction may have come meanwhile.
	t.change(func() {
		if missed {
			w.leave()
			w.enter(&t.express)
		}
		w.holding = false
		w.timer.Reset(turnWait)
	})
}

func (w *waiter) enter(q *queue) {
	if w.line = &q.hasty; w.patient {
		w.line = &q.patient
	}
	w.place = w.line.PushBack(w)
}

func (w *waiter) leave() {
	w.timer.Stop()
	w.line.Remove(w.place)
	w.line, w.place = nil, nil
}

// readFirst reads a client's first bytes, but fails if it has to give way.
func (t *turns) readFirst(raw net.Conn, p []byte) (int, error) {
	read, gaveWay := make(chan struct{}), make(chan bool)
	silence := time.AfterFunc(silentAfter, func() {
		select {
		case <-t.giveWay:
			_ = raw.Close()
			gaveWay <- true
		case <-read:
			gaveWay <- false
		}
	})
	n, err := raw.Read(p)
	if close(read); !silence.Stop() && <-gaveWay {
		t.metrics.shed.Add(1)
		return 0, errFull
	}
	return n, err
}

func (t *turns) readRecord(raw net.Conn) ([]byte, error) {
	_ = raw.SetReadDeadline(time.Now().Add(helloTimeout)) // A closed connection fails the read too.
	record := make([]byte, tlsHeader)
	if n, err := t.readFirst(raw, record); err != nil {
		return nil, err
	} else if _, err := io.ReadFull(raw, record[n:]); err != nil {
		return nil, err
	}
	size := int(binary.BigEndian.Uint16(record[tlsHeader-2:]))
	if size > tlsRecord {
		return nil, errors.New("not TLS")
	}
	record = append(record, make([]byte, size)...)
	if _, err := io.ReadFull(raw, record[tlsHeader:]); err != nil {
		return nil, err
	}
	return record, raw.SetReadDeadline(time.Time{})
}

// NetConn returns the connection underneath.
func (w *waiter) NetConn() net.Conn { return w.Conn }

func (w *waiter) Read(p []byte) (int, error) {
	if w.first == nil {
		return w.Conn.Read(p)
	}
	n := copy(p, w.first)
	if w.first = w.first[n:]; len(w.first) == 0 {
		w.first = nil
	}
	return n, nil
}
