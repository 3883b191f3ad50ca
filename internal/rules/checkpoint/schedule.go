package checkpoint

import "time"

const (
	// MinNeedless is the fewest needless headers that call for a checkpoint.
	MinNeedless = 2048
	// firstGap is the wait before another try, if the peer was not ready to sign.
	firstGap = 2 * time.Second
)

// A Schedule says when to propose a checkpoint.
type Schedule struct {
	// Wanted has one made at the first chance, if any header is needless.
	Wanted bool

	next time.Time
	gap  time.Duration
}

// Threshold returns how many needless headers call for a checkpoint. They must outnumber a
// quarter of the versions that are kept, so that making checkpoints costs in step with the saves.
func Threshold(versions int) int { return max(MinNeedless, versions/4) }

// Due reports whether a checkpoint is called for. One is also due to merge several.
func (s *Schedule) Due(needless, threshold, checkpoints int) bool {
	if s.Wanted = s.Wanted && needless > 0; needless >= threshold || s.Wanted || checkpoints > 1 {
		return true
	}
	s.next, s.gap = time.Time{}, 0
	return false
}

// Next returns the earliest time for another proposal.
func (s *Schedule) Next() time.Time { return s.next }

// Tried puts off the next proposal, for longer each time.
func (s *Schedule) Tried(now time.Time) {
	s.gap = min(max(s.gap+s.gap/2, firstGap), time.Hour)
	s.next = now.Add(s.gap)
}

// Adopted says that some checkpoint has been taken on, so that the waits start short again.
func (s *Schedule) Adopted() { s.gap = 0 }
