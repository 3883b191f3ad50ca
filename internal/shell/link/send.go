package link

import (
	"encoding/binary"
	"time"

	"lockbox/internal/base/lane"
	"lockbox/internal/base/pool"
)

// frameBuffers lends each lane's sender a buffer that Next has already grown.
var frameBuffers [lane.Count]pool.Pool[[]byte]

// nextFrame returns the lane's next frame in one of frameBuffers, or nil.
func nextFrame(s Session, l lane.Lane) *[]byte {
	buf := frameBuffers[l].Get()
	frame := s.Next(l, (*buf)[:0])
	if frame == nil {
		frameBuffers[l].Put(buf)
		return nil
	}
	*buf = frame
	return buf
}

func (c *Conn) sendUrgent() {
	c.mu.Lock()
	session, closing := c.session, c.closing != nil
	c.mu.Unlock()
	if session != nil {
		c.gate <- struct{}{}
		for sent := true; sent; {
			frame := nextFrame(session, lane.Urgent)
			if sent = frame != nil; sent {
				if c.carrier.press(len(*frame)); len(*frame) >= stripeFrom {
					c.widen()
				}
				sent = c.sendUrgentFrame(*frame)
				frameBuffers[lane.Urgent].Put(frame)
			}
		}
		<-c.gate
	}
	c.turn <- struct{}{}
	defer func() { <-c.turn }()
	c.writeNotes()
	if closing {
		c.carrier.closeWrite()
	}
}

func (c *Conn) sendUrgentFrame(frame []byte) bool {
	c.leaving.begin(frame)
	defer c.leaving.end(frame)
	for len(frame) > 0 {
		n := c.up.step(min(len(frame), maxPiece/4))
		c.up.Pay(c.ctx, lane.Urgent, n)
		if !c.write(header{kind: kindUrgent, size: n, rest: len(frame) - n}, frame[:n]) {
			return false
		}
		frame = frame[n:]
	}
	return true
}

// quickFrame is the time within which a frame leaves on a link so fast that
// reading the next from disk would be a large share of the work.
const quickFrame = 4 * time.Millisecond

// sendBulk asks for a frame only when there is room to begin it. On a fast link
// it asks while the one before is being written. That frame is as good as in
// the socket's buffer: a Reset discards it.
func (c *Conn) sendBulk() {
	c.mu.Lock()
	session := c.session
	c.mu.Unlock()
	if session == nil || c.awaitRoom() == 0 {
		return
	}
	ahead, fast := make(chan *[]byte, 1), false
	for frame := nextFrame(session, lane.Bulk); frame != nil; {
		if fast {
			c.tasks.Go(func() { ahead <- nextFrame(session, lane.Bulk) })
		}
		began := time.Now()
		if !c.sendBulkFrame(*frame) || c.awaitRoom() == 0 {
			return
		}
		quick := time.Since(began) < quickFrame
		frameBuffers[lane.Bulk].Put(frame)
		if fast {
			frame = <-ahead
		} else {
			frame = nextFrame(session, lane.Bulk)
		}
		fast = quick
	}
}

func (c *Conn) sendBulkFrame(frame []byte) bool {
	c.leaving.begin(frame)
	defer c.leaving.end(frame)
	for len(frame) > 0 {
		n := c.up.step(min(len(frame), c.awaitRoom()))
		if n == 0 {
			return false
		}
		c.up.Pay(c.ctx, lane.Bulk, n)
		c.gate <- struct{}{}
		<-c.gate
		h := header{kind: kindBulk, size: n, rest: len(frame) - n}
		c.mu.Lock()
		c.window.send(h.cost(), time.Now())
		c.mu.Unlock()
		if !c.write(h, frame[:n]) {
			return false
		}
		frame = frame[n:]
	}
	return true
}

// awaitRoom returns the size of the next bulk piece, or 0 if none may follow.
func (c *Conn) awaitRoom() int {
	for c.ctx.Err() == nil {
		c.mu.Lock()
		n, closing := c.window.room(time.Now()), c.closing != nil
		c.mu.Unlock()
		if closing {
			break
		}
		if n > 0 {
			return n
		}
		select {
		case <-c.acked:
		case <-c.ctx.Done():
		}
	}
	return 0
}

// sendAcks reports the bulk lane's progress. Where the lanes are joined it also
// enforces the download limit, by confirming bytes no faster than that: the
// sender's window then slows down, and the reader stays free for urgent frames.
func (c *Conn) sendAcks() {
	var limit *Limit
	if c.joined {
		limit = c.down
	}
	for more := true; more; {
		c.mu.Lock()
		in := &c.inbox
		fresh := limit.step(int(in.arrived - in.toldArrived))
		c.mu.Unlock()
		if limit.on() {
			limit.Pay(c.ctx, lane.Bulk, fresh)
			c.taken[lane.Bulk].Add(uint64(fresh)) // The sender is waiting for this.
		}

		c.mu.Lock()
		due := in.due || fresh > 0 || in.freed > in.toldFreed
		in.toldArrived, in.toldFreed, in.due = in.toldArrived+int64(fresh), in.freed, false
		var ack [ackLen]byte
		binary.BigEndian.PutUint64(ack[:], uint64(in.toldArrived))
		binary.BigEndian.PutUint64(ack[8:], uint64(in.toldFreed))
		more = in.arrived > in.toldArrived
		c.mu.Unlock()
		if !due || !c.write(header{kind: kindAck, size: ackLen}, ack[:]) {
			return
		}
	}
}

// write sends one piece, after any notes that wait.
func (c *Conn) write(h header, body []byte) bool {
	if !c.joined && h.lane() == lane.Bulk {
		c.bulkTurn <- struct{}{}
		defer func() { <-c.bulkTurn }()
		return c.writePiece(h, body)
	}
	c.turn <- struct{}{}
	defer func() { <-c.turn }()
	c.writeNotes()
	return c.writePiece(h, body)
}

func (c *Conn) writeNotes() {
	c.mu.Lock()
	notes := c.notes
	c.notes = nil
	c.mu.Unlock()
	for _, note := range notes {
		c.carrier.press(len(note))
		c.writePiece(header{kind: kindNote, size: len(note)}, note)
	}
}

// writePiece needs the turn. It leaves a failure for the reader to find, which
// first delivers whatever the peer sent before hanging up.
func (c *Conn) writePiece(h header, body []byte) bool {
	if h.kind != kindAck { // or each heartbeat would cost an idle device more wake-ups
		c.watchProgress()
	}
	return c.ctx.Err() == nil && c.carrier.write(h, body, &c.tasks) == nil
}
