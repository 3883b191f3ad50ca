// Package plan turns a workload file into what each device does and suffers,
// and when. A plan depends on the file alone, and each circle has its own
// random stream, so any machine can expand just the circles that it needs.
package plan

import (
	"math"
	"time"
)

// Workload is a workload file. A field is required unless it is omitempty.
// One that is tagged with a format is in no other.
type Workload struct {
	Format   int      `json:"format"`
	Name     string   `json:"name"`
	About    string   `json:"about"`
	Seed     int64    `json:"seed"`
	Hardware Hardware `json:"hardware"`
	Link     Link     `json:"link" format:"1"`
	Duration Seconds  `json:"duration_s"`
	Settle   Seconds  `json:"settle_s"`
	Groups   []Group  `json:"groups"`
	Scenes   []Scene  `json:"scenes"`
	Outages  []Outage `json:"outages"`

	Slowdowns []Slowdown `json:"slowdowns,omitempty"`

	Day         Seconds    `json:"day_s" format:"2"`
	Regions     []Region   `json:"regions" format:"2"`
	AdminRegion string     `json:"admin_region" format:"2"`
	Networks    []Network  `json:"networks" format:"2"`
	Presence    []Presence `json:"presence" format:"2"`
	Cuts        []Cut      `json:"cuts" format:"2"`
}

// HasDays reports whether the workload has days, regions and devices that sleep.
func (w *Workload) HasDays() bool { return w.Format >= 2 }

// Seconds is a time or a span as a workload writes it.
type Seconds float64

// Time converts s.
func (s Seconds) Time() time.Duration { return time.Duration(math.Round(float64(s) * 1e9)) }

// Hardware tells a reader what the workload needs. The lab ignores it.
type Hardware struct {
	Machines int     `json:"machines"`
	Cores    int     `json:"cores"`
	DiskGB   float64 `json:"disk_gb"`
}

// Link describes the way from one party to another. Zero means no delay, or no cap.
type Link struct {
	RTTMillis float64 `json:"rtt_ms"`
	Mbit      float64 `json:"mbit_s"`
	// Loss is the share of packets lost each way.
	Loss float64 `json:"loss,omitempty"`
	// JitterMillis is the most that is added to a round trip at random. Packets stay in order.
	JitterMillis float64 `json:"jitter_ms,omitempty"`
}

// RTT is the round trip of the link.
func (l Link) RTT() time.Duration { return Seconds(l.RTTMillis / 1000).Time() }

// Jitter is the most that is added to a round trip.
func (l Link) Jitter() time.Duration { return Seconds(l.JitterMillis / 1000).Time() }

// Transfer is how long n bytes occupy a device's link.
func (l Link) Transfer(n int) time.Duration {
	if l.Mbit == 0 {
		return 0
	}
	return time.Duration(float64(n) * 8000 / l.Mbit)
}

// Group is a set of like circles and their everyday load.
type Group struct {
	Name       string           `json:"name"`
	Circles    int              `json:"circles"`
	Devices    Draw             `json:"devices" format:"1"`
	Files      Draw             `json:"files"`
	FileBytes  Draw             `json:"file_bytes"`
	EditBytes  Draw             `json:"edit_bytes"`
	Offline    float64          `json:"offline" format:"1"`
	Rate       [][2]float64     `json:"rate"`
	CircleZipf float64          `json:"circle_zipf"`
	FileZipf   float64          `json:"file_zipf"`
	Burst      Draw             `json:"burst"`
	GapMillis  Draw             `json:"gap_ms"`
	Roam       float64          `json:"roam" format:"1"`
	Mix        map[Verb]float64 `json:"mix"`

	Region         string `json:"region" format:"2"`
	Kit            []Kit  `json:"kit" format:"2"`
	LastSaveMillis Draw   `json:"last_save_ms" format:"2"`
	SitDownReads   int    `json:"sit_down_reads" format:"2"`
}

// Scene is a script that some circles of a group play on top of their load.
type Scene struct {
	Name    string      `json:"name"`
	Group   string      `json:"group"`
	Circles int         `json:"circles"`
	Pick    string      `json:"pick"`
	Start   [2]Seconds  `json:"start_s"`
	Steps   []SceneStep `json:"steps"`
}

// SceneStep is one line of a scene. Which of the optional fields it needs
// depends on Do.
type SceneStep struct {
	At    Seconds  `json:"at_s"`
	Do    Action   `json:"do"`
	On    []string `json:"on"`
	By    string   `json:"by,omitempty"`
	For   *Seconds `json:"for_s,omitempty"`
	Disk  Disk     `json:"disk,omitempty"`
	Op    Verb     `json:"op,omitempty"`
	Count *int     `json:"count,omitempty"`
	Span  *int     `json:"span,omitempty"`
	Bytes Draw     `json:"bytes,omitempty"`

	Presence string `json:"presence,omitempty" format:"2"`
}

