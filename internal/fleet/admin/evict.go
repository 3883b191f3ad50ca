package admin

import (
	"context"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"

	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/org"
	"lockbox/internal/rules/share"
	"lockbox/internal/rules/stakes"
)

// A Preview says what evicting a device would do.
type Preview struct {
	Target    Device   `json:"target"`
	Sponsored []Device `json:"sponsored"` // members that it admitted, which stay
	Remaining []Device `json:"remaining"`
	Warnings  []string `json:"warnings"` // the partial view among them
	// Consequences is what follows from the eviction, in sentences.
	Consequences []string `json:"consequences"`
	Partial      *Partial `json:"partial,omitempty"`
	Doubtful     bool     `json:"doubtful,omitempty"` // as in Eviction
	// NeedsApproval says that the eviction would wait for a second admin.
	NeedsApproval bool `json:"needs_approval,omitempty"`
	// Earlier is the id of the target's last eviction, if it has joined again since.
	Earlier string `json:"earlier_eviction,omitempty"`

	// Suspects go with the target, if the clue says since when it has been lost. MayHaveSuspects says that some time would give any.
	Suspects        []Suspect `json:"suspects,omitempty"`
	MayHaveSuspects bool      `json:"-"`

	// Grave are the warnings on which a confirmation rests: all but those of who is in reach, and without their counts.
	Grave []string `json:"-"`

	home    share.Home
	since   time.Time
	company []org.Enrollee // as in choice
}

// An Evictor evicts devices, and follows each eviction to its end.
type Evictor struct{ base }

// Preview changes nothing. Evict Target.ID afterwards, so as to get that device.
func (ev *Evictor) Preview(ctx context.Context, user, nameOrID string) (*Preview, error) {
	return ev.preview(ctx, Clue{User: user, Device: nameOrID})
}

func (ev *Evictor) preview(ctx context.Context, c Clue, alsoGoing ...string) (*Preview, error) {
	t, partial, err := ev.logs.find(ctx, c)
	if err != nil {
		return nil, err
	} else if t.device.Standby {
		return nil, errStandby
	} else if c.Since.After(time.Now()) {
		return nil, fmt.Errorf("%s has yet to come: give the time at which the owner last had the device", spell(c.Since))
	}
	ev.logs.addStakes(ctx, partial, t.view)
	ev.logs.addLoss(t.view)
	if !c.Since.IsZero() {
		ev.logs.addArrivals(ctx, partial, t.view)
	}
	p := t.previewSince(c.Since, alsoGoing)
	p.company = t.company
	if p.Partial, p.Doubtful = partial, ev.logs.doubtful(ctx, t, partial); partial != nil {
		p.Warnings = append(p.Warnings, fmt.Sprintf("Check that this is the device you mean: %v.", partial))
	}
	if wait := ev.foresee(ctx, t.rowsInCompany()); wait != "" {
		p.NeedsApproval, p.Consequences = true, slices.Insert(p.Consequences, 0, wait)
	} else if len(p.Suspects) > 0 && ev.foresee(ctx, append(t.rows(), p.suspectRows()...)) != "" {
		p.Consequences = slices.Insert(p.Consequences, 0, suspectsWait)
	}
	if t.rejoined() {
		p.Earlier = t.lastEviction().String()
	}
	return p, nil
}

// Recheck fails if a preview no longer holds. Call it when the admin has taken time to confirm.
func (ev *Evictor) Recheck(ctx context.Context, shown *Preview) (err error) {
	own := intents{shown.home.Circle: {shown.home.Device}}
	others := ev.intend(ctx, own)[shown.home.Circle] // First, so that each of two admins sees the other's intent or eviction.
	defer func() {
		if err != nil || shown.NeedsApproval { // A request evicts nothing.
			ev.withdraw(ctx, own, nil)
		}
	}()
	now, err := ev.preview(ctx, Clue{User: shown.Target.User, Device: shown.Target.ID, Since: shown.since}, others...)
	if err != nil || now.Target.State == circle.Evicted.String() {
		return err
	} else if now.Earlier != shown.Earlier {
		return fmt.Errorf("nothing was signed, since %q has joined again meanwhile; run this again if you still mean it", now.Target.Name)
	}
	return newWarningsBeside(others, shown.Grave, now.Grave)
}

// fileCount finds the counts in fileWarnings. A device that runs can change them faster than an admin reads.
var fileCount = regexp.MustCompile(`it had [\d,]+ (ignored )?files?`)

func grave(warnings []string) (kept []string) {
	for _, warning := range warnings {
		if !strings.HasSuffix(warning, stillUnlocked) {
			kept = append(kept, fileCount.ReplaceAllString(warning, "it had ${1}files"))
		}
	}
	return kept
}

// newWarnings fails if there is a warning that the admin has not been shown.
func newWarnings(shown, now []string) error {
	if i := slices.IndexFunc(now, func(warning string) bool { return !slices.Contains(shown, warning) }); i >= 0 {
		return fmt.Errorf("nothing was signed, since there is a new warning; run this again if you still mean it. %s", now[i])
	}
	return nil
}

