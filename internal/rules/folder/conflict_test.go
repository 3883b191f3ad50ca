package folder

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"
	"unicode/utf8"
)

// conflicted returns two devices on which B's f has the name, and A's is a copy.
func conflicted(t *testing.T) (a, b *device) {
	a, b = pair(t, "f")
	a.put("f", "a")
	b.wait(time.Second)
	b.put("f", "b")
	meet(a, b)
	a.want("f=b", "f~A=a")
	return a, b
}

func TestManySavesApartMakeOneCopy(t *testing.T) {
	a, b := pair(t, "f")
	b.wait(time.Second)
	for i := range 500 {
		a.put("f", fmt.Sprint("a", i))
		b.put("f", fmt.Sprint("b", i))
	}
	meet(a, b)
	a.want("f=b499", "f~A=a499")

	a.remove(a.copyPath())
	b.put("f", "later") // not knowing of the deletion
	meet(a, b)
	a.want("f=later")
}

func TestMoveDoesNotOutliveBothSidesOfAConflict(t *testing.T) {
	for _, editedFirst := range []bool{true, false} {
		a, b := pair(t, "f")
		if editedFirst {
			a.put("f", "a")
		}
		if a.move("f", "g"); !editedFirst {
			c := newDevice(t, "C")
			c.pull(b)
			c.put("f", "a")
			a.pull(c)
		}
		b.wait(time.Second)
		b.put("f", "b")
		meet(a, b)
		a.remove(a.copyPath())
		b.remove("g")
		meet(a, b)
		a.want()
	}
}

func TestCopiesAreNamedAlikeInAnyOrder(t *testing.T) {
	writers := []*device{newDevice(t, "laptop"), newDevice(t, "desk"), newDevice(t, "nas")}
	for i, d := range writers {
		d.wait(time.Duration(i))
		d.put("report.txt", fmt.Sprint(i))
	}
	want := regexp.MustCompile(`^report \(conflict from desk \w{8}\)\.txt=1,report \(conflict from laptop \w{8}\)\.txt=0,report\.txt=2$`)
	var first []string
	for _, order := range [][]int{{0, 1, 2}, {0, 2, 1}, {1, 0, 2}, {1, 2, 0}, {2, 0, 1}, {2, 1, 0}} {
		d := newDevice(t, "reader")
		for _, i := range order {
			d.pull(writers[i])
		}
		if first == nil {
			first = d.listing()
		}
		if got := d.listing(); !slices.Equal(got, first) || !want.MatchString(strings.Join(got, ",")) {
			t.Errorf("order %v gives %q; the first gave %q", order, got, first)
		}
	}
}

func TestSameBytesAreOneFile(t *testing.T) {
	a, b := pair(t, "f", "g")
	for _, d := range []*device{a, b} {
		d.put("f", "same")
		d.put("g", "same")
	}
	opened := a.stat("f")
	meet(a, b)
	a.want("f=same", "g=same")
	a.putOver("f", "next", opened)
	a.remove("g")
	meet(a, b)
	b.want("f=next")
}

func TestEditOutlivesDeletion(t *testing.T) {
	for _, victim := range []string{"p/d/f", "p/d", "p"} {
		a, b := pair(t, "p/d/f")
		a.put("p/d/f", "edit")
		b.wait(time.Hour)
		b.remove(victim)
		meet(a, b)
		a.want("p/", "p/d/", "p/d/f=edit")

		a.remove("p/d/f") // the revived directory must not vanish under its user
		a.want("p/", "p/d/")
	}
}

func TestWriteReplacesWhatWasOpened(t *testing.T) {
	a, b := pair(t, "f")
	opened := a.stat("f")
	b.wait(time.Hour)
	b.put("f", "b")
	meet(a, b)
	a.skew = -int64(time.Hour)
	a.putOver("f", "a", opened)
	meet(a, b)
	b.want("f=a", "f~B=b")
}

func TestWriterThatSawNothingReplacesNothing(t *testing.T) {
	a, b := pair(t, "f")
	b.putOver("f", "b", &Entry{})
	meet(a, b)
	a.want("f=b", "f~A=old")
}

func TestStaleSaveByRename(t *testing.T) {
	a, b := pair(t, "f")
	read := a.stat("f")
	b.put("f", "b")
	meet(a, b)
	a.put("f.tmp", "a")
	a.do(func(p *Plan) error { return p.Rename("f.tmp", "f", RenameOptions{Base: read}) })
	meet(a, b)
	b.want("f=a", "f~B=b")
}

