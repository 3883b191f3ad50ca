//go:build linux

package e2e

import "testing"

func TestPutOfAnUntouchedCopyDropsNoEditAfterJoiningAgain(t *testing.T) {
	w, a, b := pair(t)
	a.Put("notes/todo", "base")
	a.Run("get", "notes", w.Path("copy"))
	a.Stop()
	b.Run("evict", "alpha", "--yes")
	a.Join(b)
	a.Up()
	w.Settle(a, b)
	b.Put("notes/todo", "B's")
	w.Settle(a, b)
	a.Run("put", w.Path("copy"), "notes", patient)
	w.Settle(a, b)
	wantVersions(t, agreed(t, a, b), "B's")
}
