package catchup

import (
	"slices"

	"lockbox/internal/base/compact"
	"lockbox/internal/rules/causal"
)

// maxAwaits bounds the spans of a Claim. A device that awaits more claims nothing.
const maxAwaits = 32 << 10

// A Claim says how far a peer can rely on a device's headers. It names what the device still awaits, and
// does not merely say that there is something: two devices that each await a version of the other's
// checkpoint would then wait for each other. The zero Claim vouches for nothing.
type Claim struct {
	// Sound says that the store is not known to be old or empty, and that the device has all that
	// anyone has kept of the headers in its report, apart from Awaits.
	Sound  bool
	Awaits causal.Set
	// Doubts says that a peer which refilled from this device could serve what this one doubts.
	Doubts bool
}

// Whole reports whether the device knows of nothing that it lacks.
func (c Claim) Whole() bool { return c.Sound && !c.Doubts && len(c.Awaits) == 0 }

// Equal reports whether two claims say the same.
func (c Claim) Equal(d Claim) bool {
	return c.Sound == d.Sound && c.Doubts == d.Doubts && slices.Equal(c.Awaits, d.Awaits)
}

// Append encodes c.
func (c Claim) Append(b []byte) []byte {
	return causal.AppendSet(compact.AppendFlags(b, c.Sound, c.Doubts), c.Awaits)
}

// ReadClaim decodes a Claim.
func ReadClaim(r *compact.Reader) (c Claim) {
	r.Flags(&c.Sound, &c.Doubts)
	c.Awaits = causal.ReadSet(r)
	return c
}

// reviewClaim reports whether the Claim has changed.
func (m *Machine) reviewClaim(h *Holdings, s *Scene) bool {
	was := m.misleading
	if m.misleading = m.misleads(h); was && !m.misleading {
		m.owed = h.Log.Frontier.Dots()
	}
	if len(m.owed) > 0 {
		m.owed = m.owed.Intersect(h.Log.Frontier.Dots()).Minus(h.Copies.Frontier.Dots())
	}
	old := m.Claim
	m.Claim = m.nextClaim(h, s)
	return !m.Claim.Equal(old)
}

func (m *Machine) nextClaim(h *Holdings, s *Scene) Claim {
	busy := s.Pulling && m.Partial && !m.Claim.Sound
	if busy || s.Restocking || m.Behind() || s.ExpectsHeaders() || len(m.owed)+len(h.Stranded) > 0 {
		return Claim{}
	}
	awaits := h.Skipped.Union(h.Missing.Intersect(h.Tree.Shown))
	if m.Partial {
		awaits = awaits.Union(h.Missing.Minus(m.Answers.Vouched))
	}
	switch {
	case len(awaits) == 0 && !m.Partial:
	case s.Pulling && len(m.Claim.Awaits) > 0 && m.Claim.Awaits.Includes(awaits):
		awaits = m.Claim.Awaits // It is still true, and each new one makes the peers ask again.
	case s.Pulling || len(awaits) == 0 || awaits.CountSpans() > maxAwaits:
		return Claim{}
	}
	return Claim{Sound: true, Awaits: slices.Clone(awaits), Doubts: m.misleading}
}
