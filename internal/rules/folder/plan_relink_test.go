package folder

import (
	"errors"
	"fmt"
	"slices"
	"syscall"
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

// restoreWithLinks restores a directory, and then gives back its dropped names, as the command does.
func (d *device) restoreWithLinks(path string) {
	d.Helper()
	names := must.Get(d.At(DirID{}).DroppedNames(path))
	if err := d.try(func(p *Plan) error { return p.Restore(path, "") }); err != nil && !errors.Is(err, ErrNoEarlier) {
		d.Fatal(err)
	}
	for _, name := range names {
		if err := d.try(func(p *Plan) error { return p.GiveBack(name) }); err != nil && !errors.Is(err, syscall.EEXIST) {
			d.Fatal(err)
		}
	}
}

func TestRestorePutsNoOlderFileAtALinkedName(t *testing.T) {
	for _, remove := range []func(*device){
		func(a *device) { a.removeOneByOne("d", false) },
		func(a *device) { a.removeOneByOne("d", true) },
		func(a *device) { a.remove("d") },
	} {
		a, _ := pair(t, "d/a", "d/z")
		a.put("d/m", "new")
		a.remove("d/a")
		a.remove("d/z")
		a.link("d/m", "d/a")
		a.link("d/m", "d/z")
		a.wait(time.Hour)
		remove(a)
		a.restoreWithLinks("d")
		a.want("d/", "d/a=new", "d/m=new", "d/z=new")
	}
}

func TestRestoreKeepsAFileThatSharedItsNameWithALink(t *testing.T) {
	for _, backward := range []bool{false, true} {
		a, b := pair(t, "d/m")
		a.link("d/m", "d/a")
		b.put("d/a", "B")
		meet(a, b)
		a.wait(time.Hour)
		a.removeOneByOne("d", backward)
		a.restoreWithLinks("d")
		if got := textOf(&a.stat("d/a").Meta); got != "B" && !slices.ContainsFunc(a.ConflictCopies(), func(e Entry) bool { return textOf(&e.Meta) == "B" }) {
			t.Errorf("restored %q", a.listing())
		}
	}
}

func linkedConflict(t *testing.T, first, second string) (a, b *device) {
	a, b = pair(t, first)
	a.link(first, second)
	meet(a, b)
	a.put(first, "A")
	b.put(first, "B")
	meet(a, b)
	a.wait(time.Hour)
	return a, b
}

func TestRestoreGivesEachNameItsConflictCopy(t *testing.T) {
	for _, ext := range []string{"", ".txt"} { // A copy is listed after its file, or before.
		for _, backward := range []bool{false, true} {
			t.Run(fmt.Sprint(ext, backward), func(t *testing.T) {
				a, b := linkedConflict(t, "d/f"+ext, "d/g"+ext)
				before := summary(walk(t, a.Tree, ""), shortPath)
				a.removeOneByOne("d", backward)
				a.restoreWithLinks("d")
				meet(a, b)
				a.want(before...)
			})
		}
	}
}

func TestRestoreGivesNoCopyToANameThatHadNone(t *testing.T) {
	a, _ := linkedConflict(t, "d/f", "d/g")
	a.link("d/f", "d/h")
	before := summary(walk(t, a.Tree, ""), shortPath)
	a.wait(time.Hour)
	a.remove("d/h")
	a.restoreWithLinks("d")
	a.want(before...)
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
