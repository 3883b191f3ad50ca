package web

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"html/template"
	"math"
	"net/http"
	"net/url"
	"slices"
	"time"

	"lockbox/internal/base/text"
	"lockbox/internal/front/api"
)

// UI returns the site for the user of a home, at an address that is printed.
func UI(home Home) http.Handler { return userSite(printedHome{home}, false) }

func userSite(home Home, onDesk bool) *site {
	u, setup := ui{home.Client(), newVeil()}, &setup{home: home}
	label := home.Facts().Label
	s := newSite("ui", template.FuncMap{
		"hide": u.hide, "sentence": newWording(), "plainly": plainly, "whyNotAtLogin": setup.whyNotAtLogin, "startedHere": setup.startedHere, "notes": setup.notes,
		"label": func() string { return label }, "onDesk": func() bool { return onDesk },
	})
	s.instead = setup.closed
	s.page("/phrase", setup.phrase)
	s.formOf(maxEnrolment, "/found", setup.first("first"), setup.found)
	s.form("/join", setup.joining, setup.does(Join, "./ready"))
	s.form("/rescue", setup.rescuing, setup.ask)
	s.form("/rescued", setup.rescuing, setup.finish)
	s.form("/no-rescue", setup.rescuing, setup.cancelRescue)
	s.form("/empty", u.overview, u.acceptEmpty)
	s.form("/standby", u.standby, u.makeStandby)
	s.form("/start", u.overview, setup.does(Start, "./"))
	s.form("/stop", u.overview, setup.does(Stop, "./"))
	s.form("/unlock", u.overview, setup.does(Unlock, "./"))
	s.answer("/ready", setup.keeping("ready"))
	s.answer("/backup", setup.keeping("backup"))
	s.page("/{$}", u.overview)
	s.page("/log", u.log)
	s.HandleFunc("GET /unlocked", u.unlocked)
	s.HandleFunc("POST /signer", u.signer)
	s.form("/transfers", u.overview, u.changeTransfers)
	s.form("/add", u.invitation, u.invite)
	s.form("/remove", u.removal, u.remove)
	s.form("/undo", u.undoing, u.undo)
	s.form("/recover", u.recovery, u.recover)
	s.form("/files", u.files, u.search)
	s.form("/pin", u.files, u.pin)
	s.form("/unignore", u.files, u.unignore)
	s.form("/rewind", u.rewinding, u.rewind)
	s.formOf(math.MaxInt64, "/upload", u.files, u.upload)
	s.formOf(math.MaxInt64, "/replace", u.history, u.replace)
	s.page("/deleted", u.deleted)
	s.download("/download", u.download)
	s.form("/history", u.history, u.restore)
	s.form("/conflicts", u.conflicts, u.resolve)
	return s
}

type ui struct {
	client *api.Client
	veil
}

var errLocked = errors.New("this device is locked")

// saved is how long the page waits for a change. The overview tells the rest.
var saved = api.Wait{Level: api.Saved}

// unlocked tells page.js whether the device still has its keys, without which no name may stay on a page.
func (u ui) unlocked(w http.ResponseWriter, r *http.Request) {
	if s, err := u.client.Status(r.Context()); err != nil || isLocked(s) {
		w.WriteHeader(http.StatusLocked)
	}
}

func (u ui) overview(r *http.Request) (page, error) {
	status, err := u.client.Status(r.Context())
	if err != nil {
		return page{}, err
	} else if isLocked(status) {
		return page{}, errLocked
	}
	devices, err := u.client.Devices(r.Context())
	slices.SortStableFunc(devices, func(a, b api.Device) int {
		return cmp.Or(trueFirst(a.Self, b.Self), trueFirst(a.State == "member", b.State == "member"), cmp.Compare(a.Name, b.Name))
	})
	changes, _ := u.massChanges(r.Context()) // The rest is worth showing without them.
	return page{Template: "overview", Live: true, Data: struct {
		api.Status
		Devices     []api.Device
		Now         time.Time
		MassChanges []api.Event
	}{status, devices, time.Now(), changes}}, err
}

func (u ui) log(r *http.Request) (page, error) {
	records, err := u.client.Log(r.Context())
	if err != nil {
		return page{}, err
	}
	devices, err := u.client.Devices(r.Context())
	labels := map[string]string{}
	for _, d := range devices {
		labels[d.ID] = d.Label
	}
	for i, record := range records {
		records[i].Name, records[i].By = cmp.Or(labels[record.Subject], record.Name), cmp.Or(labels[record.Member], record.By)
	}
	return page{Template: "log", Live: true, Data: layOut(records)}, err
}

// device returns the one with an id, and all of them.
func (u ui) device(ctx context.Context, id string) (api.Device, []api.Device, error) {
	devices, err := u.client.Devices(ctx)
	if err != nil {
		return api.Device{}, nil, err
	}
	i := slices.IndexFunc(devices, func(d api.Device) bool { return d.ID == id })
	if i < 0 {
		return api.Device{}, nil, errors.New("this circle has no such device")
	}
	return devices[i], devices, nil
}

// signer gives seal.js the key to which it seals a phrase.
func (u ui) signer(w http.ResponseWriter, r *http.Request) {
	key, err := u.client.StartSigner(r.Context())
	if err != nil {
		w.WriteHeader(http.StatusServiceUnavailable)
		return
	}
	w.Header().Set("Content-Type", "application/octet-stream")
	_, _ = w.Write(key) // The browser has left.
}

