package folder

import (
	"encoding/binary"
	"slices"

	"lockbox/internal/base/compact"
	"lockbox/internal/rules/causal"
)

// The first byte of a row's key says what the rest of it, and the value, are.
const (
	versionRows   = 'v' // dot: the Version
	expectedRows  = 'x' // dot, check: the Removal of a version that has yet to arrive
	fileRows      = 'f' // file id: its shown versions
	nameRows      = 'n' // directory id, name: the shown versions of the files there
	contestedRows = 'k' // directory id, name: nothing, if the name has conflict copies, and seldom otherwise
	dirRows       = 'd' // directory id: see dir.encode
	unitRows      = 'S' // directory id: see unitDir.encode
	historyRows   = 'h' // directory id, name, 0, dot: the Keepsake of a past version
	pastRows      = 'p' // file id, dot: nothing
	pastDirRows   = 'q' // directory id, dot: nothing
	tweakRows     = 't' // file id, dot: nothing, for a past move or touch
	inodeRows     = 'l' // device id, inode: the ids of the files whose edits name it
	unsplitRow    = 'L' // nothing: a zero, and the ids of the files that are to be split
	givenRows     = 'G' // dot: nothing, for a carrier that has givers
	cutRows       = 'c' // line: its cutMarks
	carrierRows   = 'o' // line, number, dot: nothing
	echoRows      = 'e' // the original's dot and check, dot: nothing
	returnRows    = 'r' // device id: the latest time of its versions that have been brought back
	broughtRows   = 'R' // file id: the carriers by which its versions have been brought back
	endedRows     = 'E' // the original's dot and check: what has replaced it, while it has echoes
	heirRows      = 'H' // file id: the dot of a version that has absorbed it
	droppedRows   = 'D' // directory id: the lifetimes of the deleted entries that have left history
	undoRows      = 'z' // device id, that of an undo's author: its pastUndo
)

var nothing = []byte{0}

func key(kind byte, id []byte, rest ...string) string {
	b := append(append(make([]byte, 0, 96), kind), id...)
	for _, s := range rest {
		b = append(b, s...)
	}
	return string(b)
}

const dotKeySize = len(causal.ChainID{}) + 2

func dotKey(d causal.Dot) string {
	return string(binary.BigEndian.AppendUint16(append(make([]byte, 0, dotKeySize), d.Chain[:]...), uint16(d.Seq)))
}

// lastDot reads the dot that ends a key.
func lastDot(k string) (d causal.Dot) {
	k = k[len(k)-dotKeySize:]
	copy(d.Chain[:], k)
	d.Seq = uint32(k[dotKeySize-2])<<8 | uint32(k[dotKeySize-1])
	return d
}

func versionKey(d causal.Dot) string { return key(versionRows, nil, dotKey(d)) }

func expectedKey(r causal.Ref) string {
	return key(expectedRows, nil, dotKey(r.Dot), string(r.Check[:]))
}

func historyKey(v *Version) string {
	return key(historyRows, v.at.Parent[:], v.at.Name, "\x00", dotKey(v.Dot))
}

func (o object) pastPrefix() string {
	if o.dir {
		return key(pastDirRows, o.id[:])
	}
	return key(pastRows, o.id[:])
}

func tweakKey(v *Version) string { return key(tweakRows, v.File[:], dotKey(v.Dot)) }

func pastKey(v *Version) string { return v.object().pastPrefix() + dotKey(v.Dot) }

// A claim is a shown version in a row of names or of a file.
type claim struct {
	dot  causal.Dot
	hold bool  // its file has no bytes to show
	rank int16 // zero for a hold that keeps nothing empty
}

func (t *records) claims(k string) (claims []claim) {
	for r := compact.NewReader(t.rows.Get(k)); r.More(); {
		c := claim{dot: causal.ReadDot(r)}
		r.Flags(&c.hold)
		c.rank = int16(r.Varint())
		claims = append(claims, c)
	}
	return claims
}

func (t *records) putClaims(k string, claims []claim) {
	var b []byte
	for _, c := range claims {
		b = binary.AppendVarint(compact.AppendFlags(causal.AppendDot(b, c.dot), c.hold), int64(c.rank))
	}
	t.rows.Put(k, b)
}

