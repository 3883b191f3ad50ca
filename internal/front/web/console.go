package web

import (
	"cmp"
	"context"
	"errors"
	"html/template"
	"math"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"time"
	"unicode/utf8"

	"golang.org/x/sync/errgroup"

	"lockbox/internal/base/text"
	"lockbox/internal/fleet/admin"
	"lockbox/internal/rules/org"
)

const searchRows = 20

var errRevoked = errors.New("this admin has been revoked, and the console can do nothing more: ask whoever holds the organisation's root key for a new key")

// unseenSpaces finds those that a browser drops, or draws as one plain space.
var unseenSpaces = regexp.MustCompile(`^ +| +$| {2,}|\x{a0}`)

// withSpaces is text.Safe, but keeps two people apart whose names differ only in such spaces.
func withSpaces(name string) string {
	return unseenSpaces.ReplaceAllStringFunc(text.Safe(name), func(spaces string) string {
		return strings.Repeat("␣", utf8.RuneCountInString(spaces))
	})
}

// Console returns the helpdesk's site, which acts as a.
func Console(a *admin.Admin) http.Handler {
	c, s := console{a}, newSite("console", template.FuncMap{
		"phraseKnown": func() string { return admin.PhraseKnown }, "aHub": a.HubInReach,
		"admin": a.Name, "role": a.Role, "sentence": withCommands, "name": withSpaces,
		"cannotRead": func() error { return a.May(org.Auditor) }, "cannotRemove": func() error { return a.May(org.Helpdesk) }, "cannotApprove": func() error { return a.May(org.Admin) },
	})
	s.instead = func(*http.Request) (page, bool) {
		if err := a.Superseded(); err != nil { // The hubs would only say that this admin is revoked.
			return page{Template: "error", Problem: err}, true
		}
		return page{Template: "error", Problem: errRevoked}, a.Revoked()
	}
	s.page("/{$}", c.search)
	s.page("/person", c.person)
	s.form("/evict", c.preview, c.evict)
	s.form("/offboard", c.leaver, c.offboard)
	s.form("/phrase", c.request, c.approve)
	s.form("/rescue", c.waiting, c.approveRescue)
	s.form("/standby", c.standbyLoss, c.evictStandbys)
	s.page("/unready", c.unready)
	s.form("/quota", c.quota, c.setQuota)
	s.page("/unlocked", c.unlocked)
	s.page("/devices", c.devices)
	s.page("/staff", c.staff)
	s.page("/approvals", c.approvals)
	s.form("/review", c.review, c.second)
	s.form("/refuse", c.review, c.decline)
	s.page("/fleet", c.fleet)
	s.download("/audit", c.audit)
	s.page("/partial", c.partialAudit)
	return s
}

type console struct{ admin *admin.Admin }

func (c console) search(r *http.Request) (page, error) {
	data := struct {
		Query        string
		Users        []admin.User
		Expected     []string
		Devices      []admin.Device
		More, Nobody bool
	}{Query: r.URL.Query().Get("q")}
	if strings.TrimSpace(data.Query) == "" {
		return show("search", data), nil
	}
	var locating errgroup.Group
	locating.Go(func() (err error) {
		data.Devices, err = c.locate(r.Context(), strings.TrimSpace(data.Query))
		return err
	})
	users, err := c.admin.Fleet.Search(r.Context(), data.Query, searchRows+1)
	if failure := locating.Wait(); len(users) == 0 {
		err = cmp.Or(err, failure)
	}
	if err != nil && c.admin.Revoked() {
		return page{}, err
	} else if len(users) < searchRows && (err == nil || len(users) > 0) {
		data.Expected = c.admin.Staff.Expected(data.Query, users, searchRows-len(users))
	}
	data.Users, data.More, data.Nobody = users[:min(len(users), searchRows)], len(users) > searchRows || len(data.Expected) > 0 && len(users)+len(data.Expected) == searchRows, len(users)+len(data.Expected)+len(data.Devices) == 0 && err == nil
	return page{Template: "search", Live: true, Data: data, Problem: err}, nil
}

// locate returns the devices of which some text is the serial number or the id.
func (c console) locate(ctx context.Context, typed string) (devices []admin.Device, failure error) {
	for _, clue := range []admin.Clue{{Serial: typed}, {Device: typed}} {
		if clue.Check() != nil {
			continue
		}
		found, err := c.admin.Evictor.Locate(ctx, clue)
		devices, failure = append(devices, found...), cmp.Or(failure, err)
	}
	return devices, failure
}

func (c console) fleet(r *http.Request) (page, error) {
	from := min(start(r, "open"), math.MaxInt-pageRows)
	var undone []admin.Approval
	var listing errgroup.Group
	listing.Go(func() (err error) {
		undone, err = c.undone(r.Context(), "")
		return err
	})
	o, err := c.admin.Fleet.Glance(r.Context(), from+pageRows)
	unlisted := listing.Wait()
	if err != nil {
		return page{}, err
	}
	open := windowOf(r, "open", o.Open)
	p := page{Template: "fleet", Live: true, Data: struct {
		*admin.Overview
		Refused            bool
		Open               window[admin.Eviction]
		Disagreeing, Alone window[admin.CircleRef]
		Requests           window[admin.Request]
		Undone             window[admin.Approval]
	}{
		o, slices.ContainsFunc(o.Hubs, func(h admin.HubHealth) bool { return h.State == "refused" }),
		windowAt(r, "open", open.Rows, open.From, o.OpenCount), windowOf(r, "disagreeing", o.Disagreeing), windowOf(r, "alone", o.Alone), windowOf(r, "requests", o.Requests),
		windowOf(r, "undone", undone),
	}}
	if o.Uncounted == nil {
		p.Problem = cmp.Or(o.Partial.Err(), unlisted)
	}
	return p, nil
}

func (c console) audit(w http.ResponseWriter, r *http.Request) error {
	report, err := c.admin.Fleet.SpoolAudit(r.Context(), time.Time{}, "")
	if report != nil {
		defer report.Close()
	}
	partial, err := admin.SplitPartial(err)
	if err != nil {
		return err
	}
	name, format, write := "lockbox-audit", "csv", report.WriteCSV
	if r.URL.Query().Get("format") == "json" {
		format, write = "json", report.WriteJSON
	}
	if partial != nil && !r.URL.Query().Has("partial") {
		w.Header().Set("Location", address("partial", "format", format))
		w.WriteHeader(http.StatusSeeOther)
		return nil
	} else if partial != nil {
		name += "-partial"
	}
	attach(w, name+"."+format, write)
	return nil
}

// partialAudit warns of a report that lacks some hubs, before it is downloaded.
func (c console) partialAudit(r *http.Request) (page, error) {
	_, err := c.admin.Locking.Policy(r.Context()) // Only who answers matters.
	partial, err := admin.SplitPartial(err)
	return page{Template: "partial", Live: true, Problem: partial.Err(), Data: r.URL.Query().Get("format")}, err
}

// withCommands escapes a sentence, and sets what it has between backquotes as code.
func withCommands(sentence string) template.HTML {
	parts := strings.Split(template.HTMLEscapeString(sentence), "`")
	for i := 1; i < len(parts); i += 2 {
		parts[i] = "<code>" + parts[i] + "</code>"
	}
	return template.HTML(strings.Join(parts, ""))
}
