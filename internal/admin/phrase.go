package admin

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"lockbox/internal/circle"
)

// A Request is a device's wish for a new owner phrase.
type Request struct {
	User     string    `json:"user"`
	Device   string    `json:"device"`
	DeviceID string    `json:"device_id"`
	Time     time.Time `json:"time,omitzero"` // by the device's clock

	log   *circle.Log
	draft *circle.Draft
}

// FindRequest returns a user's pending request. A thief can make one too, so
// if there are several, nameOrID must say whose.
func (a *Admin) FindRequest(ctx context.Context, user, nameOrID string) (*Request, error) {
	if user == "" {
		return nil, ErrNoUser
	}
	views, _, err := a.gather(ctx, user, everyHub)
	if err != nil {
		return nil, err
	}
	named := matches(views, nameOrID)
	if nameOrID != "" {
		if _, err := choose(user, nameOrID, named, nil); err != nil {
			return nil, err
		}
	}
	var requests []*Request
	var askers []string
	for _, v := range views {
		for _, draft := range v.Requests {
			if nameOrID != "" && !slices.ContainsFunc(named, func(t target) bool { return t.device.ID == draft.Member }) {
				continue
			}
			d, _ := v.Log.Device(draft.Member)
			requests = append(requests, &Request{v.User(), d.Name, d.ID.String(), when(draft.Time), v.Log, draft})
			askers = append(askers, fmt.Sprintf("%s (%.16s)", d.Name, d.ID))
		}
	}
	switch len(requests) {
	case 0:
		return nil, fmt.Errorf("no such request from %q is waiting: they make one with `lockbox phrase --forgotten`", user)
	case 1:
		return requests[0], nil
	}
	return nil, fmt.Errorf("several devices have asked, %q: ask the user which is theirs, evict any that is not, and name it with --device", askers)
}

// Approve co-signs a request, and reports whether enough hubs have stored it.
func (a *Admin) Approve(ctx context.Context, r *Request) (accepted bool, err error) {
	draft, err := circle.ParseDraft(r.draft.Marshal()) // Dossiers share the original.
	if err != nil {
		return false, err
	}
	if err := errors.Join(r.log.CheckRequest(draft), draft.Approve(a.cert, a.key)); err != nil {
		return false, err
	}
	log, err := r.log.Add(draft)
	if err != nil {
		return false, err
	}
	hubs, err := a.submit(ctx, log, draft.ID())
	return hubs >= quorum(a.Hubs()), err
}
