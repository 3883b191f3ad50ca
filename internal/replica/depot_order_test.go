package replica

import (
	"fmt"
	"testing"

	"lockbox/internal/rules/folder"
)

// The laptop is on a train, so it has made the whole import before the depot takes any of it.
func TestAnImportThatDoesNotFitShowsWhatTheDepotHasCarried(t *testing.T) {
	for _, size := range []int{200 << 10, 1200 << 10} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			const photos, fit = 30, 20
			w, n := newTown(t, "laptop", "desktop")
			laptop, desktop := n[0], n[1]
			w.depot.SetQuota(int64(fit * size * 5 / 4 * 16 / 14))
			w.visit(desktop)
			w.visit(laptop)
			laptop.inOrder = true
			for i := range photos {
				laptop.put(fmt.Sprint("photo", i), random(size+size/2*((i*7+29)%photos)/photos))
			}
			note := random(100)
			laptop.put("note", note)
			w.visit(laptop)
			w.visit(desktop)
			desktop.wantFile("note", note)
			whole := 0
			_ = desktop.View(func(tree *folder.Tree) { whole = tree.Files.Intersect(desktop.book.Content).Len() }) // It is a member.
			if whole < fit-2 {
				t.Errorf("%d files show, and %d fit", whole, fit)
			}
		})
	}
}
