package link

import (
	"encoding/binary"
	"errors"
	"fmt"

	"lockbox/internal/base/lane"
)

// A sync connection is a stream of pieces, each after an eight-byte header:
//
//	stripes (6 bits) | kind (2 bits) | length (3) | bytes of the same frame still to come (4)
//
// docs/formats/link.md has the whole protocol.
const (
	kindUrgent = iota // part of a frame of the urgent lane
	kindBulk          // part of a frame of the bulk lane
	kindAck           // two counts of bulk bytes; also the heartbeat
	kindNote          // a whole message about the connection itself
)

const (
	// MaxFrame is the largest frame of either lane.
	MaxFrame = 2 << 20
	// MaxNote is the largest note.
	MaxNote = 32 << 10

	pieceHeaderLen = 8
	ackLen         = 16
	maxPiece       = 1 << 20
	minPiece       = 8 << 10

	// credit is how much bulk data a receiver must be able to hold, so that it
	// never has to stop reading while its disk catches up.
	credit = 8 << 20
	// frameCost is counted for each bulk frame on top of its bytes, so that
	// credit also bounds the memory of many tiny frames.
	frameCost = minBuffer
)

var errMalformed = errors.New("the peer broke the link protocol")

type header struct {
	kind       byte
	size, rest int
	width      int // how many stripes the body is dealt over; 0 if it follows the header
}

func (h header) put(b *[pieceHeaderLen]byte) {
	binary.BigEndian.PutUint32(b[:], uint32(h.width)<<26|uint32(h.kind)<<24|uint32(h.size))
	binary.BigEndian.PutUint32(b[4:], uint32(h.rest))
}

func parseHeader(b *[pieceHeaderLen]byte) (header, error) {
	rest := binary.BigEndian.Uint32(b[4:])
	h := header{kind: b[0] & 3, width: int(b[0] >> 2), size: int(binary.BigEndian.Uint32(b[:]) & 0xffffff), rest: int(min(rest, MaxFrame+1))}
	var ok bool
	switch h.kind {
	case kindUrgent, kindBulk:
		ok = h.size > 0 && h.size <= maxPiece && h.size+h.rest <= MaxFrame
	case kindAck:
		ok = h.size == ackLen && rest == 0
	case kindNote:
		ok = h.size <= MaxNote && rest == 0
	}
	if !ok || h.width > maxStripes {
		return h, fmt.Errorf("%w: piece header %x", errMalformed, *b)
	}
	return h, nil
}

// lane says which stream a piece takes, where the lanes have one each.
func (h header) lane() lane.Lane {
	if h.kind == kindBulk || h.kind == kindAck {
		return lane.Bulk
	}
	return lane.Urgent
}

// cost is what a bulk piece adds to the counts in an ack.
func (h header) cost() int64 {
	if h.rest == 0 {
		return int64(h.size) + frameCost
	}
	return int64(h.size)
}
