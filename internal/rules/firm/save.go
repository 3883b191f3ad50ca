package firm

import (
	"errors"
	"maps"
	"slices"

	"lockbox/internal/base/compact"
	"lockbox/internal/rules/causal"
)

func (s *State) sets() []*causal.Set {
	return []*causal.Set{
		&s.open[inEffect], &s.open[settled], &s.here, &s.synced, &s.empty, &s.stubs, &s.waived, &s.listable, &s.listed,
		&s.spared, &s.blocked[inEffect], &s.blocked[settled],
	}
}

func appendDots(b []byte, dots []causal.Dot) []byte {
	return compact.AppendList(b, dots, causal.AppendDot)
}
func readDots(r *compact.Reader) []causal.Dot { return compact.ReadList(r, causal.ReadDot) }

// Append encodes s, whose owner has acted on the last Step.
func (s *State) Append(b []byte) []byte {
	for _, set := range s.sets() {
		b = causal.AppendSet(b, *set)
	}
	return compact.AppendList(appendDots(b, s.queue), slices.SortedFunc(maps.Keys(s.edges), causal.Dot.Compare), func(b []byte, d causal.Dot) []byte {
		e := s.edges[d]
		return appendDots(appendDots(appendDots(causal.AppendDot(b, d), e.needs), e.bases), e.replaces)
	})
}

// Load fills a zero State from what Append wrote.
func (s *State) Load(r *compact.Reader) {
	for _, set := range s.sets() {
		*set = causal.ReadSet(r)
	}
	s.queue, s.tangled = readDots(r), [stages]bool{true, true}
	compact.ReadList(r, func(r *compact.Reader) bool {
		s.link(causal.ReadDot(r), edges{readDots(r), readDots(r), readDots(r)})
		return true
	})
}

// Check tests the State's invariants. It is for tests.
func (s *State) Check() error {
	for _, set := range []causal.Set{s.Waiting(), s.here, s.synced, s.empty, s.stubs, s.waived, s.listable, s.blocked[settled]} {
		if !s.Pending().Includes(set) {
			return errors.New("something is noted of a version that has settled")
		}
	}
	if !s.Waiting().Includes(s.listed.Union(s.blocked[inEffect])) {
		return errors.New("a version waits, though it has taken effect")
	}
	for d := range s.edges {
		if s.isSettled(d) {
			return errors.New("a version that has settled still depends on others")
		}
	}
	return nil
}
