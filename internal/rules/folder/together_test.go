package folder

import (
	"fmt"
	"slices"
	"testing"
	"time"
)

func TestRestoreJustAfterAnUndoGivesNothingThatWasUndone(t *testing.T) {
	for name, theft := range map[string]func(*device){
		"deleted and made": func(b *device) { b.remove("d/f"); b.put("d/f", "thief") },
		"renamed over":     func(b *device) { b.put("d/tmp", "thief"); b.move("d/tmp", "d/f") },
		"moved and made":   func(b *device) { b.move("d/f", "x"); b.put("d/f", "thief"); b.move("x", "y") },
		"swapped":          func(b *device) { b.move("d/f", "x"); b.move("g", "d/f"); b.move("x", "g") },
		"new directory":    func(b *device) { b.remove("d"); b.put("d/f", "thief") },
		"moved directory":  func(b *device) { b.move("d", "x"); b.put("d/f", "thief") },
		"mode":             func(b *device) { b.chmod("d/f", 0o666) },
	} {
		for _, path := range []string{"d/f", "d"} {
			t.Run(name+" "+path, func(t *testing.T) {
				a, b := pair(t, "d/f")
				a.put("g", "other")
				meet(a, b)
				mode := a.stat("d/f").Mode
				b.wait(time.Hour)
				since := b.clock
				theft(b)
				meet(a, b)
				a.undo(b, since)
				a.remove(path)
				a.restore(path, "")
				meet(a, b)
				if a.want("d/", "d/f=old", "g=other"); a.stat("d/f").Mode != mode {
					t.Errorf("the mode is %o, want %o", a.stat("d/f").Mode, mode)
				}
			})
		}
	}
}

// removeOneByOne deletes a directory of files as rm -r does on a mount.
func (d *device) removeOneByOne(dir string, backward bool) {
	entries := walk(d, d.Tree, dir)
	if backward {
		slices.Reverse(entries)
	}
	for _, e := range entries {
		d.remove(e.Path)
	}
	d.remove(dir)
}

func TestSidesThatAreDeletedOneByOneComeBackTogether(t *testing.T) {
	for name, conflict := range map[string]func(a, b *device){
		"one file":        func(a, b *device) { a.put("d/f", "old"); meet(a, b); a.put("d/f", "A"); b.put("d/f", "B") },
		"two files":       func(a, b *device) { a.mkdir("d"); meet(a, b); a.put("d/f", "A"); b.put("d/f", "B") },
		"two directories": func(a, b *device) { a.put("d/f", "A"); b.put("d/f", "B") },
		"an honest side, and one that an undo brought back": func(a, b *device) {
			a.mkdir("d")
			meet(a, b)
			a.put("d/f", "A")
			b.wait(time.Second)
			b.put("d/f", "B")
			meet(a, b)
			b.wait(time.Hour)
			since := b.clock
			b.remove(b.copyPath())
			meet(a, b)
			a.undo(b, since)
		},
	} {
		for _, backward := range []bool{false, true} {
			t.Run(fmt.Sprint(name, backward), func(t *testing.T) {
				a, b := pair(t)
				conflict(a, b)
				meet(a, b)
				a.copyPath()
				before := summary(walk(t, a.Tree, ""), shortPath)
				a.removeOneByOne("d", backward)
				a.restore("d", "")
				a.want(before...)
			})
		}
	}
}

func TestRestoreGivesNoFileOfAReplacedDirectory(t *testing.T) {
	for _, path := range []string{"site/index", "site"} {
		a, _ := pair(t, "site/index")
		a.move("site", "aside")
		a.put("site/index", "bad")
		a.removeOneByOne("site", false)
		a.move("aside", "site")
		a.remove(path)
		a.restore(path, "")
		a.want("site/", "site/index=old")
	}
}

func TestRestoreGivesBackAFileThatAnUndoKept(t *testing.T) {
	for _, backward := range []bool{false, true} {
		a, b := pair(t, "d/f")
		b.wait(time.Hour)
		since := b.clock
		b.remove("d/f")
		b.put("d/g", "new")
		meet(a, b)
		a.move("d/g", "d/f")
		a.undo(b, since)
		a.copyPath()
		before := summary(walk(t, a.Tree, ""), shortPath)
		a.removeOneByOne("d", backward)
		a.restore("d", "")
		a.want(before...)
	}
}

func TestRestoreGivesBackTheCopyOfAFileThatWasLinkedApart(t *testing.T) {
	a, b := pair(t, "d/a")
	a.put("d/a", "A")
	a.link("d/a", "d/e")
	b.wait(time.Second)
	b.put("d/a", "B")
	meet(a, b)
	entries, before := walk(t, a.Tree, "d"), summary(walk(t, a.Tree, ""), shortPath)
	for _, i := range []int{1, 0, 2} { // The copy goes before its file.
		a.remove(entries[i].Path)
	}
	a.remove("d")
	a.restore("d", "")
	a.want(before...)
}
