package foldersim

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/folder"
	"lockbox/internal/shell/files"
	"lockbox/test/bubble"
)

// atOnce has the owner undo a theft only once the member has brought all that it has.
func (story theft) atOnce(t *testing.T, seed uint64) (r *robbed, end outcome) {
	bubble.Test(t, func(t *testing.T) {
		r = story.play(t, seed)
		defer r.end()
		r.meet(r.owner, r.member)
		r.approve(r.since)
		r.meet(r.owner, r.member)
		end = r.finish()
	})
	return r, end
}

// late has the owner undo it first. alone is what the undo has then done by itself, and waiting what it has listed as left.
func (story theft) late(t *testing.T, seed uint64) (r *robbed, alone outcome, waiting []string, end outcome) {
	bubble.Test(t, func(t *testing.T) {
		r = story.play(t, seed)
		defer r.end()
		r.approve(r.noticed)
		r.follow(r.noticed)
		alone, waiting = r.outcome(), r.left
		r.approve(r.since)
		r.follow(r.since)
		end = r.finish()
	})
	return r, alone, waiting, end
}

// complaint returns what is wrong with either undo of a theft, or nothing. It starts with a word for the kind of fault.
func (story theft) complaint(t *testing.T, seed uint64) string {
	first, want := story.atOnce(t, seed)
	if first.wrong != "" {
		return "at once, " + first.wrong
	}
	second, alone, waiting, got := story.late(t, seed)
	sameTime := !slices.Contains(story, "noticed")
	onlyThief := !slices.ContainsFunc(story, func(line string) bool { return line[0] == 'A' || line[0] == 'C' })
	// Two sides that are both honest may trade places, as they may by the order of any two saves.
	tradesPlaces := !onlyThief || slices.Contains(story, "conflicts")
	switch {
	case second.wrong != "":
		return "late, " + second.wrong
	case onlyThief && (!slices.Equal(want, first.start) || first.left != nil):
		return fmt.Sprintf("incomplete: at once it gives %q, and leaves %q", want, first.left)
	case !tradesPlaces && !slices.Equal(got, want), onlyThief && (!slices.Equal(got.unmarked(), want.unmarked()) || second.left != nil):
		return fmt.Sprintf("different: late it gives %q, and leaves %q; at once %q", got, second.left, want)
	case sameTime && waiting == nil && !slices.Equal(alone, got):
		return fmt.Sprintf("silent: nothing was said to wait, and then %q became %q", alone, got)
	}
	for _, f := range got {
		if f.isThiefs() && !slices.ContainsFunc(want, func(kept file) bool { return kept.text == f.text }) {
			return fmt.Sprintf("thief's: late it leaves %v in %q; at once %q", f, got, want)
		}
		if !f.isThiefs() && sameTime && !f.inUnitOrCopy() && slices.ContainsFunc(alone, func(had file) bool { return had.path == f.path && had.isThiefs() }) {
			return fmt.Sprintf("name: the thief has that of %v until the user approves: %q", f, alone)
		}
	}
	return ""
}

func randomTheft(seed uint64) (story theft) {
	rng := rand.New(rand.NewPCG(seed, 1))
	one := func(of ...string) string { return of[rng.IntN(len(of))] }
	names, dirs := []string{"f", "f", "g", "h", "d/f", "d/h", "e/f"}, []string{"d", "e"}
	if seed%2 == 1 {
		names, dirs = []string{"u.app/f", "u.app/g", "u.app/h", "v.app/f", "f"}, []string{"u.app", "v.app"}
	}
	if seed/8%2 == 1 {
		story, names, dirs = theft{"conflicts"}, append(names, []string{"f~", "u~.app/f"}[seed%2]), append(dirs, []string{"d", "u~.app"}[seed%2], "d")
	}
	workers := [][]string{{"B"}, {"B"}, {"B", "B", "B", "C"}, {"B", "B", "B", "A", "C"}}[seed/2%4]
	work := func() {
		for range 1 + rng.IntN(3) {
			by := one(workers...)
			text := fmt.Sprint(by, "-", len(story))
			story = append(story, by+" "+one(
				"put "+one(names...)+" "+text, "put "+one(names...)+" "+text, "put "+one(names...)+" "+text, "sed "+one(names...)+" "+text,
				"mv "+one(names...)+" "+one(names...), "rm "+one(names...), "mv "+one(dirs...)+" "+one(dirs...),
				one("mv "+one(dirs...)+" "+one(dirs...), "rm "+one(dirs...))))
		}
	}
	for range 1 + rng.IntN(2) {
		work()
		if seed/2%4 == 1 && !slices.Contains(story, "noticed") {
			story = append(story, "noticed")
			work()
		}
		story = append(story, "meet A B")
		if rng.IntN(2) == 0 {
			story = append(story, "meet B C")
		}
	}
	for range 1 + rng.IntN(2) {
		work()
		story = append(story, "meet B C")
	}
	if rng.IntN(2) == 0 {
		work()
	}
	return story
}

