package admin

import (
	"cmp"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"lockbox/internal/base/text"
	"lockbox/internal/fleet/hub/register"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/org"
	"lockbox/internal/shell/hub/dossier"
	"lockbox/internal/shell/hub/wire"
)

// requestRows fit in one notice, however long their names.
const requestRows = 3000

// The states of an Approval.
const (
	Awaited  = "waiting"
	Granted  = "approved"
	Declined = "refused"
	// Crossed is approved and refused, each unaware of the other. It may have been carried out, and can be no further.
	Crossed = "crossed"
	// Void had no answer when its author was revoked, and can have none.
	Void = "void"
	// Moot has had no answer, and all its rows have been removed in some other way. Only List and Review find that out.
	Moot = "moot"
)

// ErrUnconfirmed means that a refusal is signed, but that an approval could miss it.
var ErrUnconfirmed = errors.New("the refusal is saved here, but no more than half of the hubs have it")

// Held is the error of an eviction or an offboarding that was not made, and waits for a second admin.
type Held struct {
	Reason   string   `json:"reason"`
	Requests []string `json:"requests"`
}

func (h *Held) Error() string {
	return fmt.Sprintf("nothing is evicted yet, since %s. It waits for a second admin, who runs `lockbox admin approve %s`",
		h.Reason, strings.Join(h.Requests, "` and `lockbox admin approve "))
}

// An Approval is a request for a second admin.
type Approval struct {
	ID         string    `json:"id"`
	By         string    `json:"by"`
	Time       time.Time `json:"time"`
	Offboards  bool      `json:"offboards"` // people, rather than evicting devices
	Rows       []Subject `json:"rows"`
	State      string    `json:"state"`
	AnsweredBy string    `json:"answered_by,omitempty"`
	// Since, if set, is when the first row's device was lost. All that it has admitted since goes with it, be that a row or not.
	Since time.Time `json:"since,omitzero"`
	// Unconfirmed says that it is refused, but that too few hubs answer to show that nobody can approve it.
	Unconfirmed bool   `json:"unconfirmed,omitempty"`
	Withdrawn   bool   `json:"withdrawn,omitempty"`   // refused by its own author
	ApprovedBy  string `json:"approved_by,omitempty"` // if it is Crossed, when AnsweredBy is who refused

	notice  *org.Notice
	answers []*org.Notice
	revoked bool     // its author is
	partial *Partial // of the round that it was read in
}

// A Subject is a person to offboard, or one of their devices to evict.
type Subject struct {
	User     string `json:"user"`
	DeviceID string `json:"device_id,omitempty"`

	// List and Review set the rest. Device is the name, with more if that is not unique.
	Device    string `json:"device,omitempty"`
	State     string `json:"state,omitempty"`
	RemovedBy string `json:"removed_by,omitempty"`

	sponsors bool // it is lost, and some key that it has admitted since has yet to be evicted
}

func (s Subject) is(other Subject) bool {
	return s.DeviceID == other.DeviceID && dossier.Fold(s.User) == dossier.Fold(other.User)
}

func (a Approval) refused() bool { return a.State == Declined || a.State == Crossed }

// StateLabel is the state, for people.
func (a Approval) StateLabel() string {
	if a.State == Declined && a.Withdrawn {
		return "withdrawn"
	}
	return a.State
}

// Summary says what is asked, in a few words.
func (a Approval) Summary() string {
	who := a.Rows[0].User
	if slices.ContainsFunc(a.Rows, func(s Subject) bool { return s.User != who }) {
		who += " and others"
	}
	if a.Offboards {
		return fmt.Sprintf("offboard %s: %s", text.Count(len(a.Rows), "user"), who)
	}
	summary := fmt.Sprintf("evict %s of %s", text.Count(len(a.Rows), "device"), who)
	if len(a.Rows) == 1 && a.Rows[0].Device != "" {
		summary += ": " + a.Rows[0].Device
	}
	if !a.Since.IsZero() {
		summary += ", with all that the lost one has admitted since " + spell(a.Since)
	}
	return summary
}

// Approvals lists and answers what waits for a second admin.
type Approvals struct {
	base
	staff *Staff
}

