package admin

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/org"
)

// ErrWrongCode means that no waiting request has the code that a caller gave.
var ErrWrongCode = errors.New("no waiting request has that code")

// A Request is a device's wish for a new owner phrase. Its code is never shown to
// an admin: the caller reads it out.
type Request struct {
	User     string    `json:"user"`
	Device   string    `json:"device"`
	DeviceID string    `json:"device_id"`
	Time     time.Time `json:"time,omitzero"`    // by the device's clock
	Others   []string  `json:"others,omitempty"` // the user's other devices that are asking

	log   *circle.Log
	draft *circle.Draft
}

// Phrases approves users' requests for a new recovery phrase.
type Phrases struct{ base }

// FindRequest returns the waiting request of a user that has a code. If nameOrID
// is not empty, it must have come from that device.
func (ph *Phrases) FindRequest(ctx context.Context, user, nameOrID, code string) (*Request, error) {
	if user == "" {
		return nil, ErrNoUser
	} else if err := ph.self.may(org.Admin); err != nil {
		return nil, err
	}
	views, partial, err := ph.logs.gather(ctx, user, everyHub)
	if err != nil {
		return nil, err
	}
	var waiting, found []*Request
	for _, v := range views {
		for _, draft := range v.Requests {
			d, _ := v.Log.Device(draft.Member)
			r := &Request{User: v.User(), Device: d.Name, DeviceID: d.ID.String(), Time: when(draft.Time), log: v.Log, draft: draft}
			if waiting = append(waiting, r); draft.HasCode(code) {
				found = append(found, r)
			}
		}
	}
	switch {
	case len(found) == 0 && partial != nil:
		return nil, fmt.Errorf("no request of %q with that code was found, but %w", user, partial)
	case len(waiting) == 0:
		return nil, fmt.Errorf("no such request from %q is waiting: they make one with `lockbox phrase --forgotten`", user)
	case len(found) == 0:
		return nil, fmt.Errorf("%w: have the caller read it again. If they never asked, evict the device that did", ErrWrongCode)
	case len(found) > 1:
		return nil, errors.New("two devices' requests have that code, so one may be a thief's: have the caller ask again")
	}
	r := found[0]
	if _, _, err := ph.approved(r); err != nil {
		return nil, err
	}
	if nameOrID != "" {
		t, err := choose(user, nameOrID, matches(views, nameOrID), partial)
		if err != nil {
			return nil, err
		} else if t.device.ID != r.draft.Member {
			return nil, fmt.Errorf("that code is from %s, and not from %q", r.log.Label(r.draft.Member), nameOrID)
		}
	}
	for _, other := range slices.DeleteFunc(waiting, func(other *Request) bool { return other == r }) {
		r.Others = append(r.Others, other.log.Label(other.draft.Member))
	}
	return r, nil
}

// Approve co-signs a request, and reports whether enough hubs have stored it.
func (ph *Phrases) Approve(ctx context.Context, r *Request) (accepted bool, err error) {
	// The admin may have thought it over for a while, and the device been evicted meanwhile.
	if r, err = ph.FindRequest(ctx, r.User, r.DeviceID, r.draft.Code()); err != nil {
		return false, err
	}
	log, id, err := ph.approved(r)
	if err != nil {
		return false, err
	}
	hubs, err := ph.logs.submit(ctx, log, id)
	return hubs >= quorum(ph.lists.Hubs()), err
}

// approved returns the log as it would be with a request approved. The record cites the log as
// it was when the device asked, so it voids every join since. Such a request is refused.
func (ph *Phrases) approved(r *Request) (log *circle.Log, id circle.RecordID, err error) {
	draft, err := circle.ParseDraft(r.draft.Marshal()) // Dossiers share the original.
	if err != nil {
		return nil, id, err
	}
	if err := errors.Join(r.log.CheckRequest(draft), draft.Approve(ph.self.cert, ph.self.key)); err != nil {
		return nil, id, err
	}
	if log, err = r.log.Add(draft); err != nil {
		return nil, id, err
	}
	for _, m := range r.log.Members() {
		if !log.Live(m.ID) {
			return nil, id, fmt.Errorf("%s has joined with the old phrase since that request, and approving it would put that device out: if they still need a new phrase, have them run `lockbox phrase --forgotten` again", r.log.Label(m.ID))
		}
	}
	return log, draft.ID(), nil
}
