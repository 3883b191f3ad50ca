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

	"lockbox/internal/base/compact"
	"lockbox/internal/rules/content"
)

// Limits on a Meta, in bytes unless they say otherwise.
const (
	MaxName   = 255
	MaxTarget = 4095
	MaxXattrs = 64 << 10 // names and values together, plus xattrCost each
	xattrCost = 4
	maxCuts   = 2000
)

const (
	metaFormat      = 2
	rankedFormat    = 3 // for a Meta with Ranks or a Stand
	taggedFormat    = 4 // for one with Fields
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
	x := m.extra()
	if m.Kind == Cuts {
		if len(x.Cuts) > maxCuts || *m != (Meta{Kind: Cuts, Extra: m.Extra}) || x.Origin != nil || x.Fields != nil {
			return errMalformed
		}
		return nil
	}
	names := m.Names()
	slices.SortFunc(names, compareLinks)
	for i, link := range names {
		if err := checkName(link.Name); err != nil {
			return fmt.Errorf("unusable name: %w", err)
		} else if i > 0 && link == names[i-1] {
			return fmt.Errorf("a file has one name twice: %w", syscall.EEXIST)
		}
	}
	switch {
	case m.Kind == Stub || m.Kind > Cuts || m.Role > Touch || len(x.Cuts) > 0,
		m.carried() != nil && m.Role != Edit,
		m.Mode&^modeBits != 0,
		(m.Kind == Dir) == (m.Dir == DirID{}),
		m.Kind != File && m.Content != content.Ref{},
		!m.Kind.hasBody() && !x.Old.empty(),
		len(x.Old.Lost) > maxLost || len(x.Old.Ranks) > MaxLinks,
		!fieldsFit(x.Fields),
		m.Content.Size < 0:
		return fmt.Errorf("fields do not fit the kind of version: %w", syscall.EINVAL)
	case (m.Kind == Symlink) == (x.Target == "") || strings.ContainsRune(x.Target, 0):
		return fmt.Errorf("unusable link target: %w", syscall.EINVAL)
	case len(x.Target) > MaxTarget:
		return fmt.Errorf("unusable link target: %w", syscall.ENAMETOOLONG)
	case len(x.Old.Further) >= MaxLinks:
		return fmt.Errorf("a file has %d names at most: %w", MaxLinks, syscall.EMLINK)
	}
	size := 0
	for name, value := range x.Xattrs {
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
	x := m.extra()
	if b = append(b, x.format(), byte(m.Kind)); m.Kind == Cuts {
		return compact.AppendList(b, x.Cuts, appendCut)
	}
	b = binary.AppendVarint(append(b, byte(m.Role)), int64(m.Rank))
	b = binary.AppendVarint(binary.AppendUvarint(b, uint64(m.Mode)), m.MTime)
	b = binary.AppendUvarint(binary.AppendUvarint(b, uint64(m.Moves)), uint64(m.Touches))
	id := m.object().id
	b = appendLink(append(b, id[:]...), m.link())
	switch m.Kind {
	case File:
		b = content.AppendRef(b, m.Content)
	case Symlink:
		b = compact.AppendBytes(b, x.Target)
	default:
	}
	b = compact.AppendFlags(b, len(x.Old.Further) > 0, x.Origin != nil, len(x.Old.Lost) > 0, len(x.Old.Ranks) > 0, len(x.Fields) > 0)
	if len(x.Old.Further) > 0 {
		b = compact.AppendList(b, x.Old.Further, appendLink)
	}
	if x.Origin != nil {
		b = appendOrigin(b, x.Origin)
	}
	if len(x.Old.Lost) > 0 {
		b = compact.AppendList(b, x.Old.Lost, appendLostName)
	}
	if len(x.Old.Ranks) > 0 {
		b = compact.AppendList(b, x.Old.Ranks, appendNameRank)
	}
	if len(x.Fields) > 0 {
		b = appendFields(b, x.Fields)
	}
	if len(x.Xattrs) > 0 {
		for _, name := range slices.Sorted(maps.Keys(x.Xattrs)) {
			b = compact.AppendBytes(compact.AppendBytes(b, name), x.Xattrs[name])
		}
	}
	return b
}

// format returns the oldest format that has all of x's fields.
func (x *Extra) format() byte {
	if len(x.Fields) > 0 {
		return taggedFormat
	}
	if len(x.Old.Ranks) > 0 || x.Origin != nil && x.Origin.Stand != nil {
		return rankedFormat
	}
	return metaFormat
}

func appendLink(b []byte, l Link) []byte {
	return compact.AppendBytes(append(b, l.Parent[:]...), l.Name)
}

func readLink(r *compact.Reader) Link {
	return Link{DirID(r.Fixed(len(DirID{}))), string(r.BytesUpTo(MaxName))}
}

// ParseMeta decodes and validates all of b. It keeps no reference to b, and
// leaves m alone on an error.
func ParseMeta(b []byte, m *Meta) error {
	if len(b) > 0 && b[0] > taggedFormat {
		return ErrNewerMeta
	}
	r := compact.NewReader(b)
	got := readMeta(r)
	if r.Finish() != nil {
		return errMalformed
	} else if err := got.Validate(); err != nil {
		return err
	}
	*m = got
	return nil
}

func readMeta(r *compact.Reader) (m Meta) {
	format := r.Byte()
	defer func() {
		if format != m.extra().format() {
			r.Fail()
		}
	}()
	if m.Kind = Kind(r.Byte()); m.Kind == Cuts {
		m.editExtra(func(x *Extra) { x.Cuts = compact.ReadList(r, readCut) })
		return m
	}
	m.Role, m.Rank = Role(r.Byte()), int16(r.Signed(math.MaxUint16))
	m.Mode, m.MTime = uint32(r.UpTo(modeBits)), r.Varint()
	m.Moves, m.Touches = uint32(r.UpTo(math.MaxUint32)), uint32(r.UpTo(math.MaxUint32))
	if id := r.Fixed(len(DirID{})); m.Kind == Dir {
		m.Dir = DirID(id)
	} else {
		m.File = FileID(id)
	}
	link := readLink(r)
	m.Parent, m.Name = link.Parent, link.Name
	var x Extra
	switch m.Kind {
	case File:
		var err error
		if m.Content, err = content.ReadRef(r); err != nil {
			r.Fail()
		}
	case Symlink:
		x.Target = string(r.BytesUpTo(MaxTarget))
	default:
	}
	var linked, copied, unlinked, ranked, tagged bool
	if r.Flags(&linked, &copied, &unlinked, &ranked, &tagged); linked {
		if x.Old.Further = compact.ReadList(r, readLink); x.Old.Further == nil {
			r.Fail()
		}
	}
	if copied {
		x.Origin = readOrigin(r)
	}
	if unlinked {
		if x.Old.Lost = compact.ReadList(r, readLostName); x.Old.Lost == nil {
			r.Fail()
		}
	}
	if ranked {
		if x.Old.Ranks = compact.ReadList(r, readNameRank); x.Old.Ranks == nil {
			r.Fail()
		}
	}
	if tagged {
		x.Fields = readFields(r)
	}
	if x.Xattrs = ReadXattrs(r); x.Target != "" || linked || copied || unlinked || ranked || tagged || x.Xattrs != nil {
		m.Extra = new(x)
	}
	return m
}

// ReadXattrs decodes the rest of r as names and values, in order of their names.
func ReadXattrs(r *compact.Reader) map[string][]byte {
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
