package ignored

import (
	"context"
	"maps"
	"slices"
	"time"

	"lockbox/internal/base/pace"
	"lockbox/internal/rules/folder"
)

// gapPoll is how often a command that waits for a gap looks at it.
const gapPoll = 20 * time.Millisecond

// vacant returns the path of a name from the root, if nothing is there.
func (s *Store) vacant(dir folder.DirID, name string) (string, bool) {
	at, err := s.sides.find(dir, name) // The write reports a bad path.
	return at.path, err == nil && !exists(at.shown())
}

// CompareRules is for a device that is catching up, and so may not know that there are rules.
// If the members in reach have more, it waits until those for a new entry are the same here as there.
func (s *Store) CompareRules(ctx context.Context, dir folder.DirID, name string) error {
	if name, ok := s.vacant(dir, name); ok && s.start != nil && s.sides.shared.Status().Incoming > 0 {
		levels, _ := s.rules.levels(parentOf(name)) // The write reports these failures.
		for _, at := range rulesPaths(parentOf(name), levels) {
			_ = s.sides.shared.AwaitSame(ctx, at)
		}
		if s.AwaitsRules() {
			_ = s.sides.shared.ReadyAt(ctx, folder.DirID{}, name, folder.OneName)
		}
	}
	return ctx.Err()
}

// AwaitGap waits for a gap that would hold a new entry, so that a command can say what has
// become of it. A program must not: the kernel may be keeping its directory from the one
// that is to write the rules.
func (s *Store) AwaitGap(ctx context.Context, dir folder.DirID, name string) error {
	if !s.rules.mayHaveGap() {
		return nil
	} else if name, ok := s.vacant(dir, name); ok {
		if rules := s.rules.in(parentOf(name)); s.awaits(rules, name, false) || s.awaits(rules, name, true) {
			return s.awaitGaps(ctx, func(p *gap) bool { return p == rules.gap })
		}
	}
	return nil
}

// awaits reports whether AwaitGap would wait.
func (s *Store) awaits(rules ruling, name string, isDir bool) bool {
	return rules.disputes(name, isDir) && !s.overdue(rules.gap)
}

// overdue reports whether a gap may last long: it waits for an editor, or for a member that does not answer.
func (s *Store) overdue(p *gap) bool {
	return p.aside.Load() || s.sides.shared.Now().After(p.due.Add(time.Duration(p.askedLate.Load())+fetchPatience))
}

// AwaitHeld waits for the gaps that hold files, and are not overdue.
func (s *Store) AwaitHeld(ctx context.Context) error {
	s.upgrade()
	s.enter()() // Litter may have come into a repository.
	return s.awaitGaps(ctx, s.rules.gaps.holds)
}

func (s *Store) awaitGaps(ctx context.Context, matters func(*gap) bool) error {
	g, pending := s.rules.gaps, func(p *gap) bool { return matters(p) && !s.overdue(p) }
	for {
		if g.closeLapsed(); !slices.ContainsFunc(slices.Collect(maps.Values(g.all())), pending) {
			return nil
		} else if !pace.Sleep(ctx, gapPoll) {
			return ctx.Err()
		}
	}
}
