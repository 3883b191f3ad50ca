// Package stage is what the processes of a run share: who runs where, what a
// shard tells its processes and hears back, and how they call one another.
package stage

import (
	"log/slog"
	"path/filepath"
	"strconv"
	"time"

	"lockbox/test/lab/faultnet"
	"lockbox/test/lab/plan"
)

// Setting is how a workload is run. All shards have the same one.
type Setting struct {
	Workload *plan.Workload
	// Hosts has the address of each shard's desk.
	Hosts []string
	Hubs  int
	// HubsApart gives the first shards one hub each, and no devices.
	HubsApart bool
	// Freeze is when the first hub is paused, or 0.
	Freeze time.Duration
	// AllAtOnce has the dormant devices return together.
	AllAtOnce bool
	// Tidy has their homes deleted once they have given their final state.
	Tidy bool
	// PerProcess is the most devices that share a process.
	PerProcess int
	// Signals makes kills and pauses real. It needs one device to a process.
	Signals bool
	Mount   bool
	Profile bool
	// From, unless empty, is the directory of an earlier setup, which this one copies.
	From Dir
	// LogLevel is how much of the product's logs goes to standard error.
	LogLevel slog.Level
}

// Order is a line of JSON from a shard to one of its processes. The first has
// a Brief. The process ends when its orders do.
type Order struct {
	Brief *Brief
	// Zero is when the load starts, once that is known.
	Zero time.Time
	// Finish asks for the final state.
	Finish bool
}

// Brief tells a process its part.
type Brief struct {
	Setting
	Seat Seat
	Dir  Dir
	// Addresses has the real address of each process, by shard.
	Addresses [][]string
}

// StatusMark begins a line of a process's output that is a Status. All other
// lines are events for the record.
const StatusMark = '!'

// Status is how far a process has got.
type Status struct {
	// Waiting describes what setup still waits for, or is empty.
	Waiting string
	// Standings are given once the load is over.
	Standings []Standing
	Over      bool
}

// Standing is how one device's end state looks so far.
type Standing struct {
	Circle int
	// Busy says what work or wait the device has outstanding, or is empty.
	Busy string
	// Digest covers a member's log and folder. It is 0 for any other device.
	Digest uint64
	// AsPlanned is false if a member's log has other members than the plan.
	AsPlanned bool
}

// Dir is the directory in which a shard keeps everything.
type Dir string

// Device is the directory for all of one device's files, its home among them.
func (d Dir) Device(circle, slot int) string {
	return filepath.Join(string(d), "devices", strconv.Itoa(circle)+"-"+strconv.Itoa(slot))
}

// Hub is a hub's home.
func (d Dir) Hub(i int) string { return filepath.Join(string(d), "hubs", strconv.Itoa(i)) }

// Admin is the admin's home.
func (d Dir) Admin() string { return filepath.Join(string(d), "admin") }

// Record is the file for a shard's record.
func (d Dir) Record(shard int) string {
	return filepath.Join(string(d), "record-"+strconv.Itoa(shard)+".jsonl")
}

// Network attaches a process to the run's network.
func (b *Brief) Network(p *plan.Plan, layout *Layout, clock *plan.Clock) *faultnet.Switch {
	return &faultnet.Switch{Plan: p, Clock: clock, Locate: func(party faultnet.Party) string {
		if seat, ok := layout.Seat(party); ok {
			return b.Addresses[seat.Shard][seat.Process]
		}
		return ""
	}}
}
