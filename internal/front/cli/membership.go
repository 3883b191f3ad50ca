package cli

import (
	"context"

	"lockbox/internal/base/text"
	"lockbox/internal/front/api"
)

type inviteCmd struct{}

func (inviteCmd) Run(ctx context.Context, e *env, client *api.Client) error {
	if _, err := client.Status(ctx); err != nil {
		return err // Before the user types the phrase for nothing.
	}
	phrase, err := e.ownerPhrase()
	if err != nil {
		return err
	}
	invitation, err := client.Invite(ctx, phrase)
	if err != nil {
		return err
	}
	for _, warning := range invitation.Warnings {
		e.notef("Warning: %s", warning)
	}
	return e.result(invitation, func() {
		e.notef("Within ten minutes, and with this device still up, run `lockbox join --name NAME` on the new one, and give it this code:\n")
		e.printf("%s", invitation.Code)
	})
}

// whoKnows says who else has a change of membership on disk.
func whoKnows(change api.MembershipChange) string {
	others := text.Count(len(change.Holders), "other device")
	switch {
	case len(change.Holders) > 0 && change.Hub:
		return "That is recorded on " + others + " and a hub."
	case len(change.Holders) > 0:
		return "That is recorded on " + others + "."
	case change.Hub:
		return "That is recorded on a hub."
	}
	return "Only this device knows so far: keep it up, and it tells the others when they come online."
}

type leaveCmd struct {
	Yes bool `short:"y" help:"Do not ask for confirmation."`
}

func (c *leaveCmd) Run(ctx context.Context, e *env, client *api.Client) error {
	s, err := client.Status(ctx)
	if err != nil {
		return err
	}
	plan, err := client.PlanLeave(ctx)
	if err != nil {
		return err
	}
	for _, warning := range plan.Warnings {
		e.notef("Warning: %s", warning)
	}
	if err := e.confirm(c.Yes, "Take "+s.Name+" out of its circle? It needs a new invite to return."); err != nil {
		return err
	}
	stop := e.showProgress(ctx, syncGauge(client))
	change, err := client.Leave(ctx)
	stop()
	if err != nil {
		return err
	}
	return e.result(change, func() { e.printf("%s has left its circle. %s", s.Name, whoKnows(change)) })
}
