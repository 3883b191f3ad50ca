package hub

// An admin's questions about the whole fleet. Each is one pass over the rooms' summaries,
// and reads no record. docs/formats/hub.md says how an admin puts the answers together.

import (
	"cmp"
	"context"
	"encoding/binary"
	"slices"
	"time"

	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/keepers"
	"lockbox/internal/rules/share"
	"lockbox/internal/shell/hub/dossier"
	"lockbox/internal/shell/hub/wire"
)

const maxSieves = 8

var errOtherRoster = wire.Refuse(wire.Refilling, "the hub and this admin have different lists of hubs")

// A glance is a room at one moment, all of which has been queued for the disk.
type glance struct {
	*dossier.Dossier
	summary dossier.Summary
	arrived int64
	members []dossier.Listed
}

// take looks at a room, and reports whether it has a log. It reuses the last room's memory.
func (g *glance) take(r *room, withMembers bool) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	g.Dossier, g.summary, g.arrived, g.members = r.dossier(), r.summary, r.arrived, g.members[:0]
	if withMembers {
		for _, m := range g.Log.Members() {
			_, conn := r.locate(m.ID)
			g.members = append(g.members, dossier.Listed{ID: m.ID, State: m.State, Online: conn != nil})
		}
	}
	return g.Log.Len() > 0
}

// addContacts gives the members all that a sieve goes by.
func (g *glance) addContacts(now time.Time) {
	believed := g.AsOf(now)
	for i := range g.members {
		m := &g.members[i]
		c := believed.Contact(m.ID)
		if m.LastContact, m.Condition = c.Time, c.Condition; c.Time <= 0 {
			m.Joined = max(g.Log.Joined(m.ID).Unix(), 0)
		}
	}
}

// placeIn is the room's placement under a roster that may have just been replaced.
func (r *room) placeIn(ro *roster) *placement {
	if pl := r.placement(); pl.roster == ro {
		return pl
	}
	return ro.place(r.id)
}

func bit(set bool) byte {
	if set {
		return 1
	}
	return 0
}

func (d *desk) outline(ctx context.Context, m *wire.Outline) (wire.Message, error) {
	ro, now := d.peers.follow(), time.Now()
	if ro.digest != m.Roster {
		return errOtherRoster, nil
	} else if len(m.Sieves) > maxSieves {
		return nil, wire.ErrUnexpected
	}
	var g glance
	answer, cells, doubt := &wire.Cells{Digests: map[keepers.Cell]uint64{}}, map[keepers.Cell][]byte{}, d.doubt(true)
	for r := range d.store.all {
		if !g.take(r, !m.Evictions) {
			continue
		}
		if !m.Evictions && len(g.Requests) > 0 {
			answer.Asked.Add(r.id)
		}
		if m.Evictions && len(g.Evictions) > 0 {
			doubt = nil
			for _, date := range g.summary.Waiting {
				answer.Asked.Add(r.id)
				answer.Dates = binary.BigEndian.AppendUint64(answer.Dates, uint64(date))
			}
		}
		pl := r.placeIn(ro)
		if !pl.keeps(nil) {
			answer.Strays.Add(r.id)
			continue
		}
		if len(m.Sieves) > 0 {
			g.addContacts(now)
		}
		cell := keepers.CellOf(pl.order, r.id)
		cells[cell] = g.appendTo(cells[cell], m.Sieves)
	}
	for cell, covered := range cells {
		sum := dossier.Sum(covered)
		answer.Digests[cell] = binary.BigEndian.Uint64(sum[:])
	}
	return answer, cmp.Or(doubt, d.durable(ctx))
}

// appendTo adds what a cell's digest covers of one circle.
func (g *glance) appendTo(b []byte, sieves []dossier.Sieve) []byte {
	b = append(b, g.summary.Sum[:]...)
	for _, m := range g.members {
		if b = append(b, bit(m.Online)); len(sieves) > 0 {
			b = append(append(b, m.Version()...), 0)
		}
		for _, sieve := range sieves {
			b = append(b, bit(sieve.Passes(m)))
		}
	}
	return b
}

