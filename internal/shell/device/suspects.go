package device

import (
	"cmp"
	"context"
	"os"
	"path/filepath"
	"slices"
	"time"

	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/share"
	"lockbox/internal/rules/standby"
	"lockbox/internal/shell/hub/wire"
	"lockbox/internal/storage/sidecar"
)

// suspects returns the keys other than this device's that go with one which was lost at some time, if that is given.
// It also reports whether what that device has admitted shows the phrase to be known.
func (o *Owner) suspects(ctx context.Context, log *circle.Log, lost circle.DeviceID, since time.Time) (_ []circle.Device, phraseKnown bool) {
	if since.IsZero() {
		return nil, false
	}
	word, list := o.d.keepersWord()
	loss := standby.Loss{Since: map[circle.DeviceID]time.Time{lost: since}, Lodged: lodged(log, word, list), Arrivals: o.arrivals(ctx, log)}
	for _, held := range cmp.Or(word, &wire.Standbys{}).Held {
		for _, rescue := range held.Rescues {
			if approval, _, err := share.OpenApproval(rescue.Approval); err == nil {
				loss.Approved = append(loss.Approved, approval.Machine.Device)
			}
		}
	}
	suspects := slices.DeleteFunc(loss.Suspects(log), func(d circle.Device) bool { return d.ID == o.d.id })
	phraseKnown = standby.PhraseKnown(log, suspects)
	going := []circle.DeviceID{lost}
	for _, d := range suspects {
		going = append(going, d.ID)
	}
	if len(o.standbyLosses(log, going...)) > 0 { // The device must go at once, and the files need not.
		suspects = slices.DeleteFunc(suspects, func(d circle.Device) bool { return log.Serves(d.ID) })
	}
	return suspects, phraseKnown
}

// arrivals returns when this device or its hub first held each join. It leaves out those by which this
// device came in, since the owner who is at it has made them.
func (o *Owner) arrivals(ctx context.Context, log *circle.Log) circle.Arrivals {
	all := o.d.contacts.arrivals(log, o.d.home.Now())
	if hub := o.d.Hub(); hub != nil {
		ctx, cancel := context.WithTimeout(ctx, gatherWait)
		defer cancel()
		all.Include(hub.Arrivals(ctx))
	}
	for _, join := range log.Lineage(o.d.id) {
		delete(all, join.ID)
	}
	return all
}

// inheritArrivals keeps a sponsor's word on when the circle's joins came.
func (h *home) inheritArrivals(told circle.Arrivals) error {
	var c contacts
	c.load(h.Disk)
	c.include(told)
	return c.save(h.Disk, false)
}

// storedArrivals says that the joins in the home's log had come by when that was last written. It returns nil if that is not known.
func (h *home) storedArrivals(id circle.ID) circle.Arrivals {
	info, err := os.Stat(filepath.Join(h.Home, sidecar.LogName))
	if err != nil {
		return nil
	}
	log, err := sidecar.ReadLog(h.Disk, id)
	if err != nil {
		return nil
	}
	// A bound overrules every later word. So it leaves room for a hub that had the join at about the same time, by another clock.
	all, by := circle.Arrivals{}, info.ModTime().Add(time.Minute)
	for _, r := range log.Records() {
		if r.Kind == circle.Join {
			all[r.ID] = circle.Unnoted(by.Unix())
		}
	}
	return all
}
