package replica

import (
	"cmp"
	"slices"
	"time"

	"lockbox/internal/base/lane"
	"lockbox/internal/rules/folder"
)

const (
	// tinySave is the largest content that goes to all peers at once. A larger
	// one goes to the quickest first, so that the copies do not share an uplink
	// while someone waits.
	tinySave = 16 << 10
	// The others' turn comes when the first acknowledges, or should have. A link
	// that does not know its rate is taken to carry this many bytes a second.
	hedgeRate = 8 << 20
	// Such a link cannot say that it is silent either, and its lag may date from a
	// busy moment, so no more than this is believed.
	maxHedgeLag = 50 * time.Millisecond
)

// A measuredLink is a Link that knows how its packets fare.
type measuredLink interface {
	// Expect is how long n bytes should take, or 0 if that is not known.
	Expect(n int) time.Duration
	// Silent reports whether the acknowledgement of packets is overdue.
	Silent() bool
	// RoundTrip is that of packets just now, queues included, or 0 if it is not known.
	RoundTrip() time.Duration
}

// A hedge says when a save that went to quicker peers goes to another regardless.
type hedge struct {
	until time.Time
	// The wait ends early if, from lookAt on, the quicker peers' links are all silent.
	lookAt  time.Time
	quicker []measuredLink
}

// push sends a new version to every peer, without waiting for the local commit.
func (p *peers) push(v *folder.Version, l lane.Lane) {
	size, lead := laden(v), p.claimLead(v)
	if size > 0 && l == lane.Urgent {
		p.r.stride.noteSave(p.r.cfg.Now())
	}
	if size <= tinySave || l == lane.Bulk {
		for f := range p.flows() {
			f.outbox.push(v, l, hedge{}, nil)
		}
		return
	}
	now := p.r.cfg.Now()
	flows := p.byWait(now)
	if lead != nil {
		flows = slices.Insert(slices.DeleteFunc(flows, func(f *flow) bool { return f == lead.flow }), 0, lead.flow)
	}
	var wait hedge
	for i, f := range flows {
		link, lag := f.measured(), f.outbox.expectedLag(now)
		f.outbox.push(v, l, wait, lead)
		switch lead = nil; {
		case len(flows[0].outbox.blocked) > 0:
		case i == 0 && link == nil:
			wait.until = now.Add(2*min(lag, maxHedgeLag) + time.Duration(size)*time.Second/hedgeRate)
		case i == 0:
			wait = hedge{now.Add(lag + 2*link.Expect(int(size))), now.Add(link.Expect(0) * 6 / 5), []measuredLink{link}}
		case link != nil && wait.quicker != nil:
			wait.quicker = append(wait.quicker, link)
		}
	}
}

// byWait returns the flows, the quickest first.
func (p *peers) byWait(now time.Time) []*flow {
	return slices.SortedStableFunc(p.flows(), func(a, b *flow) int { return cmp.Compare(a.outbox.expectedWait(now), b.outbox.expectedWait(now)) })
}

// measured returns the flow's link, or nil if it knows nothing of its packets.
func (f *flow) measured() measuredLink {
	if link, ok := f.session.link.(measuredLink); ok && link.Expect(0) > 0 {
		return link
	}
	return nil
}

// expectedWait is how soon the peer would acknowledge an empty save, which has to
// follow the copies of earlier ones.
func (b *outbox) expectedWait(now time.Time) time.Duration {
	if len(b.blocked) > 0 {
		return time.Hour
	}
	wait, backlog := b.expectedLag(now), b.unackedBytes
	for _, o := range b.queues[lane.Urgent][:min(len(b.queues[lane.Urgent]), maxParcels)] {
		backlog += o.size
	}
	if link := b.flow.measured(); link != nil && link.Silent() {
		wait += overdueTime
	}
	return wait + time.Duration(backlog)*time.Second/hedgeRate
}

func (h hedge) over(r *Replica) bool {
	if h.quicker != nil && r.clock.passed(h.lookAt) {
		if !slices.ContainsFunc(h.quicker, func(l measuredLink) bool { return !l.Silent() }) {
			return true
		}
		r.clock.wakeAt(r.cfg.Now().Add(max(h.quicker[0].Expect(0)/16, time.Millisecond)))
	}
	return r.clock.passed(h.until)
}