// A failure is reported with the shortest story that has it.
func TestALateUndoEndsAsOneThatHadEverything(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+4**seeds; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			story := randomTheft(seed)
			why := story.complaint(t, seed)
			if why == "" {
				return
			}
			kind, _, _ := strings.Cut(why, ":")
			for i := range slices.Backward(story) {
				shorter := slices.Delete(slices.Clone(story), i, i+1)
				if still := shorter.complaint(t, seed); strings.HasPrefix(still, kind) {
					story, why = shorter, still
				}
			}
			t.Errorf("%s | %s | seed %d |%s", kind, strings.Join(story, "; "), seed, why[len(kind)+1:])
		})
	}
}

func TestUndosOfTheftsThatAreEasyToGetWrong(t *testing.T) {
	for name, story := range map[string]string{
		"a wider undo after a late save":          "B put f B-1; noticed; B put f B-2; meet A B; B sed f B-3; meet B C",
		"a wider undo of a unit that is remade":   "B rm u.app; noticed; B sed u.app/f B-1; meet A B",
		"a wider undo of a side that came back":   "conflicts; B put u~.app/f B-1; noticed; B rm u.app/f; B mv u~.app/f f; meet B C",
		"a late file has a returning one's name":  "B mv d e; B put d/f B-1; meet B C",
		"a member commits apart":                  "B put u.app/f B-1; meet A B; C put u.app/g C-1",
		"a member builds on the thief apart":      "B put u.app/f B-1; meet A B; meet B C; C put u.app/g C-1",
		"a member works between two changes":      "B put u.app/f B-1; meet A B; meet B C; C put u.app/g C-1; meet B C; B put u.app/h B-2; meet B C",
		"the thief overwrites a member's work":    "B rm u.app/g; meet B C; C put u.app/h C-1; meet B C; B put u.app/h B-1; meet B C; C put u.app/f C-2",
		"the thief deletes a member's work":       "B put v.app/f B-1; meet A B; meet B C; C put v.app/f C-1; meet B C; B rm v.app; meet B C",
		"a late file has a renamed one's name":    "A sed h A-1; B put h B-1; meet B C",
		"a side is spare beside the thief's":      "conflicts; B mv u~.app/f u.app/f; C put u.app/f C-1; meet B C",
		"work on the thief's side is spare":       "C rm u.app/g; B put u.app/g B-1; meet B C; C put u.app/g C-1; meet B C; C rm u.app/g",
		"a late rename of a unit that is remade":  "B rm u.app; B sed u.app/g B-1; meet A B; B mv u.app v.app; meet B C",
		"renames before and after a fork":         "B mv u.app v.app; B put v.app/f B-1; A put u.app/f A-1; meet A B; B mv v.app w.app; meet A B",
		"renames of both sides":                   "B mv u.app v.app; meet A B; meet B C; C put v.app/g C-1; A put v.app/f A-1; meet A C; meet A B; B mv v.app w.app; meet A B",
		"a directory takes a copy's name":         "conflicts; B put e/f B-1; B rm u~.app; B mv e u~.app; meet A B",
		"a late file comes out of a unit":         "B rm f; meet A B; B put v.app/f B-1; B mv v.app/f f; meet B C",
		"a refill has the thief's edit":           "B put d/f B-1; meet B C; C mv d e; B rm d; meet B C",
		"a unit's refill has the thief's edit":    "B put u.app/f B-1; meet B C; C mv u.app v.app; B rm u.app; meet B C",
		"a unit's refill lacks a file":            "B rm u.app/g; meet B C; C mv u.app v.app; B rm u.app; meet B C",
		"spare work beside one of three sides":    "conflicts; B sed u.app/h B-1; meet A B; meet B C; B rm u.app/h; C mv u.app/h u~.app/f; meet A B",
		"a member makes one state twice":          "B mv u.app/f u.app/h; meet B C; C rm u.app/h; meet B C; B put u.app/h B-1; meet B C; C rm u.app/h",
		"a spare side returns to the name":        "conflicts; B mv u~.app/f f; C rm u.app/f; meet A B",
		"the work beside would be spare":          "B put u.app/h B-1; meet A B; A rm u.app/h",
		"the thief deletes a side":                "C put u.app/g C-1; meet B C; B rm u.app; meet B C; A put u.app/h A-1",
		"the thief takes a side's work back":      "C put u.app/h C-1; meet B C; B rm u.app/h; A put u.app/f A-1; meet B C",
		"the thief deletes the named side":        "A rm u.app/g; B put u.app/f B-1; meet A B; B rm u.app; meet A B",
		"both set a side apart":                   "conflicts; C rm f; B rm f; meet B C",
		"the thief deletes a copy, and edits":     "conflicts; B rm f~; B put f B-1; meet A B; A put f A-1",
		"a file leaves a unit that goes":          "B mv u.app/g h; meet B C; C rm u.app",
		"a file leaves a unit for a deleted name": "B rm f; B mv u.app/f f; meet B C",
		"a renamed unit forks":                    "C put u.app/g C-1; B mv u.app v.app; A put u.app/g A-1; meet A B",
		"the thief's unit forks from its undo":    "B mv d v.app; B mv v.app/f u.app/g; meet A B; B sed v.app/f B-1; meet B C",
		"a side returns below a credited one":     "conflicts; B put u.app/f B-1; meet B C; A rm u.app/f; B rm u.app/f; meet A B; A put u.app/h A-1",
		"a side returns to a name that is free":   "conflicts; B put u.app/f B-1; meet B C; A rm u.app/f; B rm u.app/f; meet A B; A put u.app/h A-1; meet A C; C mv u.app v.app",
		"the thief renames a side that is left":   "conflicts; B rm f; B mv f~ h; meet B C",
		"a copy has come out of a unit":           "B put f B-1; noticed; B put v.app/f B-2; B mv f u.app/g; B mv v.app/f f; meet B C",
		"a file returns as the copy of a copy":    "conflicts; B sed f B-1; meet A B; A mv f d/f; A put f~ A-1",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for seed := range uint64(3) {
				if why := theft(strings.Split(story, "; ")).complaint(t, seed); why != "" {
					t.Fatalf("seed %d: %s", seed, why)
				}
			}
		})
	}
}

