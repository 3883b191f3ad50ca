package dossier

import (
	"bytes"
	"cmp"
	"errors"
	"slices"

	"lockbox/internal/rules/circle"
)

var errStaleRequest = errors.New("the phrase has changed since that request, or its device is no longer a member")

// pending reports whether a request can still be approved: its device is a
// member, and it was made knowing of every change of phrase. Approving any
// request therefore retires them all.
func pending(log *circle.Log, request *circle.Draft) bool {
	past := map[circle.RecordID]bool{}
	cite := func(parents []circle.RecordID) {
		for _, p := range parents {
			past[p] = true
		}
	}
	cite(request.Parents)
	for _, r := range slices.Backward(log.Records()) {
		if past[r.ID] {
			cite(r.Parents)
		} else if r.Kind == circle.Phrase || r.Subject == request.Member && r.Kind != circle.Join {
			return false
		}
	}
	return log.Live(request.Member)
}

func compareRequesters(a, b *circle.Draft) int { return circle.Compare(a.Member, b.Member) }

// supersedes orders one member's requests the same way on every hub.
func supersedes(a, b *circle.Draft) bool {
	x, y := a.ID(), b.ID()
	return cmp.Or(cmp.Compare(a.Time, b.Time), bytes.Compare(x[:], y[:])) > 0
}

func (d *Dossier) takeRequests(offered [][]byte, news *Update) error {
	for _, data := range offered {
		r, err := circle.ParseDraft(data)
		if err != nil {
			return err
		}
		if i, ok := slices.BinarySearchFunc(d.Requests, r, compareRequesters); ok && !supersedes(r, d.Requests[i]) {
			continue
		}
		if !pending(d.Log, r) {
			continue
		}
		if err := d.Log.CheckRequest(r); err != nil {
			return err
		}
		d.Requests = put(d.Requests, r, compareRequesters)
		news.Requests = append(news.Requests, data)
	}
	return nil
}

// CheckHeld returns nil if request is the one that awaits an admin for its device.
func (d *Dossier) CheckHeld(request []byte) error {
	r, err := circle.ParseDraft(request)
	switch {
	case err != nil:
		return err
	case !pending(d.Log, r):
		return errStaleRequest
	case !slices.ContainsFunc(d.Requests, func(held *circle.Draft) bool { return held.ID() == r.ID() }):
		return errors.New("this device has made a request that is dated no earlier: check its clock, and try again")
	}
	return nil
}

// asked returns the date of a device's request, which is never 0, or 0 if it has none.
func (d *Dossier) asked(device circle.DeviceID) int64 {
	if i := slices.IndexFunc(d.Requests, func(r *circle.Draft) bool { return r.Member == device }); i >= 0 {
		return max(d.Requests[i].Time, 1)
	}
	return 0
}
