package foldersim

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"lockbox/internal/rules/ignore"
	"lockbox/internal/shell/files"
)

func TestAmongManyRulesFilesOneChangeIsFollowedAlone(t *testing.T) {
	const count, edits = 300, 10
	scene(t, func(s *schedule, a, b *device) {
		ctx, stop := context.WithCancel(s.ctx)
		defer stop()
		go a.store.Run(ctx)
		for i := range count {
			s.put(a, fmt.Sprintf("d%d/%s", i, ignore.FileName), "*.o", true)
		}
		s.settle()
		s.pass(5 * time.Second)
		s.isolate(a)
		before := a.store.RulesLooks()
		for i := range edits {
			s.do(func() (files.Result, error) {
				return a.files.Put(s.ctx, fmt.Sprintf("p%d/%s", i, ignore.FileName), strings.NewReader("*.key"), files.PutOptions{})
			})
		}
		if looks := a.store.RulesLooks() - before; looks > count*edits/2 {
			s.fail("%d new rules files have had %d looked at", edits, looks)
		}
		// Nothing has been saved under these rules, so only following them has shown that they were there.
		s.do(func() (files.Result, error) { return a.files.ForPrograms().Remove(s.ctx, "p9/"+ignore.FileName, false) })
		s.write(a, "p9/a.key")
		s.put(a, "p9/"+ignore.FileName, "*.key", true)
		s.connectAll()
		s.pass(5 * time.Second)
		if _, sent := s.look(b)["p9/a.key"]; sent || !s.look(a)["p9/a.key"].ignored {
			s.fail("a file was sent while its rules were being written again")
		}
	})
}
