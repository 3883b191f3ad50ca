// Package copies knows which members durably hold which versions. It does no I/O.
//
// Each device publishes a report: its frontier of headers, and the set of versions
// whose content it has as well. Both list only what a commit has made durable. A
// copy is a version in the second set, and copies are counted among current
// members alone. What a peer says replaces what it said before.
package copies

import (
	"slices"

	"lockbox/internal/base/compact"
	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/circle"
)

// Report is what a peer has said that it holds.
type Report struct {
	ID      circle.DeviceID
	Headers causal.Set
	Content causal.Set
	// These are as in Book. From one run to the next, only the blocked copies of files are remembered,
	// and not the headers of other versions that are blocked.
	Blocked, Firm causal.Set
	// asked has a bit for each bucket whose content has been asked for, and not yet told.
	asked uint32
}

// Showable returns the copies that the peer could show by itself. Only those make a version safe.
func (p *Report) Showable() causal.Set { return p.Content.Minus(p.Blocked) }

// Book has this device's report and those of the other members. It is not safe
// for concurrent use.
type Book struct {
	Self     circle.DeviceID
	Frontier causal.Frontier
	Content  causal.Set
	// Blocked has the copies that would not show here after a power cut, for want of
	// something that they follow or replace. It may also have moves that are here without their bytes.
	Blocked causal.Set
	// Firm has the firm versions that have content, and that no checkpoint vouches for.
	// Members merge it by union.
	Firm causal.Set
	// Peers is in the order of the circle's members.
	Peers []*Report
}

// SetMembers drops the reports of devices that are no longer members, and starts
// one for each that is new.
func (b *Book) SetMembers(members []circle.Device) {
	var peers []*Report
	for _, m := range members {
		if p := b.Peer(m.ID); p != nil {
			peers = append(peers, p)
		} else if m.ID != b.Self {
			peers = append(peers, &Report{ID: m.ID})
		}
	}
	b.Peers = peers
}

// Peer returns another member's report, and nil for anyone else.
func (b *Book) Peer(id circle.DeviceID) *Report {
	if i := slices.IndexFunc(b.Peers, func(p *Report) bool { return p.ID == id }); i >= 0 {
		return b.Peers[i]
	}
	return nil
}

// Holders returns the members that have a copy, this device first.
func (b *Book) Holders(d causal.Dot) []circle.DeviceID {
	return b.those(b.Content.Has(d), func(p *Report) bool { return p.Content.Has(d) })
}

// Synced reports whether two members have a copy, or one has said that it is firm.
func (b *Book) Synced(d causal.Dot) bool {
	return b.Firm.Has(d) || slices.ContainsFunc(b.Peers, func(p *Report) bool { return p.Firm.Has(d) }) || len(b.Holders(d)) > 1
}

// Knowers returns the members that have a header, this device first.
func (b *Book) Knowers(d causal.Dot) []circle.DeviceID {
	return b.those(b.Frontier.Has(d), func(p *Report) bool { return p.Headers.Has(d) })
}

func (b *Book) those(self bool, test func(*Report) bool) (ids []circle.DeviceID) {
	if self {
		ids = append(ids, b.Self)
	}
	for _, p := range b.Peers {
		if test(p) {
			ids = append(ids, p.ID)
		}
	}
	return ids
}

// Count splits some versions into those with no copy, and those with just one.
func (b *Book) Count(among causal.Set) (none, one causal.Set) {
	none, one = among.Minus(b.Content), among.Intersect(b.Content)
	for _, p := range b.Peers {
		none, one = none.Minus(p.Content), one.Minus(p.Content).Union(none.Intersect(p.Content))
	}
	return none, one
}

// Thin returns those of some versions that have fewer than two copies.
func (b *Book) Thin(among causal.Set) causal.Set {
	none, one := b.Count(among)
	return none.Union(one)
}

// Stuck returns those of some versions that lack a second copy if the blocked ones do not count.
func (b *Book) Stuck(among causal.Set) causal.Set {
	var blocked causal.Set
	for _, p := range b.Peers {
		blocked = blocked.Union(among.Intersect(p.Blocked).Intersect(p.Content))
	}
	if len(blocked) == 0 {
		return nil
	}
	free := Book{Content: b.Content}
	for _, p := range b.Peers {
		free.Peers = append(free.Peers, &Report{Content: blocked.Intersect(p.Content).Minus(p.Blocked)})
	}
	return free.Thin(blocked)
}

// Append encodes the peers' reports. Their frontiers are nearly this device's, so
// only the differences are kept.
func (b *Book) Append(out []byte, frontier causal.Set) []byte {
	return compact.AppendList(out, b.Peers, func(out []byte, p *Report) []byte {
		out = causal.AppendSet(append(out, p.ID[:]...), frontier.Minus(p.Headers.Minus(p.Blocked)))
		return causal.AppendSet(causal.AppendSet(out, p.Headers.Minus(frontier)), p.Showable())
	})
}

// AppendBlocked encodes the blocked copies of some versions. Append leaves them out, since 0.3.1 would count them.
func (b *Book) AppendBlocked(out []byte, among causal.Set) []byte {
	for _, p := range b.Peers {
		out = causal.AppendSet(out, p.Blocked.Intersect(p.Headers).Intersect(p.Content).Intersect(among))
	}
	return out
}

// LoadBlocked follows Load. A member that is heard only by its notes does not tell of them again.
func (b *Book) LoadBlocked(r *compact.Reader) {
	for _, p := range b.Peers {
		p.Blocked = causal.ReadSet(r)
		p.Headers, p.Content = p.Headers.Union(p.Blocked), p.Content.Union(p.Blocked)
	}
}

// Load decodes what Append wrote.
func (b *Book) Load(r *compact.Reader, frontier causal.Set) {
	b.Peers = compact.ReadList(r, func(r *compact.Reader) *Report {
		id := circle.DeviceID(r.Fixed(len(circle.DeviceID{})))
		return &Report{ID: id, Headers: frontier.Minus(causal.ReadSet(r)).Union(causal.ReadSet(r)), Content: causal.ReadSet(r)}
	})
}
