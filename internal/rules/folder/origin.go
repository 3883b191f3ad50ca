package folder

import (
	"crypto/sha256"
	"encoding/binary"
	"math"
	"slices"

	"lockbox/internal/base/compact"
	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/circle"
)

// Origin says which earlier version a version repeats, as an undo's does. Undo
// holds that version's author to account for it, unless Author is zero: see debtor.
//
// A version whose Origin has a Place is a carrier: it brings in a version from
// before this log began, in format 1 or in another tenure. Users see a carrier
// under its origin's id, author and time. Several devices may each carry one
// version, at any time, so it cannot be replaced by name. It is replaced by a Cut.
type Origin struct {
	ID     VersionID
	Author circle.DeviceID
	Time   int64
	Place  Cut
	// Echoes is set on an echo, and names its original.
	Echoes causal.Ref
	// Went is when a carrier's origin was replaced, if it was, and By what did so.
	Went int64
	By   Removal
	// Grave is the id under which users see that, if it was a deletion.
	Grave VersionID
	// Stand, if set, is the place in a conflict that the version takes over.
	Stand *Stand
}

// Cut is a place on a line of versions, each of which replaces those before it.
// As part of a version of kind Cuts, it says that all up to it are replaced.
type Cut struct {
	Line [16]byte
	N    uint32 // from 1
}

func appendCut(b []byte, c Cut) []byte {
	return binary.AppendUvarint(append(b, c.Line[:]...), uint64(c.N))
}

func readCut(r *compact.Reader) Cut {
	return Cut{[16]byte(r.Fixed(16)), uint32(r.UpTo(math.MaxUint32))}
}

func appendOrigin(b []byte, o *Origin) []byte {
	b = appendCut(binary.AppendVarint(append(append(b, o.ID[:]...), o.Author[:]...), o.Time), o.Place)
	if b = binary.AppendVarint(b, o.Went); o.Went != 0 {
		if b = appendRemoval(b, o.By); o.By.Deleted {
			b = append(b, o.Grave[:]...)
		}
	}
	if b = compact.AppendFlags(b, o.Echoes != causal.Ref{}, o.Stand != nil); o.Echoes != (causal.Ref{}) {
		b = append(causal.AppendDot(b, o.Echoes.Dot), o.Echoes.Check[:]...)
	}
	if o.Stand != nil {
		b = appendStand(b, o.Stand)
	}
	return b
}

func readOrigin(r *compact.Reader) *Origin {
	o := &Origin{ID: VersionID(r.Fixed(len(VersionID{}))), Author: readDevice(r), Time: r.Varint(), Place: readCut(r), Went: r.Varint()}
	if o.Went != 0 {
		if o.By = readRemoval(r); len(o.By.Authors) > causal.MaxRepeaters {
			r.Fail()
		} else if o.By.Deleted {
			o.Grave = VersionID(r.Fixed(len(o.Grave)))
		}
	}
	var echo, stands bool
	if r.Flags(&echo, &stands); echo {
		if o.Echoes = (causal.Ref{Dot: causal.ReadDot(r), Check: [8]byte(r.Fixed(8))}); o.Echoes.Seq == 0 {
			r.Fail()
		}
	}
	if stands {
		o.Stand = readStand(r)
	}
	return o
}

// SetOrigin gives m an Origin, or with nil none.
func (m *Meta) SetOrigin(o *Origin) { m.editExtra(func(x *Extra) { x.Origin = o }) }

// carried returns the Origin of a carrier, and nil for any other version.
func (m *Meta) carried() *Origin {
	if o := m.extra().Origin; o != nil && o.Place.N > 0 {
		return o
	}
	return nil
}

// Byline returns the id, author and time that users see.
func (v *Version) Byline() (VersionID, circle.DeviceID, int64) {
	if o := v.carried(); o != nil {
		return o.ID, o.Author, o.Time
	}
	return v.ID, v.Author, v.Time
}

// adopt has the writer of m answer for it, as a user who restores a file does.
func (m *Meta) adopt() {
	if o := m.extra().Origin; o != nil {
		m.SetOrigin(&Origin{ID: o.ID, Stand: o.Stand})
	}
}

// debtor returns m's Origin if that one's author answers for m. A restore has no such Origin,
// though release 0.2.0 gives a restored file one that has neither a Stand nor a Place.
func (m *Meta) debtor() *Origin {
	o := m.extra().Origin
	if o == nil || o.Author == (circle.DeviceID{}) || m.Role == Edit && m.Kind.hasBody() && o.Stand == nil && o.Place.N == 0 {
		return nil
	}
	return o
}

// asOrigin returns the Origin of a version that repeats v.
func (v *Version) asOrigin() *Origin {
	if o := v.debtor(); o != nil {
		return &Origin{ID: o.ID, Author: o.Author, Time: o.Time}
	}
	_, id := v.standsAt()
	return &Origin{ID: id, Author: v.Author, Time: v.Time}
}

