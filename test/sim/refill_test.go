package sim

import (
	"slices"
	"testing"
)

// A directory has outlived its deletion by a move, and is moved again. Its deleter then restarts, out of the first mover's reach.
func TestASecondMoveOfARefilledDirectoryBringsNothingBack(t *testing.T) {
	w := newWorld(Schedule{Seed: 1, Scene: "moved twice"}, nil)
	var shown []string
	w.perform(scene{devices: 3, script: func(s stage) {
		s.save(0, "a/c/deleted", "a/c/kept")
		s.rest()
		s.remove(0, "a/c/deleted")
		s.rest()
		s.cut(0, 1)
		s.cut(1, 2)
		s.remove(0, "a")
		s.rename(1, "a/c", "b")
		s.rest()
		s.heal()
		s.rest()
		s.rename(2, "b", "e")
		s.rest()
		s.cut(0, 1)
		s.cut(1, 2)
		s.kill(0)
		s.rest()
		s.on(0, func(p *process) {
			for _, e := range p.files() {
				shown = append(shown, e.Path)
			}
		})
	}})
	if want := []string{hidden("e") + "/" + hidden("kept")}; w.failure != nil || !slices.Equal(shown, want) {
		t.Fatalf("the deleter shows %q, want %q: %v", shown, want, w.failure)
	}
}
