package api

import (
	"context"
	"net/http"

	"lockbox/internal/shell/invite"
)

// InviteOutcome is what has become of a code.
type InviteOutcome struct {
	// State is "waiting", "joined" or "void".
	State  string `json:"state"`
	Device string `json:"device,omitempty"` // the id of the one that joined
}

// InviteOutcome asks about a code that Invite made.
func (c *Client) InviteOutcome(ctx context.Context, code string) (InviteOutcome, error) {
	return post[InviteOutcome](ctx, c, "invitation", Invitation{Code: code})
}

func (s *circleServer) inviteOutcome(r *http.Request) (InviteOutcome, error) {
	asked, err := readJSON[Invitation](r)
	if err != nil {
		return InviteOutcome{}, err
	}
	code, err := invite.ParseCode(asked.Code)
	if err != nil {
		return InviteOutcome{}, badRequest("%v", err)
	}
	outcome := InviteOutcome{State: "void"}
	if usedBy, refusal := s.device.Owner().InviteOutcome(code); usedBy != nil {
		outcome = InviteOutcome{State: "joined", Device: usedBy.String()}
	} else if refusal == nil {
		outcome.State = "waiting"
	}
	return outcome, nil
}
