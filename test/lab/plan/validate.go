package plan

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
)

// Bounds that keep a mistyped workload from exhausting the machine.
const (
	// MaxDevices is the most devices that a circle can have, newcomers included.
	MaxDevices = 64
	maxCircles = 1 << 22
	maxCount   = 1 << 24
	maxBytes   = 1<<31 - 1
	maxSeconds = 1e6
	minBytes   = 16
)

// problems collects everything that is wrong with a workload.
type problems []error

func (p *problems) need(ok bool, format string, args ...any) {
	if !ok {
		*p = append(*p, fmt.Errorf(format, args...))
	}
}

func (p *problems) draw(where string, d Draw, least, most float64) {
	total := 0.0
	for _, row := range d {
		low, high, weight := row[0], row[1], row[2]
		whole := low == float64(int(low)) && high == float64(int(high))
		p.need(whole && least <= low && low <= high && high <= most && weight >= 0,
			"%s: the row %v needs whole numbers with %.0f <= low <= high <= %.0f, and a weight of 0 or more", where, row, least, most)
		total += weight
	}
	p.need(total > 0, "%s needs a row with some weight", where)
}

func within[T ~float64 | ~int](v, low, high T) bool { return low <= v && v <= high }

// Validate reports everything that keeps a workload from being run.
func (w *Workload) Validate() error {
	var p problems
	p.need(within(w.Duration, 0, maxSeconds) && within(w.Settle, 0, maxSeconds), "duration_s and settle_s must be from 0 to %.0f", maxSeconds)
	p.need(w.Link.RTTMillis >= 0 && w.Link.Mbit >= 0 && w.Link.JitterMillis >= 0, "link: rtt_ms, mbit_s and jitter_ms cannot be negative")
	p.need(w.Link.Loss >= 0 && w.Link.Loss < 1, "link: loss is a share, from 0 to below 1")
	if w.HasDays() {
		p.days(w)
	}
	free := map[string]int{}
	for _, g := range w.Groups {
		_, repeated := free[g.Name]
		p.need(!repeated, "two groups are named %q", g.Name)
		free[g.Name] = g.Circles
		p.group(g)
		if !w.HasDays() {
			p.draw(fmt.Sprintf("group %q: devices", g.Name), g.Devices, 1, MaxDevices/2)
		}
	}
	for _, s := range w.Scenes {
		left, known := free[s.Group]
		p.need(known, "scene %q: no group is named %q", s.Name, s.Group)
		p.need(!known || within(s.Circles, 0, left), "scene %q wants %d circles, and its group has %d free", s.Name, s.Circles, left)
		free[s.Group] -= s.Circles
		p.scene(s, w.Duration)
	}
	for i, o := range w.Outages {
		p.need(within(o.At, 0, w.Duration) && within(o.For, 0, maxSeconds) && within(o.Share, 0, 1) && (o.Disk == Kept || o.Disk == Empty),
			"outage %d needs at_s within the load, for_s of 0 or more, a share from 0 to 1, and a disk of %q or %q", i, Kept, Empty)
	}
	for i, s := range w.Slowdowns {
		p.need(s.At >= 0 && within(s.For, 0, w.Duration-s.At) && within(s.Speed, 0.01, 1) && within(s.Hubs, 0, 1) && within(s.Devices, 0, 1),
			"slowdown %d needs at_s and for_s within the load, a speed from 0.01 to 1, and shares of hubs and devices from 0 to 1", i)
		p.need(i == 0 || s.At >= w.Slowdowns[i-1].At+w.Slowdowns[i-1].For, "slowdown %d begins before the last has ended", i)
	}
	return errors.Join(p...)
}

func (p *problems) group(g Group) {
	where := fmt.Sprintf("group %q", g.Name)
	p.need(within(g.Circles, 0, maxCircles), "%s: circles must be from 0 to %d", where, maxCircles)
	p.draw(where+": files", g.Files, 0, maxCount)
	p.draw(where+": file_bytes", g.FileBytes, minBytes, maxBytes)
	p.draw(where+": edit_bytes", g.EditBytes, minBytes, maxBytes)
	p.draw(where+": burst", g.Burst, 1, maxCount)
	p.draw(where+": gap_ms", g.GapMillis, 0, maxSeconds*1000)
	p.need(within(g.Offline, 0, 1) && within(g.Roam, 0, 1), "%s: offline and roam are chances, from 0 to 1", where)
	p.need(g.CircleZipf >= 0 && g.FileZipf >= 0, "%s: a Zipf exponent cannot be negative", where)
	p.need(len(g.Rate) > 0 && g.Rate[0][0] == 0, "%s: rate must start from 0", where)
	busy, total := false, 0.0
	for i, r := range g.Rate {
		p.need(within(r[1], 0, maxCount) && (i == 0 || r[0] >= g.Rate[i-1][0]), "%s: rate needs rising times, and rates from 0 to %d", where, maxCount)
		busy = busy || r[1] > 0
	}
	for _, verb := range slices.Sorted(maps.Keys(g.Mix)) {
		p.need(slices.Contains(verbs, verb) && g.Mix[verb] >= 0, "%s: mix has %q; it takes weights of 0 or more for %v", where, verb, verbs)
		total += g.Mix[verb]
	}
	p.need(total > 0 || !busy, "%s: mix needs an operation with some weight", where)
}

