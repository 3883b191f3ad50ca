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

	"lockbox/internal/compact"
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
	b = compact.AppendBytes(b, m.Name)
	switch m.Kind {
	case File:
		b = content.AppendRef(b, m.Content)
	case Symlink:
		b = compact.AppendBytes(b, m.Target())
	case Dir, DeletedDir:
		b = append(b, m.Dir[:]...)
	case Stub, Deleted:
	}
	if xattrs := m.Xattrs(); len(xattrs) > 0 {
		for _, name := range slices.Sorted(maps.Keys(xattrs)) {
			b = compact.AppendBytes(compact.AppendBytes(b, name), xattrs[name])
		}
	}
	return b
}

// ParseMeta decodes and validates all of b. It keeps no reference to b, and
// leaves m alone on an error.
func ParseMeta(b []byte, m *Meta) error {
	r := compact.NewReader(b)
	head := r.Fixed(2)
	if !r.OK() || head[0] < metaFormat {
		return errMalformed
	}
	if head[0] > metaFormat {
		return ErrNewerMeta
	}
	got := Meta{Kind: Kind(head[1])}
	got.Rank = int16(r.Signed(math.MaxUint16))
	got.Mode = uint32(r.UpTo(modeBits))
	got.MTime = r.Signed(math.MaxUint64)
	copy(got.Parent[:], r.Fixed(len(got.Parent)))
	got.Name = string(r.BytesUpTo(MaxName))
	var target string
	switch got.Kind {
	case File:
		var err error
		if got.Content, err = content.ReadRef(r); err != nil {
			return fmt.Errorf("%w: %w", errMalformed, err)
		}
	case Symlink:
		target = string(r.BytesUpTo(MaxTarget))
	case Dir, DeletedDir:
		copy(got.Dir[:], r.Fixed(len(got.Dir)))
	case Stub, Deleted:
	}
	got.Extra = newExtra(target, readXattrs(r))
	if !r.OK() {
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

func readXattrs(r *compact.Reader) map[string][]byte {
	if !r.More() {
		return nil
	}
	if r.Len() > 2*MaxXattrs {
		r.Fail()
	}
	out := map[string][]byte{}
	for last := ""; r.More(); {
		name := string(r.BytesUpTo(MaxName))
		if name <= last {
			r.Fail()
		}
		out[name], last = bytes.Clone(r.BytesUpTo(MaxXattrs)), name
	}
	return out
}
