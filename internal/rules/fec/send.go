package fec

import (
	"maps"
	"math"
	"slices"
)

type sender struct {
	next       uint32
	sent, room uint64 // totals of block costs
	kept       map[uint32]keptBlock
}

// A keptBlock went as datagrams, and may yet be asked for.
type keptBlock struct {
	header
	shards [][]byte
}

const (
	// leastLoss is the loss below which repair costs more than it saves.
	leastLoss = 0.0001
	// maxKept bounds the blocks that the other end has not answered for.
	maxKept = 4096
)

// Repair returns the fewest repair shards with which one block in a thousand fails, or 0
// if the path is so clean that blocks go on the reliable route.
func Repair(shards int, loss float64) int {
	if loss < leastLoss {
		return 0
	}
	for repair := 1; ; repair++ {
		mean := loss * float64(shards+repair)
		term := math.Exp(-mean)
		survives := term
		for lost := 1; lost <= repair; lost++ {
			term *= mean / float64(lost)
			survives += term
		}
		if survives >= 0.999 || repair >= min(maxRepair, 1+shards/4) {
			return repair
		}
	}
}

// Write returns once p is in the routes' hands.
func (s *Stream) Write(p []byte) (n int, err error) {
	for n < len(p) && err == nil {
		loss, most, shard := s.path.Loss(), maxBlock, s.path.MaxDatagram()-headerLen
		if loss >= leastLoss && shard > 0 {
			most = min(most, maxShards*shard)
		} else {
			shard = 0
		}
		blocks := (len(p) - n + most - 1) / most
		block := p[n:][:(len(p)-n+blocks-1)/blocks]
		if shard > 0 {
			err = s.sendCoded(block, (len(block)+shard-1)/shard, loss)
		} else {
			err = s.sendPlain(block)
		}
		n += len(block)
	}
	return n, err
}

// Close makes the other end read io.EOF, after all that was written.
func (s *Stream) Close() error { return s.sendPlain(nil) }

// begin waits for room for a block, and numbers it.
func (s *Stream) begin(size int) (header, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.sent += uint64(size) + blockCost
	for s.err == nil && (s.sent > s.room || len(s.kept) >= maxKept) {
		s.changed.Wait()
	}
	s.next++
	return header{Kind: kindShard, Shards: 1, Block: s.next - 1, Value: uint64(size)}, s.err
}

func (s *Stream) sendPlain(block []byte) error {
	h, err := s.begin(len(block))
	if err != nil {
		return err
	}
	return s.write(h.message(block))
}

func (s *Stream) sendCoded(block []byte, count int, loss float64) error {
	h, err := s.begin(len(block))
	if err != nil {
		return err
	}
	h.Shards, h.Repair = uint8(count), uint8(Repair(count, loss))
	shards := split(h, append(make([]byte, 0, h.shardLen()*int(h.Shards+h.Repair)), block...))
	coder, err := h.coder()
	if err == nil {
		err = coder.Encode(shards)
	}
	for i := 0; i < len(shards) && err == nil; i++ {
		h.Index = uint8(i)
		err = s.path.SendDatagram(h.message(shards[i]))
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.kept == nil {
		s.kept = map[uint32]keptBlock{}
	}
	s.kept[h.Block] = keptBlock{h, shards[:count]}
	h.Kind, h.Index = kindSent, 0
	s.post(h.message(nil))
	return err
}

// split cuts a buffer, up to its capacity, into a block's shards.
func split(h header, buf []byte) [][]byte {
	shards, size := make([][]byte, h.Shards+h.Repair), h.shardLen()
	for i := range shards {
		shards[i] = buf[i*size : (i+1)*size : (i+1)*size]
	}
	return shards
}

// Resend puts every block that has not been answered for on the reliable route. After an outage
// that saves the round trip of being asked.
func (s *Stream) Resend() {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, block := range slices.Sorted(maps.Keys(s.kept)) {
		s.resend(header{Block: block, Value: math.MaxUint64})
	}
}

// resend answers the other end's one word on a block. The caller holds s.mu.
func (s *Stream) resend(lacks header) {
	b := s.kept[lacks.Block]
	for i, shard := range b.shards {
		if b.Index = uint8(i); lacks.Value&(1<<i) != 0 {
			s.post(b.message(shard))
		}
	}
	if delete(s.kept, lacks.Block); len(s.kept) == 0 {
		s.kept = nil
	}
	s.changed.Broadcast()
}