// Plan is PlanEvictions or PlanOffboarding for a request.
func (ap *Approvals) Plan(ctx context.Context, a Approval) (*Plan, error) {
	p, byUser := &Plan{Outcomes: make([]Outcome, len(a.Rows)), asked: a.askedAt()}, map[string][]*Outcome{}
	for i, s := range a.Rows {
		p.Outcomes[i] = Outcome{Line: i + 1, User: s.User, Device: s.DeviceID}
		byUser[dossier.Fold(s.User)] = append(byUser[dossier.Fold(s.User)], &p.Outcomes[i])
	}
	if p.byUser = slices.Collect(maps.Values(byUser)); a.Offboards {
		return p, ap.staff.plan(ctx, p)
	}
	err := ap.staff.evictor.plan(ctx, p)
	if err == nil {
		err = ap.staff.evictor.planSuspects(ctx, p, a.Since)
	}
	for i, o := range p.Outcomes {
		p.Outcomes[i].Device = cmp.Or(o.name, o.Device)
	}
	return p, err
}

// filed returns the last week's requests, as the register has them.
func (ap *Approvals) filed(ctx context.Context) ([]Approval, *Partial, error) {
	partial, err := ap.pool.consult(ctx)
	if err != nil {
		return nil, nil, err
	}
	all := []Approval{}
	for _, r := range ap.self.register.Requests(time.Now()) {
		a := approvalOf(r)
		a.partial, a.Unconfirmed = partial, a.State == Declined && compareWithHalf(ap.lists.Hubs(), partial) <= 0
		all = append(all, a)
	}
	return all, partial, nil
}

func subjectsOf(request *org.Notice) (rows []Subject) {
	for _, row := range request.Users {
		s := Subject{User: row.Name}
		if !request.Users[0].IsPerson() {
			s.DeviceID = circle.DeviceID(row.Key).String()
		}
		rows = append(rows, s)
	}
	return rows
}

func approvalOf(r register.Request) Approval {
	n := r.Notice
	a := Approval{ID: requestID(n.ID), By: n.Admin.Name, Time: when(n.Time), Since: when(n.Lost), Offboards: n.Users[0].IsPerson(), State: Awaited, notice: n, answers: r.Answers, revoked: r.Revoked}
	if a.Rows = subjectsOf(n); r.Answer != nil {
		if a.State, a.AnsweredBy = Granted, r.Answer.Admin.Name; r.Answer.Kind == org.Refused {
			a.State, a.Withdrawn = Declined, r.Answer.Admin.Key == n.Admin.Key
		}
	} else if r.Revoked {
		a.State = Void
	}
	if r.Overruled != nil {
		a.State, a.ApprovedBy = Crossed, r.Overruled.Admin.Name
	}
	return a
}

// Refusal returns this admin's last request for a subject if that was refused, and otherwise the zero value.
func (ap *Approvals) Refusal(ctx context.Context, s Subject) (Approval, error) {
	last := func() Approval {
		for _, r := range ap.self.register.Requests(time.Now()) {
			if r.Notice.Admin.Key != ap.self.cert.Key {
				continue
			} else if a := approvalOf(r); slices.ContainsFunc(a.Rows, s.is) {
				return a
			}
		}
		return Approval{}
	}
	if last().State == Awaited {
		if _, err := ap.pool.consult(ctx); err != nil {
			return Approval{}, err
		}
	}
	if a := last(); a.refused() {
		return a, nil
	}
	return Approval{}, nil
}

// requestID is the whole digest, so that nobody can make two requests that pass for each other.
func requestID(id org.NoticeID) string { return hex.EncodeToString(id[:]) }

// Get returns a request of the last week.
func (ap *Approvals) Get(ctx context.Context, id string) (Approval, error) {
	all, partial, err := ap.filed(ctx)
	if err != nil {
		return Approval{}, err
	}
	if i := slices.IndexFunc(all, func(a Approval) bool { return strings.EqualFold(a.ID, id) }); i >= 0 {
		return all[i], nil
	} else if partial != nil {
		return Approval{}, fmt.Errorf("no request with the id %q was found, but %w", id, partial)
	}
	return Approval{}, notFound{fmt.Errorf("no request of the last week has the id %q: `lockbox admin approvals` lists them", id)}
}

// Find returns a request, if this admin may give it some answer.
func (ap *Approvals) Find(ctx context.Context, id string, answer org.NoticeKind) (Approval, error) {
	a, err := ap.Get(ctx, id)
	if err != nil {
		return a, err
	}
	return a, ap.MayAnswer(a, answer)
}

// IsOwn reports whether this admin made a request.
func (ap *Approvals) IsOwn(a Approval) bool { return a.notice.Admin.Key == ap.self.cert.Key }

