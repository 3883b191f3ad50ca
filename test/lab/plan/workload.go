// Package plan turns a workload file into what each device does and suffers,
// and when. A plan depends on the file alone, and each circle has its own
// random stream, so any machine can expand just the circles that it needs.
package plan

import (
	"encoding/json"
	"fmt"
	"math"
	"reflect"
	"slices"
	"strings"
	"time"
)

// Format is the version of the workload format that this package reads.
const Format = 1

// Workload is a workload file. A field is required unless it is omitempty.
type Workload struct {
	Format   int      `json:"format"`
	Name     string   `json:"name"`
	About    string   `json:"about"`
	Seed     int64    `json:"seed"`
	Hardware Hardware `json:"hardware"`
	Link     Link     `json:"link"`
	Duration Seconds  `json:"duration_s"`
	Settle   Seconds  `json:"settle_s"`
	Groups   []Group  `json:"groups"`
	Scenes   []Scene  `json:"scenes"`
	Outages  []Outage `json:"outages"`
}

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

// Link describes the network. Zero means no delay, or no cap.
type Link struct {
	RTTMillis float64 `json:"rtt_ms"`
	Mbit      float64 `json:"mbit_s"`
	// Loss is the share of packets lost each way.
	Loss float64 `json:"loss,omitempty"`
	// JitterMillis is the most that is added to a round trip at random. Packets stay in order.
	JitterMillis float64 `json:"jitter_ms,omitempty"`
}

// RTT is the round trip between any two parties.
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
	Devices    Draw             `json:"devices"`
	Files      Draw             `json:"files"`
	FileBytes  Draw             `json:"file_bytes"`
	EditBytes  Draw             `json:"edit_bytes"`
	Offline    float64          `json:"offline"`
	Rate       [][2]float64     `json:"rate"`
	CircleZipf float64          `json:"circle_zipf"`
	FileZipf   float64          `json:"file_zipf"`
	Burst      Draw             `json:"burst"`
	GapMillis  Draw             `json:"gap_ms"`
	Roam       float64          `json:"roam"`
	Mix        map[Verb]float64 `json:"mix"`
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
}

// Outage kills the first Share of the hubs for a time.
type Outage struct {
	At    Seconds `json:"at_s"`
	For   Seconds `json:"for_s"`
	Share float64 `json:"share"`
	Disk  Disk    `json:"disk"`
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

// Parse reads and checks a workload file.
func Parse(data []byte) (*Workload, error) {
	var tree map[string]any
	if err := json.Unmarshal(data, &tree); err != nil {
		return nil, fmt.Errorf("a workload is one JSON object: %w", err)
	}
	if tree["format"] != float64(Format) {
		return nil, fmt.Errorf("the workload has format %v, and this program reads format %d", tree["format"], Format)
	}
	w := new(Workload)
	if err := json.Unmarshal(data, w); err != nil {
		return nil, err
	}
	if err := checkShape("workload", tree, reflect.TypeFor[Workload]()); err != nil {
		return nil, err
	}
	return w, w.Validate()
}

// checkShape finds what encoding/json lets pass: fields that are unknown,
// missing or null, and rows of the wrong length. The value has already been
// decoded into t, so their kinds agree.
func checkShape(where string, value any, t reflect.Type) error {
	switch value := value.(type) {
	case nil:
		return fmt.Errorf("%s is null", where)
	case []any:
		if t.Kind() == reflect.Array && len(value) != t.Len() {
			return fmt.Errorf("%s needs %d numbers", where, t.Len())
		}
		for i, item := range value {
			if err := checkShape(fmt.Sprintf("%s[%d]", where, i), item, t.Elem()); err != nil {
				return err
			}
		}
	case map[string]any:
		if t.Kind() == reflect.Struct {
			return checkFields(where, value, t)
		}
	}
	return nil
}

func checkFields(where string, object map[string]any, t reflect.Type) error {
	var known []string
	for field := range t.Fields() {
		name, _, optional := strings.Cut(field.Tag.Get("json"), ",")
		known = append(known, name)
		if value, present := object[name]; present {
			if err := checkShape(where+"."+name, value, field.Type); err != nil {
				return err
			}
		} else if !optional {
			return fmt.Errorf("%s lacks the field %q", where, name)
		}
	}
	for name := range object {
		if !slices.Contains(known, name) {
			return fmt.Errorf("%s has the unknown field %q", where, name)
		}
	}
	return nil
}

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
