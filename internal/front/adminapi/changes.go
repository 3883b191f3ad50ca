package adminapi

import (
	"cmp"
	"errors"
	"fmt"
	"net/http"
	"slices"

	"lockbox/internal/base/text"
	"lockbox/internal/fleet/admin"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/org"
	"lockbox/internal/shell/hub/dossier"
	"lockbox/internal/shell/hub/wire"
)

// The outcomes of a change.
const (
	done       = "done"
	pending    = "pending"
	held       = "held"
	incomplete = "incomplete"
)

// A result answers a POST that was not refused.
type result struct {
	Outcome   string           `json:"outcome" enum:"done,pending,held,incomplete" doc:"pending: signed, and on too few hubs so far. held: it waits for a second admin. incomplete: something was left out, as the message or the warnings say."`
	Message   string           `json:"message"`
	Evictions []admin.Eviction `json:"evictions,omitempty"`
	Requests  []string         `json:"requests,omitempty" doc:"The ids under which it is held."`
	Warnings  []string         `json:"warnings,omitempty" doc:"For a person to read, such as of files that only the device had."`
	Partial   *admin.Partial   `json:"partial,omitempty"`

	replayed bool
	final    bool // acting again could not tell how it has gone on
}

func (res *result) ServeHTTP(w http.ResponseWriter, _ *http.Request) {
	if res.replayed {
		w.Header().Set("Idempotent-Replayed", "true")
	}
	status := http.StatusAccepted
	if res.Outcome == done {
		status = http.StatusOK
	}
	writeJSON(w, status, res)
}

// given completes a result from the error of its act, unless that means that nothing was done.
func (res result) given(err error) (*result, error) {
	wait, isHeld := errors.AsType[*admin.Held](err)
	unheard, isUnheard := errors.AsType[*admin.Unheard](err)
	partial, failure := admin.SplitPartial(err)
	switch res.Partial = cmp.Or(partial, res.Partial); {
	case isHeld:
		res.Outcome, res.Message, res.Requests = held, wait.Error(), wait.Requests
	case failure == nil, isUnheard && !unheard.All:
		res.Outcome = done
	case admin.IsWaiting(err):
		res.Outcome, res.Message = pending, "It is signed, but too few hubs have it. The server passes it on as they return."
	case errors.Is(err, admin.ErrOtherName):
		res.Outcome, res.Message = incomplete, text.OfError(err)
	case errors.Is(err, admin.ErrUnfinished):
		res.Outcome, res.Message = pending, text.OfError(err)
	default:
		return nil, err
	}
	return &res, nil
}

// identify keeps to the device that an earlier try has found. ordered is as in admin.Clue.
func (c *call) identify(ordered bool) (*admin.Admin, *admin.Preview, error) {
	clue, bad := c.clue()
	a, err := c.signer()
	if err = cmp.Or(bad, err); err != nil {
		return nil, nil, err
	} else if c.attempt != nil && c.attempt.Aim != nil {
		clue = admin.Clue{User: c.attempt.Aim.User, Device: c.attempt.Aim.Device, Since: clue.Since}
	}
	clue.Ordered = ordered
	preview, err := a.Evictor.Identify(c.ctx, clue)
	return a, preview, err
}

// settle fixes what a request is for, and refuses one that may be a late repeat. Nothing is left to refuse if the target is out.
func (c *call) settle(a *admin.Admin, target aim, out bool) error {
	if out {
		return c.attempt.take(target)
	}
	refused, err := a.Approvals.Refusal(c.ctx, admin.Subject{User: target.User, DeviceID: target.Device})
	target.Refused = refused.ID
	switch first := c.attempt.firstAim(target); {
	case err != nil:
		return err
	case target.After != "" && target.After != first.After:
		return refuse(http.StatusConflict, "returned", "that has been done before, and the device or person has since come back: to do it again, send a new %s", keyHeader)
	case target.Refused != "" && target.Refused != first.Refused:
		return refuse(http.StatusConflict, "refused", "%s has refused that, as request %s: to ask again, send a new %s", refused.AnsweredBy, refused.ID, keyHeader)
	}
	return c.attempt.take(target)
}

func (c *call) evict() (*result, error) {
	a, p, err := c.identify(true)
	if err != nil {
		return nil, err
	}
	d, out := p.Target, p.Target.State == circle.Evicted.String()
	if !out || !p.Doubtful {
		if err := c.settle(a, aim{User: d.User, Device: d.ID, After: p.Earlier}, out); err != nil {
			return nil, err
		}
	}
	defer c.bySubject.wait(dossier.Fold(d.User))()
	e, err := a.Evictor.EvictShown(c.ctx, p)
	res := result{Message: fmt.Sprintf("%s's %s is evicted.", d.User, d.Name), Evictions: []admin.Eviction{e}, Warnings: p.Warnings, Partial: e.Partial}
	if err != nil {
		res.Evictions = nil
		return res.given(err)
	}
	also, err := a.Evictor.EvictSuspects(c.ctx, p)
	if res.Evictions = append(res.Evictions, also...); len(also) > 0 {
		res.Warnings = append(res.Warnings, admin.PhraseKnown)
	}
	switch _, isHeld := errors.AsType[*admin.Held](err); {
	case isHeld:
		res.Warnings = append(res.Warnings, d.Name+" itself is evicted. Only what it has admitted since then is held.")
	case err != nil && !admin.IsWaiting(err):
		res.Outcome, res.Message = incomplete, res.Message+" What it has admitted since then is NOT: "+text.OfError(err)
		return &res, nil
	case e.State == admin.Pending:
		err = admin.ErrPending
	case p.Doubtful && out:
		doubt := refuse(http.StatusServiceUnavailable, "no_hub", "%s's %s (%.16s) seems to be evicted already, but the hubs cannot be sure that it has not come back, or been replaced under that name: send this again when all of them answer, or give its id", d.User, d.Name, d.ID)
		doubt.Candidates, err = []admin.Device{d}, doubt
	case p.Doubtful:
		res.Outcome, res.Message = incomplete, res.Message+" It had left, and if another device has that name now, that one is NOT evicted."
		return &res, nil
	}
	return res.given(err)
}

