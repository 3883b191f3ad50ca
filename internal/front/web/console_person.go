package web

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"

	"golang.org/x/sync/errgroup"

	"lockbox/internal/base/text"
	"lockbox/internal/fleet/admin"
)

// A roster is one person's devices, in all their circles.
type roster struct {
	devices []admin.Device
	// Labels has each device's name by its id, with more if the name is not unique.
	Labels  map[string]string
	partial *admin.Partial
}

func (c console) rosterOf(ctx context.Context, user string) (roster, error) {
	if user == "" { // to the admin, that would mean everyone
		return roster{}, admin.ErrNoUser
	}
	devices, err := c.admin.Fleet.Devices(ctx, user)
	partial, err := admin.SplitPartial(err)
	alike, labels := map[string]int{}, map[string]string{}
	for _, d := range devices {
		alike[text.Key(d.Name)]++
	}
	for _, d := range devices {
		if labels[d.ID] = d.Name; alike[text.Key(d.Name)] > 1 {
			labels[d.ID] = text.Distinct(d.Name, d.ID, d.Joined)
		}
	}
	return roster{devices, labels, partial}, err
}

// A circleOf is part of a roster, with the members first.
type circleOf struct {
	ID      string
	Founder admin.Device
	Devices []admin.Device
}

// Circles returns the newest first.
func (r roster) Circles() (circles []circleOf) {
	for _, d := range r.devices { // Those of a circle come together.
		if len(circles) == 0 || circles[len(circles)-1].ID != d.Circle {
			circles = append(circles, circleOf{ID: d.Circle})
		}
		c := &circles[len(circles)-1]
		if c.Devices = append(c.Devices, d); d.Sponsor == "" {
			c.Founder = d
		}
	}
	for _, c := range circles {
		slices.SortStableFunc(c.Devices, func(a, b admin.Device) int { return trueFirst(a.State == "member", b.State == "member") })
	}
	slices.SortStableFunc(circles, func(a, b circleOf) int { return b.Founder.Joined.Compare(a.Founder.Joined) })
	return circles
}

// A labelled is an eviction, with the labels of its person's devices.
type labelled struct {
	admin.Eviction
	Labels map[string]string
	Lock   admin.Lock // zero unless there has been a hub policy
}

// person shows the eviction that has just been made first, where a phone has it in view.
func (c console) person(r *http.Request) (page, error) {
	query := r.URL.Query()
	data := struct {
		roster
		rescues
		User          string
		Latest, Other []labelled
		Locks         map[string]admin.Lock // by device
		Undone        []admin.Approval
		Quota         admin.Quota
		Offboarded    bool
		Unfinished    bool // some device has no accepted eviction
	}{User: query.Get("user"), Locks: map[string]admin.Lock{}}
	var err error
	var undone []admin.Approval
	var listing errgroup.Group
	listing.Go(func() (err error) {
		undone, err = c.undone(r.Context(), query.Get("user"))
		return err
	})
	var rescuing rescues
	listing.Go(func() (err error) {
		rescuing, err = c.rescuesOf(r.Context(), query.Get("user"))
		return err
	})
	data.roster, err = c.rosterOf(r.Context(), data.User)
	data.Offboarded = c.admin.Staff.IsOffboarded(data.User)
	if errors.Is(err, admin.ErrNoUser) && (data.Offboarded || c.admin.Staff.IsEnrolled(data.User)) {
		return page{Template: "person", Live: true, Data: data}, nil
	} else if err != nil && query.Has("kept") {
		return page{}, fmt.Errorf("no hub took the eviction: it is kept in this admin's home, "+
			"so leave the console running until it is shown as accepted (%w)", err)
	} else if err != nil {
		return page{}, err
	}
	if c.admin.Locking.HasPolicy() {
		locks, err := c.admin.Locking.Locks(r.Context(), data.User, "")
		if _, err = admin.SplitPartial(err); err != nil {
			return page{}, err
		}
		for _, l := range locks {
			data.Locks[l.DeviceID] = l
		}
	}
	evictions, err := c.admin.Evictor.Evictions(r.Context(), data.User)
	partial, err := admin.SplitPartial(err)
	data.Unfinished = slices.ContainsFunc(data.devices, func(d admin.Device) bool { return d.State != "evicted" })
	for _, e := range slices.Backward(evictions) {
		data.Unfinished = data.Unfinished || e.State == admin.Pending
		if e.ID == query.Get("eviction") {
			data.Latest = append(data.Latest, labelled{e, data.Labels, data.Locks[e.DeviceID]})
		} else {
			data.Other = append(data.Other, labelled{e, data.Labels, data.Locks[e.DeviceID]})
		}
	}
	unlisted := listing.Wait()
	data.Undone, data.rescues, data.Quota = undone, rescuing, c.admin.Staff.KnownQuota(data.User)
	return page{Template: "person", Live: true, Data: data, Problem: cmp.Or(cmp.Or(data.partial, partial).Err(), unlisted)}, err
}

