// Package protocol encodes the frames that two devices exchange in a session.
// It decides nothing: see package replica. docs/formats/sync.md has the bytes.
package protocol

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/fxamacker/cbor/v2"

	"lockbox/internal/base/compact"
	"lockbox/internal/base/lane"
	"lockbox/internal/rules/circle"
)

const (
	// Version is the protocol that this release speaks.
	Version = 4
	// helloVersion is that of a hello, which has not changed. So a device that speaks only
	// protocol 2 or 3 still exchanges logs with this one, and hears of evictions.
	helloVersion = 2
	// noticeVersion is above that of every outdated device.
	noticeVersion = 5
	// Every hello's Supports has these. Without the first, a device of protocol 3 would
	// tell its user that this one is the older.
	firmMarks, format4, release04 = "firm", "format-4", "0.4"
	// MaxFrame bounds a frame.
	MaxFrame = 2 << 20

	kindHello = 1
	kindData  = 2
)

// Counts opens every frame.
type Counts struct {
	// Seq numbers the frames of one lane, from 1.
	Seq uint32
	// Got says how many frames the sender has received on each lane.
	Got [lane.Count]uint32
}

const countsSize = 4 + 4*int(lane.Count)

// Stamp writes c into a frame begun by AppendHello or BeginData.
func (c Counts) Stamp(frame []byte) {
	binary.BigEndian.PutUint32(frame, c.Seq)
	for l, got := range c.Got {
		binary.BigEndian.PutUint32(frame[4+4*l:], got)
	}
}

// Hello states the sender's membership log. It is sent first, and again
// whenever a field changes. It is the only frame that crosses epochs. A reader
// skips the fields that it does not know.
type Hello struct {
	Epoch   circle.Epoch      `cbor:"1,keyasint"`
	Heads   []circle.RecordID `cbor:"2,keyasint,omitempty"`
	Records [][]byte          `cbor:"3,keyasint,omitempty"`
	// Ack is the receiver's last stated epoch, if the sender's disk has every
	// record of it.
	Ack circle.Epoch `cbor:"4,keyasint"`
	// Ready says that the sender has asked around for a newer log.
	Ready bool `cbor:"5,keyasint,omitempty"`
	// Rewrapped says that the sender keeps no wrap from before Epoch.
	Rewrapped bool `cbor:"6,keyasint,omitempty"`
	// Refused says that the sender dropped data from another epoch.
	Refused bool `cbor:"7,keyasint,omitempty"`
	// Full says that the sender's disk has no room for more copies.
	Full bool `cbor:"8,keyasint,omitempty"`
	// Supports names the later additions to the protocol that the sender knows.
	Supports []string `cbor:"9,keyasint,omitempty"`
	// Caches says that the sender keeps only some of the content that others have.
	Caches bool `cbor:"10,keyasint,omitempty"`
	// Ignored counts the files that the sender keeps to itself.
	Ignored uint32 `cbor:"12,keyasint,omitempty"`
	// Leaving asks a cache not to count the sender's copies, and so to fetch what will need another.
	Leaving bool `cbor:"15,keyasint,omitempty"`
	// Summary, in a first hello, is a digest of the sender's frontier and checkpoints, if it lacks nothing.
	Summary []byte `cbor:"20,keyasint,omitempty"`
	// Rules is a digest of the versions of the sender's ignore rules, if it knows them.
	Rules []byte `cbor:"30,keyasint,omitempty"`
	// Paused says that the sender will not be Ready until its user says so.
	Paused bool `cbor:"31,keyasint,omitempty"`
	// Metered asks to be sent no content that the sender has not asked for.
	Metered bool `cbor:"32,keyasint,omitempty"`
	// Outdated is set by Parse if the sender speaks an earlier protocol, and First if that is protocol 1.
	Outdated, First bool `cbor:"-"`
	// Before04 is set by Parse if the sender runs 0.3.1 or earlier. Nothing tells 0.3.0 from that.
	Before04 bool `cbor:"-"`
}

// AppendHello appends a whole frame, which still needs its Counts.
func AppendHello(b []byte, h *Hello) []byte {
	stated := *h
	stated.Supports = append(slices.Clip(h.Supports), firmMarks, format4, release04)
	body, err := cbor.Marshal(&stated)
	if err != nil {
		panic(err) // a Hello holds nothing that cannot be encoded
	}
	return append(begin(b, kindHello), body...)
}

// AppendNotice appends a whole frame that makes an outdated device hang up, and say that it must be upgraded.
func AppendNotice(b []byte) []byte {
	return append(append(b, make([]byte, countsSize)...), noticeVersion, kindData)
}

func parseHello(body []byte) (*Hello, error) {
	h := new(Hello)
	err := cbor.Unmarshal(body, h)
	h.Outdated, h.Before04 = !slices.Contains(h.Supports, format4), !slices.Contains(h.Supports, release04)
	h.Supports = slices.DeleteFunc(h.Supports, func(s string) bool { return s == firmMarks || s == format4 || s == release04 })
	if len(h.Supports) == 0 {
		h.Supports = nil
	}
	return h, err
}

func begin(b []byte, kind byte) []byte {
	version := byte(Version)
	if kind == kindHello {
		version = helloVersion
	}
	return append(append(b, make([]byte, countsSize)...), version, kind)
}

// Frame is a parsed frame: a Hello, Data, or neither if it is data of an earlier protocol. It aliases its bytes.
type Frame struct {
	Counts
	Hello *Hello
	Data  *Data
}

// Parse decodes a frame.
func Parse(b []byte) (Frame, error) {
	var f Frame
	r := compact.NewReader(b)
	f.Seq = binary.BigEndian.Uint32(r.Fixed(4))
	for l := range f.Got {
		f.Got[l] = binary.BigEndian.Uint32(r.Fixed(4))
	}
	version, kind := r.Byte(), r.Byte()
	var err error
	switch {
	case version > Version:
		return f, fmt.Errorf("the peer speaks sync protocol %d and this device speaks %d: upgrade this device", version, Version)
	case len(b) > MaxFrame || version < firstVersion:
		err = compact.ErrMalformed
	case kind == kindHello && version == firstVersion:
		f.Hello, err = parseFirstHello(r.Rest())
	case kind == kindHello:
		f.Hello, err = parseHello(r.Rest())
	case kind == kindData && version < Version: // It counts, and means nothing.
	case kind == kindData:
		f.Data, err = parseData(r)
	default:
		err = compact.ErrMalformed
	}
	if err != nil {
		return Frame{}, fmt.Errorf("sync frame: %w", err)
	}
	return f, nil
}

// IsData reports whether a frame says that it is a Data frame.
func IsData(frame []byte) bool { return len(frame) > countsSize+1 && frame[countsSize+1] == kindData }
