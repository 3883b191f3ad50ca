package folder

import (
	"encoding/binary"
	"math"
	"slices"

	"lockbox/internal/causal"
	"lockbox/internal/circle"
	"lockbox/internal/compact"
)

// Origin says which earlier version a version repeats, as a restore does. Undo
// holds that version's author to account for it.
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
	// Went is when a carrier's origin was replaced, if it was, and By what did so.
	Went int64
	By   Removal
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
		b = appendRemoval(b, o.By)
	}
	return b
}

func readOrigin(r *compact.Reader) *Origin {
	o := &Origin{ID: VersionID(r.Fixed(len(VersionID{}))), Author: readDevice(r), Time: r.Varint(), Place: readCut(r), Went: r.Varint()}
	if o.Went != 0 {
		if o.By = readRemoval(r); len(o.By.Authors) > 2 {
			r.Fail()
		}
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

// asOrigin returns the Origin of a version that repeats v.
func (v *Version) asOrigin() *Origin {
	if o := v.extra().Origin; o != nil {
		return &Origin{ID: o.ID, Author: o.Author, Time: o.Time}
	}
	return &Origin{ID: v.ID, Author: v.Author, Time: v.Time}
}

// Restate returns a draft that says again what v does, and replaces it.
func (v *Version) Restate() Draft {
	d := Draft{Meta: v.Meta, Replaces: []causal.Ref{v.Ref()}}
	if v.Kind != Cuts && v.carried() == nil {
		d.SetOrigin(v.asOrigin())
	}
	return d
}

// CutDrafts returns the drafts that publish cuts.
func CutDrafts(cuts []Cut) (drafts []Draft) {
	for part := range slices.Chunk(cuts, maxCuts) {
		drafts = append(drafts, Draft{Meta: Meta{Kind: Cuts, Extra: &Extra{Cuts: part}}})
	}
	return drafts
}

func carrierPrefix(c Cut) string {
	return string(binary.BigEndian.AppendUint32(append([]byte{carrierRows}, c.Line[:]...), c.N))
}

// isCut reports whether what stands at a place has been replaced.
func (t *Tree) isCut(c Cut) bool {
	n, _ := binary.Uvarint(t.rows.Get(key(cutRows, c.Line[:])))
	return uint64(c.N) <= n
}

// Uncut returns those of some cuts that say something new.
func (t *Tree) Uncut(cuts []Cut) []Cut { return slices.DeleteFunc(cuts, t.isCut) }

// Knows reports whether a carrier of o would say nothing new.
func (t *Tree) Knows(o *Origin) bool {
	return len(t.carriers(o.Place)) > 0 || o.Went == 0 && t.isCut(o.Place)
}

// carriers returns the dots of the shown and past carriers of a place.
func (t *Tree) carriers(c Cut) (dots []causal.Dot) {
	for k := range t.rows.Scan(carrierPrefix(c), "") {
		dots = append(dots, lastDot(k))
	}
	return dots
}

// applyCuts records v's cuts, and returns the shown carriers that they replace.
// One whose successor is waiting stays until that takes effect.
func (t *Tree) applyCuts(v *Version) (victims []*Version) {
	for _, c := range v.extra().Cuts {
		if t.isCut(c) {
			continue
		}
		t.rows.Put(key(cutRows, c.Line[:]), binary.AppendUvarint(nil, uint64(c.N)))
		for k := range t.rows.Scan(key(carrierRows, c.Line[:]), "") {
			if d := lastDot(k); t.Shown.Has(d) {
				if x := t.Get(d); x != nil && x.carried().Place.N <= c.N && !x.Superseded {
					victims = append(victims, x)
				}
			}
		}
	}
	return victims
}
