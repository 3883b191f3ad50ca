package circle

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
)

func unenrolledHistory() *history {
	h := newHistory()
	h.unenrolled = true
	h.write(strings.Split(base, "\n")...)
	return h
}

// rivalHistory is randomHistory with many changes of phrase, on any parents, as a thief could sign them.
func rivalHistory(t *testing.T, rng *rand.Rand) (*history, twin, []string) {
	pick := func(from ...string) string { return from[rng.IntN(len(from))] }
	h, w, order := unenrolledHistory(), twin{}, []string{"r1", "r2", "r3", "r4"}
	for line := range strings.Lines(base) {
		w[parseStep(line).id] = parseStep(line)
	}
	l, phrases := h.log(), []string{"phrase1"}
	for i := 0; len(order) < 11 && i < 60; i++ {
		s := step{id: fmt.Sprint("x", i), subject: pick("L", "N"), signers: []string{pick("A", "B", "L"), pick(phrases...)}}
		recent := order[max(3, len(order)-3):]
		s.parents = slices.Compact([]string{pick(recent...), pick(recent...)})
		if s.kind = pick("phrase", "phrase", "phrase", "join", "evict"); s.kind == "phrase" {
			s.subject = fmt.Sprint("phrase", i+2)
			if given := slices.DeleteFunc(w.past(s).rivals(), func(string) bool { return rng.IntN(8) == 0 }); len(given) > 1 {
				s.signers = append(s.signers[:1], given...)
			}
		}
		h.add(s)
		next, err := l.Restore(h.records(s.id))
		if want := w.valid(s); (err == nil) != want {
			t.Fatalf("%+v on %+v: error %v, but the twin says valid = %v", s, w, err, want)
		} else if !want {
			continue
		}
		if l, w[s.id], order = next, s, append(order, s.id); s.kind == "phrase" {
			if newest := phrases[len(phrases)-1]; l.IsOwner(pub(s.subject)) && !slices.Contains(s.signers, newest) {
				t.Fatalf("%+v on %+v has made an owner without %s", s, w, newest)
			}
			phrases = append(phrases, s.subject)
		}
	}
	for _, name := range phrases {
		if l.IsOwner(pub(name)) != w.live(name) {
			t.Fatalf("%s in %+v: the twin says live = %v", name, w, w.live(name))
		}
	}
	return h, w, order
}

func checkRivalHistory(t *testing.T, seed uint64) (proved bool) {
	rng := rand.New(rand.NewPCG(seed, 0))
	h, w, order := rivalHistory(t, rng)
	checkHistory(t, rng, h, w, order)
	return w.any(step.byRivals)
}

func TestRandomHistoriesWithRivals(t *testing.T) {
	proved := 0
	for seed := range uint64(30) {
		if checkRivalHistory(t, seed) {
			proved++
		}
	}
	if t.Log(proved, "have a record by rivals"); proved == 0 {
		t.Fail()
	}
}

func FuzzRivalHistories(f *testing.F) {
	f.Fuzz(func(t *testing.T, seed uint64) { checkRivalHistory(t, seed) })
}
