package order

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"lockbox/internal/rules/causal"
)

// A script is one program's changes, none of which settles.
type script struct {
	Tracker
	pending, slow causal.Set
	follows       map[causal.Dot]causal.Set
}

func (s *script) Followers(d causal.Dot) (dots []causal.Dot) {
	for other := range s.pending.All() {
		if s.follows[other].Has(d) {
			dots = append(dots, other)
		}
	}
	return dots
}

func (s *script) Followed(d causal.Dot) (follows, replaces []causal.Dot) {
	return slices.Collect(s.follows[d].All()), nil
}

func (s *script) add(name string, destroys bool) causal.Dot {
	c, d := &Change{Program: 1, Places: []Place{{Name: name}}, Destroys: destroys}, causal.Dot{Seq: uint32(len(s.follows) + 1)}
	s.SetSlow(s.slow, s)
	s.follows[d] = s.Follows(c, s.pending)
	s.Record(c, d, s.follows[d])
	s.pending.Add(d)
	return d
}

// past returns all that a change waits for.
func (s *script) past(d causal.Dot) (dots causal.Set) {
	for work := []causal.Dot{d}; len(work) > 0; work = work[1:] {
		more := s.follows[work[0]].Minus(dots)
		dots.AddAll(more)
		work = slices.AppendSeq(work, more.All())
	}
	return dots
}

func TestAProgramPassesItsSlowSavesAndNothingElse(t *testing.T) {
	for seed := range uint64(300) {
		r, s := rand.New(rand.NewPCG(seed, 0)), &script{follows: map[causal.Dot]causal.Set{}}
		for i := range 40 {
			name, before := fmt.Sprint("f", i), slices.Clone(s.pending)
			destroys, extends := r.IntN(8) == 0, i > 0 && r.IntN(8) == 0
			if extends {
				name = fmt.Sprint("f", i-1, ".idx")
			}
			d := s.add(name, destroys)
			past := s.past(d)
			for other := range before.All() {
				stuck := s.slow.Has(other) || len(s.past(other).Intersect(s.slow)) > 0
				if must := destroys || !stuck; must && !past.Has(other) || !must && !extends && past.Has(other) {
					t.Fatalf("seed %d: change %d follows %v, with %v slow", seed, d.Seq, past, s.slow)
				}
			}
			if r.IntN(4) == 0 { // It may be found slow only after others have followed it.
				s.slow.Add(causal.Dot{Seq: uint32(max(1, int(d.Seq)-r.IntN(3)))})
			}
		}
	}
}

func TestANameKeepsItsOrderBehindASlowSave(t *testing.T) {
	s := &script{follows: map[causal.Dot]causal.Set{}}
	mail := s.add("mail", false)
	s.slow.Add(mail)
	s.add("note", false)
	if index := s.add("mail.idx", false); !s.past(index).Has(mail) {
		t.Error("an index has passed its mailbox")
	}
}

func TestALongRunOfSlowSavesIsPassedAtNoCost(t *testing.T) {
	s := &script{follows: map[causal.Dot]causal.Set{}}
	first := s.add("first", false)
	for i := range 3 * mostBehind {
		s.slow.Add(s.add(fmt.Sprint("clip", i), false))
	}
	if last := s.add("last", false); !slices.Equal(s.follows[last], causal.SetOf(first)) {
		t.Errorf("it follows %v", s.follows[last])
	}
}
