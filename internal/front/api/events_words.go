package api

import (
	"cmp"
	"time"

	"lockbox/internal/base/text"
	"lockbox/internal/rules/news"
	"lockbox/internal/shell/device"
)

// EventOf puts one of a device's events into words.
func EventOf(d *device.Device, e news.Event) Event {
	out := Event{ID: e.ID, Time: e.Time, Kind: string(e.Kind), Count: e.Count, Since: e.Since}
	var who string
	if dev, ok := d.Log().Device(e.Device); ok {
		out.Device, out.Name, who = dev.ID.String(), dev.Name, text.Safe(d.Log().Label(dev.ID))
	}
	switch e.Kind {
	case news.Conflict:
		out.Title, out.Command = text.Count(e.Count, "new conflict"), "lockbox conflicts"
		out.Advice = "Changes were made apart, and both sides are kept. Open Lockbox and see “Conflicts”."
	case news.OneCopy:
		out.Title, out.Command = "Some work has had only one copy for a day", "lockbox status"
		out.Advice = "No other device has " + text.Count(e.Count, "file") + " yet. Switch on another of your devices, or open Lockbox and add one."
	case news.AtRisk:
		out.Title, out.Command = "Some work is still only on this device", "lockbox status"
		out.Advice = "For ten minutes, no other device or depot has taken " + text.Count(e.Count, "change") + ". Open Lockbox to see why, and how far it has come."
	case news.Unsent:
		out.Title, out.Command = "The machine slept before all work was sent", "lockbox status"
		out.Advice = "No other device or depot had taken " + text.Count(e.Count, "change") + ". Open Lockbox to see what is still only here."
	case news.Eviction:
		out.Title, out.Command = who+" was removed from your circle", "lockbox log"
		out.Advice = "If you did not expect that, open Lockbox and see “Circle”."
		if e.Device == d.ID() {
			out.Title, out.Advice = "This device was removed from its circle", "It no longer syncs. If that is a mistake, open Lockbox and choose “Join again”."
		}
	case news.Rescue:
		out.Title, out.Command = who+" has come in by a rescue", "lockbox devices"
		out.Advice = "If that was not you, someone has your owner phrase: remove that device, and call your helpdesk."
	case news.MassChange:
		out.Undone = d.Events().Undone(e)
		out.Title = cmp.Or(who, "Another device") + " changed or deleted " + text.Count(e.Count, "file") + " at once"
		out.Advice, out.Command = "If that was not meant, open Lockbox and choose “Undo changes”.", "lockbox devices"
		if who != "" {
			out.Command = "lockbox restore --device " + text.ShortID(out.Device) + " --since " + e.Since.Format(time.RFC3339Nano) + " --dry-run"
		}
	}
	return out
}
