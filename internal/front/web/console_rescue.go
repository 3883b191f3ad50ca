package web

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"

	"golang.org/x/sync/errgroup"

	"lockbox/internal/fleet/admin"
	"lockbox/internal/rules/org"
)

// rescues is how things stand for one person.
type rescues struct {
	Readiness []admin.Readiness
	Waiting   []admin.Machine
}

// rescuesOf is empty if the organisation allows none. The caller's own listing names the absent hubs.
func (c console) rescuesOf(ctx context.Context, user string) (r rescues, err error) {
	if !c.admin.Operator.KnownRescuePolicy().On {
		return r, nil
	}
	var listing errgroup.Group
	if c.admin.May(org.Helpdesk) == nil {
		listing.Go(func() (err error) {
			r.Waiting, err = c.admin.Rescues.Waiting(ctx, user)
			_, err = admin.SplitPartial(err)
			return err
		})
	}
	r.Readiness, err = c.admin.Rescues.Readiness(ctx, user)
	_, err = admin.SplitPartial(err)
	err = cmp.Or(err, listing.Wait())
	return r, err
}

// waiting draws the form that approves a rescue. The code says which machine it is for, so it needs no mark.
func (c console) waiting(r *http.Request) (page, error) {
	user := r.URL.Query().Get("user")
	roster, err := c.rosterOf(r.Context(), user)
	if err != nil {
		return page{}, err
	}
	machines, err := c.admin.Rescues.Waiting(r.Context(), user)
	_, err = admin.SplitPartial(err)
	var members []admin.Device
	for _, d := range roster.devices {
		if d.State == "member" {
			members = append(members, d)
		}
	}
	return page{Template: "rescue", Problem: roster.partial.Err(), Data: struct {
		User, Risk string
		Waiting    []admin.Machine
		Members    []admin.Device
		Labels     map[string]string
	}{user, admin.RescueRisk, machines, members, roster.Labels}}, err
}

func (c console) approveRescue(r *http.Request) (string, error) {
	if r.PostForm.Get("sure") == "" {
		return "", errors.New("nothing was approved: first confirm that you know who is calling")
	}
	m, err := c.admin.Rescues.Find(r.Context(), r.URL.Query().Get("user"), r.PostForm.Get("code"))
	if err != nil {
		return "", fmt.Errorf("nothing was approved: %w", err)
	}
	return address("person", "user", m.User, "done", "rescue"), c.admin.Rescues.Approve(r.Context(), m)
}

func (c console) standbysOf(r *http.Request) (ids, losses []string, err error) {
	user := r.URL.Query().Get("user")
	if user == "" {
		return nil, nil, admin.ErrNoUser
	}
	circles, err := c.admin.Rescues.Readiness(r.Context(), user)
	if _, err = admin.SplitPartial(err); err != nil {
		return nil, nil, err
	}
	ids, err = admin.StandbysOf(user, circles)
	return ids, admin.LossesOf(circles), err
}

func (c console) standbyLoss(r *http.Request) (page, error) {
	ids, losses, err := c.standbysOf(r)
	return show("standby", struct {
		User, Loss, For string
		Files           []string
	}{r.URL.Query().Get("user"), admin.StandbyLoss, mark(ids...), losses}), err
}

func (c console) evictStandbys(r *http.Request) (string, error) {
	user := r.URL.Query().Get("user")
	ids, _, err := c.standbysOf(r)
	if err = cmp.Or(err, drawnFor(r, mark(ids...))); err == nil {
		_, err = c.admin.Evictor.EvictStandbys(r.Context(), user, ids, r.PostForm.Get("forgo") != "")
	}
	if request, held := heldAt(err); held {
		return request, nil
	} else if err != nil && !admin.IsWaiting(err) { // The person's page shows one that is pending.
		return "", fmt.Errorf("the standby was not evicted: %w", err)
	}
	return address("person", "user", user), nil
}

func (c console) unready(r *http.Request) (page, error) {
	circles, err := c.admin.Rescues.Readiness(r.Context(), "")
	partial, err := admin.SplitPartial(err)
	return page{Template: "unready", Problem: partial.Err(), Data: windowOf(r, "from", circles)}, err
}
