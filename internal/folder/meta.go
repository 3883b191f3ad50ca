package folder

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"syscall"

	"lockbox/internal/content"
)

// Limits on a Meta, in bytes.
const (
	MaxName   = 255
	MaxTarget = 4095
	MaxXattrs = 64 << 10 // names and values together, plus xattrCost each
	xattrCost = 4
)

const (
	metaFormat      = 1
	modeBits        = 0o7777
	defaultFileMode = 0o644
	defaultDirMode  = 0o755
	linkMode        = 0o777
)

// ErrNewerMeta means that a version was written in a format that this program
// does not know.
var ErrNewerMeta = errors.New("a version was written by a newer Lockbox; upgrade this device")

var errMalformed = errors.New("malformed version metadata")

// Validate checks that m is within the limits, and has only the fields that
// belong to its kind.
func (m *Meta) Validate() error {
	if err := checkName(m.Name); err != nil {
		return fmt.Errorf("unusable name: %w", err)
	}
	target := m.Target()
	switch {
	case m.Kind == Stub || m.Kind > DeletedDir,
		m.Mode&^modeBits != 0,
		m.Kind.ofDir() == (m.Dir == DirID{}),
		m.Kind != File && m.Content != content.Ref{},
		m.Content.Size < 0:
		return fmt.Errorf("fields do not fit the kind of version: %w", syscall.EINVAL)
	case (m.Kind == Symlink) == (target == "") || strings.ContainsRune(target, 0):
		return fmt.Errorf("unusable link target: %w", syscall.EINVAL)
	case len(target) > MaxTarget:
		return fmt.Errorf("unusable link target: %w", syscall.ENAMETOOLONG)
	}
	size := 0
	for name, value := range m.Xattrs() {
		if name == "" || len(name) > MaxName || strings.ContainsRune(name, 0) {
			return fmt.Errorf("unusable attribute name: %w", syscall.EINVAL)
		}
		size += len(name) + len(value) + xattrCost
	}
	if size > MaxXattrs {
		return fmt.Errorf("attributes exceed %d bytes: %w", MaxXattrs, syscall.E2BIG)
	}
	return nil
}

// AppendMeta appends the encoding of a valid m, which docs/formats/meta.md
// describes.
func AppendMeta(b []byte, m *Meta) []byte {
	b = append(b, metaFormat, byte(m.Kind))
	b = binary.AppendVarint(b, int64(m.Rank))
	b = binary.AppendUvarint(b, uint64(m.Mode))
	b = binary.AppendVarint(b, m.MTime)
	b = append(b, m.Parent[:]...)
	b = appendBytes(b, m.Name)
	switch m.Kind {
	case File:
		b = content.AppendRef(b, m.Content)
	case Symlink:
		b = appendBytes(b, m.Target())
	case Dir, DeletedDir:
		b = append(b, m.Dir[:]...)
	case Stub, Deleted:
	}
	if xattrs := m.Xattrs(); len(xattrs) > 0 {
		for _, name := range slices.Sorted(maps.Keys(xattrs)) {
			b = appendBytes(appendBytes(b, name), xattrs[name])
		}
	}
	return b
}

func appendBytes[S string | []byte](b []byte, s S) []byte {
	return append(binary.AppendUvarint(b, uint64(len(s))), s...)
}

// ParseMeta decodes and validates all of b. It keeps no reference to b, and
// leaves m alone on an error.
func ParseMeta(b []byte, m *Meta) error {
	r := reader{rest: b}
	head := r.take(2)
	if r.bad || head[0] < metaFormat {
		return errMalformed
	}
	if head[0] > metaFormat {
		return ErrNewerMeta
	}
	got := Meta{Kind: Kind(head[1])}
	got.Rank = int16(r.signed(math.MaxUint16))
	got.Mode = uint32(r.number(modeBits))
	got.MTime = r.signed(math.MaxUint64)
	copy(got.Parent[:], r.take(len(got.Parent)))
	got.Name = string(r.bytes(MaxName))
	var target string
	switch got.Kind {
	case File:
		var err error
		if got.Content, r.rest, err = content.ReadRef(r.rest); err != nil {
			return fmt.Errorf("%w: %w", errMalformed, err)
		}
	case Symlink:
		target = string(r.bytes(MaxTarget))
	case Dir, DeletedDir:
		copy(got.Dir[:], r.take(len(got.Dir)))
	case Stub, Deleted:
	}
	got.Extra = newExtra(target, r.xattrs())
	if r.bad {
		return errMalformed
	}
	if err := got.Validate(); err != nil {
		return err
	}
	*m = got
	return nil
}

func newExtra(target string, xattrs map[string][]byte) *Extra {
	if len(xattrs) == 0 {
		if target == "" {
			return nil
		}
		xattrs = nil
	}
	return &Extra{Target: target, Xattrs: xattrs}
}

// A reader consumes an encoding. After a fault it yields zeros, and bad is set.
type reader struct {
	rest []byte
	bad  bool
}

func (r *reader) fail() { r.rest, r.bad = nil, true }

func (r *reader) take(n int) (b []byte) {
	if n > len(r.rest) {
		r.fail()
		return nil
	}
	b, r.rest = r.rest[:n], r.rest[n:]
	return b
}

// number reads a varint, which must be in its shortest form.
func (r *reader) number(limit uint64) uint64 {
	x, n := binary.Uvarint(r.rest)
	if n <= 0 || x > limit || n > 1 && r.rest[n-1] == 0 {
		r.fail()
		return 0
	}
	r.rest = r.rest[n:]
	return x
}

func (r *reader) signed(limit uint64) int64 {
	x := r.number(limit)
	return int64(x>>1) ^ -int64(x&1)
}

func (r *reader) bytes(limit uint64) []byte { return r.take(int(r.number(limit))) }

func (r *reader) xattrs() map[string][]byte {
	if len(r.rest) == 0 {
		return nil
	}
	if len(r.rest) > 2*MaxXattrs {
		r.fail()
	}
	out := map[string][]byte{}
	for last := ""; len(r.rest) > 0; {
		name := string(r.bytes(MaxName))
		if name <= last {
			r.fail()
		}
		out[name], last = bytes.Clone(r.bytes(MaxXattrs)), name
	}
	return out
}
