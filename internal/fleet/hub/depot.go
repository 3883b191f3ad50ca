package hub

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"time"

	"lockbox/internal/base/pace"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/keepers"
	"lockbox/internal/rules/org"
	"lockbox/internal/rules/parcel"
	"lockbox/internal/shell/hub/wire"
)

const (
	// personalQuota is more than any disk, whose room the depot gives as the quota.
	personalQuota = 1 << 50
	// wakingTime is how long a hub that has stood still needs the keepers' answer, whatever it knew before.
	wakingTime = time.Minute
	// calmFor is how long a Calm holds. The next is due after renewEvery.
	calmFor = renewEvery * 3 / 2
)

// depotHost is the hub as its depot sees it.
type depotHost struct{ *server }

func (h depotHost) Log(id circle.ID) *circle.Log { return h.store.dossier(id).Log }

func (h depotHost) Consult(ctx context.Context, id circle.ID) {
	r := h.store.open(id)
	defer h.store.release(r)
	h.peers.consult(ctx, r)
}

// CaughtUp lets a hub that is cut off go on, as a device would, but not one that may have been emptied or restored since.
func (h depotHost) CaughtUp(ctx context.Context, id circle.ID) bool {
	r := h.store.open(id)
	defer h.store.release(r)
	return h.peers.check(ctx, r) == sure || h.peers.whole.Load() && !h.pauses.within(wakingTime)
}

func (h depotHost) Keepers(id circle.ID) (others []org.Key, self bool) {
	pl := h.store.placement(id)
	for _, place := range keepers.First(pl.order) {
		if l := pl.links[place]; l != nil {
			others = append(others, l.hub.Key)
		}
	}
	return others, pl.keeps(nil)
}

func (h depotHost) HasTold(key org.Key) bool {
	ro := h.peers.roster.Load()
	l := ro.link(key)
	return l != nil && l.depotAsked.Load() == ro
}

// Untold leaves out silent hubs, unless those that were listed before all of today's keepers could have been all the keepers.
func (h depotHost) Untold(others []org.Key) (untold []org.Key) {
	ro, older := h.peers.roster.Load(), true
	var silent []org.Hub
	for i, l := range ro.links {
		switch {
		case l == nil || slices.Contains(others, l.hub.Key):
			older = false
		case l.depotHeard.Load() == ro:
		case l.heard():
			untold = append(untold, l.hub.Key)
		case older:
			silent = append(silent, ro.list.Hubs[i])
		}
	}
	if keepers.CouldKeep(ro.list, silent) {
		untold = append(untold, keysOf(silent)...)
	}
	return untold
}

func (h depotHost) Lists(key org.Key) bool { return h.peers.roster.Load().link(key) != nil }

func (h depotHost) IsListed() bool { return h.unlisted() == nil }

func (h depotHost) Quota(log *circle.Log) int64 {
	if h.personal != nil {
		return personalQuota
	} else if cert := log.Enrolment(); cert != nil {
		return h.register.Quota(cert.Name)
	}
	return h.register.Quota("")
}

func (h depotHost) Inventories(log *circle.Log) (quota int64, closed bool) {
	if h.personal != nil || log.Enrolment() == nil {
		return 0, false
	} else if h.closed(log) != nil {
		return 0, true
	} else if n := h.register.Rescuing(); n.AllowsRescue() {
		return n.DepotSize, false
	}
	return 0, false
}

func (h depotHost) Reaches(key org.Key) bool {
	l := h.peers.roster.Load().link(key)
	return l != nil && l.answers() && !l.overdue()
}

func (h depotHost) Calm(key org.Key) bool {
	l := h.peers.roster.Load().link(key)
	if l == nil {
		return false
	}
	at := l.calmAt.Load()
	return at != nil && time.Since(*at) < calmFor
}

// hasTime reports whether the depot could take devices from a keeper that is swamped.
func (h depotHost) hasTime() bool {
	return h.unready() == nil && h.budget.State().Calm && h.depot.Takes()
}

func (h depotHost) Dial(ctx context.Context, key org.Key) (*wire.Pipe, error) {
	l := h.peers.roster.Load().link(key)
	if l == nil {
		return nil, errors.New("that hub is not listed")
	}
	ctx, cancel := context.WithTimeout(ctx, helloTimeout)
	defer cancel()
	return wire.DialPipe(ctx, h.network, h.key, l.hub, &wire.Visits{})
}

