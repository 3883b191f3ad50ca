package plan

import (
	"fmt"
	"maps"
	"slices"
)

// More bounds that keep a mistyped workload from exhausting the machine.
const (
	maxDays    = 100
	maxRegions = 32
	maxHubs    = 256 // in a region
	maxSpans   = 32
	maxMillis  = 60_000
	minMbit    = 0.001
)

// days checks what format 2 adds.
func (p *problems) days(w *Workload) {
	p.need(within(w.Day, 0.001, maxSeconds) && w.Duration <= maxDays*w.Day, "day_s must be from 0.001 to %.0f, and the load at most %d days long", maxSeconds, maxDays)
	p.need(within(len(w.Regions), 1, maxRegions), "regions needs from 1 to %d entries", maxRegions)
	hubs := 0
	for i, r := range w.Regions[:min(len(w.Regions), maxRegions)] {
		p.region(w, i)
		hubs += r.Hubs
	}
	p.need(hubs > 0, "some region needs a hub")
	p.names("admin_region", "region", w.AdminRegion, w.region)
	for i, n := range w.Networks {
		p.need(w.network(n.Name) == i, "two networks are named %q", n.Name)
		p.network(n)
	}
	for i, kind := range w.Presence {
		p.need(w.presence(kind.Name) == i && kind.Name != "", "presence %d needs a name of its own, not %q", i, kind.Name)
		p.presence(w, kind)
	}
	for _, g := range w.Groups {
		p.kit(w, g)
	}
	for _, s := range w.Scenes {
		for i, step := range s.Steps {
			if step.Presence != "" {
				p.names(fmt.Sprintf("scene %q, step %d", s.Name, i), "presence", step.Presence, w.presence)
			}
		}
	}
	for i, o := range w.Outages {
		if o.Region != "" {
			p.names(fmt.Sprint("outage ", i), "region", o.Region, w.region)
		}
	}
	for i, c := range w.Cuts {
		p.need(within(c.At, 0, w.Duration) && within(c.For, 0, maxSeconds), "cut %d needs at_s within the load, and for_s from 0 to %.0f", i, maxSeconds)
		p.names(fmt.Sprint("cut ", i), "region", c.Region, w.region)
	}
}

func (p *problems) names(where, what, name string, find func(string) int) {
	p.need(find(name) >= 0, "%s: no %s is named %q", where, what, name)
}

func (p *problems) region(w *Workload, i int) {
	r := w.Regions[i]
	where := fmt.Sprintf("region %q", r.Name)
	p.need(w.region(r.Name) == i && r.Name != "", "region %d needs a name of its own, not %q", i, r.Name)
	p.need(within(r.Hubs, 0, maxHubs), "%s: hubs must be from 0 to %d", where, maxHubs)
	p.need(within(r.DayOffset, -maxSeconds, maxSeconds), "%s: day_offset_s must be within %.0f of 0", where, maxSeconds)
	for _, later := range w.Regions[i:] {
		_, given := r.RTTMillis[later.Name]
		p.need(given, "%s: rtt_ms lacks %q", where, later.Name)
	}
	for _, name := range slices.Sorted(maps.Keys(r.RTTMillis)) {
		p.need(w.region(name) >= i, "%s: rtt_ms has %q, which is neither this region nor a later one", where, name)
		p.need(within(r.RTTMillis[name], 0, maxMillis), "%s: rtt_ms must be from 0 to %d", where, maxMillis)
	}
}

func (p *problems) network(n Network) {
	where := fmt.Sprintf("network %q", n.Name)
	p.need(n.Name != noNetwork, "%s: that name stands for being offline", where)
	p.need(within(n.RTTMillis, 0, maxMillis) && within(n.JitterMillis, 0, maxMillis), "%s: rtt_ms and jitter_ms must be from 0 to %d", where, maxMillis)
	p.need((n.UpMbit == 0 || n.UpMbit >= minMbit) && (n.DownMbit == 0 || n.DownMbit >= minMbit), "%s: up_mbit_s and down_mbit_s are at least %v, or 0 for no cap", where, minMbit)
	p.need(n.Loss >= 0 && n.Loss < 1, "%s: loss is a share, from 0 to below 1", where)
	total := 0.0
	for _, kind := range slices.Sorted(maps.Keys(n.NAT)) {
		p.need(slices.Contains(nats, kind) && n.NAT[kind] >= 0, "%s: nat has %q; it takes weights of 0 or more for %v", where, kind, nats)
		total += n.NAT[kind]
	}
	p.need(total > 0, "%s: nat needs a kind with some weight", where)
}

func (p *problems) presence(w *Workload, kind Presence) {
	where := fmt.Sprintf("presence %q", kind.Name)
	p.need(within(kind.Away, 0, 1), "%s: away is a chance, from 0 to 1", where)
	p.need(within(kind.Warning, 0, maxSeconds), "%s: warning_s must be from 0 to %.0f", where, maxSeconds)
	p.need(len(kind.Spans) <= maxSpans, "%s has more than %d spans", where, maxSpans)
	for i, s := range kind.Spans {
		where := fmt.Sprintf("%s, span %d", where, i)
		p.need(within(s.From[0], 0, s.From[1]) && s.From[1] <= w.Day, "%s: from_s needs 0 <= low <= high <= day_s", where)
		p.need(within(s.To[0], 0, s.To[1]) && s.To[1] <= 2*w.Day, "%s: to_s needs 0 <= low <= high <= twice day_s", where)
		p.need(within(s.Chance, 0, 1), "%s: chance must be from 0 to 1", where)
		if s.Network != noNetwork {
			p.names(where, "network", s.Network, w.network)
		}
		if s.Region != "" {
			p.names(where, "region", s.Region, w.region)
		}
	}
}

func (p *problems) kit(w *Workload, g Group) {
	where := fmt.Sprintf("group %q", g.Name)
	p.names(where, "region", g.Region, w.region)
	p.need(within(len(g.Kit), 1, MaxDevices/2), "%s: kit needs from 1 to %d entries", where, MaxDevices/2)
	for _, k := range g.Kit {
		p.names(where, "presence", k.Presence, w.presence)
		p.need(within(k.Chance, 0, 1), "%s: a chance in kit must be from 0 to 1", where)
	}
	if len(g.LastSaveMillis) > 0 {
		p.draw(where+": last_save_ms", g.LastSaveMillis, 0, maxSeconds*1000)
	}
	p.need(within(g.SitDownReads, 0, maxCount), "%s: sit_down_reads must be from 0 to %d", where, maxCount)
}
