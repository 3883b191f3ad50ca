package folder

import (
	"encoding/binary"
	"slices"

	"lockbox/internal/base/compact"
	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/content"
	"lockbox/internal/rules/unit"
)

// VersionID names a version to users.
type VersionID = causal.ID

// DirID is a directory's random, lasting name. The zero DirID is the root.
type DirID [16]byte

// FileID is the lasting name of a file or link, whatever it is called.
type FileID [16]byte

// Kind says what a version puts in the folder.
type Kind uint8

// The kinds of version.
const (
	// Stub marks a version of which only the header is held.
	Stub Kind = iota
	File
	Symlink
	Dir
	// Deleted keeps a name empty, though conflict copies of it remain. Any other
	// deletion is a strike, which has no Meta.
	Deleted
	// Cuts lists versions from before this log began that have been replaced.
	Cuts
)

func (k Kind) hasBody() bool { return k == File || k == Symlink }

// Role says how much of a file or directory a version speaks for.
type Role uint8

// The roles.
const (
	// Edit gives everything.
	Edit Role = iota
	// Move gives names and attributes. Its content counts only if the file has no
	// edit left, so a file that is moved while it is deleted elsewhere survives.
	Move
	// Touch gives attributes, and keeps nothing alive.
	Touch
)

// Link is a name in a directory.
type Link struct {
	Parent DirID
	Name   string
}

// Meta is the sealed part of a version. It describes the whole file as its
// author saw it, whatever the Role.
type Meta struct {
	Kind Kind
	Role Role
	// Rank orders concurrent versions of one name: the highest keeps it. A
	// deletion with a positive Rank keeps the name empty against lower ones.
	Rank   int16
	Mode   uint32 // permission bits
	MTime  int64  // Unix nanoseconds
	Parent DirID
	Name   string
	Dir    DirID  // a directory's own id
	File   FileID // that of any other kind
	// Moves and Touches count the changes of name and of attributes so far.
	Moves, Touches uint32
	// Content is a File's bytes.
	Content content.Ref
	// Extra is nil for most versions, and is never changed once set.
	Extra *Extra
}

// Extra is the part of Meta that few versions have.
type Extra struct {
	Target string // a Symlink's
	Xattrs map[string][]byte
	Old    OldNames
	Origin *Origin
	Cuts   []Cut
	Fields map[Tag]string
}

var noExtra Extra

func (m *Meta) extra() *Extra {
	if m.Extra == nil {
		return &noExtra
	}
	return m.Extra
}

// editExtra changes a copy of m's Extra.
func (m *Meta) editExtra(edit func(*Extra)) {
	x := *m.extra()
	if edit(&x); len(x.Xattrs) == 0 {
		x.Xattrs = nil
	}
	if m.Extra = nil; x.Target != "" || x.Origin != nil || !x.Old.empty() || len(x.Xattrs)+len(x.Cuts)+len(x.Fields) > 0 {
		m.Extra = new(x)
	}
}

// Target is where a symbolic link points.
func (m *Meta) Target() string { return m.extra().Target }

// Xattrs returns the extended attributes, which the caller must not change.
func (m *Meta) Xattrs() map[string][]byte { return m.extra().Xattrs }

func (m *Meta) link() Link { return Link{m.Parent, m.Name} }

// setName makes l the only name of m.
func (m *Meta) setName(l Link) {
	m.Parent, m.Name = l.Parent, l.Name
	if !m.extra().Old.empty() {
		m.editExtra(func(x *Extra) { x.Old = OldNames{} })
	}
}

// An object is a file or a directory. One of each may have the same id.
type object struct {
	id  [16]byte
	dir bool
}

func (m *Meta) object() object {
	if m.Kind == Dir {
		return object{m.Dir, true}
	}
	return object{id: m.File}
}

// Version is one change to the folder, with what this device notes about it. A
// Tree hands out copies.
type Version struct {
	causal.Header
	Meta
	// Order counts admissions, so a version comes after all that it names.
	Order uint64
	// Segment is where its owner has stored its envelope.
	Segment uint32
	// Superseded says that a version which replaces it has been admitted.
	Superseded bool

	// vouched is set on a carrier that a second device has written too.
	vouched    bool
	came, went int64 // local times of taking effect and of being replaced
	at         Link  // its file's name when it was replaced
	by         Removal
	// alsoBy has the other versions that have replaced it.
	alsoBy []causal.Dot
}

// Removal says what replaced a version.
type Removal struct {
	Dot causal.Dot // zero for a checkpoint
	// Authors has the author and then those that it repeats, or a checkpoint's signers.
	Authors []circle.DeviceID
	Time    int64
	// Deleted says that nothing was put in its place.
	Deleted bool
	intent  causal.Intent
	order   uint64
	// echo says that it only said the version again.
	echo bool
}

// ReplacedBy returns the dot of the version that replaced v, if that is known.
func (v *Version) ReplacedBy() causal.Dot { return v.by.Dot }

// AlsoReplacedBy returns some of the others that have replaced v.
func (v *Version) AlsoReplacedBy() []causal.Dot { return v.alsoBy }

