package hub

import (
	"context"

	"lockbox/internal/rules/org"
	"lockbox/internal/shell/hub/wire"
)

var errPolicyLost = wire.Refuse(wire.Denied, "the hubs have lost the organisation's unlock policy: ask an admin to run `lockbox admin refill`")

// recallPolicies takes back the root key's policies. An old one does no harm, since only the newest counts.
func (s *shares) recallPolicies(ctx context.Context, c *wire.Conn, m *wire.Policy) *wire.Refusal {
	refusal := s.recall(ctx, m)
	if refusal == nil {
		c.Write(0, &wire.Done{})
	}
	return refusal
}

func (s *shares) recall(ctx context.Context, m *wire.Policy) *wire.Refusal {
	var notices [][]byte
	if _, err := org.ParsePolicy(m.Notice, s.list.get()); err == nil {
		notices = append(notices, m.Notice)
	}
	if _, err := org.ParseBounds(m.Bounds, s.list.get()); err == nil {
		notices = append(notices, m.Bounds)
	}
	if _, err := org.ParseRescuing(m.Rescuing, s.list.get()); err == nil {
		notices = append(notices, m.Rescuing)
	}
	if notices == nil {
		return wire.Refuse(wire.Denied, "that is not this organisation's policy")
	}
	s.awaitRivals(ctx, notices...)
	if err := s.register.TakeOffered(notices...); err != nil {
		return s.failed(err)
	}
	return nil
}

// knowsOfAny reports whether some home has deposited a share or asked for one, which it does only under a policy.
func (s *shares) knowsOfAny() bool {
	known, err := s.vault.HasHomes()
	if err != nil {
		_ = s.failed(err)
	}
	return known
}
