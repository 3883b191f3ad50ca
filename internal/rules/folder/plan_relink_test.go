package folder

import (
	"slices"
	"testing"
	"time"

	"lockbox/internal/base/must"
)

func TestDroppedNames(t *testing.T) {
	a, _ := pair(t, "d/tmp", "d/slow", "d/three", "d/moved")
	a.link("d/tmp", "d/object")
	a.remove("d/tmp")
	a.link("d/slow", "d/slow2")
	a.wait(time.Minute)
	a.remove("d/slow")
	a.link("d/three", "d/three2")
	a.link("d/three", "d/three3")
	a.remove("d/three3")
	a.remove("d/three")
	a.link("d/moved", "d/moved2")
	a.move("d/moved", "elsewhere")
	for path, want := range map[string][]string{
		"d": {"d/three", "d/three3", "d/slow"}, "d/tmp": {"d/tmp"}, "d/three3": {"d/three3"}, "d/moved": nil, "d/object": nil,
	} {
		var got []string
		for _, name := range must.Get(a.At(DirID{}).DroppedNames(path)) {
			got = append(got, name.Path)
		}
		if !slices.Equal(got, want) {
			t.Errorf("at %s: %q, want %q", path, got, want)
		}
	}
}

func (d *device) wantGone(path string, want ...string) {
	d.Helper()
	var gone []Entry
	must.Get(0, d.At(DirID{}).EachGone(path, func(e Entry) { gone = append(gone, e) }))
	if got := summary(gone, shortPath); !slices.Equal(got, want) {
		d.Errorf("%q are gone from %q, want %q", got, path, want)
	}
}

func TestHistoryOfADeletedLink(t *testing.T) {
	a, b := pair(t, "f", "d/tmp")
	a.link("d/tmp", "d/object")
	a.remove("d/tmp")
	a.link("f", "d/g")
	a.link("f", "d/h")
	a.wait(time.Minute)
	a.put("f", "new")
	for v := range a.Each(slices.Clone(a.Past)) {
		a.Expire(v)
	}
	a.remove("d/g")
	a.put("f", "later")
	meet(a, b)
	a.wantHistory("d/g", "deleted", "new")
	b.wantHistory("d/g", "deleted", "new", "old", "old", "old")
	b.wantGone("d", "d/g=new")

	a.remove("f")
	a.wantGone("", "f=later")
	a.link("d/h", "d/i")
	a.remove("d")
	a.wantGone("d", "d/g=new", "d/h=later", "d/i=later", "d/object=old")
	a.restore("d/i", "")
	a.want("d/", "d/i=later")

	for v := range a.Each(slices.Clone(a.Past)) {
		a.Expire(v)
	}
	if a.hasRows(string(droppedRows)) || a.hasRows(string(dropperRows)) {
		t.Error("rows outlast their versions")
	}
}

func TestPastUnderADirectoryHasWhatWasNamedElsewhere(t *testing.T) {
	a, _ := pair(t, "linked", "moved", "deleted", "unlinked", "other", "d/left")
	a.move("d/left", "left")
	for _, name := range []string{"linked", "moved", "deleted", "other", "left"} {
		a.put(name, name+"1")
		a.put(name, name+"2")
	}
	a.link("linked", "d/linked")
	a.move("moved", "d/moved")
	a.move("deleted", "d/deleted")
	a.remove("d/deleted")
	a.link("unlinked", "d/unlinked")
	a.put("unlinked", "unlinked1")
	a.remove("d/unlinked")
	a.put("unlinked", "unlinked2")
	a.put("unlinked", "unlinked3")
	var got []string
	for v := range a.Each(must.Get(a.At(DirID{}).PastUnder("d"))) {
		if text := textOf(&v.Meta); text != "old" && v.Role == Edit {
			got = append(got, text)
		}
	}
	if want := []string{"linked1", "moved1", "deleted1", "deleted2", "unlinked1"}; !slices.Equal(got, want) {
		t.Errorf("%q, want %q", got, want)
	}
}

func TestUndoOfARenameLeavesARestoreOfItsBytes(t *testing.T) {
	a, thief := pair(t, "f")
	since := thief.clock + 1
	thief.move("f", "g")
	meet(a, thief)
	renamed := a.stat("g").ID.String()
	a.put("g", "new")
	a.move("g", "h")
	a.restore("g", renamed)
	a.undo(thief, since)
	a.want("g=old", "h=new")
}