// removal describes v as what replaces a version, which is old if it is here.
func (v *Version) removal(ref causal.Ref, old *Version) Removal {
	if old != nil {
		ref = old.original()
	}
	by := Removal{
		Dot: v.Dot, Authors: []circle.DeviceID{v.Author}, Time: v.Time, order: v.Order, intent: v.Intent,
		Deleted: v.Strike || (v.Kind == Deleted || v.isPlainNote()) && !v.endsUnit() || v.Kind == Cuts, echo: v.isEcho() && v.original() == ref,
	}
	if v.Repeats != nil && !by.echo {
		all := v.Repeated()
		slices.Reverse(all.Authors)
		by.Authors, by.Time = all.Authors, all.Time
	}
	return by
}

func appendRemoval(b []byte, by Removal) []byte {
	b = compact.AppendList(causal.AppendDot(b, by.Dot), by.Authors, func(b []byte, id circle.DeviceID) []byte { return append(b, id[:]...) })
	meant := by.intent != causal.Intent{}
	b = binary.AppendUvarint(compact.AppendFlags(binary.AppendVarint(b, by.Time), by.Deleted, by.echo, meant), by.order)
	if meant {
		b = causal.AppendIntent(b, by.intent)
	}
	return b
}

func readRemoval(r *compact.Reader) (by Removal) {
	by.Dot = causal.ReadDot(r)
	by.Authors = compact.ReadList(r, readDevice)
	by.Time = r.Varint()
	var meant bool
	r.Flags(&by.Deleted, &by.echo, &meant)
	by.order = r.Uvarint()
	if meant {
		by.intent = causal.ReadIntent(r)
	}
	return by
}

func readDevice(r *compact.Reader) circle.DeviceID {
	return circle.DeviceID(r.Fixed(len(circle.DeviceID{})))
}

func (v *Version) encode() []byte {
	b := causal.AppendHeader(make([]byte, 0, 320+len(v.Name)), &v.Header)
	b = binary.AppendUvarint(binary.AppendUvarint(b, v.Order), uint64(v.Segment))
	b = binary.AppendVarint(compact.AppendFlags(b, v.Superseded, false, v.vouched, v.alsoBy != nil), v.came)
	if b = binary.AppendVarint(b, v.went); v.went != 0 {
		b = appendRemoval(appendLink(b, v.at), v.by)
	}
	if v.alsoBy != nil {
		b = compact.AppendList(b, v.alsoBy, causal.AppendDot)
	}
	if v.Kind != Stub {
		b = AppendMeta(b, &v.Meta)
	}
	return b
}

func decodeVersion(d causal.Dot, b []byte) *Version {
	v, r := new(Version), compact.NewReader(b)
	causal.ReadHeader(r, d, &v.Header)
	v.Order, v.Segment = r.Uvarint(), uint32(r.Uvarint())
	var also bool
	r.Flags(&v.Superseded, new(bool), &v.vouched, &also) // Only format 2 used the second.
	if v.came, v.went = r.Varint(), r.Varint(); v.went != 0 {
		v.at, v.by = readLink(r), readRemoval(r)
	}
	if also {
		v.alsoBy = compact.ReadList(r, causal.ReadDot)
	}
	if r.More() {
		v.Meta = readMeta(r)
	}
	return v
}

// Draft is a change that has not been given a header yet.
type Draft struct {
	// Meta is zero for a strike.
	Meta
	// Replaces lists the versions that the writer saw and means to replace.
	Replaces []causal.Ref
	// Needs lists what it builds on and leaves standing, apart from its directory.
	Needs []causal.Dot
	// Repeats is set by a repair.
	Repeats *causal.Repeat
	// CopyOf is the version whose bytes it gives a new file. It takes effect wherever that has.
	CopyOf causal.Dot
	// CutFrom is another file's version with which it shares many chunks. Later changes to that file follow it.
	CutFrom causal.Ref
	// Intent and Undoes are as in the header. A program's change takes that program's Op.
	Intent causal.Intent
	Undoes *causal.Undoing
	// Cuts must be published with it, in a version of their own: see CutsAfter.
	Cuts []Cut
	// gists are those of the carriers that it replaces.
	gists []gist
	// Key is the content key that new chunks were written under. If it is
	// zero, the version gets a fresh one.
	Key content.Key
	// GivesUp makes a strike a waiver: see Waivers.
	GivesUp bool
	// Firm says that it repeats a firm version, and so takes effect even without its content.
	Firm bool
	// Follows lists the changes to a unit that must take effect before it, whoever has made them.
	Follows []causal.Dot
	// Added is set by Stamp on a draft that it was not given.
	Added bool
	// Folds says that the upgrade writes it to fold a database's log, as any device with the same files would.
	Folds bool
	// stamped is set on the drafts that make a whole unit, which Stamp leaves alone.
	stamped bool
	// oldMeaning is from its Write.
	oldMeaning unit.Meaning
	// Unordered is set on a change that has no place in the order of changes.
	Unordered bool
	// Fleeting is set on a version that is about to be replaced. It waits a moment, so that its content need not leave.
	Fleeting bool
	// New is for the replica, which sets it on a user's new file, link or directory.
	New bool
	// copiesUnit is set on a new directory that is a unit, whatever its name and markers.
	copiesUnit bool
}

// IsStrike reports whether d does nothing but replace.
func (d *Draft) IsStrike() bool { return d.Kind == Stub }
