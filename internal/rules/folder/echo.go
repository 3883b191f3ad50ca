package folder

import (
	"slices"

	"lockbox/internal/base/compact"
	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/circle"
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
		intent causal.Intent
	}
	index := map[deed]int{}
	var deeds []Draft
	add := func(by deed, repeats *causal.Repeat, refs ...causal.Ref) {
		i, ok := index[by]
		if !ok {
			i, index[by], deeds = len(deeds), len(deeds), append(deeds, Draft{Repeats: repeats, Intent: by.intent})
		}
		deeds[i].Replaces = append(deeds[i].Replaces, refs...)
	}
	for _, v := range versions {
		own := v.Repeated()
		if v.GivesUp {
			drafts = append(drafts, Draft{Replaces: slices.Clone(v.Replaces), Repeats: own, GivesUp: true})
			continue
		} else if add(deed{v.Author, own.Time, v.Order, v.Intent}, own, v.Replaces...); v.Strike || len(v.by.Authors) == 0 {
			add(deed{v.Author, own.Time, v.Order, v.Intent}, own, v.Ref())
			continue
		}
		authors := slices.Clone(v.by.Authors)
		slices.Reverse(authors)
		add(deed{v.by.Authors[0], v.by.Time, v.by.order, v.by.intent}, causal.NewRepeat(authors, v.by.Time), v.Ref())
	}
	for _, d := range deeds {
		slices.SortStableFunc(d.Replaces, func(a, b causal.Ref) int { return a.Compare(b.Dot) })
		for _, strike := range Strikes(slices.Compact(d.Replaces)) {
			strike.Repeats, strike.Intent = d.Repeats, d.Intent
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

// Echoes returns the dot of the version that m says again, or zero.
func (m *Meta) Echoes() causal.Dot {
	if m.isEcho() {
		return m.Extra.Origin.Echoes.Dot
	}
	return causal.Dot{}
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

func endedKey(original causal.Ref) string { return string(endedRows) + echoPrefix(original)[1:] }

// enders returns what has replaced an echo's original, the latest by each device. Those
// devices answer for the echo's end, and not the one whose chore it was.
func (t *lineage) enders(v *Version) []Removal {
	if !v.isEcho() {
		return nil
	}
	return t.endersOf(v.original())
}

func (t *lineage) endersOf(original causal.Ref) []Removal {
	return compact.ReadList(compact.NewReader(t.rows.Get(endedKey(original))), readRemoval)
}

func (t *lineage) outlived(v *Version) bool { return t.enders(v) != nil }

// forgetEcho is called when an echo becomes a stub.
func (t *records) forgetEcho(v *Version) {
	if t.rows.Delete(echoPrefix(v.original()) + dotKey(v.Dot)); !t.hasRows(echoPrefix(v.original())) {
		t.rows.Delete(endedKey(v.original()))
	}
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
	if t.outlived(v) {
		t.chores.Add(v.Dot)
	}
	if t.rows.Put(echoPrefix(original)+dotKey(v.Dot), nothing); by.Dot != (causal.Dot{}) && !by.echo {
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
	if !by.isEcho() || by.original() != ref {
		t.endEchoes(ref, by.removal(ref, nil))
	}
}

func (t *Tree) endEchoes(original causal.Ref, by Removal) {
	if !t.hasRows(echoPrefix(original)) {
		return
	}
	enders := t.endersOf(original)
	if enders == nil {
		for k := range t.rows.Scan(echoPrefix(original), "") {
			t.chores.Add(lastDot(k))
		}
	}
	i := slices.IndexFunc(enders, func(e Removal) bool {
		return len(e.Authors) > 0 && len(by.Authors) > 0 && e.Authors[0] == by.Authors[0]
	})
	if i < 0 {
		enders = append(enders, by)
	} else if enders[i].Time <= by.Time {
		enders[i] = by
	}
	t.rows.Put(endedKey(original), compact.AppendList(nil, enders, appendRemoval))
}