// MayAnswer says why this admin cannot give a request some answer, or returns nil.
func (ap *Approvals) MayAnswer(a Approval, answer org.NoticeKind) error {
	switch {
	case a.revoked:
		return fmt.Errorf("%s, who made that request, has been revoked: evict or offboard by name whatever is still to go", a.By)
	case a.State == Crossed:
		return fmt.Errorf("%s refused that request while %s approved it, so it may have been carried out: `lockbox admin evictions` shows what was", a.AnsweredBy, a.ApprovedBy)
	case a.State == Declined && answer == org.Approved, a.State == Granted && answer == org.Refused:
		return fmt.Errorf("%s has %s that request already", a.AnsweredBy, a.State)
	case register.MayAnswer(ap.self.cert, answer, a.notice):
		return ap.self.may(org.Helpdesk)
	case ap.self.cert.Role == org.Admin:
		return errors.New("that request is your own: another admin must approve it")
	default:
		return ap.self.may(org.Admin)
	}
}

// CarryOut approves a request that Find returned, and then does what Plan planned. The error may be one of IsWaiting.
func (ap *Approvals) CarryOut(ctx context.Context, a Approval, p *Plan) error {
	if err := ap.Answer(ctx, a, org.Approved); err != nil && !IsWaiting(err) {
		return err
	} else if a.Offboards {
		return ap.staff.OffboardAll(ctx, p)
	}
	err := ap.staff.evictor.EvictAll(ctx, p)
	if err == nil {
		err = ap.staff.evictor.evictPlansSuspects(ctx, p, a.Since)
	}
	if err == nil && slices.ContainsFunc(p.Outcomes, func(o Outcome) bool { return o.State == Pending }) {
		return ErrPending
	}
	return err
}

// Answer signs an answer to a request, and fails if the opposite one has been given. An approval lifts this
// admin's limit for its rows, and the caller then evicts or offboards them. The error may be an *Unheard, or ErrUnconfirmed.
//
// It looks before it signs, and again once the hubs have its answer. An approval needs half of the hubs, and a
// refusal is confirmed by more than half, with a vote for each site. So of two admins who answer at once, at least one learns of the other.
func (ap *Approvals) Answer(ctx context.Context, a Approval, answer org.NoticeKind) error {
	a, err := ap.findAmongEnough(ctx, a.ID, answer)
	if err != nil {
		return err
	}
	own := func(n *org.Notice) bool { return n.Kind == answer && n.Admin.Key == ap.self.cert.Key }
	if a.State != Declined && !slices.ContainsFunc(a.answers, own) {
		notice := org.Statement{Kind: answer, Time: time.Now().Unix(), Request: a.notice.ID}
		if err := ap.self.register.Take(notice.SignAsAdmin(ap.self.cert, ap.self.key)); err != nil {
			return err
		}
	}
	unheard := ap.pool.announce(ctx)
	if a, err := ap.findAmongEnough(ctx, a.ID, answer); err != nil {
		return err
	} else if a.Unconfirmed {
		return fmt.Errorf("%w, so the request can still be approved at the others: refuse it again when they are back", ErrUnconfirmed)
	} else if unheard != nil {
		return unheard
	}
	return nil
}

// findAmongEnough is Find, but allows no approval while the absent hubs could have confirmed a refusal.
func (ap *Approvals) findAmongEnough(ctx context.Context, id string, answer org.NoticeKind) (Approval, error) {
	a, err := ap.Find(ctx, id, answer)
	if err == nil && answer == org.Approved && ap.TooFewHubs(a) {
		err = fmt.Errorf("nothing was carried out, since that request may have been refused at the absent hubs. "+
			"Approve it when half of them answer, or evict by name what cannot wait: %w", a.partial)
	}
	return a, err
}

// TooFewHubs reports whether a request was read from fewer hubs than its approval needs.
func (ap *Approvals) TooFewHubs(a Approval) bool {
	return compareWithHalf(ap.lists.Hubs(), a.partial) < 0
}

// reserve comes before some removals are signed, since whatever is in the ledger will be delivered.
// If they are beyond this admin, it asks for a second one and returns a *Held.
func (b base) reserve(ctx context.Context, rows []org.Enrollee) error {
	return b.reserveOrAsk(ctx, rows, org.Statement{Users: rows})
}

// reserveOrAsk is reserve with the Users and the Lost of the request, which may be for more than the rows.
func (b base) reserveOrAsk(ctx context.Context, rows []org.Enrollee, asked org.Statement) error {
	reason, err := b.beyond(ctx, rows, false)
	if reason != "" {
		return b.request(ctx, asked, reason)
	}
	return err
}

