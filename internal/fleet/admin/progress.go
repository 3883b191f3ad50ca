package admin

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"lockbox/internal/base/pace"
	"lockbox/internal/rules/circle"
	"lockbox/internal/shell/hub/dossier"
	"lockbox/internal/shell/hub/wire"
)

const pollEvery = 50 * time.Millisecond

// The states of an eviction.
const (
	Pending  = "pending"  // not yet known to be on two hubs
	Accepted = "accepted" // a quorum of hubs has it on disk
	Complete = "complete" // every member has signed that it has rewrapped
	// NoMembers is the end of an eviction whose circle had lost all its members
	// before they had rewrapped.
	NoMembers = "no-members"
)

// An Eviction is one evict record, by an admin or an owner, and its progress.
type Eviction struct {
	ID         string     `json:"id"`
	User       string     `json:"user"`
	Circle     string     `json:"circle"`
	Device     string     `json:"device"`
	DeviceID   string     `json:"device_id"`
	By         string     `json:"by"`
	Time       time.Time  `json:"time,omitzero"` // by its signer's clock
	Epoch      string     `json:"epoch"`         // of the circle now
	State      string     `json:"state"`
	Hubs       int        `json:"hubs"` // known to hold it
	Seen       bool       `json:"seen"` // by every member, of which there is one at least
	Members    []Progress `json:"members"`
	WaitingFor []string   `json:"waiting_for"` // names of the members that have not rewrapped
	// Unconfirmed is set for a pending one that may have been accepted, by hubs that do not answer now.
	Unconfirmed bool `json:"unconfirmed,omitempty"`
	// Removed are the devices that were members at the time, and are no longer.
	Removed    []Progress `json:"removed,omitempty"`
	NeverHeard []string   `json:"never_heard,omitempty"` // names of those of them that no hub is known to have told
	Standby    bool       `json:"standby,omitempty"`     // it is of the circle's standby, and of no device
	// Sealing is that of the evicted device. Evict sets it, and so does Evictions for one user.
	Sealing
	// Evictions sets this, for one user.
	Left LeftWork `json:"left,omitzero"`

	// These are Device and By, with more if a device's name is not unique.
	DeviceLabel string `json:"-"`
	ByLabel     string `json:"-"`

	// HasAdmitted says that a key which the device has admitted is not evicted.
	HasAdmitted bool `json:"-"`

	// Evict and Wait set these.
	Partial  *Partial `json:"partial,omitempty"`
	Doubtful bool     `json:"doubtful,omitempty"`
}

// Aftermath says how the files on the evicted device stand. It is empty under no policy.
func (e Eviction) Aftermath() string { return e.aftermath(e.State != Pending) }

// Open reports whether the eviction still waits for a hub or a member.
func (e Eviction) Open() bool { return e.State == Pending || e.State == Accepted }

// Progress is what one member has confirmed. A hub keeps only its furthest
// confirmation, so once it has rewrapped, Seen is that time too.
type Progress struct {
	ID          string    `json:"id"`
	Name        string    `json:"name"`
	Label       string    `json:"-"`     // the name, with more if it is not unique
	Stage       string    `json:"stage"` // waiting, seen or rewrapped
	Online      bool      `json:"online"`
	LastContact time.Time `json:"last_contact,omitzero"`
	Seen        time.Time `json:"seen,omitzero"`
	Rewrapped   time.Time `json:"rewrapped,omitzero"`
}

// Evictions lists a user's evictions or, with no user, everyone's, oldest first.
// A standby's is among them only while it is open. The error may be a *Partial.
func (ev *Evictor) Evictions(ctx context.Context, user string) ([]Eviction, error) {
	evictions, err := ev.listEvictions(ctx, user, everyHub)
	return slices.DeleteFunc(evictions, func(e Eviction) bool { return e.Standby && !e.Open() }), err
}

// EvictionsOfStandby lists those of the standby with some id, even if they have ended. The error may be a *Partial.
func (ev *Evictor) EvictionsOfStandby(ctx context.Context, user, id string) ([]Eviction, error) {
	evictions, err := ev.listEvictions(ctx, user, everyHub)
	return slices.DeleteFunc(evictions, func(e Eviction) bool { return !e.Standby || e.DeviceID != id }), err
}

func (ev *Evictor) listEvictions(ctx context.Context, user string, n need) ([]Eviction, error) {
	views, partial, err := ev.logs.gather(ctx, user, n)
	if err != nil {
		return nil, err
	}
	if user != "" && n == everyHub {
		partial = ev.logs.addSeals(ctx, partial, views...)
		ev.logs.addLeft(ctx, partial, views...)
		for _, v := range views {
			partial = partial.orWorse(v.leftLacks)
		}
	}
	return ev.withUndelivered(ctx, ev.sorted(views), user), partial.Err()
}

func (ev *Evictor) sorted(views []*view) []Eviction {
	evictions := []Eviction{}
	for _, v := range views {
		evictions = append(evictions, ev.evictions(v)...)
	}
	return oldestFirst(evictions)
}

func oldestFirst(evictions []Eviction) []Eviction {
	slices.SortStableFunc(evictions, func(a, b Eviction) int { return cmp.Or(a.Time.Compare(b.Time), cmp.Compare(a.User, b.User)) })
	return evictions
}

