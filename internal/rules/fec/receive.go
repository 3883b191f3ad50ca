package fec

import (
	"io"
	"time"
)

type receiver struct {
	want                    uint32 // the block that Read is at
	window                  uint64
	held, consumed, granted uint64 // block costs: now, and in total
	blocks                  map[uint32]*block
}

// A block is on its way, or waits to be read.
type block struct {
	header
	data    []byte   // once it is whole, what is still to be read
	shards  [][]byte // empty where one has not come; nil once it is whole
	count   int
	awaited bool // its sender waits to hear what it lacks
}

func (s *Stream) grant() {
	s.granted = s.consumed + s.window
	s.post(header{Kind: kindRoom, Value: s.granted}.message(nil))
}

// Take takes a datagram. It ignores one that is too short to be a shard.
func (s *Stream) Take(datagram []byte) {
	if len(datagram) < headerLen {
		return
	}
	h, shard := parseHeader(datagram), datagram[headerLen:]
	s.mu.Lock()
	defer s.mu.Unlock()
	if h.Kind != kindShard || !h.describesBlock() || len(shard) != h.shardLen() {
		s.fail(ErrMalformed)
		return
	}
	s.store(h, shard)
}

// find returns the block that h describes, or nil if it is whole already.
func (s *Stream) find(h header) *block {
	h.Kind, h.Index = 0, 0
	b := s.blocks[h.Block]
	switch {
	case s.err != nil || int32(h.Block-s.want) < 0 || b != nil && b.shards == nil:
		return nil
	case b != nil && b.header == h:
		return b
	case b != nil || s.held+h.Value+blockCost > s.window || h.Repair > 1+h.Shards/4:
		s.fail(ErrMalformed)
		return nil
	}
	b = &block{header: h, data: make([]byte, h.Value, h.shardLen()*int(h.Shards+h.Repair))}
	b.shards = split(h, b.data)
	for i := range b.shards {
		b.shards[i] = b.shards[i][:0]
	}
	if s.blocks == nil {
		s.blocks = map[uint32]*block{}
	}
	s.blocks[h.Block] = b
	s.held += h.Value + blockCost
	return b
}

func (s *Stream) store(h header, shard []byte) {
	b := s.find(h)
	if b == nil || len(b.shards[h.Index]) > 0 {
		return
	}
	b.shards[h.Index] = append(b.shards[h.Index], shard...)
	if b.count++; b.count < int(b.Shards) {
		return
	}
	if b.Repair > 0 && b.lacks() != 0 {
		coder, err := b.coder()
		if err == nil {
			err = coder.ReconstructData(b.shards) // in place, since each has the capacity
		}
		if err != nil {
			s.fail(err)
			return
		}
	}
	b.shards = nil
	s.answer(b)
	s.changed.Broadcast()
}

func (b *block) lacks() (bits uint64) {
	for i, shard := range b.shards[:min(len(b.shards), int(b.Shards))] {
		if len(shard) == 0 {
			bits |= 1 << i
		}
	}
	return bits
}

func (s *Stream) answer(b *block) {
	if b.awaited {
		b.awaited = false
		s.post(header{Kind: kindLacks, Block: b.Block, Value: b.lacks()}.message(nil))
	}
}

// expect takes the news that a block's datagrams have left. The news can overtake
// them, so what is lacking is asked for only once they have stopped coming.
func (s *Stream) expect(h header) {
	b := s.find(h)
	if b == nil {
		s.post(header{Kind: kindLacks, Block: h.Block}.message(nil))
		return
	}
	if b.awaited {
		s.fail(ErrMalformed)
		return
	}
	b.awaited = true
	s.watch(b, b.count)
}

func (s *Stream) watch(b *block, count int) {
	time.AfterFunc(max(s.path.RTT()/16, 4*time.Millisecond), func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		if b.awaited && b.count > count {
			s.watch(b, b.count)
		} else {
			s.answer(b)
		}
	})
}

// Read returns what has arrived in order, even after a failure.
func (s *Stream) Read(p []byte) (int, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	b := s.blocks[s.want]
	for ; b == nil || b.shards != nil; b = s.blocks[s.want] {
		if s.err != nil {
			return 0, s.err
		}
		s.changed.Wait()
	}
	if b.Value == 0 {
		return 0, io.EOF
	}
	n := copy(p, b.data)
	if b.data = b.data[n:]; len(b.data) == 0 {
		if delete(s.blocks, s.want); len(s.blocks) == 0 {
			s.blocks = nil
		}
		s.want, s.held, s.consumed = s.want+1, s.held-b.Value-blockCost, s.consumed+b.Value+blockCost
		if s.consumed+s.window-s.granted >= s.window/8 {
			s.grant()
		}
	}
	return n, nil
}
