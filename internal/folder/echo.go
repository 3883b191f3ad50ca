package folder

import (
	"slices"

	"lockbox/internal/causal"
	"lockbox/internal/compact"
)

// An echo says again a version that cannot be passed on as it is. Whoever writes it
// may not have heard that the original has been edited or deleted. So a device that
// sees anything but an echo replace the original, or one of its echoes, strikes the
// rest as a chore.

// Echo is Restate for a version that is to last no longer than v would have.
func (v *Version) Echo() Draft {
	d := v.Restate()
	if v.Kind != Cuts && v.carried() == nil {
		d.Extra.Origin.Echoes = v.original()
	}
	return d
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

// ended is the value of the row of an echo that has outlived its original.
var ended = []byte{1}

func (t *lineage) outlived(v *Version) bool {
	return v.isEcho() && string(t.rows.Get(echoPrefix(v.original())+dotKey(v.Dot))) == string(ended)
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
	over := by.Dot != causal.Dot{} && !by.echo
	for _, state := range t.rows.Scan(echoPrefix(original), "") {
		over = over || string(state) == string(ended)
	}
	if t.rows.Put(echoPrefix(original)+dotKey(v.Dot), nothing); over {
		t.endEchoes(original)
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
		t.endEchoes(ref)
	}
}

func (t *Tree) endEchoes(original causal.Ref) {
	for k := range t.rows.Scan(echoPrefix(original), "") {
		t.rows.Put(k, ended)
		t.chores.Add(lastDot(k))
	}
}
