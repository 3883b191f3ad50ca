//go:build !race

package standby

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
)

var (
	seeds = flag.Uint64("seeds", 300, "how many schedules to play in each world")
	from  = flag.Uint64("from", 0, "the first seed")
)

// A mutant names a rule that is broken on purpose.
type mutant string

// A step's numbers choose among whatever it can apply to just then. One that cannot apply does nothing.
type step struct {
	verb    string
	a, b, c int
}

// A story is what both worlds have: what has happened, and the first invariant that has failed.
type story struct {
	broken  mutant
	told    []string
	failure string
}

func (s *story) tell(format string, args ...any) {
	s.told = append(s.told, fmt.Sprintf(format, args...))
}

func (s *story) fail(invariant, format string, args ...any) {
	if s.failure == "" {
		s.failure = invariant + ": " + fmt.Sprintf(format, args...)
	}
}

func (s *story) String() string { return s.failure + ", after: " + strings.Join(s.told, "; ") }

// A world plays steps, whose verbs are drawn from a list that repeats the likelier ones.
type world struct {
	name  string
	verbs []string
	most  int
	play  func(mutant, []step) *story
}

func (w world) draw(seed uint64) []step {
	r := rand.New(rand.NewPCG(seed, 0))
	verbs := slices.DeleteFunc(slices.Clone(w.verbs), func(string) bool { return r.IntN(3) == 0 }) // A smaller choice goes deeper.
	verbs = append(verbs, "rescue")
	steps := make([]step, 4+r.IntN(w.most-3))
	for i := range steps {
		steps[i] = step{nth(verbs, r.Int()), r.IntN(60), r.IntN(60), r.IntN(60)}
	}
	return steps
}

// shrink leaves out all that a failure does not need.
func (w world) shrink(m mutant, steps []step) *story {
	invariant, _, _ := strings.Cut(w.play(m, steps).failure, ":")
	for i := len(steps) - 1; i >= 0; i-- {
		if fewer := slices.Delete(slices.Clone(steps), i, i+1); strings.HasPrefix(w.play(m, fewer).failure, invariant+":") {
			steps, i = fewer, len(fewer)
		}
	}
	return w.play(m, steps)
}

// nth counts round a list. An empty one gives the zero value.
func nth[T any](list []T, n int) (x T) {
	if len(list) > 0 {
		x = list[n%len(list)]
	}
	return x
}

func those[T any](list []T, keep func(T) bool) []T {
	return slices.DeleteFunc(slices.Clone(list), func(x T) bool { return !keep(x) })
}

func TestSchedulesKeepTheInvariants(t *testing.T) {
	for _, w := range []world{access, inventories, trips} {
		t.Run(w.name, func(t *testing.T) {
			t.Parallel()
			for seed := *from; seed < *from+*seeds; seed++ {
				if steps := w.draw(seed); w.play("", steps).failure != "" {
					t.Fatalf("seed %d: %v", seed, w.shrink("", steps))
				}
			}
		})
	}
}
