package plan

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"
)

// A diary says when and where one device is awake.
type diary struct {
	stays   []stay // by their starts
	home    Place  // where it is if it has no stay
	warning time.Duration
	dormant bool
}

// A stay is one day's span, or the time spent on a join.
type stay struct {
	from, to     time.Duration
	place        Place
	offline, use bool
}

func (s stay) covers(t time.Duration) bool { return s.from <= t && t < s.to }

// joinTime is how long a device stays beside its sponsor to join.
const joinTime = 5 * time.Second

// Prelude is how long before the load the devices that start it asleep fall so. They have slept since
// the day before, so the others must have had time to give up on them.
func (w *Workload) Prelude() time.Duration {
	if !w.HasDays() {
		return 0
	}
	return min(30*time.Second, w.Duration.Time()/2)
}

// drawKit returns the presence of each founder that a circle has drawn, and then of
// those that a scene may add.
func (c *Circle) drawKit(r *rand.Rand) (kit []*Presence, drawn int) {
	w := c.world.workload
	var spare []*Presence
	for _, k := range c.group.Kit {
		if p := &w.Presence[w.presence(k.Presence)]; r.Float64() < k.Chance {
			kit = append(kit, p)
		} else {
			spare = append(spare, p)
		}
	}
	return append(kit, spare...), max(1, len(kit))
}

// live writes each device's diary, and adds its sleep to the scene's faults.
func (c *Circle) live(kit []*Presence, steps []SceneStep, named map[string]bool) {
	w, r := c.world.workload, stream(c.seed, "presence")
	places := make([]Place, len(w.Networks))
	for i := range places {
		n := &w.Networks[i]
		places[i] = Place{w.region(c.group.Region), n, nats[weighted(r, len(nats), func(i int) float64 { return n.NAT[nats[i]] })]}
	}
	for slot := range c.Founders {
		d, p := &c.diaries[slot], kit[min(slot, len(kit)-1)]
		c.drawDays(d, p, places, r)
		if away := r.Float64() < p.Away; (away || len(d.stays) == 0) && !named[c.Name(slot)] {
			d.stays, d.dormant = nil, true
		}
	}
	scripted := c.Faults
	c.setFaults(scripted)
	for _, s := range steps {
		for i := 0; (s.Do == Join || s.Do == Rejoin) && i < len(s.On); i++ {
			c.visit(&c.diaries[c.Slot(s.On[i])], s, places, r)
			c.setFaults(scripted)
		}
	}
}

// drawDays adds a stay for each span that a device draws, on each day that touches the load.
func (c *Circle) drawDays(d *diary, p *Presence, places []Place, r *rand.Rand) {
	w := c.world.workload
	placeOf := func(s Span) Place {
		place := places[w.network(s.Network)]
		if s.Region != "" {
			place.Region = w.region(s.Region)
		}
		return place
	}
	if i := slices.IndexFunc(p.Spans, func(s Span) bool { return s.Network != noNetwork }); i >= 0 {
		d.home = placeOf(p.Spans[i])
	}
	d.warning = p.Warning.Time()
	uniform := func(bounds [2]Seconds) time.Duration {
		return (bounds[0] + Seconds(r.Float64())*(bounds[1]-bounds[0])).Time()
	}
	day, offset := w.Day.Time(), w.Regions[w.region(c.group.Region)].DayOffset.Time()
	for midnight := -(offset%day+day)%day - day; midnight < c.End; midnight += day {
		for _, span := range p.Spans {
			s := stay{from: midnight + uniform(span.From), to: midnight + uniform(span.To), offline: span.Network == noNetwork, use: span.Use}
			if span.To[1] < span.From[0] {
				s.to += day
			}
			if !s.offline {
				s.place = placeOf(span)
			}
			if r.Float64() < span.Chance && max(s.from, 0) < min(s.to, c.End) {
				d.add(s)
			}
		}
	}
}

func (d *diary) add(s stay) {
	i := len(d.stays)
	for i > 0 && d.stays[i-1].from > s.from {
		i--
	}
	d.stays = slices.Insert(d.stays, i, s)
}