func (c *call) leaver() (*admin.Admin, *admin.Leaver, error) {
	if err := org.CheckName(c.in["user"]); err != nil {
		return nil, nil, badRequest("%v", err)
	}
	a, err := c.signer()
	if err != nil {
		return nil, nil, err
	}
	l, err := a.Staff.PreviewOffboarding(c.ctx, c.in["user"])
	return a, l, err
}

func (c *call) offboard() (*result, error) {
	defer c.bySubject.wait(dossier.Fold(c.in["user"]))()
	a, l, err := c.leaver()
	if err == nil {
		err = c.settle(a, aim{User: l.User, After: l.Earlier}, a.Staff.IsOffboarded(l.User))
	}
	if err != nil {
		return nil, err
	}
	err = a.Staff.Offboard(c.ctx, l)
	if l.Pending > 0 && (err == nil || admin.IsWaiting(err)) {
		err = admin.ErrPending
	}
	return result{Message: l.User + " is offboarded.", Evictions: l.Evictions, Warnings: l.Warnings, Partial: l.Partial}.given(err)
}

func (c *call) approvePhrase() (*result, error) {
	a, err := c.signer()
	if err != nil {
		return nil, err
	}
	defer c.bySubject.wait(dossier.Fold(c.in["user"]))()
	r, err := a.Phrases.FindRequest(c.ctx, c.in["user"], c.in["device"], c.in["code"])
	if err != nil {
		return nil, err
	}
	accepted, err := a.Phrases.Approve(c.ctx, r)
	if err == nil && !accepted {
		err = admin.ErrPending
	}
	return result{Message: fmt.Sprintf("Approved the new phrase that %s chose on %s (%.16s).", r.User, r.Device, r.DeviceID), final: true}.given(err)
}

func (c *call) setQuota() (*result, error) {
	size, err := text.ParseBytes(c.in["size"])
	if err != nil {
		return nil, badRequest("%v", err)
	}
	a, err := c.signer()
	if err != nil {
		return nil, err
	}
	defer c.bySubject.wait(dossier.Fold(c.in["user"]))()
	q, err := a.Staff.SetQuota(c.ctx, c.in["user"], size)
	return result{Message: q.String()}.given(err)
}

// answerable returns the request in the path, if the caller may give it some answer.
func (c *call) answerable(answer org.NoticeKind) (a *admin.Admin, r admin.Approval, err error) {
	if a, err = c.signer(); err != nil {
		return nil, r, err
	} else if r, err = a.Approvals.Get(c.ctx, c.id); err != nil {
		return nil, r, err
	} else if err = a.Approvals.MayAnswer(r, answer); wire.Refused(err, wire.Denied) {
		err = refuse(http.StatusForbidden, "wrong_role", "%v", err)
	}
	return a, r, err
}

func (c *call) approve() (*result, error) {
	defer c.bySubject.wait(c.id)()
	a, r, err := c.answerable(org.Approved)
	if err != nil {
		return nil, err
	}
	plan, err := a.Approvals.Plan(c.ctx, r)
	if err != nil {
		return nil, err
	}
	res, err := result{Message: fmt.Sprintf("Approved the request by %s to %s.", r.By, r.Summary()), Partial: plan.Partial}.given(a.Approvals.CarryOut(c.ctx, r, plan))
	if err != nil {
		return nil, err
	}
	for _, o := range plan.Outcomes {
		warnings := o.Warnings
		switch {
		case o.Result == admin.Bad:
			res.Outcome, warnings = incomplete, slices.Concat(warnings, []string{"left out: " + o.Error})
		case o.Eviction != nil:
			res.Evictions = append(res.Evictions, *o.Eviction)
		case o.Leaver != nil:
			res.Evictions = append(res.Evictions, o.Leaver.Evictions...)
		}
		for _, warning := range warnings {
			res.Warnings = append(res.Warnings, fmt.Sprintf("Row %d, %s: %s", o.Line, o.User, warning))
		}
	}
	return res, nil
}

func (c *call) decline() (*result, error) {
	defer c.bySubject.wait(c.id)()
	a, r, err := c.answerable(org.Refused)
	if err != nil {
		return nil, err
	}
	return result{Message: fmt.Sprintf("Refused the request by %s to %s.", r.By, r.Summary())}.given(a.Approvals.Answer(c.ctx, r, org.Refused))
}
