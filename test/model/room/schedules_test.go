//go:build !race

package room

import (
	"flag"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
)

var (
	seeds = flag.Uint64("seeds", 300, "how many schedules to play")
	from  = flag.Uint64("from", 0, "the first seed")
)

// A schedule is some steps, and the turns that the members take afterwards.
type schedule struct {
	members group
	steps   []step
	// viaFirst has the first member on between each two others, and weekly leaves a week between sittings.
	viaFirst, weekly bool
}

func (s schedule) String() string {
	var words, members []string
	for d := range s.members.each {
		members = append(members, names[d])
	}
	for _, st := range s.steps {
		words = append(words, st.String())
	}
	if s.viaFirst {
		words = append(words, "then the first is on between the others")
	}
	if s.weekly {
		words = append(words, "then a week passes between sittings")
	}
	return "with " + strings.Join(members, ", ") + ": " + strings.Join(words, "; ")
}

func pick[T any](r *rand.Rand, among ...T) T { return among[r.IntN(len(among))] }

func draw(seed uint64) schedule {
	r := rand.New(rand.NewPCG(seed, 0))
	s := schedule{
		members:  one(laptop) | one(desktop) | pick(r, 0, one(home), one(home)) | pick(r, 0, one(spare), one(spare)),
		viaFirst: r.IntN(2) == 0, weekly: r.IntN(4) == 0,
		steps: []step{{verb: wake, device: laptop}},
	}
	verbs := []verb{wake, wake, wake, wake, wake, wakeSoon, save, save, save, rewrite, rewrite, edit, edit, remove, meet}
	wakers := []int{laptop, laptop, desktop, desktop, home}
	if r.IntN(2) == 0 {
		verbs = append(verbs, wait, backUp, restore, join, steal, flood, lie, evict, recoverWork)
		wakers = append(wakers, newcomer, spare)
	}
	for range 6 + r.IntN(24) {
		st := step{verb: pick(r, verbs...), device: pick(r, wakers...), file: r.IntN(2), count: 1}
		switch st.verb {
		case save:
			files := pick(r, [2]int{1, 5}, [2]int{1, 5}, [2]int{20, smallSize}, [2]int{1, quota / 50}, [2]int{8, quota / 20}, [2]int{3, quota * 12 / 25}, [2]int{1, 3 * quota})
			st.count, st.size = files[0], files[1]
		case rewrite:
			st.count, st.size = pick(r, 1, 1, 6), pick(r, 5, quota/20, quota/5, quota*3/2)
		case wait:
			st.count = pick(r, 8, 31)
		case meet:
			st.device = pick(r, laptop, desktop, home)
		}
		s.steps = append(s.steps, st)
	}
	return s
}

// play returns the first failure.
func (s schedule) play(m mutant) string {
	w, without := newWorld(m, s.members), newWorld(m, s.members&^one(spare))
	for _, st := range s.steps {
		w.do(st)
		if s.members.has(spare) && !w.disturbed {
			without.do(st)
			w.checkSpare(without)
		}
		if w.failure != "" {
			return w.failure
		}
	}
	w.checkEnd(s)
	return w.failure
}

// shrink leaves out all that a failure does not need.
func (s schedule) shrink(m mutant) schedule {
	invariant := s.play(m)[:2]
	for {
		simpler := []schedule{s, s, s, s}
		simpler[0].viaFirst, simpler[1].weekly = false, false
		simpler[2].members &^= one(home)
		simpler[3].members &^= one(spare)
		for i := range slices.Backward(s.steps) {
			without := s
			without.steps = slices.Delete(slices.Clone(s.steps), i, i+1)
			simpler = append(simpler, without)
		}
		i := slices.IndexFunc(simpler, func(t schedule) bool {
			return t.String() != s.String() && strings.HasPrefix(t.play(m), invariant)
		})
		if i < 0 {
			return s
		}
		s = simpler[i]
	}
}

func TestSchedulesKeepTheInvariants(t *testing.T) {
	for seed := *from; seed < *from+*seeds; seed++ {
		if s := draw(seed); s.play("") != "" {
			s = s.shrink("")
			t.Fatalf("seed %d: %s, %v", seed, s.play(""), s)
		}
	}
}