func (u ui) invite(r *http.Request) (string, error) {
	invitation, err := u.client.Invite(r.Context(), r.PostFormValue("phrase"))
	if len(invitation.Warnings) > 0 {
		return address("add", "code", u.hide(invitation.Code), "done", "uncollected"), err
	}
	return address("add", "code", u.hide(invitation.Code)), err
}

// invitation asks for the phrase, or follows the code that it gave.
func (u ui) invitation(r *http.Request) (page, error) {
	code, err := u.reveal(r.URL.Query().Get("code"))
	if err != nil || code == "" {
		return show("add", nil), err
	}
	outcome, err := u.client.InviteOutcome(r.Context(), code)
	var joined api.Device
	if err == nil && outcome.Device != "" {
		joined, _, err = u.device(r.Context(), outcome.Device)
	}
	return page{Template: "code", Live: true, Data: struct {
		Code, State string
		Joined      api.Device
	}{code, outcome.State, joined}}, err
}

type removal struct {
	Target            api.Device
	Warnings, Effects []string
	Last              bool // of the members
	Sponsors          bool // it has admitted some key that is still in
	For, Lost, Zone   string

	since time.Time
}

func (u ui) planRemoval(r *http.Request) (_ removal, err error) {
	var since time.Time
	lost := r.FormValue("lost")
	if lost != "" {
		if since, err = parseTimeOfLoss(lost); err != nil {
			return removal{}, err
		}
	}
	plan, err := u.client.PlanLoss(r.Context(), r.URL.Query().Get("device"), since)
	if err != nil {
		return removal{}, err
	}
	target, devices, err := u.device(r.Context(), plan.Target.ID)
	var members []string
	for _, d := range devices {
		if d.State == "member" {
			members = append(members, d.ID)
		}
	}
	slices.Sort(members)
	return removal{
		Target: target, Warnings: plan.Warnings, Effects: plan.Effects, Last: slices.Equal(members, []string{target.ID}), Sponsors: plan.Sponsors,
		For: warned(mark(append(members, target.State)...), plan.Also), Lost: lost, Zone: zone(), since: since,
	}, err
}

func (u ui) removal(r *http.Request) (page, error) {
	plan, err := u.planRemoval(r)
	return show("remove", plan), err
}

func (u ui) remove(r *http.Request) (string, error) {
	plan, err := u.planRemoval(r)
	if err == nil && plan.Lost != r.URL.Query().Get("listed") && drawnFor(r, plan.For) != nil {
		return address("remove", "device", plan.Target.ID, "lost", plan.Lost), nil // That page lists what else goes.
	} else if err = cmp.Or(err, drawnFor(r, plan.For)); err != nil {
		return "", fmt.Errorf("the device was not removed: %w", err)
	}
	change, err := u.client.EvictLost(r.Context(), plan.Target.ID, plan.since, r.PostFormValue("phrase"))
	switch {
	case err == nil && change.PhraseKnown:
		return address("", "done", "removed-also"), nil
	case err == nil && (change.Hub || len(change.Holders) > 0):
		return address("", "done", "removed"), nil
	case err == nil || api.HasCode(err, api.CodeWaiting):
		return address("", "done", "removed-here"), nil
	case api.HasCode(err, api.CodeWrongPhrase):
		return "", fmt.Errorf("the device was not removed: %w", err)
	}
	return "", fmt.Errorf("the device may not have been removed: %w", err)
}

// parseLocalTime reads the value of a datetime-local input.
func parseLocalTime(value string) (time.Time, error) {
	for _, layout := range []string{"2006-01-02T15:04", "2006-01-02T15:04:05"} {
		if t, err := text.ParseTime(layout, value, time.Local); err == nil && !t.IsZero() {
			return t, nil
		}
	}
	return time.Time{}, errors.New("give both a date and a time")
}

func parseTimeOfLoss(value string) (time.Time, error) {
	when, err := parseLocalTime(value)
	if err == nil && when.After(time.Now()) {
		err = errors.New("that time has yet to come")
	}
	return when, err
}

// zone names that in which parseLocalTime reads a time, whatever its date.
func zone() string {
	in := func(month time.Month) string {
		return time.Date(time.Now().Year(), month, 1, 0, 0, 0, 0, time.Local).Format("MST")
	}
	if in(time.January) != in(time.July) {
		return in(time.January) + " or " + in(time.July) + ", as the clocks then were"
	}
	return time.Now().Format("MST")
}

// undoSince undoes from the time on the screen, or lists what that would do.
func (u ui) undoSince(r *http.Request, dryRun bool) (api.Change, error) {
	since, err := parseLocalTime(r.FormValue("since"))
	if err != nil {
		return api.Change{}, err
	}
	return u.client.Change(saved).Undo(r.Context(), r.URL.Query().Get("device"), since, dryRun)
}

// undoing asks for a time, and then shows what would change.
func (u ui) undoing(r *http.Request) (page, error) {
	device, _, err := u.device(r.Context(), r.URL.Query().Get("device"))
	data := struct {
		Device      api.Device
		Since, Zone string
		plan
	}{Device: device, Since: r.FormValue("since"), Zone: zone()}
	if err != nil || data.Since == "" {
		return show("undo", data), err
	}
	change, problem := u.undoSince(r, true)
	data.plan = planOf(r, url.Values{"device": {device.ID}, "since": {data.Since}}, change, nil, problem)
	return page{Template: "undo", Data: data, Problem: problem}, nil
}

// undo acts only if the time on the screen gives the list on the page.
func (u ui) undo(r *http.Request) (string, error) {
	change, err := u.undoSince(r, true)
	if err = stillPlanned(r, change, nil, err); err == nil {
		_, err = u.undoSince(r, false)
	}
	return address("", "done", "undone"), err
}