func (ev *Evictor) evictions(v *view) (evictions []Eviction) {
	need := quorum(ev.lists.Hubs())
	for _, r := range v.Log.Records() {
		if r.Kind != circle.Evict {
			continue
		}
		e, ref := v.eviction(r), wire.Ref{Circle: v.Log.ID(), Record: r.ID}
		if e.Hubs >= need {
			ev.self.ledger.seenAccepted.Store(ref, nil)
		}
		_, seen := ev.self.ledger.seenAccepted.Load(ref)
		possible := e.Hubs+v.silent >= need
		accepted := possible && (seen || ev.self.ledger.wasAccepted(ref))
		// Members' signatures are as good as hubs' disks, except where only the keepers can erase a share.
		if end := ending(v.Dossier, r.ID); end != "" && (accepted || end == Complete && len(e.Members) > 0 && !ev.self.register.Policy().NeedsHub()) {
			e.State = end
		} else if accepted {
			e.State = Accepted
		} else { // The ledger knows of this admin's own.
			e.Unconfirmed = possible && (r.Cert == nil || r.Cert.Key != ev.self.cert.Key)
		}
		evictions = append(evictions, e)
	}
	return evictions
}

// eviction describes a record as pending.
func (v *view) eviction(r *circle.Record) Eviction {
	subject, _ := v.Log.Device(r.Subject)
	e := Eviction{
		ID: r.ID.String(), User: v.User(), Circle: v.Log.ID().String(), Device: subject.Name, DeviceID: r.Subject.String(),
		By: signer(v.Log, r), Time: when(r.Time), Epoch: v.Log.EpochString(), State: Pending, Hubs: v.holders[r.ID],
		Seen: len(v.Log.Members()) > 0 || ending(v.Dossier, r.ID) == Complete, Members: []Progress{}, WaitingFor: []string{},
		Left: v.left[r.Subject], Standby: subject.Standby,
		HasAdmitted: slices.ContainsFunc(v.Log.Devices(), func(d circle.Device) bool { return d.Sponsor == r.Subject && d.State != circle.Evicted }),
	}
	if subject.State != circle.Member && !subject.Standby { // Otherwise the seal is that of a later tenure.
		e.Sealing = v.seals.of(v.Log.ID(), r.Subject, subject.State, v.LastContact(r.Subject))
	}
	if e.DeviceLabel, e.ByLabel = v.Log.Label(r.Subject), e.By; r.Cert == nil {
		e.ByLabel = "owner, on " + v.Log.Label(r.Member)
	}
	for _, m := range dossier.Awaited(v.Log, r.ID) {
		p := v.progress(r.ID, m)
		if p.Stage != dossier.Rewrapped.String() {
			e.WaitingFor = append(e.WaitingFor, v.Log.Label(m.ID))
		}
		e.Seen = e.Seen && v.Confirmation(r.ID, m.ID).Stage >= dossier.Seen
		e.Members = append(e.Members, p)
	}
	for _, m := range removed(v.Log, r.ID) {
		// One that was removed at the same time cannot confirm, but is told at its next contact.
		if e.Removed = append(e.Removed, v.progress(r.ID, m)); v.Confirmation(r.ID, m.ID).Stage == 0 && v.LastContact(m.ID) <= removedAt(v.Log, m.ID) {
			e.NeverHeard = append(e.NeverHeard, v.Log.Label(m.ID))
		}
	}
	slices.Sort(e.NeverHeard)
	slices.Sort(e.WaitingFor)
	slices.SortStableFunc(e.Members, func(a, b Progress) int { return cmp.Compare(a.Name, b.Name) })
	return e
}

func (v *view) progress(eviction circle.RecordID, m circle.Device) Progress {
	c, online := v.Confirmation(eviction, m.ID), m.State == circle.Member && slices.Contains(v.online, m.ID)
	p := Progress{
		ID: m.ID.String(), Name: m.Name, Label: v.Log.Label(m.ID), Stage: c.Stage.String(), Seen: when(c.Time),
		Online: online, LastContact: lastContact(online, v.LastContact(m.ID)),
	}
	if c.Stage == dossier.Rewrapped {
		p.Rewrapped = p.Seen
	}
	return p
}

// signer says who made an eviction, in a form that no device's name can imitate.
func signer(log *circle.Log, r *circle.Record) string {
	if r.Cert != nil {
		return "admin " + r.Cert.Name
	}
	member, _ := log.Device(r.Member)
	return "owner, on " + member.Name
}

// Settled reports whether the eviction is accepted, and every member that is
// online has rewrapped.
func (e Eviction) Settled() bool {
	return e.State != Pending && !slices.ContainsFunc(e.Members, func(p Progress) bool {
		return p.Online && p.Stage != dossier.Rewrapped.String()
	})
}

// Wait returns once an eviction is settled. With an error it still returns the
// newest that it knows.
func (ev *Evictor) Wait(ctx context.Context, e Eviction) (Eviction, error) {
	for pause := pollEvery; !e.Settled(); pause = min(pause+pollEvery, time.Second) {
		if !pace.Sleep(ctx, pause) {
			return e, fmt.Errorf("the eviction is %s, and waits for %q: %w", e.State, e.WaitingFor, ctx.Err())
		}
		evictions, err := ev.listEvictions(ctx, e.User, quickHubs)
		partial, err := SplitPartial(err)
		if wire.Refused(err, wire.Denied) {
			return e, err
		}
		e.update(evictions, partial)
	}
	return e, nil
}

// update takes the progress of this eviction from a newer listing, if it is there.
func (e *Eviction) update(evictions []Eviction, partial *Partial) {
	if i := slices.IndexFunc(evictions, func(other Eviction) bool { return other.ID == e.ID }); i >= 0 {
		evictions[i].Partial, evictions[i].Doubtful, evictions[i].Sealing = partial, e.Doubtful, e.Sealing
		*e = evictions[i]
	}
}
