package web

import (
	"net/http"
	"slices"
	"strings"

	"lockbox/internal/admin"
)

const searchRows = 20

// Console returns the helpdesk's site, which acts as a.
func Console(a *admin.Admin) http.Handler {
	c, s := console{a}, newSite("console", nil)
	s.route("GET /{$}", c.search)
	s.route("GET /person", c.person)
	s.route("GET /evict", c.preview)
	s.route("POST /evict", c.evict)
	s.route("GET /fleet", c.fleet)
	s.route("GET /audit", c.audit)
	return s
}

type console struct{ admin *admin.Admin }

func (c console) search(_ http.ResponseWriter, r *http.Request) (page, error) {
	data := struct {
		Query string
		Users []admin.User
		More  bool
	}{Query: r.URL.Query().Get("q")}
	if strings.TrimSpace(data.Query) == "" {
		return show("search", data), nil
	}
	users, err := c.admin.Search(r.Context(), data.Query, searchRows+1)
	if len(users) > 0 {
		_, err = admin.SplitPartial(err)
	}
	data.Users, data.More = users[:min(len(users), searchRows)], len(users) > searchRows
	return page{Template: "search", Data: data, Problem: err}, nil
}

func (c console) person(_ http.ResponseWriter, r *http.Request) (page, error) {
	user := r.URL.Query().Get("user")
	if user == "" { // to the admin, that would mean everyone
		return goTo(""), nil
	}
	devices, err := c.admin.Devices(r.Context(), user)
	if _, err = admin.SplitPartial(err); err != nil {
		return page{}, err
	}
	slices.SortStableFunc(devices, func(a, b admin.Device) int {
		return trueFirst(a.State == "member", b.State == "member")
	})
	evictions, err := c.admin.Evictions(r.Context(), user)
	_, err = admin.SplitPartial(err)
	slices.Reverse(evictions)
	return page{Template: "person", Data: struct {
		User      string
		Devices   []admin.Device
		Evictions []admin.Eviction
	}{user, devices, evictions}}, err
}

func (c console) preview(_ http.ResponseWriter, r *http.Request) (page, error) {
	query := r.URL.Query()
	preview, err := c.admin.Preview(r.Context(), query.Get("user"), query.Get("device"))
	return show("evict", preview), err
}

func (c console) evict(_ http.ResponseWriter, r *http.Request) (page, error) {
	query := r.URL.Query()
	eviction, err := c.admin.Evict(r.Context(), query.Get("user"), query.Get("device"))
	return goTo("person", "user", eviction.User), err
}

func (c console) fleet(_ http.ResponseWriter, r *http.Request) (page, error) {
	o, err := c.admin.Overview(r.Context())
	if err != nil {
		return page{}, err
	}
	slices.Reverse(o.Open)
	return show("fleet", struct {
		*admin.Overview
		Answered           bool
		Open               window[admin.Eviction]
		Disagreeing, Alone window[admin.CircleRef]
	}{
		o, slices.ContainsFunc(o.Hubs, func(h admin.HubHealth) bool { return h.State == "ready" }),
		windowOf(r, "open", o.Open), windowOf(r, "disagreeing", o.Disagreeing), windowOf(r, "alone", o.Alone),
	}), nil
}

func (c console) audit(w http.ResponseWriter, r *http.Request) (page, error) {
	report, err := c.admin.Audit(r.Context())
	if _, err = admin.SplitPartial(err); err != nil { // A partial report says so itself.
		return page{}, err
	}
	name, write := "lockbox-audit.csv", report.WriteCSV
	if r.URL.Query().Get("format") == "json" {
		name, write = "lockbox-audit.json", report.WriteJSON
	}
	attach(w, name, write)
	return page{}, nil
}
