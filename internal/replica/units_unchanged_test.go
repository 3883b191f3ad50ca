package replica

import (
	"testing"
	"time"
)

func TestASideThatOnlyMadeAndDeletedAFileYields(t *testing.T) {
	for name, first := range map[string]int{"the viewer finds it": 0, "the editor finds it": 1} {
		t.Run(name, func(t *testing.T) {
			w, n := townWithRepository(t, "editor", "viewer")
			n[0].gitCommit(1)
			edited := n[0].sides()[".git"]
			w.run(time.Second)
			n[1].put(".git/swap", random(100))
			n[1].remove(".git/swap")
			for i := range 4 {
				w.visit(n[(first+i)%2])
			}
			n[0].wantSides(edited)
			n[1].wantSides(edited)
		})
	}
}

// Its sum is the same as before.
func TestASideThatOnlyChangedItsIndexIsKept(t *testing.T) {
	w, n := townWithRepository(t, "a", "b")
	n[0].gitCommit(1)
	n[1].put(".git/index", random(99))
	ours, theirs := n[0].sides()[".git"], n[1].sides()[".git"]
	for i := range 4 {
		w.visit(n[i%2])
	}
	n[0].wantSides(ours, theirs)
}
