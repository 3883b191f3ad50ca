//go:build !race

package depot

import (
	"slices"
	"strings"
	"testing"
)

// A mutant names one broken rule. The empty one breaks none.
type mutant string

// A model has worlds of type W.
type model[W comparable] interface {
	start() W
	// steps yields each world that one step leads to.
	steps(w W, yield func(what string, next W))
	// wrong says which promise a world breaks, at once or after all have done what they can.
	wrong(w W) string
}

// explore searches breadth first. It returns the count of states, and a shortest failure if there is one.
func explore[W comparable](m model[W]) (states int, failure string) {
	type arrival struct {
		from int
		what string
	}
	worlds, arrivals := []W{m.start()}, []arrival{{}}
	seen := map[W]bool{worlds[0]: true}
	for at := 0; at < len(worlds); at++ {
		if why := m.wrong(worlds[at]); why != "" {
			var trail []string
			for a := arrivals[at]; a.what != ""; a = arrivals[a.from] {
				trail = append(trail, a.what)
			}
			slices.Reverse(trail)
			return len(worlds), why + ": " + strings.Join(trail, ", ")
		}
		m.steps(worlds[at], func(what string, next W) {
			if !seen[next] {
				seen[next] = true
				worlds, arrivals = append(worlds, next), append(arrivals, arrival{at, what})
			}
		})
	}
	return len(worlds), ""
}

// check requires that a model holds, and that each of its mutants fails.
func check[W comparable](t *testing.T, build func(mutant) model[W], mutants map[mutant]string) {
	states, failure := explore(build(""))
	if failure != "" {
		t.Fatal(failure)
	}
	t.Logf("%d states", states)
	for m, what := range mutants {
		if _, failure := explore(build(m)); failure == "" {
			t.Errorf("nothing fails if %s", what)
		} else {
			t.Logf("%s: %s", m, failure)
		}
	}
}

// A set has small numbers: devices, or versions.
type set uint8

func one(i int) set             { return 1 << i }
func (s set) has(i int) bool    { return s&one(i) != 0 }
func (s set) covers(t set) bool { return t&^s == 0 }
func (s set) several() bool     { return s&(s-1) != 0 }
