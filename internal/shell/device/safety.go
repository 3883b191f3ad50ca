package device

import (
	"slices"
	"time"

	"lockbox/internal/replica"
	"lockbox/internal/rules/circle"
)

const (
	// disagreeTime is far longer than two connected members take to swap logs.
	disagreeTime = 15 * time.Second
	// fullMemory spans the gap between a full member's tries to fetch a file.
	fullMemory = time.Minute
)

// Safety is what a device knows of the others that its files and its evictions
// rest on.
type Safety struct {
	Status
	// Untold are the evictions and changes of phrase that were signed here, and
	// that no other member or hub is known to have.
	Untold []*circle.Record
	// Others has every other member.
	Others []Other
	// LateUndos has what undos have found since their commands ended.
	LateUndos []LateUndo
	// HistoryFull lists the devices some of whose replaced versions history has
	// no room to shield.
	HistoryFull []circle.DeviceID
	// LostSaves and HeldBack are the replica's Lost and Held.
	LostSaves, HeldBack int
	// Drafts names the files whose writes an earlier run has left unsaved, and DraftFailure says why.
	Drafts       []string
	DraftFailure error
	// Cloned lists the members, this one included, whose key is in use on two machines.
	Cloned []circle.DeviceID
}

// Other is what this device knows of another member.
type Other struct {
	ID     circle.DeviceID
	Online bool
	// Heard is when it was last in touch, and zero if that is not known.
	Heard time.Time
	// SoleCopies counts the files whose second copy is on it, while it is offline. The
	// copies here and online count first, and then those of members by when they were heard.
	SoleCopies int
	// Unaware says that it is not known to have heard of every eviction.
	Unaware bool
	// DiskFull says that it has lately refused something for want of space.
	DiskFull bool
	// Disagrees says that it is online, yet the two logs stay apart.
	Disagrees bool
	// Outdated says that it runs a Lockbox too old to sync with this one.
	Outdated bool
}

// Safety is Status with more. While a member is offline it looks at every file.
func (d *Device) Safety() Safety {
	s, now := Safety{Status: d.Status(), Cloned: d.cloned()}, d.home.Now()
	s.Drafts, s.DraftFailure = d.drafts.Unsaved()
	known := d.observe(s.Log, s.Standing)
	var told []circle.RecordID
	for _, k := range known {
		told = append(told, k.Heads...)
	}
	if len(s.Log.Members()) > 1 || s.Log.Enrolment() != nil || d.Hub() != nil {
		s.Untold = slices.DeleteFunc(s.Log.Revocations(told), func(r *circle.Record) bool { return r.Member != d.id || r.Cert != nil })
	}
	evictsDevice := func(r *circle.Record) bool {
		subject, _ := s.Log.Device(r.Subject)
		return r.Kind == circle.Evict && !subject.Standby
	}
	var absent []circle.DeviceID
	for _, m := range s.Log.Members() {
		if m.ID == d.id {
			continue
		}
		k := known[m.ID.String()]
		full := slices.ContainsFunc(s.Peers, func(p replica.PeerStatus) bool { return p.ID == m.ID && p.DiskFull })
		s.Others = append(s.Others, Other{
			ID: m.ID, Online: k.online, Heard: k.Heard,
			Unaware:   !k.online && slices.ContainsFunc(s.Log.Revocations(k.Heads), evictsDevice),
			DiskFull:  full || s.UnsyncedChanges > 0 && now.Sub(k.fullAt) < fullMemory,
			Disagrees: !k.apartSince.IsZero() && now.Sub(k.apartSince) > disagreeTime,
			Outdated:  slices.Contains(s.Outdated, m.ID),
		})
		if !k.online {
			absent = append(absent, m.ID)
		}
	}
	slices.SortStableFunc(absent, func(a, b circle.DeviceID) int { return known[b.String()].Heard.Compare(known[a.String()].Heard) })
	sole := d.replica.RestingOn(absent)
	for i := range s.Others {
		s.Others[i].SoleCopies = sole[s.Others[i].ID]
	}
	status := d.replica.Status()
	s.LateUndos = d.undoer.found()
	s.HistoryFull, s.LostSaves, s.HeldBack = status.Unshielded, status.Lost, status.Held
	return s
}