// preview says what follows if the target goes, along with some other devices.
func (t target) preview(alsoGoing []string) *Preview {
	p := &Preview{Sponsored: []Device{}, Remaining: []Device{}, Warnings: []string{}, home: share.HomeOf(t.Log.ID(), t.device.ID)}
	warn := func(format string, args ...any) { p.Warnings = append(p.Warnings, fmt.Sprintf(format, args...)) }
	id := t.device.ID.String()
	if t.device.Standby { // as in a request for a second admin
		p.Target = Device{User: t.User(), Circle: t.Log.ID().String(), ID: id, Name: t.device.Name, State: t.device.State.String()}
		p.Consequences, p.Warnings, p.Grave = []string{StandbyLoss}, t.standbyLosses(), t.standbyLosses()
		return p
	}
	for _, d := range t.devices() {
		if d.ID == id {
			p.Target = d
		} else if d.State == circle.Member.String() && !slices.Contains(alsoGoing, d.ID) {
			p.Remaining = append(p.Remaining, d)
			if d.Sponsor == id {
				p.Sponsored = append(p.Sponsored, d)
				warn("It admitted %s, which stays a member. Evict that too if its owner does not know it.", t.Log.Label(decodeID(d.ID)))
			}
		}
	}
	p.Warnings = append(t.fileWarnings(p.Target, alsoGoing), p.Warnings...)
	p.Consequences = evictionConsequences(p.Target, t.device.State == circle.Member && len(p.Remaining) == 0, t.staysRescuable(alsoGoing))
	p.Consequences = append(p.Consequences, t.standbyNotes(alsoGoing)...)
	switch t.device.State {
	case circle.Evicted:
		p.Warnings = []string{"It has been evicted already."}
	case circle.Left:
		warn("It has left this circle, and may have taken its files into another.")
	default:
		p.Warnings = append(p.Warnings, stakes.Eviction{Staying: len(p.Remaining), Rescuable: t.staysRescuable(alsoGoing)}.Remainder()...)
	}
	if t.device.State == circle.Member && t.lostAt != 0 {
		warn("The hubs may have lost records of before %s, and not every member has connected since. A newer device may have taken this one's name, "+
			"and any that this one admitted, and that is not listed here, will be held until its owner invites it again.", spell(when(t.lostAt)))
	}
	p.Grave = grave(p.Warnings)
	if t.device.State == circle.Member && len(p.Remaining) > 0 && !slices.ContainsFunc(p.Remaining, func(d Device) bool { return d.Online }) {
		warn("No other member is online. Each learns of the eviction when it returns.")
	}
	return p
}

// Evict signs an eviction on the newest log that the hubs hold, and returns
// once it is accepted. If too few hubs answer it returns it as pending, and it
// reaches the others when they are back. Evicting a device again signs nothing.
//
// The result is Doubtful if it may be about the wrong device, for all that the hubs in reach can know.
func (ev *Evictor) Evict(ctx context.Context, user, nameOrID string) (Eviction, error) {
	return ev.evictAsShown(ctx, Clue{User: user, Device: nameOrID, Ordered: true}, &Preview{})
}

// EvictShown is Evict for the target of a preview. If that waits for a second admin, the request has all that the preview did.
func (ev *Evictor) EvictShown(ctx context.Context, p *Preview) (Eviction, error) {
	return ev.evictAsShown(ctx, Clue{User: p.Target.User, Device: p.Target.ID}, p)
}

func (ev *Evictor) evictAsShown(ctx context.Context, c Clue, shown *Preview) (Eviction, error) {
	select {
	case ev.logs.evictions <- struct{}{}:
		defer func() { <-ev.logs.evictions }()
	case <-ctx.Done():
		return Eviction{}, fmt.Errorf("nothing was signed, since too many other evictions are under way: %w", ctx.Err())
	}
	t, partial, err := ev.logs.find(ctx, c)
	if err != nil {
		return Eviction{}, err
	} else if shown.company != nil {
		t.company = shown.company
	}
	asked := org.Statement{Users: t.rowsInCompany()}
	if !shown.since.IsZero() {
		asked = t.requestFor(shown.since, slices.Concat(shown.suspectRows(), t.company))
	}
	if err := ev.reserveOrAsk(ctx, t.rowsInCompany(), asked); err != nil {
		return Eviction{}, err
	}
	e, err := ev.evict(ctx, t.target)
	if err == nil && e.State != Pending { // Afterwards, so as to know of an allowance that was taken at the last moment.
		_ = ev.logs.addSeals(ctx, partial, t.view) // Without a hub, the seal reads as not known.
		e.Sealing = t.evictedSealing()
	}
	e.Partial, e.Doubtful = partial, ev.logs.doubtful(ctx, t, partial)
	return e, err
}

func (t target) evictedSealing() Sealing {
	return t.seals.of(t.Log.ID(), t.device.ID, circle.Evicted, t.LastContact(t.device.ID))
}

func (ev *Evictor) evict(ctx context.Context, t target) (Eviction, error) {
	log, id := t.Log, t.lastEviction()
	if t.device.State != circle.Evicted {
		draft, err := log.AdminEvict(t.device.ID, ev.self.cert)
		if err != nil {
			return Eviction{}, err
		}
		draft.Time = time.Now().Unix()
		if log, err = log.Add(draft, ev.self.key); err != nil {
			return Eviction{}, err
		}
		id = draft.ID()
	}
	hubs, err := ev.logs.submit(ctx, log, id, t.alike...)
	if err == nil {
		err = ev.self.handUp(log, hubs < quorum(ev.lists.Hubs()))
	}
	if err != nil {
		return Eviction{}, err
	}
	v := *t.view
	v.Dossier, v.holders = ev.logs.dossier(log.ID()), map[circle.RecordID]int{id: hubs}
	evictions := ev.evictions(&v)
	return evictions[slices.IndexFunc(evictions, func(e Eviction) bool { return e.ID == id.String() })], nil
}

// rejoined reports whether the target has been evicted, and has joined again.
func (t target) rejoined() bool {
	return t.device.State != circle.Evicted && t.lastEviction() != (circle.RecordID{})
}

// lastEviction returns the newest record that evicts the target, or zero.
func (t target) lastEviction() (id circle.RecordID) {
	for _, r := range t.Log.Records() {
		if r.Kind == circle.Evict && r.Subject == t.device.ID {
			id = r.ID
		}
	}
	return id
}
