package hub

import (
	"testing"
	"time"

	"lockbox/internal/shell/hub/wire"
)

func TestARemovalCountsOnceAndForAnHour(t *testing.T) {
	var r rations
	for _, step := range []struct {
		minute   int64
		removals []wire.Removal
		taken    bool
	}{
		{0, []wire.Removal{{1}, {2}, {3}}, false}, {0, []wire.Removal{{4}}, true}, {30, []wire.Removal{{5}, {5}}, true},
		{59, []wire.Removal{{6}}, false}, {60, []wire.Removal{{6}}, true}, {60, []wire.Removal{{7}}, false},
	} {
		answer := r.count(&wire.Spend{Removals: step.removals, Limit: 2}, time.Unix(60*step.minute, 0))
		if _, taken := answer.(*wire.Done); taken != step.taken {
			t.Errorf("%v: got %v", step, answer)
		}
	}
}
