package web

import (
	"cmp"
	"errors"
	"html/template"
	"net/http"
	"slices"
	"time"

	"lockbox/internal/api"
)

// UI returns the site for the user of the device that client calls.
func UI(client *api.Client) http.Handler {
	u := ui{client, newVeil()}
	s := newSite("ui", template.FuncMap{"hide": u.hide})
	s.route("GET /{$}", u.overview)
	s.route("GET /log", u.log)
	s.route("GET /add", u.add)
	s.route("POST /add", u.add)
	s.route("GET /remove", u.remove)
	s.route("POST /remove", u.remove)
	s.route("GET /undo", u.undo)
	s.route("POST /undo", u.undo)
	s.route("GET /files", u.at(u.files))
	s.route("GET /download", u.at(u.download))
	s.route("GET /history", u.at(u.history))
	s.route("POST /find", u.find)
	s.route("POST /restore", u.at(u.restore))
	s.route("GET /conflicts", u.conflicts)
	s.route("POST /resolve", u.resolve)
	return s
}

type ui struct {
	client *api.Client
	veil
}

// saved is how long the page waits for a change. The overview tells the rest.
var saved = api.Wait{Level: api.Saved}

func (u ui) overview(_ http.ResponseWriter, r *http.Request) (page, error) {
	status, err := u.client.Status(r.Context())
	if err != nil {
		return page{}, err
	}
	devices, err := u.client.Devices(r.Context())
	slices.SortStableFunc(devices, func(a, b api.Device) int {
		return cmp.Or(trueFirst(a.Self, b.Self), trueFirst(a.State == "member", b.State == "member"), cmp.Compare(a.Name, b.Name))
	})
	return show("overview", struct {
		api.Status
		Devices []api.Device
	}{status, devices}), err
}

func (u ui) log(_ http.ResponseWriter, r *http.Request) (page, error) {
	records, err := u.client.Log(r.Context())
	return show("log", layOut(records)), err
}

func (u ui) add(_ http.ResponseWriter, r *http.Request) (page, error) {
	if r.Method != http.MethodPost {
		return show("add", api.Invitation{}), nil
	}
	invitation, err := u.client.Invite(r.Context(), r.PostFormValue("phrase"))
	return page{Template: "add", Data: invitation, Problem: err}, nil
}

func (u ui) remove(_ http.ResponseWriter, r *http.Request) (page, error) {
	device := r.URL.Query().Get("device")
	var refusal error
	if r.Method == http.MethodPost {
		var change api.MembershipChange
		change, refusal = u.client.Evict(r.Context(), device, r.PostFormValue("phrase"))
		switch {
		case refusal == nil && (change.Hub || len(change.Holders) > 0):
			return goTo("", "done", "removed"), nil
		case refusal == nil || api.HasCode(refusal, api.CodeWaiting):
			return goTo("", "done", "removed-here"), nil
		}
	}
	plan, err := u.client.PlanEviction(r.Context(), device)
	return page{Template: "remove", Data: plan, Problem: refusal}, err
}

// undo previews on GET, once a time has been chosen, and acts on POST.
func (u ui) undo(_ http.ResponseWriter, r *http.Request) (page, error) {
	const layout = "2006-01-02T15:04"
	query := r.URL.Query()
	devices, err := u.client.Devices(r.Context())
	if err != nil {
		return page{}, err
	}
	i := slices.IndexFunc(devices, func(d api.Device) bool { return d.ID == query.Get("device") })
	if i < 0 {
		return page{}, errors.New("this circle has no such device")
	}
	data := struct {
		Device  api.Device
		Since   string
		Planned bool
		Steps   window[api.Undone]
	}{Device: devices[i], Since: query.Get("since")}
	if data.Since == "" {
		return show("undo", data), nil
	}
	since, err := time.ParseInLocation(layout, data.Since, time.Local)
	if err != nil {
		return page{Template: "undo", Data: data, Problem: errors.New("give both a date and a time")}, nil
	}
	preview := r.Method != http.MethodPost
	change, err := u.client.Undo(r.Context(), data.Device.ID, since, preview, saved)
	if !preview {
		return goTo("", "done", "undone"), err
	}
	if api.HasCode(err, api.CodeIncomplete) {
		err = nil // the rows say so, and the rest can still be undone
	}
	for _, path := range change.Unsure {
		change.Undone = append(change.Undone, api.Undone{Path: path, Action: "unsure"})
	}
	data.Planned, data.Steps = true, windowOf(r, "from", change.Undone)
	return show("undo", data), err
}
