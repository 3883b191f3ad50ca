package folder

import (
	"maps"
	"testing"
)

func TestTrashedDirectoryKeepsItsConflictsAndHasAHistory(t *testing.T) {
	for _, trash := range []string{".Trash-1000/files", ".Trash/1000/files", ".Trashes/501", "$RECYCLE.BIN/S-1"} {
		a, b := pair(t, "d/f", "d/s/g")
		a.mkdir(trash)
		a.put("d/f", "A")
		b.put("d/f", "B")
		meet(a, b)
		before := a.state("d")
		a.stepwise(func(p *Plan) error { return p.Rename("d", trash+"/d", RenameOptions{}) })
		a.wantHistory("d/s/g", "deleted", "old")
		meet(a, b)
		a.move(trash+"/d", "d")
		b.remove(trash + "/d")
		b.restore("d", "")
		if !maps.Equal(a.state("d"), before) || !maps.Equal(b.state("d"), before) {
			t.Errorf("from %s came %q, and from history %q, want %q", trash, a.state("d"), b.state("d"), before)
		}
	}
}

func TestRenameOverAFileNamesItsSourceWithoutHistory(t *testing.T) {
	a, _ := pair(t, "draft", "final")
	draft, final := a.stat("draft").File, a.stat("final").File
	a.move("draft", "final")
	a.put("final", "edited")
	a.sweep(Retention{Age: None})
	for _, d := range []*device{a, a.fromCheckpoint("C")} {
		if d.HeirOf(draft) != final || d.HeirOf(final) != (FileID{}) {
			t.Errorf("%s has the heirs %x and %x", nameOf(d.id), d.HeirOf(draft), d.HeirOf(final))
		}
	}
}