// setApart returns a test for the rooms that an admin looks at one by one.
func setApart(ro *roster, a wire.Apart) func(*room) bool {
	circles, cells := map[circle.ID]bool{}, map[keepers.Cell]bool{}
	for id := range a.Circles.All {
		circles[id] = true
	}
	for _, cell := range a.Cells {
		cells[cell] = true
	}
	return func(r *room) bool {
		return circles[r.id] || len(cells) > 0 && cells[keepers.CellOf(r.placeIn(ro).order, r.id)]
	}
}

func (d *desk) itemise(ctx context.Context, m *wire.Itemise) (wire.Message, error) {
	ro := d.peers.follow()
	if ro.digest != m.Apart.Roster {
		return errOtherRoster, nil
	} else if !m.Evictions {
		return d.listings(m.From, setApart(ro, m.Apart)), nil
	}
	index := d.index(m.From, setApart(ro, m.Apart))
	return index, d.backs(ctx, index)
}

func (d *desk) count(m *wire.Count) (wire.Message, error) {
	ro, now := d.peers.follow(), time.Now()
	if ro.digest != m.Apart.Roster {
		return errOtherRoster, nil
	} else if len(m.Sieves) > maxSieves || len(m.First) != len(m.Sieves) {
		return nil, wire.ErrUnexpected
	}
	apart, present := setApart(ro, m.Apart), func(place uint8) bool { return !slices.Contains(m.Absent, place) }
	counts := &wire.Counts{Versions: map[string]int{}, Sifted: make([]wire.Sifted, len(m.Sieves))}
	var g glance
	for r := range d.store.all {
		kept := keepers.First(r.placeIn(ro).order)
		if first := slices.IndexFunc(kept, present); first < 0 || ro.links[kept[first]] != nil || apart(r) || !g.take(r, true) {
			continue
		}
		if len(m.Sieves) > 0 {
			g.addContacts(now)
		}
		for _, standby := range g.Log.Standbys() {
			g.members = append(g.members, dossier.Listed{ID: standby.ID, State: standby.State})
		}
		counts.Add(dossier.Listing{Circle: r.id, User: g.User(), Devices: g.members}, g.summary.Name, g.summary.Joined, m.Sieves)
	}
	for i, sifted := range counts.Sifted {
		slices.SortFunc(sifted.First, wire.Catch.Compare)
		counts.Sifted[i].First = sifted.First[:min(uint32(len(sifted.First)), m.First[i])]
	}
	return counts, nil
}

func (d *desk) changed(m *wire.FindChanged) *wire.Changed {
	page := &wire.Changed{}
	var g glance
	page.Next = d.store.page(m.From, func(r *room) bool {
		wanted := g.take(r, false) && (max(g.summary.Changed, g.arrived) >= m.Since || d.evictedActive(g.Log, time.Unix(m.Since, 0)))
		if wanted {
			page.Circles = append(page.Circles, wire.Named{Circle: r.id, User: g.User()})
		}
		return wanted
	})
	return page
}

func (d *desk) feed(m *wire.Feed) *wire.Fed {
	fed, after := &wire.Fed{Mark: wire.FeedMark{Run: d.store.run, Count: d.store.fed.Load()}}, uint64(0)
	if i := slices.IndexFunc(m.After, func(mark wire.FeedMark) bool { return mark.Run == d.store.run }); i >= 0 {
		after = m.After[i].Count
	}
	if after != fed.Mark.Count {
		fed.Index = *d.index(m.From, func(r *room) bool {
			r.mu.Lock()
			defer r.mu.Unlock()
			return r.fed > after
		})
	}
	return fed
}

// evictedActive reports whether this hub may have news, since some time, of an evicted device's lock.
func (d *desk) evictedActive(log *circle.Log, since time.Time) bool {
	return d.register.Policy() != nil && slices.ContainsFunc(log.Devices(), func(device circle.Device) bool {
		if device.State != circle.Evicted {
			return false
		}
		e, err := d.shares.get(share.HomeOf(log.ID(), device.ID))
		return err != nil || e != nil && e.Account.ActiveSince(since) // The call for its account reports an error.
	})
}
