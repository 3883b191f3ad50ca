package checkpoint

import (
	"testing"
	"time"
)

func TestWhenACheckpointIsDue(t *testing.T) {
	for name, c := range map[string]struct {
		s                               Schedule
		needless, versions, checkpoints int
		want                            bool
	}{
		"few are needless":           {Schedule{}, MinNeedless - 1, 0, 1, false},
		"enough are":                 {Schedule{}, MinNeedless, 0, 1, true},
		"but not for a large folder": {Schedule{}, MinNeedless, 1e6, 1, false},
		"two are to be merged":       {Schedule{}, 0, 1e6, 2, true},
		"room is wanted":             {Schedule{Wanted: true}, 1, 1e6, 0, true},
		"and none would be gained":   {Schedule{Wanted: true}, 0, 0, 0, false},
	} {
		if got := c.s.Due(c.needless, Threshold(c.versions), c.checkpoints); got != c.want {
			t.Errorf("%s: due is %t", name, got)
		}
	}
}

func TestRefusedProposalsBackOff(t *testing.T) {
	var s Schedule
	now := time.Unix(1e9, 0)
	for range 100 {
		s.Tried(now)
	}
	if got := s.Next().Sub(now); got != time.Hour {
		t.Errorf("waits %v after many tries", got)
	}
	s.Adopted()
	if s.Tried(now); s.Next().Sub(now) != firstGap {
		t.Errorf("waits %v after a success", s.Next().Sub(now))
	}
}