func TestWrongClockMakesNoConflict(t *testing.T) {
	const years = int64(20 * 365 * day)
	for _, skew := range []int64{-years, years} {
		a, b := pair(t, "f")
		a.skew = skew
		for i, d := range []*device{a, b, a, b} {
			d.put("f", fmt.Sprint(i))
			meet(a, b)
			a.want(fmt.Sprint("f=", i))
		}
		a.wantHistory("f", "3", "2", "1", "0", "old")
	}
}

func TestDirectoryKeepsTheName(t *testing.T) {
	a, b := pair(t)
	a.put("x", "file")
	opened := a.stat("x")
	b.put("x/y", "child")
	meet(a, b)
	a.want("x/", "x/y=child", "x~A=file")

	a.putOver("x", "saved", opened)
	a.want("x/", "x/y=child", "x~A=saved")
	a.remove("x")
	a.want("x~A=saved")
}

func TestDirectoriesOfOneNameMerge(t *testing.T) {
	a, b := pair(t)
	a.put("d/e/a", "a")
	a.put("d/e/both", "a")
	b.wait(time.Second)
	b.put("d/e/b", "b")
	b.put("d/e/both", "b")
	meet(a, b)
	a.want("d/", "d/e/", "d/e/a=a", "d/e/b=b", "d/e/both=b", "d/e/both~A=a")
	a.move("d/e", "m")
	a.want("d/", "m/", "m/a=a", "m/b=b", "m/both=b", "m/both~A=a")
	a.remove("m")
	a.remove("d")
	meet(a, b)
	b.want()
}

func TestEditFollowsItsDirectory(t *testing.T) {
	a, b := pair(t, "p/f")
	p := b.stat("p").Dir
	a.move("p", "q")
	b.put("p/f", "edit")
	meet(a, b)
	a.want("q/", "q/f=edit")
	if e, err := b.At(p).Lookup("f"); err != nil || textOf(&e.Meta) != "edit" {
		t.Errorf("by id: %+v, %v", e, err)
	}
}

func TestCycleOfMoves(t *testing.T) {
	a, b := pair(t, "a/1", "b/2")
	a.move("a", "b/a")
	b.move("b", "a/b")
	meet(a, b)
	outer, inner := "a", "b"
	if _, err := a.Lookup("a"); err != nil {
		outer, inner = inner, outer
	}
	if files, _ := a.Count(); files != 2 || len(a.listing()) != 4 {
		t.Fatalf("the folder has %q", a.listing())
	}
	a.move(outer+"/"+inner, inner) // must not pull the outer one inside
	meet(a, b)
	b.want("a/", "a/1=old", "b/", "b/2=old")
}

func TestUsingAConflictNeverSwapsNames(t *testing.T) {
	var mode uint32 = 0o600
	for name, c := range map[string]struct {
		do   func(d *device, copyPath string)
		want []string // COPY is the copy's name, now a file's own
	}{
		"edit the original": {func(d *device, _ string) { d.put("f", "new") }, []string{"f=new", "f~A=a"}},
		"edit the copy":     {func(d *device, c string) { d.put(c, "new") }, []string{"f=b", "COPY=new"}},
		"chmod the original": {func(d *device, _ string) {
			d.do(func(p *Plan) error { return p.SetAttrs("f", Attrs{Mode: &mode}) })
		}, []string{"f=b", "f~A=a"}},
		"chmod the copy": {func(d *device, c string) {
			d.do(func(p *Plan) error { return p.SetAttrs(c, Attrs{Mode: &mode}) })
		}, []string{"f=b", "COPY=a"}},
		"delete the original":       {func(d *device, _ string) { d.remove("f") }, []string{"f~A=a"}},
		"delete the copy":           {func(d *device, c string) { d.remove(c) }, []string{"f=b"}},
		"delete both":               {func(d *device, c string) { d.remove("f"); d.remove(c) }, nil},
		"delete and write again":    {func(d *device, _ string) { d.remove("f"); d.put("f", "new") }, []string{"f=new", "f~A=a"}},
		"move the original":         {func(d *device, _ string) { d.move("f", "g") }, []string{"g=b", "f~A=a"}},
		"move the copy":             {func(d *device, c string) { d.move(c, "g") }, []string{"f=b", "g=a"}},
		"move the copy over it":     {func(d *device, c string) { d.move(c, "f") }, []string{"f=a"}},
		"delete, then move copy":    {func(d *device, c string) { d.remove("f"); d.move(c, "f") }, []string{"f=a"}},
		"move it over the copy":     {func(d *device, c string) { d.move("f", c) }, []string{"COPY=b"}},
		"write the copy's own text": {func(d *device, _ string) { d.put("f", "a") }, []string{"f=a"}},
	} {
		t.Run(name, func(t *testing.T) {
			a, b := conflicted(t)
			a.skew = -int64(time.Hour)
			copyPath := a.copyPath()
			c.do(a, copyPath)
			meet(a, b)
			for i := range c.want {
				c.want[i] = strings.Replace(c.want[i], "COPY", copyPath, 1)
			}
			b.want(c.want...)
			if b.ConflictCopies() != nil && b.copyPath() != copyPath {
				t.Errorf("the copy's name changed to %q", b.copyPath())
			}
		})
	}
}