// servePipe serves one lane of a member's, which has a connection of its own.
func (h depotHost) servePipe(ctx context.Context, pipe *wire.Pipe, device circle.DeviceID, id circle.ID) {
	h.pipes.Add(1)
	defer h.pipes.Add(-1)
	if h.outOfFiles() { // To call the depot unavailable would say that it holds nothing.
		pipe.Close()
		return
	}
	h.serveMember(ctx, pipe, device, id)
}

func (h depotHost) serveMember(ctx context.Context, pipe *wire.Pipe, device circle.DeviceID, id circle.ID) {
	if pipe.Before5 {
		var done func()
		ctx, done = h.store.probation.begin(ctx, device)
		defer done()
		defer context.AfterFunc(ctx, pipe.Close)()
	}
	switch log := h.Log(id); {
	case pipe.Before5 && isOutdated(h.store.dossier(id).Contact(device)):
		h.depot.Refuse(pipe, parcel.Denied)
	case pipe.Before5 && log.Live(device) && log.HasStandby(): // It could collect, and never say so: its parcels have no slip for the standby.
		h.depot.Refuse(pipe, parcel.Denied)
	case log.Live(device) && h.shutOut(log) != nil:
		h.depot.Refuse(pipe, parcel.Denied)
	default:
		h.depot.Serve(ctx, pipe, id, device)
	}
}

func (h depotHost) serveHub(ctx context.Context, c *wire.Conn, key org.Key) {
	h.depot.Host(ctx, c.Pipe(), key, func() bool { return h.list.get().IsHub(key) })
}

// follow tells the depot of each new list, quota, connection to a hub and silence of one, until ctx ends.
func (h depotHost) follow(ctx context.Context) {
	ro, quotas := h.peers.roster.Load(), h.register.QuotaChanges()
	silent, met := map[org.Key]bool{}, map[org.Key]*wire.Caller{}
	for pace.Sleep(ctx, lookEvery) {
		before := ro
		ro = h.peers.roster.Load()
		changed := ro != before
		if changed {
			h.depot.Regroup(func(id circle.ID) bool { return h.store.placement(id).movedSince(before) })
		}
		if latest := h.register.QuotaChanges(); latest != quotas {
			quotas = latest
			h.depot.Requote()
		}
		var newcomers []org.Key
		for l := range ro.others {
			heard := l.heard()
			changed, silent[l.hub.Key] = changed || heard == silent[l.hub.Key], !heard
			if c := l.out.Load(); c != nil && c != met[l.hub.Key] {
				met[l.hub.Key], newcomers = c, append(newcomers, l.hub.Key)
			}
		}
		if newcomers != nil {
			h.depot.Meet(newcomers)
		}
		if changed {
			h.depot.Miss(silent)
		}
	}
}

func (h depotHost) storeFailure() string {
	if err := h.depot.StoreFailure(); err != nil {
		return err.Error()
	}
	return ""
}

func (h depotHost) listLeft(m *wire.ListLeft) (*wire.Left, error) {
	all := &wire.Left{}
	if len(m.Circles) == 0 {
		all.LastCopies = h.depot.LastCopies()
	}
	for _, id := range m.Circles {
		left, err := h.depot.Left(id)
		if err != nil {
			return nil, wire.Refuse(wire.Full, err.Error())
		}
		for _, l := range left {
			all.Work = append(all.Work, wire.LeftWork{Circle: id, Device: l.Device, Parcels: l.Parcels, Bytes: l.Bytes, Last: l.Last})
		}
	}
	return all, nil
}

// DepotName names the hub's own part of a directory or bucket. A listed hub keeps
// it when it gets a new key, and a personal one when it gets a new address.
func (cfg Config) DepotName() (string, error) {
	key, hubs, err := cfg.identity()
	if err != nil {
		return "", err
	}
	own := org.KeyOf(key)
	lasting := own[:]
	for _, h := range hubs.Hubs {
		if h.Key == own && cfg.Personal == nil {
			lasting = append([]byte(h.Addr), hubs.Root[:]...)
		}
	}
	return fmt.Sprintf("hub-%.8x", sha256.Sum256(lasting)), nil
}
