package device

import (
	"slices"
	"time"

	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/org"
	"lockbox/internal/rules/share"
	"lockbox/internal/shell/hub/wire"
)

// Readiness says whether a new machine could be rescued if this one were lost, as far as the hubs have said in this run.
type Readiness struct {
	// Allowed says that the organisation's policy is known to allow rescues.
	Allowed, Works bool
	// Standby is the one that serves, or zero, and Pieces counts the keepers that are known to hold a piece of its share.
	Standby circle.DeviceID
	Pieces  int
	// Why is a clause with the remedy, if it does not work or the standby should be replaced all the same.
	Why string
	// AwaitsFolder says that this device has been rescued, and has yet to be given the folder.
	AwaitsFolder bool
}

// keepersWord returns what the hubs have last said of the standbys, or nil, and their list.
func (d *Device) keepersWord() (*wire.Standbys, *org.HubList) {
	if hub := d.Hub(); hub != nil {
		return hub.Standbys(), hub.Hubs()
	}
	return nil, nil
}

func readiness(log *circle.Log, word *wire.Standbys, list *org.HubList) (r Readiness) {
	const remedy = ": run `lockbox standby on`"
	if word != nil {
		policy, _ := org.ParseRescuing(word.Notice, list) // One that does not parse allows nothing.
		r.Allowed = policy.AllowsRescue()
	}
	stale := false
	for _, s := range log.Serving() {
		held := word.Of(share.HomeOf(log.ID(), s.ID))
		stale = stale || held.Stale
		if len(held.Holders) >= r.Pieces {
			r.Standby, r.Pieces = s.ID, len(held.Holders)
		}
	}
	serving := r.Standby != circle.DeviceID{}
	switch {
	case log.Enrolment() == nil:
		r.Why = "rescues need an organisation"
	case word == nil && serving:
		r.Why = "no hub has said whether it still holds the standby's share"
	case word == nil:
		r.Why = "the circle has no standby, and no hub has said that the organisation allows one"
	case !r.Allowed:
		r.Why = "the organisation has not turned rescues on"
	case !serving && log.HasStandby():
		r.Why = "the standby was made with an earlier owner phrase" + remedy
	case !serving:
		r.Why = "the circle has no standby" + remedy
	case r.Pieces < share.Needed(list):
		r.Why = "too few of the hubs in reach hold a piece of the standby's share. If that lasts" + remedy
	case stale:
		r.Works, r.Why = true, "the standby's share was given to a root key or to hubs that have since been replaced"+remedy
	default:
		r.Works = true
	}
	return r
}

// lodged is standby.Loss.Lodged. It has a standby of which any keeper in reach has a piece.
func lodged(log *circle.Log, word *wire.Standbys) map[circle.DeviceID]time.Time {
	if word == nil {
		return nil
	}
	dates := map[circle.DeviceID]time.Time{}
	for _, s := range log.Standbys() {
		// A word from before the standby's join says nothing of it.
		told := slices.ContainsFunc(word.Held, func(h wire.Standby) bool { return h.Home.Device == s.ID })
		if held := word.Of(share.HomeOf(log.ID(), s.ID)); !told || len(held.Holders) > 0 {
			dates[s.ID] = held.Lodged.Time()
		}
	}
	return dates
}

// AcceptEmptyFolder has a rescued device stop waiting for its folder. If a member has one, that still comes.
func (d *Device) AcceptEmptyFolder() error { return d.replica.AcceptFolder() }
