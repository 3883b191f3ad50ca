package admin

// What the hubs know of circles' standbys, and so whether a rescue would work.

import (
	"cmp"
	"context"
	"slices"
	"time"

	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/keepers"
	"lockbox/internal/rules/org"
	"lockbox/internal/rules/share"
	"lockbox/internal/rules/standby"
	"lockbox/internal/shell/hub/dossier"
	"lockbox/internal/shell/hub/wire"
)

// Readiness says whether a circle could be rescued.
type Readiness struct {
	User   string `json:"user"`
	Circle string `json:"circle"`
	Works  bool   `json:"works"`
	// Why says what stands in the way, or what is amiss all the same, and the remedy.
	Why string `json:"why,omitempty"`
	// Needs has the sites, or the hubs that have no site, without any one of which it would not work.
	Needs []string `json:"needs,omitempty"`
	// These are given only for one user.
	Losses   []string  `json:"losses,omitempty"`   // what evicting the standbys would lose
	Standbys []Standby `json:"standbys,omitempty"` // the live ones
	Rescues  []Rescue  `json:"rescues,omitempty"`  // the last few that were approved
}

// A Standby is a key of a circle that runs nowhere, and admits a machine in a rescue.
type Standby struct {
	ID     string `json:"id"`
	MadeOn string `json:"made_on"` // the device that admitted it
	// Lodged is when the keepers got its share, by their clocks. It is left out if they cannot say.
	Lodged time.Time `json:"lodged,omitzero"`
	Pieces int       `json:"pieces"`
}

// A Rescue is the approval of one machine.
type Rescue struct {
	Machine  string    `json:"machine"`
	DeviceID string    `json:"device_id"`
	By       string    `json:"by"`
	Approved time.Time `json:"approved"`
	Released time.Time `json:"released,omitzero"` // when a keeper last gave it a piece
}

// standbys is what the hubs have told of some circles' standbys.
type standbys struct {
	of      map[circle.ID]*wire.Standbys
	list    *org.HubList
	silent  []org.Hub
	partial *Partial // which names them
}

func listStandbys(circles []circle.ID) func(context.Context, *wire.Caller) (*wire.Standbys, error) {
	return func(ctx context.Context, hub *wire.Caller) (*wire.Standbys, error) {
		all := &wire.Standbys{}
		if hub.Before5() {
			return all, nil
		}
		for batch := range slices.Chunk(circles, wire.MaxStandbyCircles) {
			page, err := wire.Call[wire.Standbys](ctx, hub, &wire.ListStandbys{Circles: batch})
			if err != nil {
				return nil, err
			}
			all.Held = append(all.Held, page.Held...)
		}
		return all, nil
	}
}

func standbysIn(list *org.HubList, replies []reply[wire.Standbys]) *standbys {
	s := &standbys{of: map[circle.ID]*wire.Standbys{}, list: list, partial: absent(list, replies)}
	for _, r := range replies {
		for i, held := range r.value.Held {
			id := held.Home.Circle
			s.of[id] = cmp.Or(s.of[id], &wire.Standbys{})
			s.of[id].Include(&wire.Standbys{Held: r.value.Held[i : i+1]})
		}
	}
	s.silent = slices.DeleteFunc(slices.Clone(list.Hubs), func(h org.Hub) bool {
		return slices.ContainsFunc(replies, func(r reply[wire.Standbys]) bool { return r.addr == h.Addr })
	})
	return s
}

func (lib *library) askStandbys(ctx context.Context, partial *Partial, circles []circle.ID) *standbys {
	if len(circles) == 0 {
		return &standbys{}
	}
	told, err := lib.standbys.ask(ctx, partial.key(), circles, func(ctx context.Context, circles [][]circle.ID) *standbys {
		distinct := slices.Compact(slices.SortedFunc(slices.Values(slices.Concat(circles...)), circle.Compare))
		replies, _ := round(ctx, lib.pool.present(partial), everyHub, fullQuorum, listStandbys(distinct)) // The rest count as silent.
		return standbysIn(lib.lists.Hubs(), replies)
	})
	if err != nil {
		return standbysIn(lib.lists.Hubs(), nil)
	}
	return told
}

