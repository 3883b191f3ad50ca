package foldersim

import (
	"maps"
	"slices"
	"testing"
	"time"

	"lockbox/internal/replica"
	"lockbox/internal/rules/folder"
	"lockbox/internal/shell/files"
)

func TestRestoreNamesAUnitOfWhichHistoryHasNothingLeft(t *testing.T) {
	for name, leaves := range map[string]int{"a side": 1, "all of it": 0} {
		t.Run(name, func(t *testing.T) {
			pastScene(t, 2, func(_ int, cfg *replica.Config) { cfg.Retention.Bytes = 1 }, func(s past, a, b, _ *device) {
				s.conflict(a, b)
				then, sides := s.moment()
				for _, name := range slices.Sorted(maps.Keys(sides)) { // The copy goes first, or history keeps the other side.
					if name != unitName || leaves == 0 {
						s.remove(a, name)
					}
				}
				s.meet()
				time.Sleep(3 * folder.LeastAge) // of the bubble's clock
				_, now := s.moment()
				s.wantOutcome(s.restore(a, then), folder.Beyond)
				s.want(now)
			})
		})
	}
}

func TestRestoreNamesADirectoryThatHasLeftHistoryWithAUnitInIt(t *testing.T) {
	pastScene(t, 1, func(_ int, cfg *replica.Config) { cfg.Retention.Bytes = 1 }, func(s past, a, _, _ *device) {
		s.next[""] = nil
		s.save(a, "old/projects/"+unitName+"/f")
		s.connectAll()
		s.idle(20 * time.Second)
		then := time.Now()
		s.idle(time.Second)
		s.isolate(a)
		s.remove(a, "old")
		s.connectAll()
		s.idle(20 * time.Second)
		time.Sleep(3 * folder.LeastAge) // of the bubble's clock
		s.connectAll()
		s.idle(20 * time.Second)
		s.wantOutcome(s.restore(a, then), folder.Beyond)
	})
}

func TestARestoreThatIsRepeatedFindsTheSideThatItHasPutBack(t *testing.T) {
	sidesScene(t, func(s *schedule, a, _ *device, run func(*device, string)) {
		then, want := s.snapshot()
		run(a, "rm COPY")
		s.agree()
		s.restoreTo(a, then, want)
		if again := s.backTo(want, func() (files.Result, error) { return a.files.History().RestoreAt(s.ctx, "", then) }); len(again) > 0 {
			s.fail("a second restore does %v", again)
		}
	})
}
