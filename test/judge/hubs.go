package judge

import (
	"slices"

	"lockbox/test/trace"
)

// rosters checks that hubs never told an admin less than they had confirmed.
func (j *judge) rosters() {
	for _, r := range j.Rosters {
		intact := slices.ContainsFunc(j.Hubs, func(hub string) bool {
			return !slices.ContainsFunc(j.Losses, func(l trace.Loss) bool { return l.Node == hub && l.Round == r.Round })
		})
		for _, m := range j.Memberships {
			// With every hub's disk gone, only the devices can say what was lost.
			if !intact || m.Round >= r.Round && (!m.Accepted || m.End > r.Start) {
				continue
			}
			// Nobody listens to a held device, so its join need never have spread.
			held := slices.ContainsFunc(j.Memberships, func(void trace.Membership) bool { return void.Kind == trace.Void && void.Device == m.Device })
			if state := r.States[m.Device]; state == "" && !held || m.Kind != trace.Join && state == "member" {
				j.fail(staleRoster, r.Round, "the hubs listed %s as %q at %v, after its %s", m.Node, state, r.End, m.Kind)
			}
		}
	}
}

// guesses finds lists of the fleet from hubs that had all started empty together,
// while the remaining one had been down ever since.
func (j *judge) guesses() {
	for _, r := range j.Rosters {
		for _, l := range j.Losses {
			if !slices.Contains(j.Hubs, l.Node) || l.End > r.Start {
				continue
			}
			up := slices.DeleteFunc(slices.Clone(j.Hubs), func(hub string) bool { return j.down(hub, l.End, r.End) })
			mayKnow := func(hub string) bool {
				last := j.wiped(hub, 0, r.End)
				return last == nil || last.Old || last.End > l.End || !j.down(hub, last.Start, l.End)
			}
			if len(up) < len(j.Hubs) && !slices.ContainsFunc(up, mayKnow) {
				j.fail(guessedRoster, r.Round, "%v listed the fleet at %v, though they had started empty and met no other hub", up, r.End)
				break
			}
		}
	}
}

// acceptances finds evictions that were called accepted while no two hubs could
// have stored them.
func (j *judge) acceptances() {
	for _, m := range j.Memberships {
		reached := slices.DeleteFunc(slices.Clone(j.Hubs), func(hub string) bool { return j.apart(trace.Admin, hub, m.Start, m.End) })
		if m.Accepted && len(reached) < min(2, len(j.Hubs)) {
			j.fail(acceptedAlone, m.Round, "the eviction of %s was accepted at %v, with only %v in reach", m.Node, m.End, reached)
		}
	}
}

// completions finds evictions that were called complete although some member had
// been down, or out of the admin's reach, ever since they were made.
func (j *judge) completions() {
	for _, p := range j.Progress {
		for _, m := range j.Memberships {
			if m.Kind != trace.Evict || m.Round != p.Round || p.States[m.Device] != "complete" {
				continue
			}
			for _, v := range j.audit(m.Round - 1).Views {
				// A hub may carry a member's word from one side of a partition to the other.
				carries := func(hub string) bool {
					return !j.apart(hub, v.Node, m.Start, p.End) && !j.apart(trace.Admin, hub, m.Start, p.End)
				}
				if j.member(v.Node, p.End) && j.apart(trace.Admin, v.Node, m.Start, p.End) && !slices.ContainsFunc(j.Hubs, carries) {
					j.fail(falseComplete, p.Round, "the eviction of %s was complete at %v, though %s had been away", m.Node, p.End, v.Node)
				}
			}
		}
	}
}