// stepFields gives the fields that each action needs, and those that it may have.
var stepFields = map[Action]struct{ needs, may []string }{
	Files:     {[]string{"op", "count", "for_s"}, []string{"span", "bytes"}},
	Join:      {[]string{"by"}, []string{"presence"}},
	Leave:     {},
	Evict:     {needs: []string{"by"}},
	Rejoin:    {needs: []string{"by"}},
	Offline:   {may: []string{"for_s"}},
	Partition: {may: []string{"for_s"}},
	Pause:     {may: []string{"for_s"}},
	Kill:      {[]string{"disk"}, []string{"for_s"}},
}

func (p *problems) scene(s Scene, duration Seconds) {
	p.need(s.Pick == "busiest" || s.Pick == "random", `scene %q: pick is "busiest" or "random"`, s.Name)
	p.need(within(s.Start[0], 0, s.Start[1]), "scene %q: start_s needs 0 <= low <= high", s.Name)
	joined := map[string]bool{}
	var last, partitionEnd Seconds
	for i, step := range s.Steps {
		where := fmt.Sprintf("scene %q, step %d", s.Name, i)
		p.need(step.At >= last && s.Start[1]+step.At <= duration, "%s: steps go in time order, within duration_s", where)
		last = step.At
		p.fields(where, step)
		p.devices(where, step, joined)
		if step.Do == Partition {
			p.need(step.At >= partitionEnd, "%s: a circle has one partition at a time", where)
			partitionEnd = maxSeconds
			if step.For != nil {
				partitionEnd = step.At + *step.For
			}
		}
	}
}

func (p *problems) fields(where string, s SceneStep) {
	rule, known := stepFields[s.Do]
	p.need(known, "%s: %q is not something that a step can do", where, s.Do)
	has := map[string]bool{
		"by": s.By != "", "for_s": s.For != nil, "disk": s.Disk != "", "op": s.Op != "",
		"count": s.Count != nil, "span": s.Span != nil, "bytes": s.Bytes != nil, "presence": s.Presence != "",
	}
	for _, name := range slices.Sorted(maps.Keys(has)) {
		needed := slices.Contains(rule.needs, name)
		p.need(has[name] || !needed, "%s: %s needs %q", where, s.Do, name)
		p.need(!has[name] || needed || slices.Contains(rule.may, name), "%s: %s takes no %q", where, s.Do, name)
	}
	p.need(s.For == nil || within(*s.For, 0, maxSeconds), "%s: for_s must be from 0 to %.0f", where, maxSeconds)
	p.need(slices.Contains([]Disk{"", Kept, Old, Empty}, s.Disk), "%s: disk is %q, %q or %q", where, Kept, Old, Empty)
	p.need(s.Op == "" || s.Op != Conflict && slices.Contains(verbs, s.Op), "%s: op cannot be %q", where, s.Op)
	p.need(s.Count == nil || within(*s.Count, 0, maxCount), "%s: count must be from 0 to %d", where, maxCount)
	p.need(s.Span == nil || *s.Span > 0, "%s: span must be 1 or more", where)
	if s.Bytes != nil {
		p.draw(where+": bytes", s.Bytes, minBytes, maxBytes)
	}
}

func (p *problems) devices(where string, s SceneStep, joined map[string]bool) {
	exists := func(name string) bool {
		newcomer, _, ok := parseName(name)
		return ok && (!newcomer || joined[name])
	}
	p.need(s.By == "" || exists(s.By) || s.By == adminName && s.Do == Evict, "%s: by names %q, which is no device at that time", where, s.By)
	p.need(len(s.On) > 0, "%s: on names no device", where)
	for _, name := range s.On {
		newcomer, _, _ := parseName(name)
		if s.Do == Join {
			p.need(newcomer && !joined[name], "%s: only a newcomer (n0, n1, ...) joins, and only once", where)
			joined[name] = true
		}
		p.need(exists(name), "%s: on names %q, which is no device at that time", where, name)
		p.need(s.Do != Rejoin || name != s.By, "%s: a device cannot admit itself", where)
		p.need(s.Disk != Old || !newcomer, "%s: only a founder has an old disk", where)
	}
}

// parseName reads a device's name in a scene, such as d0 or n1.
func parseName(name string) (newcomer bool, number int, ok bool) {
	if name == "" || name[0] != 'd' && name[0] != 'n' {
		return false, 0, false
	}
	number, err := strconv.Atoi(name[1:])
	return name[0] == 'n', number, err == nil && within(number, 0, MaxDevices/2-1) && name[1:] == strconv.Itoa(number)
}