func hasHadStandby(log *circle.Log) bool {
	return slices.ContainsFunc(log.Devices(), func(d circle.Device) bool { return d.Standby })
}

// addStandbys has some views know what the keepers have of their standbys. It returns what they then lack.
func (lib *library) addStandbys(ctx context.Context, partial *Partial, views ...*view) *Partial {
	var circles []circle.ID
	for _, v := range views {
		if hasHadStandby(v.Log) {
			circles = append(circles, v.Log.ID())
		}
	}
	told := lib.askStandbys(ctx, partial, circles)
	for _, v := range views {
		v.standbys = told
		v.rescuable = slices.DeleteFunc(v.Log.Serving(), func(d circle.Device) bool {
			return lib.judge(v.Log, v.User(), told, func(id circle.DeviceID) bool { return id == d.ID }).Obstacle != standby.None
		})
	}
	return partial.orWorse(told.partial)
}

func (s *standbys) held(id circle.ID, key circle.DeviceID) wire.Standby {
	if s == nil {
		return wire.Standby{}
	}
	return s.of[id].Of(share.HomeOf(id, key))
}

// An approved is a machine whose approval a keeper has shown, and whose signature is good.
type approved struct {
	share.Approval
	by *org.Cert
	share.Rescue
}

// approvals returns those of a circle, the oldest first.
func (s *standbys) approvals(id circle.ID, root org.Key) (all []approved) {
	if s == nil || s.of[id] == nil {
		return nil
	}
	var merged wire.Standbys // Each standby has its own record of the same approval.
	for _, held := range s.of[id].Held {
		merged.Include(&wire.Standbys{Held: []wire.Standby{{Rescues: held.Rescues}}})
	}
	for _, r := range merged.Of(share.Home{}).Rescues {
		if a, by, err := openApproval(r.Approval, id, root); err == nil {
			all = append(all, approved{a, by, r})
		}
	}
	slices.SortFunc(all, compareApproved)
	return all
}

func (v *view) approvals() []approved {
	return v.standbys.approvals(v.Log.ID(), v.Log.Enrolment().Root)
}

// judge says whether a circle could be rescued, by some standbys alone.
func (lib *library) judge(log *circle.Log, user string, told *standbys, by func(circle.DeviceID) bool) standby.Readiness {
	return standby.Prospects{
		Log: log, List: lib.lists.Hubs(), Allowed: lib.self.register.Rescuing().AllowsRescue(), Suspended: lib.self.register.Standing(user).Suspended(),
		Held: func(id circle.DeviceID) standby.Held {
			if held := told.held(log.ID(), id); by(id) {
				return standby.Held{Holders: held.Holders, Stale: held.Stale}
			}
			return standby.Held{}
		},
	}.Judge()
}

func anyStandby(circle.DeviceID) bool { return true }

var obstacles = map[standby.Obstacle]string{
	standby.Forbidden:     "the organisation's policy allows no rescues: `lockbox admin policy --standby on` does",
	standby.NoStandby:     "it has no standby: the user makes one with `lockbox standby on`",
	standby.EarlierPhrase: "it has no standby of its present phrase: the user makes one with `lockbox standby on`",
	standby.Suspended:     "the user is suspended",
	standby.LogFull:       "its log is full: have the user remove the device that signed most, or run `lockbox init --new-circle`",
	standby.TooFewPieces:  "too few keepers have a piece of its standby's share: run `lockbox admin restore-shares`, or have the user run `lockbox standby on`",
}

