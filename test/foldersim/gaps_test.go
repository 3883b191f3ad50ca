package foldersim

import (
	"strings"
	"testing"
	"time"

	"lockbox/internal/replica"
	"lockbox/internal/rules/ignore"
	"lockbox/internal/shell/files"
)

// gapScene is scene with rules that both devices have used. A program on the first then takes them away.
func gapScene(t *testing.T, fn func(s *schedule, a, b *device)) {
	scene(t, func(s *schedule, a, b *device) {
		s.put(a, "p/"+ignore.FileName, "*.key\nout/", true)
		s.settle()
		s.write(a, "p/a.c")
		s.write(b, "p/b.c")
		s.do(func() (files.Result, error) { return a.files.ForPrograms().Remove(s.ctx, "p/"+ignore.FileName, false) })
		fn(s, a, b)
	})
}

func (s *schedule) do(change func() (files.Result, error)) {
	s.t.Helper()
	s.check(s.call(func() error { _, err := change(); return err }, s.step))
}

// write is a program's save.
func (s *schedule) write(d *device, name string) {
	s.t.Helper()
	s.do(func() (files.Result, error) {
		return d.files.ForPrograms().Put(s.ctx, name, strings.NewReader("1"), files.PutOptions{})
	})
}

// pass lets time go by, in which the devices send what they have held.
func (s *schedule) pass(d time.Duration) {
	for end := time.Now().Add(d); time.Now().Before(end); s.step() {
		for _, d := range s.devices {
			s.check(s.call(func() error { return d.files.SendMoved(s.ctx) }, s.step))
		}
	}
}

// wantSent checks that other devices have just those of d's files that are not marked with a "!".
func (s *schedule) wantSent(d *device, names ...string) {
	s.t.Helper()
	s.connectAll()
	s.pass(30 * time.Second)
	for _, name := range names {
		name, stays := strings.CutPrefix(name, "!")
		for _, other := range s.devices {
			if e, has := s.look(other)[name]; has != (other == d || !stays) || e.ignored != (other == d && stays) {
				s.fail("%s has %v, and %s should stay on %s: %t", other.name, s.look(other), name, d.name, stays)
			}
		}
	}
}

func TestRulesHoldWhileTheyAreDeletedAndWrittenAgain(t *testing.T) {
	gapScene(t, func(s *schedule, a, b *device) {
		s.write(a, "p/a.key")
		s.write(a, "p/thesis")
		s.settle()
		s.write(b, "p/out/b.o")
		s.put(a, "p/"+ignore.FileName, "*.o", true)
		s.write(a, "p/later.key")
		s.wantSent(a, "!p/a.key", "p/thesis", "p/later.key")
		s.wantSent(b, "!p/out/b.o")
	})
}

func TestFilesAreSentIfTheirRulesWereGoneForGood(t *testing.T) {
	gapScene(t, func(s *schedule, a, b *device) {
		s.write(a, "p/a.key")
		s.do(func() (files.Result, error) { return a.files.ForPrograms().Mkdir(s.ctx, "p/out", files.Attrs{}, false) })
		s.settle()
		s.write(b, "p/b.key")
		if s.put(b, "p/command.key", "1", true); s.look(b)["p/command.key"].ignored {
			s.fail("a command did not wait to learn what becomes of its file")
		}
		s.wantSent(a, "p/a.key", "p/out")
		s.wantSent(b, "p/b.key", "p/command.key")
	})
}

func TestRulesHoldWhenTheLinkDropsBeforeTheyAreWrittenAgain(t *testing.T) {
	for _, silently := range []bool{false, true} {
		gapScene(t, func(s *schedule, a, b *device) {
			s.settle()
			s.write(b, "p/first.key")
			pipes := s.pipes
			if s.pipes = nil; !silently {
				s.pipes = pipes
				s.isolate(a)
			}
			s.put(a, "p/"+ignore.FileName, "*.key", true)
			s.pass(time.Minute)
			s.write(b, "p/late.key")
			s.put(b, "p/command.key", "1", true)
			s.pipes = pipes
			s.wantSent(b, "!p/first.key", "!p/late.key", "!p/command.key")
		})
	}
}

func TestRulesHoldWhileAStalledEditorHasSetThemAside(t *testing.T) {
	scene(t, func(s *schedule, a, b *device) {
		s.put(a, ignore.FileName, "*.key", true)
		s.write(a, "code")
		s.do(func() (files.Result, error) {
			return a.files.ForPrograms().Rename(s.ctx, ignore.FileName, ignore.FileName+"~", files.RenameOptions{})
		})
		s.write(a, "first.key")
		s.pass(time.Minute)
		s.write(a, "late.key")
		s.put(a, ignore.FileName, "*.key", true)
		s.wantSent(a, "!first.key", "!late.key")
	})
}

func TestLinkedRulesHoldWhileTheirTargetIsWrittenAgain(t *testing.T) {
	scene(t, func(s *schedule, a, b *device) {
		s.put(a, ".gitignore", "*.key", true)
		s.do(func() (files.Result, error) {
			return a.files.Symlink(s.ctx, ignore.FileName, ".gitignore", files.PutOptions{})
		})
		s.settle()
		s.write(b, "code")
		s.do(func() (files.Result, error) { return a.files.ForPrograms().Remove(s.ctx, ".gitignore", false) })
		s.settle()
		s.write(b, "b.key")
		s.write(b, "thesis")
		s.put(a, ".gitignore", "*.key", true)
		s.settle()
		s.wantSent(b, "!b.key", "thesis")
	})
}

func TestAGapSendsNothingThatOtherRulesCovered(t *testing.T) {
	gapScene(t, func(s *schedule, a, _ *device) {
		s.put(a, ignore.FileName, "secret.key", true)
		s.write(a, "p/secret.key")
		s.check(a.files.ForPrograms().CheckNew("p/moved.key")) // and it is never saved
		s.write(a, "secret.key")
		s.do(func() (files.Result, error) {
			return a.files.ForPrograms().Rename(s.ctx, "secret.key", "p/moved.key", files.RenameOptions{})
		})
		s.write(a, "p/moved.key")
		s.put(a, ignore.FileName, "", true)
		s.wantSent(a, "!p/secret.key", "!p/moved.key")
	})
}

func TestAFileThatIsHeldDoesNotReviveItsDirectory(t *testing.T) {
	gapScene(t, func(s *schedule, a, b *device) {
		s.settle()
		s.write(b, "p/b.key")
		s.do(func() (files.Result, error) { return a.files.Remove(s.ctx, "p", true) })
		s.wantSent(b, "!p", "!p/b.key")
	})
}

func TestRulesThatACommandDeletesAreGoneAtOnce(t *testing.T) {
	scene(t, func(s *schedule, a, _ *device) {
		s.put(a, ignore.FileName, "*.key", true)
		s.write(a, "code")
		s.do(func() (files.Result, error) { return a.files.Remove(s.ctx, ignore.FileName, false) })
		if s.write(a, "a.key"); s.look(a)["a.key"].ignored {
			s.fail("the file is held")
		}
	})
}

func TestSyncWaitsForTheAnswerOfADeviceThatTookRulesLongAgo(t *testing.T) {
	gapScene(t, func(s *schedule, a, b *device) {
		s.settle()
		s.write(b, "p/b.key")
		s.isolate(a)
		s.pass(time.Minute)
		s.settle()
		s.check(s.call(func() error { return b.files.Sync(s.ctx, replica.All, time.Minute) }, s.step))
		s.wantListed(a, "p/b.key")
	})
}
