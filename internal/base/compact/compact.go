// Package compact is the binary encoding of the hot paths: varints, and bytes
// after their length.
// Every value has one encoding, so accepted bytes re-encode identically.
package compact

import (
	"encoding/binary"
	"errors"
	"math"
)

// ErrMalformed reports input that is cut short, too long or out of range.
var ErrMalformed = errors.New("malformed data")

// AppendBytes appends data after its length.
func AppendBytes[S string | []byte](b []byte, data S) []byte {
	return append(binary.AppendUvarint(b, uint64(len(data))), data...)
}

// Reader consumes a byte string. After the first failure every read gives a
// zero value, so callers check once, with Finish. Slices alias the input.
type Reader struct {
	rest   []byte
	failed bool
}

// NewReader reads from b.
func NewReader(b []byte) *Reader { return &Reader{rest: b} }

// Fail marks the input as malformed.
func (r *Reader) Fail() { r.rest, r.failed = nil, true }

// OK reports whether every read so far succeeded.
func (r *Reader) OK() bool { return !r.failed }

// More reports whether input is left.
func (r *Reader) More() bool { return len(r.rest) > 0 }

// Finish reports whether the input was read whole and without failure.
func (r *Reader) Finish() error {
	if r.failed || r.More() {
		return ErrMalformed
	}
	return nil
}

// Fixed reads n bytes. The result has that length even on failure, so n must
// not come from the input.
func (r *Reader) Fixed(n int) []byte {
	if len(r.rest) < n {
		r.Fail()
		return make([]byte, n)
	}
	b := r.rest[:n:n]
	r.rest = r.rest[n:]
	return b
}

// Len returns the number of bytes left.
func (r *Reader) Len() int { return len(r.rest) }

// Rest reads all that is left.
func (r *Reader) Rest() []byte { return r.Fixed(len(r.rest)) }

// Byte reads one byte.
func (r *Reader) Byte() byte { return r.Fixed(1)[0] }

// Uint64 reads eight big-endian bytes.
func (r *Reader) Uint64() uint64 { return binary.BigEndian.Uint64(r.Fixed(8)) }

// Uvarint reads an unsigned LEB128 number in its shortest form.
func (r *Reader) Uvarint() uint64 {
	v, n := binary.Uvarint(r.rest)
	if n <= 0 || n > 1 && r.rest[n-1] == 0 {
		r.Fail()
		return 0
	}
	r.rest = r.rest[n:]
	return v
}

// UpTo reads a Uvarint that may not exceed limit.
func (r *Reader) UpTo(limit uint64) uint64 {
	v := r.Uvarint()
	if v > limit {
		r.Fail()
		return 0
	}
	return v
}

// Signed reads a zigzag number, whose unsigned form may not exceed limit.
func (r *Reader) Signed(limit uint64) int64 {
	v := r.UpTo(limit)
	return int64(v>>1) ^ -int64(v&1)
}

// Bytes reads what AppendBytes wrote.
func (r *Reader) Bytes() []byte { return r.BytesUpTo(math.MaxUint64) }

// BytesUpTo reads Bytes whose length may not exceed limit.
func (r *Reader) BytesUpTo(limit uint64) []byte {
	n := r.UpTo(limit)
	if n > uint64(len(r.rest)) {
		r.Fail()
		return nil
	}
	return r.Fixed(int(n))
}

// AppendList appends items after their number.
func AppendList[T any](b []byte, items []T, appendItem func([]byte, T) []byte) []byte {
	b = binary.AppendUvarint(b, uint64(len(items)))
	for _, item := range items {
		b = appendItem(b, item)
	}
	return b
}

// ReadList reads what AppendList wrote. Each item must take at least a byte.
func ReadList[T any](r *Reader, readItem func(*Reader) T) (items []T) {
	for n := r.UpTo(uint64(r.Len())); n > 0 && r.OK(); n-- {
		items = append(items, readItem(r))
	}
	return items
}

// Varint reads what binary.AppendVarint wrote.
func (r *Reader) Varint() int64 { return r.Signed(math.MaxUint64) }

// AppendFlags appends booleans as the bits of one number, the first lowest.
func AppendFlags(b []byte, flags ...bool) []byte {
	var bits uint64
	for i, set := range flags {
		if set {
			bits |= 1 << i
		}
	}
	return binary.AppendUvarint(b, bits)
}

// Flags reads what AppendFlags wrote.
func (r *Reader) Flags(flags ...*bool) {
	bits := r.UpTo(1<<len(flags) - 1)
	for i, flag := range flags {
		*flag = bits&(1<<i) != 0
	}
}