// visit brings a device to its sponsor, as soon as that is awake for long enough to admit it.
func (c *Circle) visit(d *diary, s SceneStep, places []Place, r *rand.Rand) {
	sponsor := c.Slot(s.By)
	away := func(t time.Duration) bool { return !c.Running(sponsor, t) || c.has(Offline, sponsor, t) }
	moments := c.Moments(c.start+s.At.Time(), c.End)
	at := moments[slices.IndexFunc(moments, func(t time.Duration) bool { return !slices.ContainsFunc(c.Moments(t, t+joinTime-1), away) })]
	beside := stay{from: at, to: at + joinTime, place: c.Place(sponsor, at)}
	if w := c.world.workload; s.Presence != "" {
		c.drawDays(d, &w.Presence[w.presence(s.Presence)], places, r)
		d.stays = slices.DeleteFunc(d.stays, func(s stay) bool { return s.to <= at })
		for i := range d.stays {
			d.stays[i].from = max(d.stays[i].from, at)
		}
	} else if s.Do == Join {
		beside.to = max(beside.to, c.End)
	}
	d.add(beside)
}

// setFaults has each device paused and offline outside its stays, beside the faults of the scene.
func (c *Circle) setFaults(scripted []Fault) {
	c.Faults = slices.Clone(scripted)
	for slot, d := range c.diaries {
		edges := []time.Duration{0, c.End}
		for _, s := range d.stays {
			edges = append(edges, min(max(s.from, 0), c.End), min(s.to, c.End))
		}
		slices.Sort(edges)
		edges = slices.Compact(edges)
		edges[0] = -c.world.workload.Prelude()
		var paused, offline []Fault
		for i, from := range edges[:len(edges)-1] {
			s, awake := d.latest(func(s stay) bool { return s.covers(max(from, 0)) })
			if !awake {
				paused = append(paused, Fault{Do: Pause, On: slot, From: from, To: edges[i+1]})
			}
			if !awake || s.offline {
				offline = append(offline, Fault{Do: Offline, On: slot, From: from, To: edges[i+1]})
			}
		}
		c.Faults = slices.Concat(c.Faults, merged(paused), merged(offline))
	}
	slices.SortStableFunc(c.Faults, func(a, b Fault) int { return cmp.Compare(a.From, b.From) })
}

func (d *diary) latest(matches func(stay) bool) (stay, bool) {
	for _, s := range slices.Backward(d.stays) {
		if matches(s) {
			return s, true
		}
	}
	return stay{}, false
}

// Place returns where a device or the admin is. A device that is not online is where it last
// was, or else where it will first be. It needs a World.
func (c *Circle) Place(slot int, t time.Duration) Place {
	if slot == Admin {
		return c.world.Admin
	}
	t = min(max(t, 0), c.End-1) // Neither the start nor the end of the load moves anything.
	d := &c.diaries[slot]
	place, until := d.home, Setup
	for _, s := range d.stays {
		if end := min(s.to, t+1); !s.offline && (until == Setup || s.from <= t && end >= until) {
			place, until = s.place, end
		}
	}
	return place
}

// Dormant reports whether a device sleeps through the whole load, and has no part in a scene.
func (c *Circle) Dormant(slot int) bool { return c.world != nil && c.diaries[slot].dormant }

// Asleep reports whether a device is paused by its presence, whatever its scene does to it.
func (c *Circle) Asleep(slot int, t time.Duration) bool {
	return c.world != nil && -c.world.workload.Prelude() <= t && max(t, 0) < c.End &&
		!slices.ContainsFunc(c.diaries[slot].stays, func(s stay) bool { return s.covers(max(t, 0)) })
}

// Awake returns the first time, from t on, at which a device is not asleep.
func (c *Circle) Awake(slot int, t time.Duration) time.Duration {
	if !c.Asleep(slot, t) {
		return t
	}
	for _, s := range c.diaries[slot].stays {
		if s.from > t {
			return min(s.from, c.End)
		}
	}
	return c.End
}

// A Notice is what a machine tells its programs: that it will sleep at some later time, or
// with none that it has woken or changed network.
type Notice struct {
	At, Sleep time.Duration
	Woke      bool
}

// Notices returns those that a device gets, in time order.
func (c *Circle) Notices(slot int) (notices []Notice) {
	if c.world == nil {
		return nil
	}
	d := &c.diaries[slot]
	for _, t := range c.Moments(0, c.End)[1:] {
		before, _ := d.latest(func(s stay) bool { return s.covers(t - 1) })
		after, _ := d.latest(func(s stay) bool { return s.covers(t) })
		if c.Asleep(slot, t) && c.Running(slot, t-1) && d.warning > 0 {
			notices = append(notices, Notice{At: c.Awake(slot, max(0, t-d.warning)), Sleep: t})
		} else if c.Running(slot, t) && (c.Asleep(slot, t-1) || t < c.End && before.place != after.place) {
			notices = append(notices, Notice{At: t, Woke: c.Asleep(slot, t-1)})
		}
	}
	slices.SortStableFunc(notices, func(a, b Notice) int { return cmp.Compare(a.At, b.At) })
	return notices
}
