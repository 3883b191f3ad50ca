package causal

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"slices"

	"lockbox/internal/base/compact"
	"lockbox/internal/rules/circle"
)

// ID is the hash of a header, which covers its version's ciphertext but not its
// wraps.
type ID [32]byte

func (id ID) String() string { return hex.EncodeToString(id[:]) }

// Tag is the half of an ID by which a chain's next header names it.
type Tag [16]byte

// Tag shortens id.
func (id ID) Tag() Tag { return Tag(id[:]) }

// Ref names a version to be replaced. Check is the start of its ID, which nobody
// can know before the version is written.
type Ref struct {
	Dot
	Check [8]byte
}

// MaxRefs bounds the versions that a header replaces, and those that it needs.
const MaxRefs = 2048

// Header is the part of a version that is signed and not secret.
type Header struct {
	ID     ID
	Author circle.DeviceID
	Dot
	// Time is the author's clock, in Unix nanoseconds. It decides no causality.
	Time     int64
	Replaces []Ref
	// Needs are the versions that it follows and does not replace: its directory, say, or its
	// program's last change. They are admitted first, and take effect and settle first.
	Needs []Dot
	// Strike is set if the version has no body, and only replaces: a deletion.
	Strike bool
	// Ordered is set on a new file that is not to be listed until it can be read.
	Ordered bool
	// Repeats is set if the version only does again what an earlier one did.
	Repeats *Repeat
	// GivesUp makes a strike a waiver. It replaces nothing, and says that what follows the
	// versions that it names need not wait for them, since their content is lost.
	GivesUp bool
	// Provisional is set on a move or touch of bytes that its author did not know to be synced.
	// It needs them as an edit does, or it could keep a file listed that nobody can read.
	Provisional bool
	// Intent says what it was meant as.
	Intent Intent
	// Undoes is set on the strike with which an undo ends.
	Undoes *Undoing
	// Withheld says that its author kept it back at first, and Young that ignore rules could take its
	// entry meanwhile. Only the author heeds them, after a restart.
	Withheld, Young bool
}

// MaxRepeaters bounds the Authors of a Repeat.
const MaxRepeaters = 32

// Repeat says who answers for a change that a repair has written again.
type Repeat struct {
	// Authors has each device that has signed the change, the latest last. Any may have
	// made up those before it, so none stands in for another.
	Authors []circle.DeviceID
	// Time is when the first of them did.
	Time int64
}

// NewRepeat keeps the latest of too many authors, so that one who lists others to fill
// the room is still named.
func NewRepeat(authors []circle.DeviceID, time int64) *Repeat {
	return &Repeat{authors[max(0, len(authors)-MaxRepeaters):], time}
}

// Repeated returns the Repeats of a version that does again what h does.
func (h *Header) Repeated() *Repeat {
	if h.Repeats == nil {
		return &Repeat{[]circle.DeviceID{h.Author}, h.Time}
	}
	earlier := slices.DeleteFunc(slices.Clone(h.Repeats.Authors), func(id circle.DeviceID) bool { return id == h.Author })
	return NewRepeat(append(earlier, h.Author), h.Repeats.Time)
}

// Names reports whether r, which may be nil, has a device among its Authors.
func (r *Repeat) Names(id circle.DeviceID) bool { return r != nil && slices.Contains(r.Authors, id) }

// Ref returns the name by which h is replaced.
func (h *Header) Ref() Ref { return Ref{h.Dot, [8]byte(h.ID[:])} }

// Past returns the dots that h is admitted after, apart from its own chain's.
func (h *Header) Past() (dots []Dot) {
	add := func(d Dot) {
		if d.Chain == h.Chain {
			return
		} else if n := len(dots) - 1; n >= 0 && dots[n].Chain == d.Chain {
			dots[n].Seq = max(dots[n].Seq, d.Seq)
		} else {
			dots = append(dots, d)
		}
	}
	for _, ref := range h.Replaces {
		add(ref.Dot)
	}
	for _, d := range h.Needs {
		add(d)
	}
	return dots
}

// Signed is a header with the fields that matter only to its hash.
type Signed struct {
	Header
	Nonce [8]byte // from which, with the author, the chain's id derives
	Prev  Tag
	Body  [sha256.Size]byte // the hash of the sealed body, unless it is a strike
}

// ChainOf returns the id of a chain that only author can write on.
func ChainOf(author circle.DeviceID, nonce [8]byte) ChainID {
	sum := sha256.Sum256(append(append(append(make([]byte, 0, 64), "lockbox chain 2\x00"...), author[:]...), nonce[:]...))
	return ChainID(sum[:])
}

// Format is the first byte of a header.
const Format = 2

