package plan

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"time"
)

// Admin stands for the organisation's admin where a device's slot is expected.
// Hubs are on the admin's side of every partition.
const Admin = -1

const adminName = "admin"

// Plan is an expanded workload. It is never changed, so it is safe to share.
type Plan struct {
	*Workload
	Circles []*Circle
	// World is nil unless the workload has days.
	World *World
}

// Circle is one user's devices and what happens to them. A device is known by
// its slot: the founders come first, then the newcomers.
type Circle struct {
	Index    int
	Founders int
	Devices  int
	Files    int // at the start
	Scene    *Scene
	Steps    []Step  // in time order
	Faults   []Fault // in time order
	// End is when the load and every fault end.
	End time.Duration

	world   *World  // or nil
	link    Link    // if there is no world
	diaries []diary // by slot, if there is a world
	group   *Group
	share   float64 // of the group's rate
	start   time.Duration
	seed    [32]byte
}

// Step is a change of membership.
type Step struct {
	At     time.Duration
	Do     Action
	On, By int
	// Thief is set if the device that signs the step is a thief's.
	Thief bool
}

// Fault is an Offline, Partition, Pause or Kill of one device.
type Fault struct {
	Do       Action
	On       int
	From, To time.Duration
	Disk     Disk
}

// New expands a valid workload, apart from its file operations: see Circle.Ops.
func New(w *Workload) *Plan {
	p := &Plan{Workload: w}
	if w.HasDays() {
		p.World = newWorld(w)
	}
	for i := range w.Groups {
		g := &w.Groups[i]
		shares := zipf{s: g.CircleZipf}
		for rank, scene := range w.cast(g) {
			c := &Circle{
				Index: len(p.Circles), Scene: scene, End: w.Duration.Time(), group: g, world: p.World, link: w.Link,
				share: shares.weight(rank+1) / shares.total(g.Circles),
				seed:  derive(w.Seed, g.Name, rank+1),
			}
			c.expand(stream(c.seed, "cast"))
			p.Circles = append(p.Circles, c)
		}
	}
	return p
}

// cast returns the scene, if any, that each circle of a group plays.
func (w *Workload) cast(g *Group) []*Scene {
	scenes := make([]*Scene, g.Circles)
	free := make([]int, g.Circles)
	for i := range free {
		free[i] = i
	}
	r := stream(w.Seed, g.Name, "scenes")
	for i := range w.Scenes {
		s := &w.Scenes[i]
		if s.Group != g.Name {
			continue
		}
		if s.Pick == "random" {
			r.Shuffle(len(free), func(a, b int) { free[a], free[b] = free[b], free[a] })
		} else {
			slices.Sort(free)
		}
		for _, rank := range free[:s.Circles] {
			scenes[rank] = s
		}
		free = free[s.Circles:]
	}
	return scenes
}

func (c *Circle) expand(r *rand.Rand) {
	var kit []*Presence
	if c.world == nil {
		c.Founders = c.group.Devices.pick(r)
	} else {
		kit, c.Founders = c.drawKit(r)
	}
	c.Files = c.group.Files.pick(r)
	named, newcomers := map[string]bool{}, 0
	var steps []SceneStep
	if c.Scene != nil {
		steps = c.Scene.Steps
		low, high := c.Scene.Start[0], c.Scene.Start[1]
		c.start = (low + Seconds(r.Float64())*(high-low)).Time()
	}
	for _, s := range steps {
		for _, name := range append([]string{s.By}, s.On...) {
			named[name] = true
			if newcomer, n, ok := parseName(name); ok && newcomer {
				newcomers = max(newcomers, n+1)
			} else if ok {
				c.Founders = max(c.Founders, n+1)
			}
		}
	}
	c.Devices = c.Founders + newcomers
	if c.world != nil {
		c.diaries = slices.Repeat([]diary{{home: Place{c.world.workload.region(c.group.Region), new(Network), Cone}}}, c.Devices)
	}
	for slot := range c.Founders {
		if r.Float64() < c.group.Offline && !named[c.Name(slot)] {
			c.Faults = append(c.Faults, Fault{Do: Offline, On: slot, To: c.End})
		}
	}
	for _, s := range steps {
		for _, name := range s.On {
			c.add(s, c.Slot(name))
		}
	}
	if c.world != nil {
		c.live(kit, steps, named)
	}
}

func (c *Circle) add(s SceneStep, slot int) {
	at := c.start + s.At.Time()
	switch s.Do {
	case Files:
	case Offline, Partition, Pause, Kill:
		to := c.End
		if s.For != nil {
			to = min(to, at+max(s.For.Time(), 1)) // even an instant restart breaks a reach
		}
		c.Faults = append(c.Faults, Fault{Do: s.Do, On: slot, From: at, To: to, Disk: s.Disk})
	case Join, Rejoin, Evict, Leave:
		by := slot
		if s.Do != Leave {
			by = c.Slot(s.By)
		}
		c.Steps = append(c.Steps, Step{At: at, Do: s.Do, On: slot, By: by, Thief: by != Admin && c.Role(by, at) == Thief})
		if side, cut := c.Fault(Partition, by, at); cut && s.Do == Join {
			c.Faults = append(c.Faults, Fault{Do: Partition, On: slot, From: at, To: side.To})
		}
	}
}

// User is the name of the circle's owner.
func (c *Circle) User() string { return "user" + strconv.Itoa(c.Index) }

// Name is the name of the device in a slot.
func (c *Circle) Name(slot int) string {
	switch {
	case slot == Admin:
		return adminName
	case slot < c.Founders:
		return "d" + strconv.Itoa(slot)
	}
	return "n" + strconv.Itoa(slot-c.Founders)
}

// Slot is the inverse of Name. Anything but a device's name gives Admin.
func (c *Circle) Slot(name string) int {
	switch newcomer, n, ok := parseName(name); {
	case !ok:
		return Admin
	case newcomer:
		return c.Founders + n
	default:
		return n
	}
}

// Path is a circle's k-th path.
func Path(k int) string { return fmt.Sprintf("%d/f%d", k%16, k) }

// frozenFor is how long a hub that is frozen stays so.
const frozenFor = 40 * time.Second

// HubFaults returns the kills of one hub among so many, in time order. For the
// first hub a pause at the time freeze follows them, unless that is 0.
func (p *Plan) HubFaults(hub, hubs int, freeze time.Duration) []Fault {
	faults := p.hubKills(hub, hubs)
	if hub == 0 && freeze > 0 {
		faults = append(faults, Fault{Do: Pause, On: hub, From: freeze, To: min(freeze+frozenFor, p.Duration.Time())})
	}
	return faults
}

func (w *Workload) hubKills(hub, hubs int) []Fault {
	var faults []Fault
	for _, o := range w.Outages {
		first, count := 0, hubs
		if o.Region != "" {
			first, count = w.hubsOf(o.Region)
		}
		if Among(hub-first, o.Share, count) {
			faults = append(faults, Fault{Do: Kill, On: hub, From: o.At.Time(), To: min(o.At+o.For, w.Duration).Time(), Disk: o.Disk})
		}
	}
	return merged(faults)
}

// hubsOf returns the hubs of a region. They are numbered through the regions in order.
func (w *Workload) hubsOf(region string) (first, count int) {
	i := w.region(region)
	for _, r := range w.Regions[:i] {
		first += r.Hubs
	}
	return first, w.Regions[i].Hubs
}
