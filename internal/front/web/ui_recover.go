package web

import (
	"cmp"
	"errors"
	"net/http"
	"net/url"
	"time"

	"lockbox/internal/front/api"
)

// legacy lists what a removed device left, before the time on the screen if there is one.
func (u ui) legacy(r *http.Request) (left api.Legacy, err error) {
	var before time.Time
	if given := r.FormValue("before"); given != "" {
		if before, err = parseLocalTime(given); err != nil {
			return left, err
		}
	}
	return u.client.Legacy(r.Context(), r.URL.Query().Get("device"), before)
}

func (u ui) recovery(r *http.Request) (page, error) {
	query := r.URL.Query()
	device, _, err := u.device(r.Context(), query.Get("device"))
	if err != nil {
		return page{}, err
	}
	left, problem := u.legacy(r)
	before := r.FormValue("before")
	r = r.Clone(r.Context()) // As in undoing.
	r.URL.RawQuery = url.Values{"device": {device.ID}, "before": {before}, "from": query["from"]}.Encode()
	return page{Template: "recover", Problem: problem, Data: struct {
		Device            api.Device
		Before, Zone, For string
		Caveat            string
		Total, Later      int
		Listed            bool
		Changes           window[leftRow]
	}{device, before, zone(), mark(left.Listing), left.Caveat(), len(left.Changes), left.Later, problem == nil, windowOf(r, "from", leftRows(left.Changes))}}, nil
}

func (u ui) recover(r *http.Request) (string, error) {
	left, err := u.legacy(r)
	if err = cmp.Or(err, drawnFor(r, mark(left.Listing))); err != nil {
		return "", err
	}
	if r.URL.Query().Has("discard") {
		if r.PostFormValue("sure") == "" {
			return "", errors.New("nothing was dropped: first tick the box, to say that none of these is yours")
		}
		_, err = u.client.Discard(r.Context(), left)
		return address("", "done", "discarded"), asStale(err)
	}
	_, err = u.client.Recover(r.Context(), left)
	return address("", "done", "recovered"), asStale(err)
}
