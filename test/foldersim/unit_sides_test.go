package foldersim

import (
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"lockbox/internal/rules/folder"
	"lockbox/internal/shell/files"
)

// snapshot returns a time at which all devices are level, and what they have.
func (s *schedule) snapshot() (time.Time, map[string]string) {
	all := s.agree()
	defer s.idle(time.Second)
	return time.Now(), all
}

// backTo runs a restore or an undo, which must succeed and leave exactly what is wanted.
func (s *schedule) backTo(want map[string]string, act func() (files.Result, error)) []folder.Undone {
	var res files.Result
	s.check(s.call(func() (err error) {
		res, err = act()
		return err
	}, s.step))
	failed := func(step folder.Undone) bool { return step.Action != folder.Restored && step.Action != folder.Removed }
	if got := s.agree(); !maps.Equal(got, want) || slices.ContainsFunc(res.Undone, failed) {
		s.fail("going back does %v, and leaves %q, not %q", res.Undone, got, want)
	}
	return res.Undone
}

func (s *schedule) restoreTo(d *device, at time.Time, want map[string]string) {
	s.backTo(want, func() (files.Result, error) { return d.files.History().RestoreAt(s.ctx, "", at) })
}

// undoTo also wants a second run to find nothing to do.
func (s *schedule) undoTo(d, thief *device, since time.Time, want map[string]string) {
	undo := func() (files.Result, error) {
		return d.files.History().Undo(s.ctx, files.Undo{Device: thief.shared.Self(), Since: since})
	}
	s.backTo(want, undo)
	if again := s.backTo(want, undo); len(again) > 0 {
		s.fail("a second undo does %v", again)
	}
}

// sidesScene gives w/n.app a conflict copy. In the scripts that are given to run, COPY stands for its path.
func sidesScene(t *testing.T, then func(s *schedule, a, b *device, run func(*device, string))) {
	apartScene(t, "put w/n.app/f 0", "put w/n.app/a a", "put w/n.app/b b", func(s *schedule, a, b, _ *device) {
		paths := slices.Sorted(maps.Keys(s.agree()))
		alias := paths[slices.IndexFunc(paths, func(p string) bool { return strings.Contains(p, "(conflict") })]
		then(s, a, b, func(d *device, script string) {
			for line := range strings.SplitSeq(script, ";") {
				words := strings.Fields(line)
				words[1] = strings.Replace(words[1], "COPY", alias, 1)
				s.check(s.command(d, words...))
			}
		})
	})
}

func TestGoingBackKeepsTheSidesOfAUnitInsideAnother(t *testing.T) {
	for _, change := range []string{"put w/other", "put COPY/f 1; put w/n.app/f 2", "rm COPY", "rm w/n.app", "rm w"} {
		t.Run("restore/"+change, func(t *testing.T) {
			sidesScene(t, func(s *schedule, a, b *device, run func(*device, string)) {
				then, want := s.snapshot()
				run(b, "put w/.lockboxunit;"+change)
				s.agree()
				s.restoreTo(a, then, want)
			})
		})
		t.Run("undo/"+change, func(t *testing.T) {
			sidesScene(t, func(s *schedule, a, b *device, run func(*device, string)) {
				run(a, "put w/.lockboxunit")
				then, want := s.snapshot()
				run(b, change)
				s.agree()
				s.undoTo(a, b, then, want)
			})
		})
	}
}

func TestAUnitInsideAnotherKeepsItsSidesApart(t *testing.T) {
	t.Run("the outer one forks", func(t *testing.T) {
		sidesScene(t, func(s *schedule, a, b *device, run func(*device, string)) {
			run(a, "put w/.lockboxunit")
			was := sidesAt(s.agree(), "w")[0]
			s.isolate(a)
			run(a, "put w/x a")
			run(b, "put w/x b")
			s.wantSides(s.agree(), "w", was+" x=a", was+" x=b")
			s.wantSides(s.texts(a), "w/n.app", "a=a f=0", "b=b f=0")
		})
	})
	t.Run("the side with the name is deleted", func(t *testing.T) {
		sidesScene(t, func(s *schedule, a, b *device, run func(*device, string)) {
			run(a, "put w/.lockboxunit")
			want := s.agree()
			maps.DeleteFunc(want, func(path, _ string) bool { return under(path, "w/n.app") })
			run(b, "rm w/n.app")
			s.wantSides(s.agree(), "w", sidesAt(want, "w")...)
		})
	})
}

func TestARestoreOfSidesCanBeTakenBack(t *testing.T) {
	for _, change := range []string{"rm w/n.app; put w/n.app/new 1", "put w/x/new 1; rm w/n.app; mv w/x w/n.app", "rm w/n.app", "rm COPY", "mv COPY w/m.app"} {
		t.Run(change, func(t *testing.T) {
			sidesScene(t, func(s *schedule, a, _ *device, run func(*device, string)) {
				first, before := s.snapshot()
				run(a, change)
				second, after := s.snapshot()
				for range 2 {
					s.restoreTo(a, first, before)
					s.restoreTo(a, second, after)
				}
			})
		})
	}
}

func TestUndoBringsBackASideThatWasMadeSpare(t *testing.T) {
	const fillCopy, fillNamed = "put COPY/a a; put COPY/b b", "put w/n.app/a a; put w/n.app/b b"
	for name, change := range map[string]string{
		"both changed":       fillCopy + ";" + fillNamed,
		"the copy changed":   fillCopy + "; rm COPY/LOSER",
		"the winner changed": fillNamed + "; rm w/n.app/WINNER",
	} {
		for _, next := range []string{"put other", "rm w"} {
			t.Run(name+"/"+next, func(t *testing.T) {
				sidesScene(t, func(s *schedule, a, b *device, run func(*device, string)) {
					then, want := s.snapshot()
					own := strings.NewReplacer("WINNER", "a", "LOSER", "b")
					if want["w/n.app/a"] == "" {
						own = strings.NewReplacer("WINNER", "b", "LOSER", "a")
					}
					run(b, own.Replace(change))
					if sides := sidesAt(s.agree(), "w/n.app"); len(sides) != 1 {
						s.fail("neither of %q is spare", sides)
					}
					run(b, next)
					s.agree()
					s.undoTo(a, b, then, want)
				})
			})
		}
	}
}

func TestAUnitThatItsMoveSavedGoesBack(t *testing.T) {
	apartScene(t, "put p/.lockboxunit; put p/f 0; put p/d/g 0", "mv p q", "rm p/f; rm p/d; rm p/.lockboxunit; rm p", func(s *schedule, a, b, _ *device) {
		then, want := s.snapshot()
		s.wantSides(want, "q", ".lockboxunit= d/g=0 f=0")
		s.script(b, "put q/f spoilt")
		s.agree()
		s.undoTo(a, b, then, want)
		s.script(b, "rm q")
		s.agree()
		s.restoreTo(b, then, want)
	})
}

func TestARestoreEmptiesNoDirectoryThatWasMovedApart(t *testing.T) {
	apartScene(t, "put w/old", "put a", "put b", func(s *schedule, a, b, _ *device) {
		then, _ := s.snapshot()
		s.script(b, "put w/p/1 1; put w/p/d/2 2")
		s.agree()
		s.isolate(b)
		s.script(b, "mv w/p p")
		s.do(func() (files.Result, error) { return a.files.History().RestoreAt(s.ctx, "w", then) })
		s.wantSides(s.agree(), "p", "1=1 d/2=2")
	})
}
