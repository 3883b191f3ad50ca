package folder

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"unique"

	"lockbox/internal/circle"
	"lockbox/internal/content"
)

// VersionID is the hash of a version's header, which covers its ciphertext
// but not its wraps.
type VersionID [32]byte

func (id VersionID) String() string { return hex.EncodeToString(id[:]) }

// DirID is a directory's random, lasting name. The zero DirID is the root.
type DirID [16]byte

// LineID is the random name of a line: a chain of versions, each replacing the
// one before, written by one device in one run. A restored or cloned disk
// starts a new run, so it can never continue a line.
type LineID [16]byte

// NewLine returns a line that only one run of one author can write on.
func NewLine(author circle.DeviceID, run uint64, random [8]byte) (id LineID) {
	b := append(append(make([]byte, 0, 64), "lockbox line 1\x00"...), author[:]...)
	sum := sha256.Sum256(append(binary.BigEndian.AppendUint64(b, run), random[:]...))
	copy(id[copy(id[:], sum[:8]):], random[:])
	return id
}

// BelongsTo reports whether NewLine made id for that author and run.
func (id LineID) BelongsTo(author circle.DeviceID, run uint64) bool {
	return id == NewLine(author, run, [8]byte(id[8:]))
}

// Place is a version's position on its line. A version replaces all that
// stand before it on the line, so those can be forgotten without a trace.
type Place struct {
	Line LineID
	N    uint32 // from 1
}

// Kind says what a version puts in the folder.
type Kind uint8

// The kinds of version.
const (
	// Stub marks a version of which only the header is held.
	Stub Kind = iota
	File
	Symlink
	Dir
	// Deleted puts nothing in place of the files or links that it replaces.
	Deleted
	// DeletedDir keeps a directory's id, name and parent, so that a live
	// child can revive it.
	DeletedDir
)

// Header is the signed part of a version that is not secret.
type Header struct {
	ID     VersionID
	Author unique.Handle[circle.DeviceID]
	// Run and Seq give the order in which the author made its versions.
	Run uint64
	Seq uint64
	// Time is the author's clock, in Unix nanoseconds. It decides no causality.
	Time  int64
	Place Place
	// Replaces names versions on other lines, each with all before it there.
	// A header with any outlives the rest of its version: see Links.
	Replaces []Place
}

// Meta is the sealed part of a version.
type Meta struct {
	Kind Kind
	// Rank orders concurrent versions of one name: the highest keeps it. A
	// deletion with a positive Rank keeps the name empty against lower ones.
	Rank   int16
	Mode   uint32 // permission bits
	MTime  int64  // Unix nanoseconds
	Parent DirID
	Name   string
	Dir    DirID // the directory's own id, for Dir and DeletedDir
	// Content is a File's bytes.
	Content content.Ref
	// Extra is nil for most versions, and is never changed once set.
	Extra *Extra
}

// Extra is the part of Meta that few versions have.
type Extra struct {
	Target string // a Symlink's
	Xattrs map[string][]byte
}

// Target is where a symbolic link points.
func (m *Meta) Target() string {
	if m.Extra == nil {
		return ""
	}
	return m.Extra.Target
}

// Xattrs returns the extended attributes, which the caller must not change.
func (m *Meta) Xattrs() map[string][]byte {
	if m.Extra == nil {
		return nil
	}
	return m.Extra.Xattrs
}

// Version is one change to the folder. It belongs to one Tree, and must not be
// copied once added.
type Version struct {
	Header
	Meta

	left, right *Version // in its line's search tree
	prev, next  *Version // in a chain of its directory
	came, went  int64    // local times of arriving and of being replaced
	state       state
}

type state uint8

const (
	onLine    state = 1 << iota // in its line's search tree
	shown                       // its content is here
	effective                   // what it replaces has been replaced
	retired                     // replaced, and kept as history
	settled                     // was current for a long while before that
	shared                      // its replacement has the same content
	scratch                     // was renamed moments after it was written
	outdone                     // a later link names all that it does
)

func (v *Version) is(s state) bool { return v.state&s != 0 }

// head reports whether v is shown and not replaced.
func (v *Version) head() bool { return v.state&(shown|retired|onLine) == shown|onLine }

func (k Kind) ofDir() bool   { return k == Dir || k == DeletedDir }
func (k Kind) hasBody() bool { return k == File || k == Symlink }

// Draft is a change that has not been given a header yet.
type Draft struct {
	Meta
	// Replaces lists the versions that the writer saw and means to replace.
	// The new version continues the first one's line if it can.
	Replaces []Place
	// Key is the content key that new chunks were written under. If it is
	// zero, the version gets a fresh one.
	Key content.Key
}
