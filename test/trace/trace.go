// Package trace is the record of what happened to one circle: what clients sent,
// what came back, and which faults were made. The lab and the outside check both
// make one, and package judge reads it. It holds no verdicts, and no word of the
// product's on what a change replaced.
//
// Round 0 is the setup. Each later round has load and faults, then heals, and
// ends with an audit of every member. A run fills in the lists that it has the
// means for: one that cannot ask an admin has no Rosters.
//
//	calls.go    what clients did
//	circle.go   membership, and what devices said and showed of it
//	depot.go    what depots kept and gave, and what was recovered from them
//	faults.go   what was done to devices, hubs and the network
//	scenes.go   thefts, and what was done about them
package trace

import "time"

// A Trace is the record of one circle. A node is a machine, whatever keys it has.
type Trace struct {
	Version int
	Seed    uint64
	Hubs    []string
	// Depots says that the hubs have them, and Sites where each hub is, if they are in several places.
	Depots bool              `json:",omitempty"`
	Sites  map[string]string `json:",omitempty"`
	// Upgraded says that the run began on an earlier release.
	Upgraded bool `json:",omitempty"`
	// Mbit is each device's bandwidth, or 0 for no limit.
	Mbit float64 `json:",omitempty"`
	// Skew is how far two nodes' clocks may differ. It is zero on one machine.
	Skew time.Duration `json:",omitempty"`

	Changes []Change
	Reads   []Read
	// Ignored are saves under names that the ignore rules match. Each name is written once.
	Ignored []Change `json:",omitempty"`
	// Marks are edits by clients that had not read the file. Each adds its New.Sum to the
	// bytes, and nothing removes one. Namings are such clients' renames, and with no Old
	// their links. Each gives a name that is new.
	Marks, Namings []Change `json:",omitempty"`
	// Purges are the times when a device was told to forget the history of such a file.
	Purges []Change `json:",omitempty"`
	// Secrets are saves of ignored files whose rules then change. Each file has one writer, and
	// New.Path is its name, which is in no other, since its directory moves.
	Secrets []Change `json:",omitempty"`
	// Arrivals are changes turning up on other nodes, whether or not a client asked.
	Arrivals []Arrival
	// Admissions are nodes taking the headers of others' changes. A change has all of them, or none.
	Admissions []Arrival `json:",omitempty"`
	// Unrecorded are paths that a destroyed machine may have changed unheard, or whose
	// changes are on one of the other lists.
	Unrecorded []string

	Memberships []Membership
	Sightings   []Sighting
	Wraps       []Wrap
	Claims      []Claim
	Rosters     []Roster
	Progress    []Progress
	Loot        []Loot
	Audits      []Audit
	// Syncs are the audits' runs of `sync --wait all`.
	Syncs []Call `json:",omitempty"`

	Slips       []Slip       `json:",omitempty"`
	Handouts    []Handout    `json:",omitempty"`
	Collections []Collection `json:",omitempty"`
	Recoveries  []Recovery   `json:",omitempty"`
	// Tight are the rounds in which the quota was too small for the load.
	Tight     []int      `json:",omitempty"`
	Crossings []Crossing `json:",omitempty"`
	Fits      []Fit      `json:",omitempty"`
	Rescues   []Rescue   `json:",omitempty"`

	Undos []Undo `json:",omitempty"`
	// Policies are the rounds in which unlocking needed the hubs.
	Policies []int     `json:",omitempty"`
	Seizures []Seizure `json:",omitempty"`
	Unlocks  []Unlock  `json:",omitempty"`

	Links   []Link `json:",omitempty"`
	Walls   []Wall
	Outages []Outage
	Losses  []Loss
	// Salvages are what audits found of the files that had no copy left.
	Salvages []Salvage `json:",omitempty"`
	// Full are the times when disks had no room. Cached are the devices that had a small
	// cache, each for the whole of its round.
	Full, Cached []Shortage `json:",omitempty"`
	// Crashes are nodes stopping when no fault stopped them.
	Crashes []Call
	// Stuck says why the run could not go on, if it could not.
	Stuck string `json:",omitempty"`
}

// Version is that of the format.
const Version = 2

// Admin names the admin's node.
const Admin = "admin"

// Forever is later than any run ends.
const Forever = time.Duration(1 << 62)

// A Span says when something began and ended, by the run's clock.
type Span struct {
	Round      int
	Start, End time.Duration
}

// Overlaps reports whether the span shares an instant with from..to.
func (s Span) Overlaps(from, to time.Duration) bool { return s.Start <= to && s.End >= from }