// Outage kills the first Share of the hubs for a time.
type Outage struct {
	At    Seconds `json:"at_s"`
	For   Seconds `json:"for_s"`
	Share float64 `json:"share"`
	Disk  Disk    `json:"disk"`
	// Region, if set, has the only hubs that count.
	Region string `json:"region,omitempty" format:"2"`
}

// Slowdown lets some processes run for only a share of the time, as a host does that has too many guests.
type Slowdown struct {
	At    Seconds `json:"at_s"`
	For   Seconds `json:"for_s"`
	Speed float64 `json:"speed"`
	// Hubs is the share of the hubs that it takes, from the first. Devices is that of each machine's processes with devices.
	Hubs    float64 `json:"hubs"`
	Devices float64 `json:"devices"`
}

// Among reports whether a place is in the first share of so many.
// The allowance keeps a product such as 0.1 × 30 from rounding up to 4.
func Among(place int, share float64, count int) bool {
	return place >= 0 && float64(place) < math.Ceil(share*float64(count)-1e-9)
}

// Region is a part of the world, with its hubs and its local time.
type Region struct {
	Name      string  `json:"name"`
	Hubs      int     `json:"hubs"`
	DayOffset Seconds `json:"day_offset_s"`
	// RTTMillis has the round trip to this region and to each later one.
	RTTMillis map[string]float64 `json:"rtt_ms"`
}

// Network is a kind of connection that a device can be on.
type Network struct {
	Name         string          `json:"name"`
	RTTMillis    float64         `json:"rtt_ms"`
	UpMbit       float64         `json:"up_mbit_s"`
	DownMbit     float64         `json:"down_mbit_s"`
	Loss         float64         `json:"loss"`
	JitterMillis float64         `json:"jitter_ms"`
	NAT          map[NAT]float64 `json:"nat"`
}

// NAT is what stands between a network and the rest.
type NAT string

// The kinds of NAT.
const (
	Cone      NAT = "cone"
	Symmetric NAT = "symmetric"
	TCPOnly   NAT = "tcp_only"
)

var nats = []NAT{Cone, Symmetric, TCPOnly}

// Presence says when a kind of device is awake.
type Presence struct {
	Name string `json:"name"`
	// Away is the chance of sleeping through the whole load.
	Away    float64 `json:"away"`
	Warning Seconds `json:"warning_s"`
	Spans   []Span  `json:"spans"`
}

// Span is a part of each day, in its circle's local time, in which a device may be awake.
type Span struct {
	From    [2]Seconds `json:"from_s"`
	To      [2]Seconds `json:"to_s"`
	Chance  float64    `json:"chance"`
	Network string     `json:"network"`
	Use     bool       `json:"use"`
	Region  string     `json:"region,omitempty"`
}

// noNetwork is the network of a span in which a device is awake but offline.
const noNetwork = "none"

// Kit is a device that a circle may have.
type Kit struct {
	Presence string  `json:"presence"`
	Chance   float64 `json:"chance"`
}

// Cut is a time in which nothing crosses a region's border.
type Cut struct {
	At     Seconds `json:"at_s"`
	For    Seconds `json:"for_s"`
	Region string  `json:"region"`
}

// Action is what a step does.
type Action string

// The actions.
const (
	Files     Action = "files"
	Join      Action = "join"
	Leave     Action = "leave"
	Evict     Action = "evict"
	Rejoin    Action = "rejoin"
	Offline   Action = "offline"
	Partition Action = "partition"
	Pause     Action = "pause"
	Kill      Action = "kill"
	// SiteCut is in no workload. It is a partition made from outside the run.
	SiteCut Action = "site cut"
)

// Disk is what a killed party finds when it starts again.
type Disk string

// The disks.
const (
	Kept  Disk = "kept"
	Old   Disk = "old"
	Empty Disk = "empty"
)

// Verb is a kind of file operation.
type Verb string

// The verbs. A plan holds no Conflict: it becomes two overwrites.
const (
	Create    Verb = "create"
	Overwrite Verb = "overwrite"
	Append    Verb = "append"
	Patch     Verb = "patch"
	Rename    Verb = "rename"
	Delete    Verb = "delete"
	Read      Verb = "read"
	Conflict  Verb = "conflict"
)

var verbs = []Verb{Create, Overwrite, Append, Patch, Rename, Delete, Read, Conflict}

// ScaleRate multiplies every group's rate of operations.
func (w *Workload) ScaleRate(factor float64) {
	for _, g := range w.Groups {
		for i := range g.Rate {
			g.Rate[i][1] *= factor
		}
	}
}

// ScaleFleet multiplies the circles of every group and scene, rounding up, and
// the rates with them. Each circle stays about as busy as it was.
func (w *Workload) ScaleFleet(factor float64) {
	scale := func(circles int) int { return int(math.Ceil(float64(circles) * factor)) }
	for i := range w.Groups {
		w.Groups[i].Circles = scale(w.Groups[i].Circles)
	}
	for i := range w.Scenes {
		w.Scenes[i].Circles = scale(w.Scenes[i].Circles)
	}
	w.ScaleRate(factor)
}
