package link

import (
	"encoding/binary"
	"fmt"
	"io"
	"sync"
	"time"

	"lockbox/internal/base/lane"
	"lockbox/internal/base/pace"
)

// An inbox holds the bulk frames that the session has yet to take, and the
// running totals of piece costs that acks report.
type inbox struct {
	frames                 []*[]byte
	arrived, freed         int64
	toldArrived, toldFreed int64
	due                    bool // send an ack even if there is no news
}

// A partial is a frame whose pieces are still arriving.
type partial struct {
	buf  *[]byte
	rest int
	long bool
}

func (c *Conn) receiveAll(note func([]byte) error) error {
	urgent, err := c.carrier.reader(lane.Urgent)
	if err != nil {
		return err
	}
	// The greeting comes first, and only then may the bulk lane be read.
	var bulk sync.Once
	return c.receive(lane.Urgent, urgent, func(message []byte) error {
		err := note(message)
		if err == nil && !c.joined {
			bulk.Do(func() { c.tasks.Go(c.receiveBulk) })
		}
		return err
	})
}

func (c *Conn) receiveBulk() {
	bulk, err := c.carrier.reader(lane.Bulk)
	if err == nil {
		err = c.receive(lane.Bulk, bulk, nil)
	}
	c.abort(err)
}

func (c *Conn) receive(l lane.Lane, r io.Reader, note func([]byte) error) error {
	var (
		raw    [pieceHeaderLen]byte
		frames [kindNote + 1]partial
	)
	for {
		if _, err := io.ReadFull(r, raw[:]); err != nil {
			return err
		}
		h, err := parseHeader(&raw)
		if err != nil {
			return err
		}
		if !c.joined && (h.lane() != l || h.width > 0) {
			return fmt.Errorf("%w: a piece on the wrong stream", errMalformed)
		}
		whole, unpaid, err := c.readPiece(r, h, &frames[h.kind])
		if err != nil {
			return err
		}
		switch h.kind {
		case kindUrgent:
			err = c.takeUrgent(whole)
		case kindBulk:
			err = c.takeBulk(h, whole)
		case kindAck:
			err = c.takeAck(*whole)
			giveBack(whole)
		case kindNote:
			err = note(*whole)
			c.answerNote()
			giveBack(whole)
		}
		if err != nil {
			return err
		}
		c.payForReading(h, unpaid)
	}
}

// readPiece adds a piece to its frame, and returns the frame once it is whole. The last
// bytes are paid for only after that has been delivered.
func (c *Conn) readPiece(r io.Reader, h header, p *partial) (whole *[]byte, unpaid int, err error) {
	if p.buf == nil {
		p.buf, p.long = borrow(h.size+h.rest), h.size+h.rest >= longFrame && h.kind != kindNote
	} else if h.size+h.rest != p.rest {
		return nil, 0, fmt.Errorf("%w: a frame changed its length", errMalformed)
	}
	buf, have := p.buf, len(*p.buf)
	*buf = (*buf)[:have+h.size]
	if p.long {
		r = counted{r, &c.taken[h.lane()]}
	}
	for body := (*buf)[have:]; len(body) > 0 && err == nil; body = body[unpaid:] {
		c.payForReading(h, unpaid)
		if unpaid = len(body); h.width == 0 && c.paidByReader(h) {
			unpaid = c.down.step(unpaid)
		}
		err = c.carrier.fill(r, h, body[:unpaid])
	}
	if p.long && h.width > 0 {
		c.taken[h.lane()].Add(uint64(h.size))
	}
	if p.rest = h.rest; err != nil || h.rest > 0 {
		return nil, unpaid, err
	}
	p.buf = nil
	return buf, unpaid, nil
}

// paidByReader reports whether a piece is held to the download limit by reading it slowly. Where
// the lanes are joined, sendAcks does that for the bulk lane.
func (c *Conn) paidByReader(h header) bool {
	return c.down.on() && (h.kind == kindUrgent || h.kind == kindBulk && !c.joined)
}

func (c *Conn) payForReading(h header, n int) {
	if n == 0 || !c.paidByReader(h) {
		return
	}
	if c.joined { // QUIC counts its packets whether or not they are read.
		c.setBusy(true)
		defer c.setBusy(false)
	}
	c.down.Pay(c.ctx, h.lane(), n)
}

func (c *Conn) setBusy(busy bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.pulse.busy = busy
}

var errUnattached = fmt.Errorf("%w: a frame came before the greeting", errMalformed)

func (c *Conn) answerNote() {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.joined && c.session != nil {
		c.inbox.due = true
		c.start(&c.confirm)
	}
}

// takeUrgent delivers on the reading goroutine, which saves a hand-over.
func (c *Conn) takeUrgent(frame *[]byte) error {
	c.mu.Lock()
	session, closing := c.session, c.closing != nil
	c.pulse.busy = true
	c.mu.Unlock()
	if session == nil && !closing {
		return errUnattached
	}
	if frame != nil {
		if !closing {
			c.closeOn(session.Receive(lane.Urgent, *frame))
		}
		giveBack(frame)
	}
	c.setBusy(false)
	return nil
}

func (c *Conn) takeBulk(h header, frame *[]byte) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	in := &c.inbox
	switch in.arrived += h.cost(); {
	case c.closing != nil:
		return nil
	case c.session == nil:
		return errUnattached
	case in.arrived-in.freed > credit:
		return fmt.Errorf("%w: more bulk data than its credit", errMalformed)
	}
	c.start(&c.confirm)
	if frame != nil {
		in.frames = append(in.frames, frame)
		c.start(&c.deliver)
	}
	return nil
}

// maxStaged is how many bulk frames are hashed and written at once.
const maxStaged = 4

func (c *Conn) deliverBulk() {
	type staged struct {
		frame  *[]byte
		finish chan func() error
	}
	var ahead []staged
	c.mu.Lock()
	defer c.mu.Unlock()
	in, session := &c.inbox, c.session
	for len(in.frames)+len(ahead) > 0 && c.closing == nil && c.ctx.Err() == nil {
		for ; len(in.frames) > 0 && len(ahead) < maxStaged; in.frames = in.frames[1:] {
			s := staged{in.frames[0], make(chan func() error, 1)}
			c.tasks.Go(func() { s.finish <- session.Stage(lane.Bulk, *s.frame) })
			ahead = append(ahead, s)
		}
		c.mu.Unlock()
		head := ahead[0]
		ahead = ahead[1:]
		c.closeOn((<-head.finish)())
		cost := header{size: len(*head.frame)}.cost()
		giveBack(head.frame)
		c.mu.Lock()
		// Freed space usually rides on the ack of the next piece. A sender that
		// has run out of credit has more than this much to hear about.
		if in.freed += cost; in.freed-in.toldFreed >= credit/8 {
			c.start(&c.confirm)
		}
	}
	in.frames = nil
}

func (c *Conn) closeOn(err error) {
	if err != nil {
		c.closeFor(err)
	}
}

func (c *Conn) takeAck(b []byte) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.window.ack(int64(binary.BigEndian.Uint64(b)), int64(binary.BigEndian.Uint64(b[8:])), time.Now()) {
		return fmt.Errorf("%w: an ack for bytes that were not sent", errMalformed)
	}
	pace.Poke(c.acked)
	return nil
}
