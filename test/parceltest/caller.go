package parceltest

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"sync"
	"sync/atomic"

	"lockbox/internal/rules/parcel"
	"lockbox/internal/shell/hub/wire"
)

// A Caller is a member on one connection to a depot. One goroutine may send while another reads answers.
type Caller struct {
	*Member
	Partial atomic.Bool // as the last listing said
	Short   atomic.Bool // likewise
	Quota   atomic.Int64
	Rooms   atomic.Pointer[parcel.Rooms]

	pipe    *wire.Pipe
	codec   parcel.Codec
	buf     []byte
	answers chan parcel.Frame
	err     error // why answers has been closed

	mu     sync.Mutex
	listed map[parcel.ID]parcel.Entry
}

// Call says hello over a pipe, in the member's present epoch.
func (m *Member) Call(pipe *wire.Pipe, bulk bool) *Caller {
	c := &Caller{Member: m, pipe: pipe, answers: make(chan parcel.Frame, 64), listed: map[parcel.ID]parcel.Entry{}}
	go c.read()
	c.Send(&parcel.Hello{Epoch: m.log().Epoch(), Bulk: bulk})
	return c
}

// Close hangs up.
func (c *Caller) Close() {
	c.pipe.Close()
	for open := true; open; {
		_, open = <-c.answers
	}
}

func (c *Caller) read() {
	defer close(c.answers)
	for {
		var b []byte
		var f parcel.Frame
		if b, c.err = c.pipe.Receive(nil); c.err == nil {
			f, c.err = c.codec.Parse(b)
		}
		if l, ok := f.(*parcel.Listing); ok {
			c.note(l)
		} else if c.err == nil {
			c.answers <- f
		} else {
			return
		}
	}
}

func (c *Caller) note(l *parcel.Listing) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.Short.Store(l.Short)
	c.Quota.Store(l.Quota)
	c.Rooms.Store(l.Rooms)
	if c.Partial.Store(l.Partial); l.Reset {
		clear(c.listed)
	}
	for _, e := range l.Entries {
		if c.listed[e.ID] = e; e.Gone {
			delete(c.listed, e.ID)
		}
	}
}

// Send reports no failure, which shows in Answer.
func (c *Caller) Send(frames ...parcel.Frame) {
	for _, f := range frames {
		c.buf = c.codec.Append(c.buf[:0], f)
		_ = c.pipe.Send(c.buf)
	}
}

// Answer returns the next frame that is no listing. A refusal is the error.
func (c *Caller) Answer() (parcel.Frame, error) {
	f, ok := <-c.answers
	if refusal, refused := f.(*parcel.Refusal); refused {
		return nil, refusal
	} else if !ok {
		return nil, c.err
	}
	return f, nil
}

// Listed returns what the depot now says that it holds.
func (c *Caller) Listed() (map[parcel.ID]parcel.Entry, error) {
	c.Send(&parcel.Ask{})
	_, err := c.Answer()
	c.mu.Lock()
	defer c.mu.Unlock()
	return maps.Clone(c.listed), err
}

// A Save is a parcel with its chunks.
type Save struct {
	*parcel.Sealed
	Content []*parcel.Chunk
}

// NewSave returns one with n random chunks of one size.
func (m *Member) NewSave(n, size int) Save {
	chunks := Chunks(n, size)
	return Save{m.Save(chunks...), chunks}
}

// NewMarkedSave is NewSave for a parcel with marks, which come first in its content.
func (m *Member) NewMarkedSave(marks parcel.Marks, n, size int) Save {
	chunks := Chunks(n, size)
	return Save{m.Seal(parcel.Contents{Label: Random(100), Body: Random(400), Marks: &marks}, chunks...), append(marks.Chunks(), chunks...)}
}

// Deposit returns nil once the depot holds a save.
func (c *Caller) Deposit(s Save) error {
	for _, chunk := range s.Content {
		c.Send(chunk)
	}
	c.Send(s.Frames()...)
	for {
		f, err := c.Answer()
		if refusal, ok := errors.AsType[*parcel.Refusal](err); ok && !refusal.Code.Ends() && refusal.ID != s.ID {
			continue
		} else if held, ok := f.(*parcel.Held); err == nil && (!ok || held.ID != s.ID) {
			return fmt.Errorf("a deposit was answered with %+v", f)
		}
		return err
	}
}

// ErrAbsent means that a depot has answered, without some of a save.
var ErrAbsent = errors.New("the depot lacks part of the save")

// Collect returns nil if the depot gives all of a save, with the member's slip.
func (c *Caller) Collect(s Save) (verdict error) {
	get, want := &parcel.Get{Parcels: []parcel.ID{s.ID}}, [][]byte{s.Data}
	for _, chunk := range s.Content {
		get.Chunks, want = append(get.Chunks, chunk.ID), append(want, chunk.Data)
	}
	c.Send(get)
	for _, data := range want {
		f, err := c.Answer()
		if err != nil {
			return err
		}
		var got []byte
		switch f := f.(type) {
		case *parcel.Chunk:
			got = f.Data
		case *parcel.Delivery:
			if p, err := parcel.Parse(f.Data); err == nil && (f.Slip.To != c.ID || !p.Issued(f.Slip)) {
				return parcel.ErrWrongSlip
			}
			got = f.Data
		}
		if len(got) == 0 {
			verdict = ErrAbsent
		} else if !bytes.Equal(got, data) {
			return errors.New("the depot has given other bytes than it was")
		}
	}
	return verdict
}

// Release says that the member has stored some saves.
func (c *Caller) Release(saves ...Save) {
	for _, s := range saves {
		c.Send(parcel.NewRelease(c.Key, s.ID, parcel.Stored))
	}
}
