package device

import (
	"slices"
	"time"

	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/org"
	"lockbox/internal/rules/share"
	"lockbox/internal/rules/standby"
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
	// Needs has the sites, or hubs, without any one of which it would not work.
	Needs []string
	// AwaitsFolder says that this device has been rescued, and has yet to be given the folder. CutShort says that its rescue has not ended.
	AwaitsFolder, CutShort bool
}

// keepersWord returns what the hubs have last said of the standbys, or nil, and their list.
func (d *Device) keepersWord() (*wire.Standbys, *org.HubList) {
	if hub := d.Hub(); hub != nil {
		return hub.Standbys(), hub.Hubs()
	}
	return nil, nil
}

func readiness(log *circle.Log, word *wire.Standbys, list *org.HubList) (r Readiness) {
	if log.Enrolment() == nil {
		return Readiness{Why: "rescues need an organisation"}
	} else if serving := log.Serving(); word == nil && len(serving) > 0 {
		return Readiness{Standby: serving[len(serving)-1].ID, Why: "no hub has said whether it still holds the standby's share"}
	} else if word == nil {
		return Readiness{Why: "the circle has no standby, and no hub has said that the organisation allows one"}
	}
	policy, _ := org.ParseRescuing(word.Notice, list) // One that does not parse allows nothing.
	judged := standby.Prospects{Log: log, List: list, Allowed: policy.AllowsRescue(), Held: func(id circle.DeviceID) standby.Held {
		held := word.Of(share.HomeOf(log.ID(), id))
		return standby.Held{Holders: held.Holders, Stale: held.Stale}
	}}.Judge()
	r = Readiness{Allowed: policy.AllowsRescue(), Works: judged.Obstacle == standby.None, Standby: judged.Standby, Pieces: judged.Pieces, Needs: judged.Needs}
	r.Why = obstacles[judged.Obstacle]
	if r.Works && judged.Stale {
		r.Why = "the standby's share was given to a root key or to hubs that have since been replaced" + makeAStandby
	}
	return r
}

const makeAStandby = ": run `lockbox standby on`"

var obstacles = map[standby.Obstacle]string{
	standby.Forbidden:     "the organisation has not turned rescues on",
	standby.NoStandby:     "the circle has no standby" + makeAStandby,
	standby.EarlierPhrase: "the standby was made with an earlier owner phrase" + makeAStandby,
	standby.LogFull:       circle.ErrLogFull.Error(),
	standby.TooFewPieces:  "too few of the hubs in reach hold a piece of the standby's share. If that lasts" + makeAStandby,
}

// lodged is standby.Loss.Lodged. It lacks a standby only if the keepers have said that they do.
func lodged(log *circle.Log, word *wire.Standbys, list *org.HubList) map[circle.DeviceID]time.Time {
	if word == nil {
		return nil
	}
	dates := map[circle.DeviceID]time.Time{}
	for _, s := range log.Standbys() {
		// A word from before the standby's join says nothing of it.
		told := slices.ContainsFunc(word.Held, func(h wire.Standby) bool { return h.Home.Device == s.ID })
		if held := word.Of(share.HomeOf(log.ID(), s.ID)); !told || held.MayBeHeld(list) {
			dates[s.ID] = held.Lodged.Time()
		}
	}
	return dates
}
