package admin

// This file gathers what an admin can know of the files that an eviction puts at risk.

import (
	"context"
	"slices"

	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/stakes"
	"lockbox/internal/shell/hub/dossier"
)

// addStakes has some views ask the hubs for all that fileWarnings needs.
func (lib *library) addStakes(ctx context.Context, partial *Partial, views ...*view) {
	// The warnings say what a hub has failed to tell.
	_ = lib.addSeals(ctx, partial, views...)
	lib.addLeft(ctx, partial, views...)
	_ = lib.addStandbys(ctx, partial, views...)
}

// stakesOf describes the eviction of one of a view's devices, along with some others.
func (v *view) stakesOf(d Device, alsoGoing []string) stakes.Eviction {
	device, _ := v.Log.Device(decodeID(d.ID))
	goes := func(m circle.Device) bool { return m.ID == device.ID || slices.Contains(alsoGoing, m.ID.String()) }
	e := stakes.Eviction{
		Name: v.Log.Label(device.ID), Reported: true, Sealed: d.Seal == Sealed, Ignored: d.Ignored,
		Partners: target{v, device}.lostHolders(alsoGoing), Staying: len(slices.DeleteFunc(slices.Clone(v.Log.Members()), goes)),
	}
	if device.State != circle.Left && d.Unsynced != nil {
		e.Alone.Count, e.DepositsUntold = *d.Unsynced, d.Deposited == nil
	}
	if device.State != circle.Left && d.Deposited != nil {
		e.Alone.Count, e.Deposited = e.Alone.Count-*d.Deposited, *d.Deposited
	}
	for _, author := range v.Log.Machines() {
		if v.left[author.ID].Parcels == 0 {
			continue
		}
		// A hub does not say for whom a parcel was sealed, but no device that joined after its author's removal is among them.
		readers := dossier.Awaited(v.Log, lastRemoval(v.Log, author.ID))
		if !slices.ContainsFunc(readers, func(m circle.Device) bool { return m.ID == device.ID }) {
			continue
		}
		legacy := stakes.Legacy{Author: v.Log.Label(author.ID), AuthorID: author.ID.String()}
		for _, m := range readers {
			if goes(m) {
				legacy.Readers = append(legacy.Readers, v.Log.Label(m.ID))
			} else {
				legacy.Unsure = true
			}
		}
		e.Legacies = append(e.Legacies, legacy)
	}
	return e
}

func removes(r *circle.Record) bool { return r.Kind == circle.Evict || r.Kind == circle.Leave }

// lastRemoval returns the newest record by which a device has left or been evicted, or zero.
func lastRemoval(log *circle.Log, device circle.DeviceID) (id circle.RecordID) {
	for _, r := range log.Records() {
		if removes(r) && r.Subject == device {
			id = r.ID
		}
	}
	return id
}

// fileWarnings are what an admin must know of a device's files before evicting it, along with some others.
func (v *view) fileWarnings(d Device, alsoGoing []string) []string {
	warnings := v.stakesOf(d, alsoGoing).Losses()
	if v.leftUnknown && d.State == circle.Member.String() {
		warnings = append(warnings, leftUnknown)
	}
	return append(warnings, d.sealWarnings()...)
}

// recountTime is ample for a connected device to hear of a removal and count its files again, in seconds.
const recountTime = 5

// lostHolders names the devices that the target's last count took for members, and that will be none.
func (t target) lostHolders(alsoGoing []string) (labels []string) {
	online, contact := slices.Contains(t.online, t.device.ID), t.LastContact(t.device.ID)
	for _, d := range t.Log.Machines() {
		going := d.State == circle.Member && slices.Contains(alsoGoing, d.ID.String())
		gone := d.State != circle.Member && !online && (d.State == circle.Held || removedAt(t.Log, d.ID)+recountTime > contact || t.missedEvictionOf(d))
		if d.ID != t.device.ID && t.device.State == circle.Member && (going || gone) {
			labels = append(labels, t.Log.Label(d.ID))
		}
	}
	return labels
}

// missedEvictionOf reports whether the target has yet to confirm seeing a device's eviction. The
// record's date does not show that, since its signer may have been offline, or have a slow clock.
func (t target) missedEvictionOf(d circle.Device) bool {
	eviction := target{t.view, d}.lastEviction()
	return d.State == circle.Evicted && t.Confirmation(eviction, t.device.ID).Stage < dossier.Seen &&
		slices.ContainsFunc(dossier.Awaited(t.Log, eviction), func(m circle.Device) bool { return m.ID == t.device.ID })
}
