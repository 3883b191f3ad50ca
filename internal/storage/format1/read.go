// Package format1 reads the envelopes that format 1 stored, and says what they
// amount to as drafts of format 2. Its chunks need no reading: they are the same.
//
// In format 1 a version has a place on a line, and replaces all before it there,
// along with the places that it names. It takes effect once its content is on the
// disk, or once it is replaced. docs/formats/format-1.md has the bytes.
package format1

import (
	"crypto/hpke"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"math"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"

	"lockbox/internal/base/compact"
	"lockbox/internal/base/disk"
	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/content"
	"lockbox/internal/rules/envelope"
	"lockbox/internal/rules/folder"
	"lockbox/internal/storage/shelf"
	"lockbox/internal/storage/store"
)

// The kinds of version that format 2 does not have.
const deletedDir = 5

// Version is a version of format 1. Its Kind is folder.Stub if only its header is left.
type Version struct {
	folder.Meta
	ID       causal.ID
	Author   circle.DeviceID
	Time     int64
	Place    folder.Cut
	Replaces []folder.Cut

	deletedDir bool
	shown      bool
	shownAt    uint32 // Unix seconds; zero if it has no mark
	file       folder.FileID
	// by is what replaced it, and end is where following by leads.
	by, end *Version
	// heirs has the last version of each file whose past it is.
	heirs []*Version
}

// Index is what one tenure stored.
type Index struct {
	Circle   circle.ID
	Versions []*Version
	// lost has the marks of the versions that were durable, and whose envelopes are gone.
	lost []mark
}

type key [16]byte

type mark struct {
	key      key
	shownAt  uint32
	place    folder.Cut
	replaces []folder.Cut
}

// A segment is what one file of an index holds.
type segment struct {
	circle   circle.ID
	versions []*Version
	marks    []mark
}

// Read reads an index directory with whichever of the keys open it.
func Read(fsys disk.FS, dir string, kems []hpke.PrivateKey) (*Index, error) {
	var segments []*segment
	var decoders errgroup.Group
	decoders.SetLimit(min(runtime.GOMAXPROCS(0), 8))
	err := store.EachSegment(fsys, dir, func(_ string, data []byte) error {
		s := new(segment)
		segments = append(segments, s)
		decoders.Go(func() error { return s.decode(data, kems) })
		return nil
	})
	if err = errors.Join(err, decoders.Wait()); err != nil {
		return nil, err
	}
	x, byKey := new(Index), map[key]*Version{}
	for _, s := range segments {
		for _, v := range s.versions {
			if old := byKey[key(v.ID[:])]; old == nil {
				x.Circle, x.Versions, byKey[key(v.ID[:])] = s.circle, append(x.Versions, v), v
			} else if v.Kind != folder.Stub {
				*old = *v
			}
		}
	}
	for _, s := range segments {
		for _, m := range s.marks {
			if v := byKey[m.key]; v != nil {
				v.shownAt = max(m.shownAt, 1)
			} else {
				x.lost = append(x.lost, m)
			}
		}
	}
	return x, nil
}

func (s *segment) decode(data []byte, kems []hpke.PrivateKey) error {
	table, openers, err := shelf.OpenTable(data, kems...)
	for record := range store.Records(data) {
		if record.Kind == store.KindMark {
			s.marks = readMarks(s.marks, compact.NewReader(record.Payload))
		} else if record.Kind != store.KindEnvelope || table == nil {
			continue
		} else if v := open(table.Circle, record.Payload, openers); v != nil {
			s.circle, s.versions = table.Circle, append(s.versions, v)
		}
	}
	return err
}

func readPlace(r *compact.Reader) folder.Cut {
	return folder.Cut{Line: [16]byte(r.Fixed(16)), N: uint32(r.UpTo(math.MaxUint32))}
}

func readMarks(marks []mark, r *compact.Reader) []mark {
	for r.More() {
		m := mark{key(r.Fixed(len(key{}))), uint32(r.UpTo(math.MaxUint32)), readPlace(r), compact.ReadList(r, readPlace)}
		if r.OK() {
			marks = append(marks, m)
		}
	}
	return marks
}

// ReadHeader returns a version with only its header read.
func ReadHeader(id circle.ID, e envelope.Envelope) (*Version, error) {
	r := compact.NewReader(e.Header)
	format := r.Byte()
	v := &Version{Author: circle.DeviceID(r.Fixed(len(circle.DeviceID{})))}
	run, count := r.Uint64(), r.Uvarint()
	v.Time, v.Place, v.Replaces = int64(r.Uint64()), readPlace(r), compact.ReadList(r, readPlace)
	body := [sha256.Size]byte(r.Fixed(sha256.Size))
	if r.Finish() != nil || format != 1 || v.Place.N == 0 || !e.IsStub() && sha256.Sum256(e.Body) != body {
		return nil, errors.New("a malformed header of format 1")
	}
	v.ID = sha256.Sum256(slices.Concat([]byte("lockbox version 1\x00"), id[:], e.Header))
	// Files that were made together lie together in the table.
	binary.BigEndian.PutUint64(v.file[:], run^binary.BigEndian.Uint64(v.Author[:]))
	binary.BigEndian.PutUint32(v.file[4:], uint32(count))
	copy(v.file[8:], v.ID[:])
	return v, nil
}

// open returns nil for an envelope that is damaged.
func open(id circle.ID, encoded []byte, openers []*envelope.Opener) *Version {
	e, err := envelope.Parse(encoded)
	if err != nil {
		return nil
	}
	v, err := ReadHeader(id, e)
	if err != nil || e.IsStub() {
		return v
	}
	for _, opener := range openers {
		if key, err := opener.Unwrap(v.ID, e.Wraps); err == nil {
			if plain, err := e.Unseal(key); err == nil && v.readMeta(compact.NewReader(plain)) {
				return v
			}
		}
	}
	return nil
}

func (v *Version) readMeta(r *compact.Reader) bool {
	format, m, extra := r.Byte(), &v.Meta, new(folder.Extra)
	m.Kind, m.Rank = folder.Kind(r.Byte()), int16(r.Signed(math.MaxUint16))
	m.Mode, m.MTime = uint32(r.UpTo(0o7777)), r.Varint()
	m.Parent, m.Name = folder.DirID(r.Fixed(len(m.Parent))), string(r.BytesUpTo(folder.MaxName))
	var err error
	switch m.Kind {
	case folder.File:
		m.Content, err = content.ReadRef(r)
	case folder.Symlink:
		extra.Target = string(r.BytesUpTo(folder.MaxTarget))
	case folder.Dir, deletedDir:
		m.Kind, v.deletedDir, m.Dir = folder.Dir, m.Kind == deletedDir, folder.DirID(r.Fixed(len(m.Dir)))
	default:
	}
	if extra.Xattrs = folder.ReadXattrs(r); extra.Xattrs != nil || extra.Target != "" {
		m.Extra = extra
	}
	return format == 1 && err == nil && r.Finish() == nil && m.Validate() == nil
}