func claimsOf(h heads) (claims []claim) {
	bodies := h.bodies()
	filed := slices.ContainsFunc(bodies, func(v *Version) bool { return v.Kind.hasBody() })
	for _, v := range h {
		c := claim{dot: v.Dot, hold: !filed}
		if filed && (v.Rank == asideRank || v.extra().Old.Ranks != nil) {
			c.rank = asideRank
		} else if bodies != nil && v.Role == bodies[0].Role {
			c.rank = v.Rank
		}
		claims = append(claims, c)
	}
	return claims
}

func (t *records) claimed(claims []claim) (versions []*Version) {
	for _, c := range claims {
		if v := t.Get(c.dot); v != nil {
			versions = append(versions, v)
		}
	}
	return versions
}

func (t *Tree) sets() []*causal.Set {
	return []*causal.Set{&t.Waiting, &t.Shown, &t.Past, &t.Stubs, &t.Strikes, &t.Files, &t.chores, &t.unnamed, &t.Waivers}
}

// Save puts in the table what the Tree has kept back, and appends the rest of
// its state. The caller freezes the table before anything else changes.
func (t *Tree) Save(b []byte) []byte {
	t.clearBacklog()
	for _, d := range t.unsaved {
		if d.unsaved = false; t.dirs[d.id] == d {
			t.rows.Put(key(dirRows, d.id[:]), d.encode())
			if d.unit != nil {
				t.rows.Put(key(unitRows, d.id[:]), d.unit.encode(t.Kept))
			}
		}
	}
	t.saveUnsplit()
	pack(t.unsaved)
	t.unsaved = nil
	for _, s := range t.sets() {
		b = causal.AppendSet(b, *s)
	}
	b = compact.AppendFlags(b, t.orphans, !t.Settled())
	for _, n := range []uint64{t.order, uint64(t.tally.files), uint64(t.tally.copies)} {
		b = binary.AppendUvarint(b, n)
	}
	b = append(b, 0) // Earlier releases list the contested names here.
	return compact.AppendList(b, t.duplicates, func(b []byte, d Duplicate) []byte {
		return causal.AppendDot(causal.AppendDot(b, d.Keep), d.Drop)
	})
}

// Load fills a new Tree from its table, and from what Save appended.
func (t *Tree) Load(r *compact.Reader) {
	for _, s := range t.sets() {
		*s = causal.ReadSet(r)
	}
	t.Files = t.Files.Intersect(t.Shown) // An index of 0.3.0 may have more.
	var stale bool
	r.Flags(&t.orphans, &stale)
	t.tally.paused = true
	t.loadDirs()
	t.loadUnits()
	t.loadReturns()
	t.loadUnsplit()
	t.noteSplits()
	t.hasInodes = t.hasRows(string(inodeRows))
	t.order = r.Uvarint()
	t.tally = tally{counts: counts{int(r.Uvarint()), int(r.Uvarint())}}
	t.tally.stale = len(compact.ReadList(r, readLink)) > 0 || stale
	t.duplicates = compact.ReadList(r, func(r *compact.Reader) Duplicate { return Duplicate{causal.ReadDot(r), causal.ReadDot(r)} })
}

func (t *placing) loadDirs() {
	var all []*dir
	for k, value := range t.rows.Scan(string(dirRows), "") {
		d := t.root
		if id := DirID([]byte(k[1:])); id != d.id {
			d = t.newDir(id)
			t.dirs[id], all = d, append(all, d)
		}
		t.decodeDir(d, compact.NewReader(value))
	}
	for _, d := range all {
		t.place(d)
	}
	pack(all)
}

func (d *dir) encode() []byte {
	b := binary.AppendUvarint(nil, uint64(d.names))
	b = compact.AppendList(b, d.heads, func(b []byte, v *Version) []byte { return causal.AppendDot(b, v.Dot) })
	if d.ghost != nil {
		b = AppendMeta(b, d.ghost)
	}
	return b
}

func (t *placing) decodeDir(d *dir, r *compact.Reader) {
	d.names = int(r.Uvarint())
	var h heads
	for _, dot := range compact.ReadList(r, causal.ReadDot) {
		if v := t.Get(dot); v != nil {
			h = append(h, v)
		}
	}
	if d.setHeads(h); r.More() {
		d.ghost = new(readMeta(r))
	}
}