// foresee returns a sentence if reserve would now ask for a second admin. It counts nothing.
func (b base) foresee(ctx context.Context, rows []org.Enrollee) string {
	if reason, _ := b.beyond(ctx, rows, true); reason != "" { // The act reports any failure.
		return "This needs a second admin's approval, since " + reason + ". Until then nothing is evicted."
	}
	return ""
}

// beyond says why some removals need a second admin, or else counts them, unless this is a trial.
func (b base) beyond(ctx context.Context, rows []org.Enrollee, trial bool) (reason string, err error) {
	offboards := len(rows) > 0 && rows[0].IsPerson()
	if !b.self.cert.Limited() {
		return "", nil
	} else if offboards && b.self.cert.Role == org.Auditor {
		return "", b.self.may(org.Admin)
	} else if err := b.self.may(org.Helpdesk); err != nil || len(rows) == 0 {
		return "", err
	} else if offboards && b.self.cert.Role != org.Admin {
		return "a helpdesk cannot offboard", nil
	}
	if err = b.spendOrTry(ctx, rows, trial); wire.Refused(err, wire.Rationed) {
		return err.Error(), nil
	}
	return "", err
}

// spend counts some removals against this admin's limit.
func (b base) spend(ctx context.Context, rows []org.Enrollee) error {
	return b.spendOrTry(ctx, rows, false)
}

func (b base) spendOrTry(ctx context.Context, rows []org.Enrollee, trial bool) error {
	if !b.self.cert.Limited() {
		return nil
	}
	m := &wire.Spend{Trial: trial}
	for _, row := range rows {
		m.Removals = append(m.Removals, wire.RemovalOf(row))
	}
	replies, failures := b.pool.deliver(ctx, circle.ID(b.self.cert.Key), func(ctx context.Context, addr string, hub *wire.Caller) (*wire.Done, error) {
		return wire.Call[wire.Done](ctx, hub, m)
	}, func(string) bool { return true })
	if i := slices.IndexFunc(failures, func(err error) bool { return wire.Refused(err, wire.Rationed) }); i >= 0 {
		return failures[i]
	} else if len(replies) == 0 {
		return fmt.Errorf("%w: %w", ErrNoHub, errors.Join(failures...))
	}
	return nil
}

// request files some rows for a second admin, unless they are waiting already.
func (b base) request(ctx context.Context, asked org.Statement, reason string) error {
	_ = b.pool.announce(ctx) // An earlier one may just have been answered. If no hub says, none can be asked either.
	held, earlier := &Held{Reason: reason}, b.self.register.Requests(time.Now())
	for part := range slices.Chunk(asked.Users, requestRows) {
		notice := org.Statement{Kind: org.Requested, Time: time.Now().Unix(), Users: part, Lost: asked.Lost}
		asked.Lost = 0 // It is the first row's.
		for _, r := range earlier {
			if r.Notice.Admin.Key == b.self.cert.Key && slices.Equal(r.Notice.Users, part) && r.Notice.Lost == notice.Lost {
				if notice.Time = max(notice.Time, r.Notice.Time+1); r.Answer == nil {
					notice = r.Notice.Statement
				}
				break
			}
		}
		signed := notice.SignAsAdmin(b.self.cert, b.self.key)
		// It enters this home only by way of a hub, so one that they refuse is not sent for ever.
		if _, err := ask[wire.Done](ctx, b.pool, &wire.Notices{Notices: [][]byte{signed}}, everyHub); err != nil {
			return fmt.Errorf("nothing is evicted, since %s, and no second admin could be asked: %w", reason, err)
		} else if err := b.self.register.Take(signed); err != nil {
			return err
		}
		held.Requests = append(held.Requests, requestID(org.IDOfNotice(signed)))
	}
	return held
}

// rows returns the devices that a plan has yet to evict.
func (p *Plan) rows() (rows []org.Enrollee) {
	for _, o := range p.Outcomes {
		if o.Result == Planned {
			rows = append(rows, org.Enrollee{Name: o.User, Key: org.Key(decodeID(o.DeviceID))})
		}
	}
	return rows
}

// rows returns the target, unless it has been evicted.
func (t target) rows() []org.Enrollee {
	if t.device.State == circle.Evicted {
		return nil
	}
	return []org.Enrollee{{Name: t.User(), Key: org.Key(t.device.ID)}}
}

// rowsOfLeavers returns those whose enrolments have yet to be ended. Evicting the devices of the others is not counted.
func rowsOfLeavers(leavers []*Leaver) (rows []org.Enrollee) {
	for _, l := range leavers {
		if !l.shutOut {
			rows = append(rows, org.Enrollee{Name: l.User})
		}
	}
	return rows
}
