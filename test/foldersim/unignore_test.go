package foldersim

import (
	"testing"

	"lockbox/internal/rules/ignore"
	"lockbox/internal/shell/files"
)

func TestUnignoreSendsAFileOfADirectoryThatWasDeletedWithItsRules(t *testing.T) {
	scene(t, func(s *schedule, a, b *device) {
		s.put(a, "p/"+ignore.FileName, "out/", true)
		s.put(a, "p/out/key", "1", true)
		s.settle()
		s.do(func() (files.Result, error) { return b.files.Remove(s.ctx, "p", true) })
		s.settle()
		if s.check(s.unignore(a, "p")); s.look(a)["p/out/key"].ignored {
			s.fail("the file is still ignored")
		}
	})
}