// appendShared encodes what the signed and the indexed forms have in common.
func (h *Header) appendShared(b []byte) []byte {
	meant, undoes := h.Intent != Intent{}, h.Undoes != nil
	b = compact.AppendFlags(b, h.Strike, h.Ordered, h.Repeats != nil, h.GivesUp, h.Provisional, meant, undoes,
		h.Withheld, h.Young)
	b = append(b, h.Author[:]...)
	b = binary.AppendUvarint(binary.BigEndian.AppendUint64(b, uint64(h.Time)), uint64(len(h.Replaces)))
	for _, ref := range h.Replaces {
		b = append(AppendDot(b, ref.Dot), ref.Check[:]...)
	}
	b = binary.AppendUvarint(b, uint64(len(h.Needs)))
	for _, d := range h.Needs {
		b = AppendDot(b, d)
	}
	if h.Repeats != nil {
		b = compact.AppendList(b, h.Repeats.Authors, func(b []byte, id circle.DeviceID) []byte { return append(b, id[:]...) })
		b = binary.BigEndian.AppendUint64(b, uint64(h.Repeats.Time))
	}
	if meant {
		b = AppendIntent(b, h.Intent)
	}
	if undoes {
		b = AppendUndoing(b, h.Undoes)
	}
	return b
}

func (h *Header) readShared(r *compact.Reader) {
	var repeats, meant, undoes bool
	r.Flags(&h.Strike, &h.Ordered, &repeats, &h.GivesUp, &h.Provisional, &meant, &undoes, &h.Withheld, &h.Young)
	if (h.GivesUp || undoes) && !h.Strike || h.Provisional && h.Strike {
		r.Fail()
	}
	h.Author, h.Time = circle.DeviceID(r.Fixed(len(h.Author))), int64(r.Uint64())
	h.Replaces, h.Needs, h.Repeats = nil, nil, nil
	for n := r.UpTo(MaxRefs); n > 0 && r.OK(); n-- {
		h.Replaces = append(slices.Grow(h.Replaces, min(int(n), r.Len())), Ref{ReadDot(r), [8]byte(r.Fixed(8))})
	}
	for n := r.UpTo(MaxRefs); n > 0 && r.OK(); n-- {
		h.Needs = append(h.Needs, ReadDot(r))
	}
	if repeats {
		h.Repeats = new(Repeat)
		for n := r.UpTo(MaxRepeaters); n > 0 && r.OK(); n-- {
			h.Repeats.Authors = append(h.Repeats.Authors, circle.DeviceID(r.Fixed(len(h.Author))))
		}
		h.Repeats.Time = int64(r.Uint64())
	}
	h.Intent, h.Undoes = Intent{}, nil
	if meant {
		h.Intent = ReadIntent(r)
	}
	if undoes {
		h.Undoes = ReadUndoing(r)
	}
}

// AppendHeader encodes h for an index, which knows its dot.
func AppendHeader(b []byte, h *Header) []byte { return h.appendShared(append(b, h.ID[:]...)) }

// ReadHeader decodes what AppendHeader wrote.
func ReadHeader(r *compact.Reader, d Dot, h *Header) {
	h.ID, h.Dot = ID(r.Fixed(len(h.ID))), d
	h.readShared(r)
}

// Encode returns the bytes that are hashed, and sets h.ID.
func (h *Signed) Encode(id circle.ID) []byte {
	b := binary.AppendUvarint(append(append(make([]byte, 0, 160), Format), h.Nonce[:]...), uint64(h.Seq))
	if b = h.appendShared(b); h.Seq > 1 {
		b = append(b, h.Prev[:]...)
	}
	if !h.Strike {
		b = append(b, h.Body[:]...)
	}
	h.ID = idOf(id, b)
	return b
}

// Decode fills h from untrusted bytes.
func (h *Signed) Decode(id circle.ID, b []byte) error {
	r := compact.NewReader(b)
	format := r.Byte()
	*h = Signed{Nonce: [8]byte(r.Fixed(8))}
	h.Seq = uint32(r.UpTo(MaxSeq))
	if h.readShared(r); h.Seq > 1 {
		h.Prev = Tag(r.Fixed(len(h.Prev)))
	}
	if !h.Strike {
		h.Body = [sha256.Size]byte(r.Fixed(sha256.Size))
	}
	if format != Format || h.Seq == 0 {
		r.Fail()
	}
	h.ID, h.Chain = idOf(id, b), ChainOf(h.Author, h.Nonce)
	return r.Finish()
}

func idOf(id circle.ID, header []byte) ID {
	b := append(make([]byte, 0, 256), "lockbox version 2\x00"...)
	return sha256.Sum256(append(append(b, id[:]...), header...))
}