// An undo goes on for weeks, in which history is thinned.
func TestAnUndoFindsNothingInTheWorkThatFollowsIt(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			bubble.Test(t, func(t *testing.T) {
				story := randomTheft(seed)
				r := story.play(t, seed)
				defer r.end()
				r.meet(r.devices...)
				r.approve(r.since)
				if r.left != nil {
					return
				}
				for _, days := range []time.Duration{0, 1, 7, 20} {
					for i := range 60 {
						name := pick(r.schedule, "f", "g", "d/f", "u.app/f", "u.app/f", "u.app/g")
						r.work(r.owner, strings.Fields(pick(r.schedule, "put ", "put ", "sed ", "rm ")+name+fmt.Sprint(" A-", days, i)))
					}
					r.meet(r.devices...)
					time.Sleep(days*24*time.Hour + 2*time.Hour) // of the bubble's clock
					r.meet(r.devices...)
					if steps := r.undo(files.Undo{Device: r.thief, Since: r.since, Approved: new(causal.Set), OnlyNew: true}); len(steps) > 0 {
						t.Fatalf("after %q and %d days, the undo does %v", story, days, steps)
					}
				}
			})
		})
	}
}

func TestAnUndoLeavesAMembersWorkInTheSideThatItsUserHasKept(t *testing.T) {
	for name, story := range map[string]string{
		"apart":    "B put u.app/f B-1; meet A B; C put u.app/g C-1",
		"built on": "B put u.app/f B-1; meet A B; meet B C; C put u.app/g C-1",
	} {
		for _, followsFirst := range []bool{false, true} {
			t.Run(fmt.Sprint(name, " ", followsFirst), func(t *testing.T) {
				bubble.Test(t, func(t *testing.T) {
					r := theft(strings.Split(story, "; ")).play(t, 1)
					defer r.end()
					r.approve(r.since)
					r.meet(r.devices...)
					if followsFirst {
						r.follow(r.since)
					}
					r.work(r.owner, []string{"mv", "u~.app", "kept.app"})
					r.meet(r.devices...)
					before := r.outcome()
					if listed := r.approve(r.since); len(listed) > 0 || !slices.Equal(r.finish(), before) || r.wrong != "" {
						t.Errorf("with %q, the undo lists %v; %s", before, listed, r.wrong)
					}
				})
			})
		}
	}
}