// judge fills in whether a rescue would work, and why not.
func (rs *Rescues) judge(r *Readiness, log *circle.Log, told *standbys) {
	list, judged := rs.lists.Hubs(), rs.logs.judge(log, r.User, told, anyStandby)
	r.Works, r.Why, r.Needs = judged.Obstacle == standby.None, obstacles[judged.Obstacle], judged.Needs
	silent := len(slices.DeleteFunc(keepers.Of(list, log.ID()), func(h org.Hub) bool { return !slices.ContainsFunc(told.silent, h.Is) }))
	switch {
	case judged.Obstacle == standby.TooFewPieces && judged.Pieces+silent >= share.Needed(list):
		r.Why = "too few of its keepers answer"
	case judged.Obstacle == standby.NoStandby && log.Len() > 0 && len(log.Members()) == 0:
		r.Why = "it has no device and no standby. If one was evicted in the last 30 days, and not by an admin, `lockbox admin restore-shares` brings it back"
	case r.Works && judged.Stale:
		r.Why = "a former root key or former keepers may know its standby's share: have the user run `lockbox standby on`"
	}
}

// Readiness describes each circle of a user that has not ended. With no user it lists the fleet's circles that could not be
// rescued, or should have a new standby. One with no key left counts unless its user has another, or has been offboarded. The error may be a *Partial.
func (rs *Rescues) Readiness(ctx context.Context, user string) ([]Readiness, error) {
	if _, err := rs.pool.consult(ctx); err != nil { // Another admin may have just changed the policy.
		return nil, err
	} else if user == "" {
		return rs.unready(ctx)
	}
	views, partial, err := rs.logs.gather(ctx, user, everyHub)
	if err != nil {
		return nil, err
	}
	partial = rs.logs.addStandbys(ctx, partial, views...)
	all := []Readiness{}
	for _, v := range views {
		if len(v.Log.Members())+len(v.Log.Standbys()) == 0 {
			continue
		}
		r := Readiness{User: v.User(), Circle: v.Log.ID().String(), Losses: v.standbyLosses()}
		for _, d := range v.Log.Standbys() {
			r.Standbys = append(r.Standbys, v.standby(d))
		}
		for _, a := range v.approvals() {
			r.Rescues = append(r.Rescues, Rescue{a.Name, a.Machine.Device.String(), a.by.Name, a.Time.Time(), a.Released.Time()})
		}
		rs.judge(&r, v.Log, v.standbys)
		all = append(all, r)
	}
	return all, partial.Err()
}

func (v *view) standby(d circle.Device) Standby {
	held := v.standbys.held(v.Log.ID(), d.ID)
	return Standby{d.ID.String(), v.Log.Label(d.Sponsor), held.Lodged.Time(), len(held.Holders)}
}

func (rs *Rescues) unready(ctx context.Context) ([]Readiness, error) {
	c, err := rs.logs.takeCensus(ctx)
	if err != nil {
		return nil, err
	}
	settled := c.usersWithACircle()
	stranded := func(one *counted) bool { return !settled[dossier.Fold(one.User)] && one.has(circle.Evicted) }
	// Only a log says whether a standby serves, or an offboarding has ended the circle.
	if err := c.fetch(ctx, rs.logs, func(one *counted) bool { return one.has(circle.Standby) || stranded(one) }); err != nil {
		return nil, err
	}
	var circles []circle.ID
	for id, one := range c.circles {
		if one.has(circle.Standby) {
			circles = append(circles, id)
		}
	}
	c.partial = rs.logs.addUnheard(ctx, c.partial, func() []*wire.Counts { return []*wire.Counts{c.counts(nil)} })
	told, all := rs.logs.askStandbys(ctx, c.partial, circles), []Readiness{}
	for id, one := range c.circles {
		r := Readiness{User: one.User, Circle: id.String()}
		rs.judge(&r, rs.logs.dossier(id).Log, told)
		if r.Why != "" && (one.has(circle.Member) || (one.has(circle.Standby) || stranded(one) && rs.self.register.Rescuing().AllowsRescue()) && !rs.logs.isClosed(id)) {
			all = append(all, r)
		}
	}
	slices.SortFunc(all, func(a, b Readiness) int { return cmp.Or(cmp.Compare(a.User, b.User), cmp.Compare(a.Circle, b.Circle)) })
	return all, cmp.Or(ctx.Err(), c.partial.orWorse(told.partial).Err())
}
