package firm

import (
	"math/rand/v2"
	"slices"
	"testing"

	"lockbox/internal/base/compact"
	"lockbox/internal/rules/causal"
)

func dot(n int) causal.Dot { return causal.Dot{Seq: uint32(n + 1)} }

func drain(s *State) (shown causal.Set) {
	for {
		if !s.Busy() {
			s.Untangle()
		}
		if shown.AddAll(causal.SetOf(s.Advance(3).Show...)); !s.Busy() && !s.Tangled() {
			return shown
		}
	}
}

// passed is the rule as it is stated, with no care for cost: the largest set in which each
// has its content or a replacer, and depends on nothing outside.
func passed(all []Version, has func(Version) bool) (group causal.Set) {
	for _, v := range all {
		group.Add(v.Dot)
	}
	for shrunk := true; shrunk; {
		shrunk = false
		for _, v := range all {
			replaced := slices.ContainsFunc(all, func(by Version) bool { return group.Has(by.Dot) && slices.Contains(by.Replaces, v.Dot) })
			if !has(v) && !replaced || !group.Includes(causal.SetOf(slices.Concat(v.Needs, v.Replaces)...)) {
				shrunk = group.Remove(v.Dot) || shrunk
			}
		}
	}
	return group
}

func TestStateAgreesWithTheRuleInAnyOrderOfFacts(t *testing.T) {
	for seed := range uint64(5000) {
		rng, s := rand.New(rand.NewPCG(seed, 0)), new(State)
		some := func(n int) (dots []causal.Dot) {
			for i := 0; n > 0 && i < rng.IntN(3); i++ {
				dots = append(dots, dot(n-1-rng.IntN(min(n, 4))))
			}
			return dots
		}
		var all []Version
		var added causal.Set
		for range 30 {
			switch i := rng.IntN(len(all) + 1); {
			case i == len(all) || rng.IntN(3) == 0:
				v := Version{Dot: dot(len(all)), Needs: some(len(all)), Replaces: some(len(all)), Empty: rng.IntN(4) == 0}
				all = append(all, v)
				s.Add(&v)
				added.Add(v.Dot)
			case rng.IntN(2) == 0:
				all[i].Here = true
				s.Here(dot(i))
			default:
				all[i].Synced = true
				s.Synced(causal.SetOf(dot(i)))
			}
			if drain(s); rng.IntN(8) == 0 {
				saved := s.Append(nil)
				s = new(State)
				s.Load(compact.NewReader(saved))
			}
			waiting := added.Minus(passed(all, func(v Version) bool { return v.Empty || v.Synced || v.Here }))
			pending := added.Minus(passed(all, func(v Version) bool { return v.Empty || v.Synced }))
			if s.Waiting().String() != waiting.String() || s.Pending().String() != pending.String() || s.Check() != nil {
				t.Fatalf("seed %d: %v wait and %v are pending, want %v and %v: %v\n%+v", seed, s.Waiting(), s.Pending(), waiting, pending, s.Check(), all)
			}
			checkUnsteady(t, s, all, rng)
		}
	}
}

// checkUnsteady requires all that a power cut would take back, and no more if it would take no fact.
func checkUnsteady(t *testing.T, s *State, all []Version, rng *rand.Rand) {
	t.Helper()
	var added, known, durable causal.Set
	for _, v := range all {
		if added.Add(v.Dot); v.Here || v.Synced {
			known.Add(v.Dot)
		}
		if v.Here && rng.IntN(3) > 0 {
			durable.Add(v.Dot)
		}
	}
	after := added.Minus(passed(all, func(v Version) bool { return v.Empty || durable.Has(v.Dot) || v.Synced && !s.Pending().Has(v.Dot) }))
	if got := s.Unsteady(durable); !got.Includes(after) {
		t.Fatalf("%v are unsteady, but %v would wait with only %v durable\n%+v", got, after, durable, all)
	} else if got = s.Unsteady(known); got.String() != s.Waiting().String() {
		t.Fatalf("%v are unsteady, want only %v\n%+v", got, s.Waiting(), all)
	}
}

func TestLostSaveGivesWayToWhatItHid(t *testing.T) {
	var s State
	s.Add(&Version{Dot: dot(0), Synced: true})
	s.Add(&Version{Dot: dot(1), Replaces: []causal.Dot{dot(0)}, Here: true})
	s.Add(&Version{Dot: dot(2), Replaces: []causal.Dot{dot(1)}, Here: true})
	if s.Stubbed(dot(1)); s.Spared().Len() != 2 {
		t.Fatalf("%v are spared", s.Spared())
	}
	if recede, shown := s.Lose(causal.SetOf(dot(2))), drain(&s); recede.Len() != 3 || shown.String() != causal.SetOf(dot(0)).String() {
		t.Fatalf("%v recede, and %v show", recede, shown)
	}
	s.Synced(causal.SetOf(dot(2)))
	if shown := drain(&s); shown.String() != causal.SetOf(dot(2)).String() || len(s.Pending())+len(s.Spared()) > 0 {
		t.Fatalf("%v show, %v are pending and %v spared", shown, s.Pending(), s.Spared())
	}
}

