// Package fec is a reliable byte stream that does not wait for lost packets. On
// a lossy path it sends blocks as datagrams, with Reed-Solomon repair shards
// beside them, so the receiver rebuilds what is lost without a round trip. A
// reliable stream carries the rest: what could not be rebuilt, and on a clean
// path, everything. docs/formats/link.md has the messages.
//
// Both routes must be private and authentic already.
package fec

import (
	"encoding/binary"
	"errors"
	"io"
	"sync"
	"time"

	"github.com/klauspost/reedsolomon"
)

// A Path is the unreliable route, and what is known of it.
type Path interface {
	// SendDatagram may wait for room. It must not keep the datagram.
	SendDatagram([]byte) error
	MaxDatagram() int
	// Loss is the share of packets lost lately.
	Loss() float64
	RTT() time.Duration
	// Hurry comes before n bytes on the reliable route that must not wait behind other traffic. It may wait for room.
	Hurry(n int)
}

const (
	kindShard = iota // Value is the block's size, and the shard follows
	kindSent         // all the block's datagrams have left; Value is its size
	kindLacks        // Value has a bit for each shard to send again; 0 if the block is whole
	kindRoom         // Value is the total cost of the blocks that may be sent
)

const (
	headerLen = 16
	maxShards = 64
	maxRepair = 16
	maxBlock  = 96 << 10
	// blockCost is counted for a block on top of its size.
	blockCost = 512
	// MinWindow is the room that a sender may assume.
	MinWindow = 2 * (maxBlock + blockCost)
)

// ErrMalformed means that the other end broke the protocol.
var ErrMalformed = errors.New("the peer broke the repair protocol")

type header struct {
	Kind, Shards, Repair, Index uint8
	Block                       uint32
	Value                       uint64
}

func (h header) message(shard []byte) []byte {
	b := append(make([]byte, 0, headerLen+len(shard)), h.Kind, h.Shards, h.Repair, h.Index)
	return append(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32(b, h.Block), h.Value), shard...)
}

func parseHeader(b []byte) header {
	return header{b[0], b[1], b[2], b[3], binary.BigEndian.Uint32(b[4:]), binary.BigEndian.Uint64(b[8:])}
}

// describesBlock reports whether the block's shape is within the limits.
func (h header) describesBlock() bool {
	return h.Value <= maxBlock && h.Shards >= 1 && h.Shards <= maxShards && h.Repair <= maxRepair &&
		uint64(h.Shards) <= max(h.Value, 1) && h.Index < h.Shards+h.Repair && (h.Value > 0 || h.Repair == 0)
}

func (h header) shardLen() int { return (int(h.Value) + int(h.Shards) - 1) / int(h.Shards) }

func (h header) coder() (reedsolomon.Encoder, error) {
	return reedsolomon.New(int(h.Shards), int(h.Repair),
		reedsolomon.WithCauchyMatrix(), reedsolomon.WithInversionCache(false), reedsolomon.WithMaxGoroutines(1))
}

// A Stream has one writer and one reader. Its owner also runs Follow, and passes
// datagrams to Take.
type Stream struct {
	path    Path
	writing chan struct{} // held for a message on out
	out     io.Writer

	mu      sync.Mutex
	changed sync.Cond
	err     error
	posts   [][]byte // messages for out, which a goroutine is writing if there are any
	sender
	receiver
}

// New starts a stream that holds up to window bytes for its reader.
func New(out io.Writer, path Path, window int) *Stream {
	s := &Stream{path: path, out: out, writing: make(chan struct{}, 1)}
	s.changed.L = &s.mu
	s.room, s.window = MinWindow, uint64(max(window, MinWindow))
	s.mu.Lock()
	defer s.mu.Unlock()
	s.grant()
	return s
}

// fail ends the stream. The caller holds s.mu.
func (s *Stream) fail(err error) {
	if s.err == nil {
		s.err = err
		s.changed.Broadcast()
	}
}

func (s *Stream) write(message []byte) error {
	s.writing <- struct{}{}
	defer func() { <-s.writing }()
	_, err := s.out.Write(message)
	return err
}

// post sends a message without waiting, so that reading never waits for
// writing. The caller holds s.mu.
func (s *Stream) post(message []byte) {
	const maxPosts = 1 << 16 // more than any window's blocks give rise to
	if s.posts = append(s.posts, message); len(s.posts) > maxPosts {
		s.fail(ErrMalformed)
	}
	if len(s.posts) > 1 {
		return
	}
	go func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		for ; len(s.posts) > 0; s.posts = s.posts[1:] {
			next := s.posts[0]
			s.mu.Unlock()
			s.path.Hurry(len(next))
			_ = s.write(next) // Follow fails too
			s.mu.Lock()
		}
		s.posts = nil
	}()
}

// Follow reads the reliable route, which open returns, until it fails. Reads and
// writes then fail too.
func (s *Stream) Follow(open func() (io.Reader, error)) {
	in, err := open()
	for raw := make([]byte, headerLen); err == nil; {
		if _, err = io.ReadFull(in, raw); err == nil {
			err = s.follow(parseHeader(raw), in)
		}
	}
	if errors.Is(err, io.EOF) {
		err = io.ErrUnexpectedEOF // an empty block is the only good end
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.fail(err)
}

func (s *Stream) follow(h header, in io.Reader) error {
	var shard []byte
	if h.Kind > kindRoom || h.Kind <= kindSent && !h.describesBlock() {
		return ErrMalformed
	} else if h.Kind == kindShard {
		shard = make([]byte, h.shardLen())
		if _, err := io.ReadFull(in, shard); err != nil {
			return err
		}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	switch h.Kind {
	case kindShard:
		s.store(h, shard)
	case kindSent:
		s.expect(h)
	case kindLacks:
		s.resend(h)
	case kindRoom:
		s.room = max(s.room, h.Value)
		s.changed.Broadcast()
	}
	return s.err
}
