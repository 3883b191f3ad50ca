package admin

import (
	"slices"

	"lockbox/internal/rules/circle"
	"lockbox/internal/shell/hub/dossier"
)

// ending returns Complete or NoMembers, or "" while an eviction waits for a
// member. Having nobody left to wait for does not make one complete.
func ending(d *dossier.Dossier, eviction circle.RecordID) string {
	behind := func(m circle.Device) bool { return d.Confirmation(eviction, m.ID).Stage != dossier.Rewrapped }
	if d.Waits(eviction) {
		return ""
	}
	if len(d.Log.Members()) == 0 {
		if gone := removed(d.Log, eviction); len(gone) == 0 || slices.ContainsFunc(gone, behind) {
			return NoMembers
		}
	}
	return Complete
}

// removed returns the devices that an eviction would wait for, had they not
// left or been evicted since.
func removed(log *circle.Log, eviction circle.RecordID) []circle.Device {
	records := log.Records()
	before, after := map[circle.RecordID]bool{eviction: true}, map[circle.RecordID]bool{eviction: true}
	for _, r := range slices.Backward(records) {
		for _, parent := range r.Parents {
			before[parent] = before[parent] || before[r.ID]
		}
	}
	wasIn := map[circle.DeviceID]bool{}
	for _, r := range records {
		switch {
		case slices.ContainsFunc(r.Parents, func(p circle.RecordID) bool { return after[p] }):
			after[r.ID] = true
		case r.Kind == circle.Found || r.Kind == circle.Join:
			wasIn[r.Subject] = true
		case before[r.ID]:
			wasIn[r.Subject] = false
		}
	}
	return slices.DeleteFunc(log.Machines(), func(d circle.Device) bool {
		return !wasIn[d.ID] || d.State != circle.Evicted && d.State != circle.Left
	})
}

// removedAt returns the latest time that a record of a device's removal claims.
func removedAt(log *circle.Log, id circle.DeviceID) (unix int64) {
	for _, r := range log.Records() {
		if (r.Kind == circle.Evict || r.Kind == circle.Leave) && r.Subject == id {
			unix = max(unix, r.Time)
		}
	}
	return unix
}
