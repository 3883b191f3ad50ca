package foldersim

import (
	"testing"
	"time"

	"lockbox/internal/replica"
	"lockbox/internal/rules/folder"
)

func TestRestoreNamesAUnitOfWhichHistoryHasNothingLeft(t *testing.T) {
	for name, leaves := range map[string]int{"a side": 1, "all of it": 0} {
		t.Run(name, func(t *testing.T) {
			pastScene(t, 2, func(_ int, cfg *replica.Config) { cfg.Retention.Bytes = 1 }, func(s past, a, b, _ *device) {
				s.conflict(a, b)
				then, sides := s.moment()
				for name := range sides {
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
