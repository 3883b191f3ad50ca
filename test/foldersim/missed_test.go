package foldersim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"lockbox/internal/replica"
	"lockbox/internal/rules/unit"
	"lockbox/test/bubble"
)

// The editor comes back at any step of the others' settling of their conflict.
func TestEditFromBeforeADirectoryWasAUnitOutlastsItsConflict(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			bubble.Test(t, func(t *testing.T) {
				s := &schedule{ctx: t.Context(), world: newWorldOf(t, seed, 3, func(int, *replica.Config) {})}
				defer s.end()
				a, b, editor := s.devices[0], s.devices[1], s.devices[2]
				s.write(a, "u/f")
				s.settle()
				s.isolate(editor)
				const edit = 77
				s.put(editor, "u/f", strings.Repeat("e", edit), true)
				s.put(a, "u/"+unit.MarkerName, "", true)
				s.idle(5 * time.Second)
				s.isolate(a)
				s.put(a, "u/a", "a", true)
				s.put(b, "u/b", "b", true)
				s.connectAll()
				s.isolate(editor)
				for range s.IntN(80) {
					s.step()
				}
				for range 4 {
					s.connectAll()
					for range s.IntN(60) {
						s.step()
					}
					s.isolate(pick(s, s.devices...))
					s.idle(pick(s, 0, 0, 5*time.Second))
				}
				s.wantCopies(nil)
				for _, d := range s.devices {
					if v := s.look(d); v.count(edit) == 0 {
						s.fail("%s lacks the edit, in %v", d.name, v)
					}
				}
			})
		})
	}
}