// plan returns what an eviction would do, and the mark of that.
func (c console) plan(r *http.Request) (*admin.Preview, string, error) {
	query := r.URL.Query()
	clue := admin.Clue{User: query.Get("user"), Device: query.Get("device")}
	if clue.User == "" {
		return nil, "", admin.ErrNoUser
	} else if lost := r.FormValue("lost"); lost != "" {
		var err error
		if clue.Since, err = parseLocalTime(lost); err != nil {
			return nil, "", err
		}
	}
	p, err := c.admin.Evictor.Identify(r.Context(), clue)
	if err != nil {
		return nil, "", err
	}
	facts := []string{p.Target.Circle, p.Target.ID, p.Target.State, p.Target.Seal}
	for _, d := range p.Remaining {
		facts = append(facts, d.ID)
	}
	slices.Sort(facts)
	return p, warned(mark(facts...), p.Grave), nil
}

func (c console) preview(r *http.Request) (page, error) {
	p, marked, err := c.plan(r)
	if err != nil {
		return page{}, err
	}
	all, err := c.rosterOf(r.Context(), p.Target.User)
	return show("evict", struct {
		*admin.Preview
		roster
		Last            bool // of the members
		For, Lost, Zone string
	}{p, all, p.Target.State == "member" && len(p.Remaining) == 0, marked, r.FormValue("lost"), zone()}), err
}

func (c console) evict(r *http.Request) (string, error) {
	p, marked, err := c.plan(r)
	if lost := r.FormValue("lost"); err == nil && lost != r.URL.Query().Get("listed") && drawnFor(r, marked) != nil {
		return address("evict", "user", p.Target.User, "device", p.Target.ID, "lost", lost), nil // That page lists what else goes.
	}
	var e admin.Eviction
	if err = cmp.Or(err, drawnFor(r, marked)); err == nil {
		err = c.admin.Evictor.Recheck(r.Context(), p) // Another admin may be confirming too.
	}
	if err == nil {
		e, err = c.admin.Evictor.EvictShown(r.Context(), p)
	}
	if err == nil && r.FormValue("lost") != "" {
		return c.evictSuspects(r.Context(), p, e)
	}
	switch request, held := heldAt(err); {
	case held:
		return request, nil
	case errors.Is(err, admin.ErrNoHub):
		return "", errors.New("the device was not evicted, because no hub answered: confirm again once one does")
	case err != nil:
		return "", fmt.Errorf("the device was not evicted: %w", err)
	case e.Hubs == 0:
		return address("person", "user", e.User, "eviction", e.ID, "kept", "yes"), nil
	}
	return address("person", "user", e.User, "eviction", e.ID), nil
}

func (c console) evictSuspects(ctx context.Context, p *admin.Preview, e admin.Eviction) (string, error) {
	also, err := c.admin.Evictor.EvictSuspects(ctx, p)
	if request, held := heldAt(err); held {
		return request, nil
	} else if err != nil && !admin.IsWaiting(err) {
		return "", fmt.Errorf("the device is evicted, but not all that it has admitted since then: %w", err)
	} else if len(also) == 0 {
		return address("person", "user", e.User, "eviction", e.ID), nil
	}
	return address("person", "user", e.User, "eviction", e.ID, "done", "suspects"), nil
}
