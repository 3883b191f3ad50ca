package web

import (
	"cmp"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"time"
	"unicode/utf8"

	"lockbox/internal/fleet/admin"
	"lockbox/internal/shell/hub/dossier"
)

const (
	unseenDays    = 30
	maxUnseenDays = 3650
	// sealsUnasked is the most members whose seals a page reads by itself. Each is a file on three hubs.
	sealsUnasked = 2000
)

func leaverMark(l *admin.Leaver) string {
	facts := []string{l.User, strconv.Itoa(l.Enrolments), l.Earlier}
	for _, d := range l.Devices {
		facts = append(facts, d.ID)
	}
	return warned(mark(facts...), l.Grave())
}

func (c console) leaver(r *http.Request) (page, error) {
	l, err := c.admin.Staff.PreviewOffboarding(r.Context(), r.URL.Query().Get("user"))
	if err != nil {
		return page{}, err
	}
	return page{Template: "offboard", Live: l.Signed, Problem: l.Partial.Err(), Data: struct {
		*admin.Leaver
		For string
	}{l, leaverMark(l)}}, nil
}

func (c console) offboard(r *http.Request) (string, error) {
	l, err := c.admin.Staff.PreviewOffboarding(r.Context(), r.URL.Query().Get("user"))
	if err != nil {
		return "", fmt.Errorf("they were not offboarded: %w", err)
	}
	if err := drawnFor(r, leaverMark(l)); err != nil {
		return "", err
	}
	if err = c.admin.Staff.Offboard(r.Context(), l); admin.IsWaiting(err) {
		err = nil // The page says what is missing, for as long as it is.
	} else if request, held := heldAt(err); held {
		return request, nil
	}
	return address("offboard", "user", l.User), err
}

// request draws the form that approves a new phrase. The code says which request
// it is for, so it needs no mark.
func (c console) request(r *http.Request) (page, error) {
	query := r.URL.Query()
	roster, err := c.rosterOf(r.Context(), query.Get("user"))
	if err != nil {
		return page{}, err
	}
	asking := slices.DeleteFunc(slices.Clone(roster.devices), func(d admin.Device) bool { return d.Asked.IsZero() })
	i := slices.IndexFunc(asking, func(d admin.Device) bool { return d.ID == query.Get("device") })
	if i < 0 {
		return page{}, cmp.Or(roster.partial.Err(), errors.New("that device has no request waiting"))
	}
	return page{Template: "phrase", Problem: roster.partial.Err(), Data: struct {
		Device admin.Device
		Asking []admin.Device
		Labels map[string]string
	}{asking[i], asking, roster.Labels}}, nil
}

func (c console) approve(r *http.Request) (string, error) {
	query := r.URL.Query()
	if r.PostForm.Get("sure") == "" {
		return "", errors.New("nothing was approved: first confirm that you know who is calling")
	}
	request, err := c.admin.Phrases.FindRequest(r.Context(), query.Get("user"), query.Get("device"), r.PostForm.Get("code"))
	if err != nil {
		return "", fmt.Errorf("nothing was approved: %w", err)
	}
	accepted, err := c.admin.Phrases.Approve(r.Context(), request)
	if !accepted {
		return address("person", "user", request.User, "done", "waiting"), err
	}
	return address("person", "user", request.User, "done", "approved"), err
}

// A build is the members that run one version.
type build struct {
	Version string
	Members int
}

func (c console) devices(r *http.Request) (page, error) {
	query := r.URL.Query()
	days, err := strconv.Atoi(cmp.Or(query.Get("days"), strconv.Itoa(unseenDays)))
	if err != nil || days < 0 || days > maxUnseenDays {
		return page{}, fmt.Errorf("give a number of days from 0 to %d", maxUnseenDays)
	}
	choose := func(param string, sieve dossier.Sieve) *admin.Selection {
		return &admin.Selection{Sieve: sieve, From: start(r, param)}
	}
	shown := func(param string, s *admin.Selection) window[admin.Device] {
		return windowAt(r, param, s.Devices, s.From, s.Total)
	}
	atRisk, unseen := choose("risk", dossier.Sieve{Unsynced: true, ByAge: true}), choose("unseen", dossier.Sieve{UnseenSince: new(time.Now().Add(-time.Duration(days) * 24 * time.Hour).Unix())})
	chosen, selections := choose("chosen", dossier.Sieve{Version: new(query.Get("version"))}), []*admin.Selection{atRisk, unseen}
	if query.Has("version") && utf8.ValidString(query.Get("version")) {
		selections = append(selections, chosen)
	}
	versions, err := c.admin.Fleet.Select(r.Context(), pageRows, selections...)
	partial, err := admin.SplitPartial(err)
	if err != nil {
		return page{}, err
	}
	var builds []build
	members := 0
	for version, n := range versions {
		builds, members = append(builds, build{version, n}), members+n
	}
	slices.SortFunc(builds, func(a, b build) int { return cmp.Or(b.Members-a.Members, cmp.Compare(a.Version, b.Version)) })
	var exposed []admin.Device
	sealsUnread := c.admin.Locking.HasPolicy()
	if sealsUnread && (members <= sealsUnasked || query.Has("exposed")) {
		var without *admin.Partial
		exposed, err = c.admin.Fleet.Devices(r.Context(), "")
		without, err = admin.SplitPartial(err)
		exposed = slices.DeleteFunc(exposed, func(d admin.Device) bool { return d.State != "member" || d.Seal == "" || !d.Exposed() })
		partial, sealsUnread = cmp.Or(partial, without), false
	}
	return page{Template: "devices", Problem: partial.Err(), Data: struct {
		Days                            int
		Uncounted                       string
		SealsUnread                     bool
		Builds                          window[build]
		Chosen, AtRisk, Unseen, Exposed window[admin.Device]
	}{
		days, admin.Uncounted, sealsUnread, windowOf(r, "builds", builds),
		shown("chosen", chosen), shown("risk", atRisk), shown("unseen", unseen), windowOf(r, "exposed", exposed),
	}}, err
}

func (c console) staff(r *http.Request) (page, error) {
	admins, err := c.admin.Colleagues.Admins(r.Context())
	if _, err = admin.SplitPartial(err); err != nil {
		return page{}, err
	}
	enrolments, err := c.admin.Staff.NeverStarted(r.Context(), "")
	partial, err := admin.SplitPartial(err)
	unknown := slices.DeleteFunc(slices.Clone(enrolments), func(e admin.Enrolment) bool { return !e.Unknown })
	enrolments = slices.DeleteFunc(enrolments, func(e admin.Enrolment) bool { return e.Unknown })
	return page{Template: "staff", Problem: partial.Err(), Data: struct {
		Admins                []admin.Colleague
		NeverStarted, Unknown window[admin.Enrolment]
	}{admins, windowOf(r, "from", enrolments), windowOf(r, "unknown", unknown)}}, err
}
