package foldersim

import (
	"strings"
	"testing"

	"lockbox/internal/replica"
	"lockbox/internal/rules/ignore"
	"lockbox/internal/shell/files"
	"lockbox/test/bubble"
)

// scene runs fn on several seeds, since they decide what a power cut leaves.
func scene(t *testing.T, fn func(s *schedule, a, b *device)) {
	for seed := range uint64(6) {
		bubble.Test(t, func(t *testing.T) {
			s := &schedule{world: newWorld(t, seed), ctx: t.Context()}
			defer s.end()
			s.settle()
			fn(s, s.devices[0], s.devices[1])
		})
	}
}

// put leaves the shared side's jobs undone for as long as it can.
func (s *schedule) put(d *device, name, text string, wait bool) {
	s.check(s.call(func() error {
		res, err := d.files.Put(s.ctx, name, strings.NewReader(text), files.PutOptions{})
		if err == nil && wait {
			_, err = d.files.Wait(s.ctx, res, replica.Saved, 0)
		}
		return err
	}, func() {
		if !s.doJobOf(d.members()[1:]...) {
			s.step()
		}
	}))
}

func (s *schedule) wantIgnored(d *device, name string) {
	s.settle()
	if v := s.look(d); !v[name].ignored {
		s.fail("%s is not ignored in %v", name, v)
	}
}

func TestFileStaysIgnoredIfAPowerCutTakesItsRules(t *testing.T) {
	scene(t, func(s *schedule, a, _ *device) {
		s.isolate(a)
		s.put(a, ignore.FileName, "key", false)
		s.put(a, "key", "secret", true)
		s.cutPower(a)
		s.start(a)
		s.wantIgnored(a, "key")
	})
}

func TestADirectoryThatWasBeingSentFollowsAMove(t *testing.T) {
	scene(t, func(s *schedule, a, b *device) {
		s.put(a, ignore.FileName, "d/", true)
		s.put(a, "d/key", "secret", true)
		s.put(a, ignore.FileName, "key", true)
		s.check(s.call(func() error {
			_, _, err := a.files.Unignore(s.ctx, "d")
			return err
		}, s.step))
		for s.doJobOf(a.shared) || s.doJob(b) || s.moveFrame() {
		}
		s.cutPower(a)
		s.check(s.call(func() error {
			_, err := b.files.Rename(s.ctx, "d", "e", files.RenameOptions{})
			return err
		}, func() { s.doJob(b) }))
		s.start(a)
		s.wantIgnored(a, "e/key")
	})
}

func TestIgnoredFileIsNotDrawnToWhereItsDirectoryWasDeleted(t *testing.T) {
	scene(t, func(s *schedule, a, b *device) {
		s.put(a, ignore.FileName, "key", true)
		s.put(a, "d/code", "", true)
		s.put(a, "d/key", "secret", true)
		s.settle()
		s.isolate(a)
		s.check(s.call(func() error {
			_, err := b.files.Rename(s.ctx, "d", "e", files.RenameOptions{})
			if err == nil {
				_, err = b.files.Remove(s.ctx, "e", true)
			}
			return err
		}, func() { s.doJob(b) }))
		s.wantIgnored(a, "d/key")
		s.put(a, "e/code", "", true)
		s.wantIgnored(a, "d/key")
	})
}

// The private side makes the directory again under its old id, as a plain one.
func TestIgnoredFileInADirectoryThatWasMadeAgainIsListedAfterAMove(t *testing.T) {
	scene(t, func(s *schedule, a, b *device) {
		s.put(a, ignore.FileName, "key", true)
		s.put(a, "d/code", "1", true)
		s.put(a, "d/key", "1", true)
		s.settle()
		s.isolate(a)
		s.do(func() (files.Result, error) { return b.files.Rename(s.ctx, "d", "e", files.RenameOptions{}) })
		s.do(func() (files.Result, error) { return a.files.Remove(s.ctx, "d", true) })
		s.put(a, "d/key", "secret", true)
		s.look(a)
		s.settle()
		if v := s.look(a); !v["d/key"].ignored && !v["e/key"].ignored {
			s.fail("the file is missing from %v", v)
		}
	})
}
