package folder

import (
	"testing"
	"time"
)

func TestEditKeepsACopyThatOnlyARenameHasKept(t *testing.T) {
	a, b := pair(t, "f")
	c := newDevice(t, "C")
	meet(a, b, c)
	a.move("f", "g")
	b.put("f", "edited")
	c.pull(b)
	b.move("f", "g")
	c.remove("f")
	meet(a, b, c)
	before := a.At(DirID{}).CopiesOf("g")
	a.put("g", "again")
	meet(a, b, c)
	if after := b.At(DirID{}).CopiesOf("g"); len(before) != 1 || len(after) != 1 || after[0].Path != before[0].Path || after[0].Content != before[0].Content {
		t.Errorf("%d copies before the edit, and then %q", len(before), b.listing())
	}
}

// A checkpoint brings versions in any order.
func TestEchoReplacesAVersionThatAWaitingOneHasNamedFirst(t *testing.T) {
	a, b := pair(t)
	a.put("f", "first")
	first := a.log[0]
	a.put("f", "second")
	second, echo := a.log[1], b.sign(first.Echo())
	b.Add(&second, false)
	b.Add(&echo, true)
	if b.Add(&first, true); b.Shown.Has(first.Dot) {
		t.Error("it is shown beside its echo")
	}
	b.Show(b.Get(second.Dot))
	if b.tidy(); b.Shown.Has(echo.Dot) {
		t.Error("the echo has outlived what replaced its original")
	}
	b.wantText("f", "second")
}

// An edit settles a tie between two renames, but is no rename itself.
func TestRenameBeatsAnEditThatOnlySettlesATie(t *testing.T) {
	a, b := pair(t, "f")
	b.move("f", "loser")
	a.wait(time.Minute)
	a.move("f", "winner")
	b.pull(a)
	a.move("winner", "last")
	b.wait(time.Hour)
	b.put("winner", "edited")
	meet(a, b)
	a.want("last=edited")
}

// The save replaces the rename, which had given the other side a lower rank than its own.
func TestSaveOverAConflictKeepsTheNameThoughItsClockIsSlow(t *testing.T) {
	a, b := pair(t)
	a.put("f", "first")
	b.put("f", "rival")
	meet(a, b)
	a.put("f", "second")
	a.remove(a.copyPath())
	meet(a, b)
	b.skew = int64(time.Hour)
	b.put("f", "fast")
	b.move("f", "g")
	a.put("f", "slow")
	meet(a, b)
	a.put("g", "last")
	a.wantText("g", "last")
}