// inPlace is asOrigin for a version that also takes v's place in any conflict.
func (v *Version) inPlace() *Origin {
	o := v.asOrigin()
	o.Stand = new(v.stand())
	return o
}

// Restate returns a draft that says again what v does, and replaces it.
func (v *Version) Restate() Draft {
	d := Draft{Meta: v.Meta, Replaces: []causal.Ref{v.Ref()}}
	if v.Kind != Cuts && v.carried() == nil {
		d.SetOrigin(v.inPlace())
	}
	return d
}

// recalled reports whether m carries a version that had been replaced already.
func (m *Meta) recalled() bool { return m.carried() != nil && m.carried().Went != 0 }

// A gist is a hash of what a carrier says. When its device saw the origin replaced, and what
// else it knew of the origin, are no part of that.
type gist [16]byte

func (m *Meta) gist() gist {
	said, o := *m, *m.carried()
	o.Went = min(max(o.Went, -o.Went), 1)
	said.SetOrigin(&o)
	said.SetField(originalTag, "")
	said.SetField(forebearsTag, "")
	said.SetField(giversTag, "")
	sum := sha256.Sum256(AppendMeta(nil, &said))
	return gist(sum[:])
}

// twins reports whether two versions are carriers that say the same.
func twins(a, b *Meta) bool {
	return a.carried() != nil && b.carried() != nil && a.object() == b.object() && a.gist() == b.gist()
}

func carrierPrefix(c Cut) string {
	return string(binary.BigEndian.AppendUint32(append([]byte{carrierRows}, c.Line[:]...), c.N))
}

func carrierKey(v *Version) string { return carrierPrefix(v.carried().Place) + dotKey(v.Dot) }

// maxCarriers is more than honest devices write of one place.
const maxCarriers = 64

// carriers returns the shown and past carriers of a place, or some of a thief's flood.
func (t *lineage) carriers(c Cut) []*Version { return t.firstUnder(carrierPrefix(c), maxCarriers) }

// heirsOf returns, of a carrier, the same version as it lies in the past of other files.
func (t *lineage) heirsOf(v *Version) []*Version {
	o := v.carried()
	if o == nil || v.recalled() || !v.Kind.hasBody() {
		return nil
	}
	return slices.DeleteFunc(t.carriers(o.Place), func(c *Version) bool {
		return !c.recalled() || c.carried().ID != o.ID || c.File == v.File || c.body() != v.body()
	})
}

// Knows reports whether a carrier of o would say nothing new.
func (t *lineage) Knows(o *Origin) bool {
	return o.Went == 0 && t.isCut(o.Place) || slices.ContainsFunc(t.carriers(o.Place), func(v *Version) bool { return v.carried().ID == o.ID })
}

// HasHad reports whether the version at a place has been carried or cut.
func (t *lineage) HasHad(c Cut) bool { return t.isCut(c) || len(t.carriers(c)) > 0 }

// Repeats reports whether m is a carrier that has been cut, or has a twin here.
func (t *lineage) Repeats(m *Meta) bool {
	o := m.carried()
	return o != nil && (o.Went == 0 && t.isCut(o.Place) || slices.ContainsFunc(t.carriers(o.Place), func(v *Version) bool { return twins(&v.Meta, m) }))
}

// leaveToTwin reports whether a carrier that is being replaced needs no place in
// history, since another that is shown or past says the same.
func (t *lineage) leaveToTwin(v *Version) bool {
	leaveTo := func(twin *Version) bool {
		if twin.Dot == v.Dot || !twins(&twin.Meta, &v.Meta) {
			return false
		} else if !twin.vouched && (v.vouched || twin.Author != v.Author && !twin.Repeats.Names(v.Author) && !v.Repeats.Names(twin.Author)) {
			twin.vouched = true
			t.Update(twin)
		}
		return true
	}
	// A file's heads are the quicker to find.
	return !t.isCrowded(key(fileRows, v.File[:])) && slices.ContainsFunc(t.headsOf(v.File), leaveTo) ||
		slices.ContainsFunc(t.carriers(v.carried().Place), leaveTo)
}

// succeeded reports whether something stands in the place of a carrier that has
// gone from a name. A cut does not say whether it stands for an edit or a deletion.
func (t *placing) succeeded(v *Version, at Link) bool {
	if v.Kind == Dir {
		return t.dir(v.Dir).exists()
	}
	return slices.ContainsFunc(t.claims(key(nameRows, at.Parent[:], at.Name)), func(c claim) bool { return !c.hold && t.Shown.Has(c.dot) })
}

// isPutBack reports whether v only puts an earlier version back in its place.
func (v *Version) isPutBack() bool { return v.extra().Origin != nil && v.Extra.Origin.Stand != nil }

// Incidental reports whether m only goes along with a change to a file: it is an echo, or a
// move or touch that is put back with its edit.
func (m *Meta) Incidental() bool { return m.isEcho() || m.Role != Edit && m.extra().Origin != nil }
