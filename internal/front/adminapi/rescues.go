package adminapi

import (
	"errors"
	"fmt"
	"net/http"
	"slices"

	"lockbox/internal/fleet/admin"
	"lockbox/internal/shell/hub/dossier"
)

func (c *call) standbys() (any, error) { return listOf(c.own.Rescues.Readiness(c.ctx, c.in["user"])) }

func (c *call) rescues() (any, error) {
	a, err := c.signer()
	if err != nil {
		return nil, err
	}
	return listOf(a.Rescues.Waiting(c.ctx, c.in["user"]))
}

func (c *call) approveRescue() (*result, error) {
	a, err := c.signer()
	if err != nil {
		return nil, err
	}
	defer c.bySubject.wait(dossier.Fold(c.in["user"]))()
	m, err := a.Rescues.Find(c.ctx, c.in["user"], c.in["code"])
	if err != nil {
		return nil, err
	}
	message := fmt.Sprintf("Approved the rescue of %s on %s (%.16s), for a day.", m.User, m.Name, m.DeviceID)
	return result{Message: message, Warnings: m.Warnings, final: true}.given(a.Rescues.Approve(c.ctx, m))
}

// evictStandby takes an id, so that a late repeat cannot reach a newer standby.
func (c *call) evictStandby() (*result, error) {
	a, err := c.signer()
	if err != nil {
		return nil, err
	}
	defer c.bySubject.wait(dossier.Fold(c.in["user"]))()
	evictions, err := a.Evictor.EvictStandbys(c.ctx, c.in["user"], []string{c.in["standby"]}, c.in["forgo"] == "true")
	if errors.Is(err, admin.ErrLastStandby) {
		return nil, fmt.Errorf("%w To give those files up, set forgo to true", err)
	} else if err == nil && len(evictions) == 0 {
		evictions, err = c.standbysEviction(a)
	}
	return result{Message: "The standby is evicted.", Evictions: evictions, Warnings: []string{admin.StandbyLoss}}.given(err)
}

// standbysEviction returns the one that an earlier request has made. The error may be admin.ErrPending.
func (c *call) standbysEviction(a *admin.Admin) ([]admin.Eviction, error) {
	own, err := a.Evictor.EvictionsOfStandby(c.ctx, c.in["user"], c.in["standby"])
	if _, failure := admin.SplitPartial(err); failure != nil {
		return nil, failure
	} else if len(own) == 0 {
		return nil, refuse(http.StatusNotFound, "not_found", "%q has no standby with that id: /v1/standbys lists them", c.in["user"])
	} else if !slices.ContainsFunc(own, func(e admin.Eviction) bool { return e.State != admin.Pending }) {
		return own, admin.ErrPending
	}
	return own, err
}
