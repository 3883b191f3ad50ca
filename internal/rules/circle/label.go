package circle

import (
	"slices"
	"time"

	"lockbox/internal/base/text"
)

// Date returns the time that the record's writer claims, or the zero time if it
// gave none that can be shown.
func (b *Body) Date() time.Time {
	seconds := b.Time
	if b.ForStandby() {
		seconds = -seconds
	}
	if seconds <= 0 || seconds >= 1<<36 {
		return time.Time{}
	}
	return time.Unix(seconds, 0).UTC()
}

// Joined returns the Date of the record that admitted a device.
func (l *Log) Joined(id DeviceID) time.Time {
	for _, r := range l.nodes {
		if r.Subject == id && (r.Kind == Found || r.Kind == Join) {
			return r.Date()
		}
	}
	return time.Time{}
}

// Label names a device for a person. If another device of the log has a name
// like its own, the label adds its id and when it joined.
func (l *Log) Label(id DeviceID) string {
	d, known := l.Device(id)
	key := text.Key(d.Name)
	if known && slices.ContainsFunc(l.devices, func(other Device) bool { return other.ID != id && text.Key(other.Name) == key }) {
		return text.Distinct(d.Name, id.String(), l.Joined(id))
	}
	return d.Name
}
