package web

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"slices"

	"lockbox/internal/fleet/admin"
	"lockbox/internal/rules/org"
	"lockbox/internal/shell/hub/dossier"
)

func (c console) approvals(r *http.Request) (page, error) {
	all, err := c.admin.Approvals.List(r.Context())
	partial, err := admin.SplitPartial(err)
	return page{Template: "approvals", Live: true, Problem: partial.Err(), Data: windowOf(r, "from", all)}, err
}

// undone returns the requests that nobody has answered and that may still be wanted: those about a user, or all.
func (c console) undone(ctx context.Context, user string) ([]admin.Approval, error) {
	all, err := c.admin.Approvals.List(ctx)
	_, err = admin.SplitPartial(err) // The caller's own listing names the absent hubs.
	isUser := func(s admin.Subject) bool { return user == "" || dossier.Fold(s.User) == dossier.Fold(user) }
	return slices.DeleteFunc(all, func(a admin.Approval) bool { return !a.Undone() || !slices.ContainsFunc(a.Rows, isUser) }), err
}

// A reviewed is one row of a request.
type reviewed struct {
	admin.Outcome
	Now admin.Subject
}

// A review is a request for a second admin, and what approving it would do now.
type review struct {
	admin.Approval
	plan     *admin.Plan
	Outcomes window[reviewed]
	// NoApproval and NoRefusal say why this admin cannot give that answer.
	NoApproval, NoRefusal error
	Own                   bool // this admin asked
	Unfinished            bool // some row has yet to be carried out
	For                   string
}

func (c console) reviewOf(r *http.Request) (v review, err error) {
	if v.Approval, err = c.admin.Approvals.Review(r.Context(), r.URL.Query().Get("id")); err != nil {
		return v, err
	} else if v.plan, err = c.admin.Approvals.Plan(r.Context(), v.Approval); err != nil {
		return v, err
	}
	v.NoApproval, v.NoRefusal = c.admin.Approvals.MayAnswer(v.Approval, org.Approved), c.admin.Approvals.MayAnswer(v.Approval, org.Refused)
	if v.NoApproval == nil && c.admin.Approvals.TooFewHubs(v.Approval) {
		v.NoApproval = errors.New("fewer than half of the hubs answer, and it may have been refused at the others")
	}
	facts, rows := []string{v.ID}, make([]reviewed, len(v.Rows))
	for i, o := range v.plan.Outcomes {
		rows[i] = reviewed{o, v.Rows[i]}
		facts, v.Unfinished = append(append(facts, o.Result), o.Grave()...), v.Unfinished || o.Result == admin.Planned
		if o.Leaver != nil {
			facts = append(facts, leaverMark(o.Leaver))
		}
	}
	for _, s := range v.plan.Suspects {
		facts, v.Unfinished = append(facts, s.ID), true
	}
	v.Own = c.admin.Approvals.IsOwn(v.Approval)
	v.Outcomes, v.For = windowOf(r, "from", rows), mark(facts...)
	return v, nil
}

// heldAt returns the page of the request that an act has become, if its error says so.
func heldAt(err error) (next string, ok bool) {
	held, ok := errors.AsType[*admin.Held](err)
	if !ok {
		return "", false
	}
	return address("review", "id", held.Requests[0]), true
}

func (c console) review(r *http.Request) (page, error) {
	v, err := c.reviewOf(r)
	if err != nil {
		return page{}, err
	}
	return page{Template: "review", Problem: v.plan.Partial.Err(), Data: v}, nil
}

func (c console) second(r *http.Request) (string, error) {
	v, err := c.reviewOf(r)
	if err = cmp.Or(err, v.NoApproval, drawnFor(r, v.For)); err == nil && !v.Offboards {
		err = c.admin.Evictor.RecheckWhole(r.Context(), v.plan) // Another admin may be confirming too.
	}
	if err != nil {
		return "", err
	}
	err = c.admin.Approvals.CarryOut(r.Context(), v.Approval, v.plan)
	if request, held := heldAt(err); held {
		return request, nil
	} else if errors.Is(err, admin.ErrPending) {
		return address("review", "id", v.ID, "done", "waiting"), nil
	} else if admin.IsWaiting(err) {
		err = nil // The page names the absent hubs.
	}
	return address("review", "id", v.ID), err
}

func (c console) decline(r *http.Request) (string, error) {
	a, err := c.admin.Approvals.Find(r.Context(), r.URL.Query().Get("id"), org.Refused)
	if err != nil {
		return "", err
	} else if err = c.admin.Approvals.Answer(r.Context(), a, org.Refused); admin.IsWaiting(err) {
		err = nil // As above.
	}
	return address("review", "id", a.ID), err
}