func TestWaiverFreesFollowersOfTheLostSaveAlone(t *testing.T) {
	var s State
	s.Add(&Version{Dot: dot(0)})
	s.Add(&Version{Dot: dot(1), Needs: []causal.Dot{dot(0)}})
	s.Add(&Version{Dot: dot(2), Needs: []causal.Dot{dot(1)}, Synced: true})
	s.Add(&Version{Dot: dot(3), Bases: []causal.Dot{dot(1)}, Empty: true})
	s.Waive(causal.SetOf(dot(1)))
	if shown := drain(&s); shown != nil {
		t.Fatalf("%v show before what the lost save followed", shown)
	}
	s.Synced(causal.SetOf(dot(0)))
	if drain(&s); s.Pending().String() != causal.SetOf(dot(1), dot(3)).String() {
		t.Fatalf("%v are pending, want the lost save and its cut", s.Pending())
	}
	s.Add(&Version{Dot: dot(4), Replaces: []causal.Dot{dot(3)}, Empty: true})
	if drain(&s); s.Pending().Len() != 1 {
		t.Fatalf("%v are pending after the cut is struck", s.Pending())
	}
}

func TestWaiverOfACutFreesNothingFromItsBase(t *testing.T) {
	var s State
	s.Add(&Version{Dot: dot(0)})
	s.Add(&Version{Dot: dot(1), Bases: []causal.Dot{dot(0)}, Empty: true})
	s.Add(&Version{Dot: dot(2), Needs: []causal.Dot{dot(1)}, Synced: true})
	s.Waive(causal.SetOf(dot(1), dot(2)))
	if shown := drain(&s); shown != nil {
		t.Fatalf("%v show before the save that the cut was made for", shown)
	}
	s.Waive(causal.SetOf(dot(0)))
	if drain(&s); s.Pending().Has(dot(2)) {
		t.Fatal("the follower waits for a save that has been waived")
	}
}

func TestVersionThatComesAfterItsReplacerJoinsItsGroup(t *testing.T) {
	var s State
	s.Add(&Version{Dot: dot(0), Stub: true})
	s.Add(&Version{Dot: dot(2), Needs: []causal.Dot{dot(0)}, Replaces: []causal.Dot{dot(1)}, Synced: true})
	drain(&s)
	s.Add(&Version{Dot: dot(1), Replaces: []causal.Dot{dot(0)}, Stub: true})
	if drain(&s); len(s.Pending()) > 0 {
		t.Fatalf("%v are pending", s.Pending())
	}
}

func BenchmarkChainOfFollowers(b *testing.B) {
	for b.Loop() {
		var s State
		for i := range causal.MaxSeq {
			s.Add(&Version{Dot: dot(i), Needs: []causal.Dot{dot(i - 1)}, Here: true})
		}
		s.Synced(slices.Clone(s.Pending()))
		drain(&s)
	}
}

// A program has saved four files, each after the last. This device lacks the first, and deletes the next two.
func TestOwnDeletionLetsNoChangeOvertakeWhatItsVictimsFollow(t *testing.T) {
	for _, victims := range [][]causal.Dot{{dot(1), dot(2)}, {dot(2), dot(1)}} {
		for _, lastComesFirst := range []bool{false, true} {
			s, last := new(State), &Version{Dot: dot(3), Needs: []causal.Dot{dot(2)}, Here: true}
			s.Add(&Version{Dot: dot(0)})
			s.Add(&Version{Dot: dot(1), Needs: []causal.Dot{dot(0)}, Here: true})
			if s.Add(&Version{Dot: dot(2), Needs: []causal.Dot{dot(1)}, Here: true}); lastComesFirst {
				s.Add(last)
			}
			s.Add(&Version{Dot: dot(4), Replaces: victims, Empty: true})
			if s.Force(dot(4)); !lastComesFirst {
				s.Add(last)
			}
			if drain(s); !s.Waiting().Has(last.Dot) {
				t.Errorf("deleting %v, with the last first %t: it shows without the first", victims, lastComesFirst)
			}
			if s.Here(dot(0)); !drain(s).Has(last.Dot) {
				t.Errorf("deleting %v, with the last first %t: it does not show with the first", victims, lastComesFirst)
			}
		}
	}
}

func TestAHiddenVersionIsUnsteadyOnceItsReplacerWaitsAgain(t *testing.T) {
	s := new(State)
	s.Add(&Version{Dot: dot(0)})
	s.Add(&Version{Dot: dot(1), Replaces: []causal.Dot{dot(0)}, Here: true})
	s.Add(&Version{Dot: dot(2)})
	drain(s)
	durable := causal.SetOf(dot(1))
	if got := s.Unsteady(durable); got.Has(dot(0)) || !s.hidden.Has(dot(0)) {
		t.Fatalf("%v are unsteady, and %v are known to be hidden", got, s.hidden)
	}
	s.Reopen(dot(1))
	if got := s.Unsteady(durable); !got.Has(dot(0)) {
		t.Fatalf("only %v are unsteady", got)
	}
}

func TestADeletionThatFollowsAnUnsyncedSaveCallsForNoSearch(t *testing.T) {
	const rounds = 100
	s := new(State)
	for i := 0; i < 3*rounds; i += 3 {
		s.Add(&Version{Dot: dot(i), Here: true})
		s.Add(&Version{Dot: dot(i + 1), Here: true})
		s.Add(&Version{Dot: dot(i + 2), Empty: true, Needs: []causal.Dot{dot(i + 1)}, Replaces: []causal.Dot{dot(i)}})
		if s.Advance(rounds); s.Tangled() {
			t.Fatalf("deletion %d calls for a search", i/3)
		}
	}
	s.Synced(causal.SetOf(dot(1)))
	if drain(s); s.Pending().Len() != 3*(rounds-1) {
		t.Errorf("%d versions are pending, though the first deletion can pass", s.Pending().Len())
	}
}
