package folder

import (
	"slices"

	"lockbox/internal/causal"
	"lockbox/internal/circle"
	"lockbox/internal/compact"
)

// An echo says again a version that cannot be passed on as it is. Whoever writes it
// may not have heard that the original has been edited or deleted. So a device that
// sees anything but an echo replace the original, or one of its echoes, strikes the
// rest as a chore.

// Echo is Restate for a version that is to last no longer than v would have.
func (v *Version) Echo() Draft {
	d := v.Restate()
	if d.Repeats = v.Repeated(); v.Kind != Cuts && v.carried() == nil {
		d.Extra.Origin.Echoes = v.original()
	}
	return d
}

// StrikeAgain returns the strikes that do again what some versions did, and what was
// done to them. None of them is shown. Each strike names who answers for it, since a
// device that never gets the versions may have to undo them.
func StrikeAgain(versions []*Version) (drafts []Draft) {
	type deed struct {
		author circle.DeviceID
		time   int64
		order  uint64
	}
	index := map[deed]int{}
	var deeds []Draft
	add := func(by deed, repeats *causal.Repeat, refs ...causal.Ref) {
		i, ok := index[by]
		if !ok {
			i, index[by], deeds = len(deeds), len(deeds), append(deeds, Draft{Repeats: repeats})
		}
		deeds[i].Replaces = append(deeds[i].Replaces, refs...)
	}
	for _, v := range versions {
		own := v.Repeated()
		if v.GivesUp {
			drafts = append(drafts, Draft{Replaces: slices.Clone(v.Replaces), Repeats: own, GivesUp: true})
			continue
		} else if add(deed{v.Author, own.Time, v.Order}, own, v.Replaces...); v.Strike || len(v.by.Authors) == 0 {
			add(deed{v.Author, own.Time, v.Order}, own, v.Ref())
			continue
		}
		authors := slices.Clone(v.by.Authors)
		slices.Reverse(authors)
		add(deed{v.by.Authors[0], v.by.Time, v.by.order}, causal.NewRepeat(authors, v.by.Time), v.Ref())
	}
	for _, d := range deeds {
		slices.SortStableFunc(d.Replaces, func(a, b causal.Ref) int { return a.Compare(b.Dot) })
		for _, strike := range Strikes(slices.Compact(d.Replaces)) {
			strike.Repeats = d.Repeats
			drafts = append(drafts, strike)
		}
	}
	return drafts
}

// Echoed reports whether only an echo has replaced v. To strike v would end that.
func (v *Version) Echoed() bool { return v.by.echo }

// EchoedByAuthor is Echoed for an echo that v's own author wrote.
func (v *Version) EchoedByAuthor() bool {
	return v.by.echo && slices.Index(v.by.Authors, v.Author) == 0
}

func (m *Meta) isEcho() bool {
	o := m.extra().Origin
	return o != nil && o.Echoes != causal.Ref{}
}

// original returns what v echoes, or v itself.
func (v *Version) original() causal.Ref {
	if v.isEcho() {
		return v.Extra.Origin.Echoes
	}
	return v.Ref()
}

func echoPrefix(original causal.Ref) string {
	return key(echoRows, nil, dotKey(original.Dot), string(original.Check[:]))
}

// ended starts the row of an echo that has outlived its original. What replaced the
// original follows, the latest by each device. Those devices answer for the echo's
// end, and not the one whose chore it was.
const ended = 1

func readEnders(row []byte) (enders []Removal, over bool) {
	r := compact.NewReader(row)
	for over = r.Byte() == ended; r.More(); {
		enders = append(enders, readRemoval(r))
	}
	return enders, over
}

// enders returns what has ended an echo, and whether anything has.
func (t *lineage) enders(v *Version) ([]Removal, bool) {
	if !v.isEcho() {
		return nil, false
	}
	return readEnders(t.rows.Get(echoPrefix(v.original()) + dotKey(v.Dot)))
}

func (t *lineage) outlived(v *Version) bool {
	_, over := t.enders(v)
	return over
}

// noteEcho is called with an echo, before it replaces anything.
func (t *Tree) noteEcho(v *Version) {
	original := v.original()
	var by Removal
	if old := t.Named(original); old != nil {
		by = old.by
	} else if b := t.rows.Get(expectedKey(original)); b != nil {
		by = readRemoval(compact.NewReader(b))
	}
	row := nothing
	for _, sibling := range t.rows.Scan(echoPrefix(original), "") {
		if sibling[0] == ended {
			row = sibling
			t.chores.Add(v.Dot)
		}
	}
	if t.rows.Put(echoPrefix(original)+dotKey(v.Dot), row); by.Dot != (causal.Dot{}) && !by.echo && !t.GivesUp(by.Dot) {
		t.endEchoes(original, by)
	}
}

// noteReplaced is called when by replaces what ref names. That is old, if it is here.
func (t *Tree) noteReplaced(ref causal.Ref, old, by *Version) {
	if old != nil && old.isEcho() {
		ref = old.original()
	} else if old != nil && !old.by.echo {
		return
	}
	if !by.GivesUp && (!by.isEcho() || by.original() != ref) {
		t.endEchoes(ref, by.removal(ref, nil))
	}
}

func (t *Tree) endEchoes(original causal.Ref, by Removal) {
	for k, row := range t.rows.Scan(echoPrefix(original), "") {
		enders, _ := readEnders(row)
		latest := by
		row = []byte{ended}
		for _, e := range enders {
			if len(e.Authors) == 0 || len(by.Authors) == 0 || e.Authors[0] != by.Authors[0] {
				row = appendRemoval(row, e)
			} else if e.Time > by.Time {
				latest = e
			}
		}
		t.rows.Put(k, appendRemoval(row, latest))
		t.chores.Add(lastDot(k))
	}
}