func TestCopyYieldsToARealName(t *testing.T) {
	a, b := conflicted(t)
	name := a.copyPath()
	c := newDevice(t, "C")
	c.put(name, "real")
	meet(a, b, c)
	a.want("f=b", name+"=real", "f~A=a")
	a.remove(name)
	b.move(name, "g")
	for _, d := range []*device{a, b} {
		if d.copyPath() == name {
			t.Error("the copy took the place of the file that left")
		}
	}
}

func TestCopyOfALongName(t *testing.T) {
	for _, name := range []string{
		strings.Repeat("я", 125) + "a.txt",
		"a" + strings.Repeat("я", 127),
		"a." + strings.Repeat("b", 253),
		strings.Repeat("\x80", 255),
		"x (conflict from B 00000000) (y).t)t",
	} {
		a, b := newDevice(t, "../<ноут>\n(1)"), newDevice(t, "B")
		a.put(name, "a")
		b.wait(time.Second)
		b.put(name, "b")
		meet(a, b)
		got := a.copyPath()
		if checkName(got) != nil || utf8.ValidString(got) != utf8.ValidString(name) || strings.ContainsAny(got, "<\n") {
			t.Errorf("the copy of %q is %q", name, got)
		}
		a.remove(got)
		a.want(name + "=b")
	}
}

func TestPlanBeside(t *testing.T) {
	a, _ := pair(t, "d/f", "x")
	beside := func(path, text string) int {
		earlier, before := newDevice(t, "A"), len(a.log)
		earlier.rand = a.rand
		earlier.put(path, text)
		for _, s := range earlier.Strays() {
			a.do(func(p *Plan) error { return p.Beside(s, func(*Version) bool { return true }) })
		}
		return len(a.log) - before
	}
	if n := beside("d/f", "old"); n != 0 {
		t.Errorf("%d drafts for the same bytes", n)
	}
	beside("d/f", "back")
	beside("x/y", "back")
	a.want("d/", "d/f=old", "d/f~A=back", "x/", "x/y=back", "x~A=old")
}

func TestWatchersHearOfCopies(t *testing.T) {
	a, b := conflicted(t)
	copyPath := b.copyPath()
	heard := map[string]bool{}
	stop := b.OnChange(func(_ DirID, name string) { heard[name] = true })
	a.remove(copyPath)
	a.mkdir("d")
	b.pull(a)
	stop()
	b.put("unheard", "x")
	if !heard[copyPath] || !heard["d"] || heard["unheard"] {
		t.Errorf("heard of %v", heard)
	}
}

func TestCopyChangesCountsWhatChangesTheCopies(t *testing.T) {
	a, b := pair(t, "d/f")
	changes := func(want bool, what string, do func()) {
		t.Helper()
		before := a.CopyChanges()
		do()
		if changed := a.CopyChanges() != before; changed != want {
			t.Errorf("%s: the count has changed: %t", what, changed)
		}
	}
	a.put("d/f", "ours")
	b.put("d/f", "theirs")
	changes(true, "a conflict", func() { a.pull(b) })
	changes(false, "another file", func() { a.put("d/g", "new") })
	b.put(a.copyPath(), "squatter")
	changes(true, "a file with the copy's name", func() { a.pull(b) })
	changes(true, "the copy's removal", func() { a.remove(a.ConflictCopies()[0].Path) })
}
