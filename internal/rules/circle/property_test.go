package circle

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"lockbox/internal/base/must"
)

var (
	someDevices = []string{"A", "B", "C", "L", "N", "T"}
	somePhrases = []string{"phrase1", "phrase1", "phrase1", "phrase2", "phrase3"}
)

// randomHistory grows a forked history, and holds every verdict on the way to
// the twin's. It returns the valid steps, parents first.
func randomHistory(t *testing.T, rng *rand.Rand) (*history, twin, []string) {
	pick := func(from []string) string { return from[rng.IntN(len(from))] }
	h, w, order := baseHistory(), twin{}, []string{"r1", "r2", "r3", "r4"}
	for line := range strings.Lines(base) {
		w[parseStep(line).id] = parseStep(line)
	}
	l := h.log()
	for i := 0; len(order) < 14 && i < 60; i++ {
		s := step{id: fmt.Sprint("x", i), subject: pick(someDevices), signers: []string{pick(someDevices), pick(somePhrases)}}
		for range 1 + rng.IntN(3) {
			s.parents = append(s.parents, pick(order[max(0, len(order)-2-rng.IntN(8)):]))
		}
		slices.Sort(s.parents)
		s.parents = slices.Compact(s.parents)
		switch s.kind = pick([]string{"join", "join", "join", "join", "join", "evict", "evict", "leave", "phrase"}); {
		case s.kind == "leave":
			s.signers = []string{s.subject}
		case s.kind == "evict" && rng.IntN(4) == 0:
			s.signers = []string{"admin"}
		case s.kind == "phrase":
			if s.subject = pick(somePhrases[2:]); rng.IntN(3) == 0 {
				s.signers[1] = "admin"
			}
		}
		h.add(s)
		next, err := l.Merge(h.records(s.id))
		if want := w.valid(s); (err == nil) != want {
			t.Fatalf("%+v on %+v: error %v, but the twin says valid = %v", s, w, err, want)
		}
		if err == nil {
			l, w[s.id], order = next, s, append(order, s.id)
		}
	}
	return h, w, order
}

// causalShuffle returns a random order in which parents come first.
func causalShuffle(rng *rand.Rand, w twin) (order []string) {
	for left := slices.Sorted(maps.Keys(w)); len(left) > 0; {
		i := rng.IntN(len(left))
		if !slices.ContainsFunc(w[left[i]].parents, func(p string) bool { return !slices.Contains(order, p) }) {
			order = append(order, left[i])
			left = slices.Delete(left, i, i+1)
		}
	}
	return order
}

func checkProperties(t *testing.T, seed uint64) {
	rng := rand.New(rand.NewPCG(seed, 0))
	h, w, order := randomHistory(t, rng)
	checkHistory(t, rng, h, w, order)
}

func checkHistory(t *testing.T, rng *rand.Rand, h *history, w twin, order []string) {
	whole := must.Get(Empty(h.circle).Restore(h.records(order...)))
	for _, name := range someDevices {
		if whole.Live(id(name)) != w.live(name) {
			t.Fatalf("%s in %+v: the twin says live = %v", name, w, w.live(name))
		}
	}
	for _, name := range somePhrases[2:] {
		if whole.IsOwner(pub(name)) != w.live(name) {
			t.Fatalf("%s in %+v: the twin says live = %v", name, w, w.live(name))
		}
	}

	// Order does not matter, not even an order that puts children first.
	rng.Shuffle(len(order), func(i, j int) { order[i], order[j] = order[j], order[i] })
	sameLog(t, must.Get(Empty(h.circle).Restore(h.records(order...))), whole)

	l, seen := Empty(h.circle), twin{}
	for _, name := range causalShuffle(rng, w) {
		s, next := w[name], must.Get(l.Restore(h.records(name)))
		seen[name] = s
		for _, d := range someDevices {
			if next.Live(id(d)) && !l.Live(id(d)) && !s.grants(d) {
				t.Fatalf("%+v brought in %s, which is not its subject", s, d)
			}
			unanswered := func(r step) bool {
				return seen.revokes(r, d) && !seen.any(func(g step) bool { return g.grants(d) && seen.past(g).has(r.id) })
			}
			if next.Live(id(d)) && seen.any(unanswered) {
				t.Fatalf("%+v undid a revocation of %s", s, d)
			}
		}
		l = next
	}
	sameLog(t, l, whole)

	// What a device that is out is told is enough to convince it.
	for _, d := range whole.Devices() {
		if told := must.Get(Empty(h.circle).Restore(whole.Tell(d.ID, nil))); told.Live(d.ID) != (d.State == Member) {
			t.Fatalf("%s is %v, but what it is told says otherwise", d.Name, d.State)
		}
	}
}

func TestRandomHistories(t *testing.T) {
	for seed := range uint64(200) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			checkProperties(t, seed)
		})
	}
}

func FuzzHistories(f *testing.F) { f.Fuzz(checkProperties) }