func TestAnUndoListsNoWorkOfAMembersAsDeleted(t *testing.T) {
	for _, early := range []bool{false, true} {
		bubble.Test(t, func(t *testing.T) {
			r := theft{"B put u.app/f B-1", "meet A B", "meet B C", "C put u.app/h C-1"}.play(t, 1)
			defer r.end()
			if early { // The undo's side is then the later, and C's is a copy already.
				r.approve(r.since)
			}
			r.meet(r.devices...)
			listed := r.approve(r.since)
			moves := func(step folder.Undone) bool {
				return (early || step.From == "u.app") && strings.Contains(step.Path, "conflict from C")
			}
			removes := func(step folder.Undone) bool { return step.Action == folder.Removed }
			if !slices.ContainsFunc(listed, moves) || slices.ContainsFunc(listed, removes) || r.wrong != "" {
				t.Errorf("it lists %v; %s", listed, r.wrong)
			}
		})
	}
}

func TestWhatHasMovedBetweenUnitsStaysUntilItsOwnGoesBack(t *testing.T) {
	for _, move := range []string{"a.app/moved", "z.app/moved", "z.app/f", "f"} {
		t.Run(move, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				story := "A put a.app/f A-1; A put z.app/f A-2; meet A B; B mv u.app/g " + move + "; meet A B"
				r := theft(strings.Split(story, "; ")).play(t, 1)
				defer r.end()
				top, err := r.owner.files.Stat(r.ctx, "u.app")
				r.check(err)
				hold := r.owner.files.In(top.Dir).HoldUnit()
				r.approve(r.since)
				if all := r.texts(r.owner); count(all, "A-ug") != 1 || !slices.Contains(r.left, "u.app") {
					t.Errorf("it leaves %q, and there is %q", r.left, all)
				}
				hold.LetGo()
				r.approve(r.since)
				r.meet(r.devices...)
				if end := r.finish(); len(end) != len(r.start)+2 || r.left != nil || r.wrong != "" {
					t.Errorf("it ends with %q, and leaves %q; %s", end, r.left, r.wrong)
				}
			})
		})
	}
}

func TestAnUndoTakesBackNothingThatAnotherHadLeftBeforeItsTime(t *testing.T) {
	pastScene(t, 1, withHistory, func(s past, owner, first, second *device) {
		since, _ := s.moment()
		s.save(first, unitName+"/a")
		s.meet()
		top, err := owner.files.Stat(s.ctx, unitName)
		s.check(err)
		hold := owner.files.In(top.Dir).HoldUnit()
		s.wantOutcome(s.undo(owner, first, since), folder.Busy)
		hold.LetGo()
		since, want := s.moment()
		s.save(second, unitName+"/b")
		s.meet()
		s.wantOutcome(s.undo(owner, second, since), "")
		s.want(want)
	})
}
