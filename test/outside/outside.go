// Package outside drives the shipped lockbox program as its users do, through
// the command line, the API socket and the mount, while machines are killed,
// paused, cut off, rolled back, emptied, evicted and joined. It only records;
// package judge decides. It needs what proctest.NewIsolated needs.
package outside

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"lockbox/test/proctest"
	"lockbox/test/trace"
)

// Options describe a run. The seed fixes the choice of faults, but not how real
// processes interleave.
type Options struct {
	Binary string
	Seed   uint64
	Hubs   int
	// Events names each round's main event. See Events.
	Events []string
	// Step is the mean time between faults. A round has eight steps.
	Step time.Duration
	// Mount has clients use the mount too, which needs root.
	Mount bool
	// Loss is the share of packets that each device loses on the way in.
	Loss float64
	// Rough gives each device a link whose delay, loss and MTU keep changing. It needs root.
	Rough bool
	// Disks gives each device and hub a disk of its own, which needs root. Most kills are
	// then power cuts, and one of the lesser faults is a full disk.
	Disks bool
	// Bucket has the hubs keep their depots in a SeaweedFS that fails. It needs root, and weed on PATH.
	Bucket bool
	// Clocks sets each machine's clock wrong. Binary must come from BuildSkewed.
	Clocks bool
	// Locks makes locking a device one of the lesser faults.
	Locks bool
	// Liar is a program that lies about its copies, which the liar's events need.
	Liar string
	// From is an earlier release, which devices, hubs and the admin run until the event "upgrade".
	From string
	// Mixed is a release with no standbys, which every other device runs until a rescue's round.
	Mixed string
	// Logs is a directory for the daemons' logs, or empty.
	Logs string
}

// A run is steered by one goroutine, which owns all that no mutex guards.
type run struct {
	Options
	ctx     context.Context
	t       proctest.T
	world   *proctest.World
	org     *proctest.Org
	rng     *rand.Rand
	began   time.Time
	round   int
	program string   // that a new device runs
	phrases []string // the owner's, oldest first
	members []*machine
	removed []*machine
	liar    *machine // the latest
	raid    *raid    // in its round
	seizure *seizure // while the hub policy holds
	hubs    []*machine
	bucket  *bucket // nil without Options.Bucket
	all     []*machine
	outages []*outage
	load    *load
	wall    []path   // blocked for the whole round
	wraps   [][]byte // wraps from the last audit

	admin     sync.Mutex // the admin's home takes one command at a time
	adminAway bool       // it runs no command, so its ledger refills no hub
	// vouchedFor is how many disks the hubs had lost when it last vouched for them.
	vouchedFor int

	inShifts    atomic.Bool
	idle        atomic.Bool // no client starts anything
	squeeze     *squeeze    // in a round with a tight quota
	authorsLost uint64      // at the end of such rounds

	marks atomic.Int64 // counts the changes to unread files

	mu    sync.Mutex
	trace trace.Trace
	pool  []trace.Item // synced or deposited files that no client is changing
	paths []trace.Item // every path that was ever written, with its first content
}

// Run plays one run and returns its record. If ctx ends, it gives up at the next step.
func Run(ctx context.Context, o Options) *trace.Trace {
	r := &run{Options: o, ctx: ctx, rng: rand.New(rand.NewPCG(o.Seed, 0)), began: time.Now(), program: cmp.Or(o.From, o.Binary)}
	r.trace = trace.Trace{Version: trace.Version, Seed: o.Seed, Upgraded: o.From != "", Depots: o.Hubs > 0}
	if err := proctest.Do(r.play); err != nil {
		r.trace.Stuck, _, _ = strings.Cut(err.Error(), " logged:\n")
	} else if !slices.ContainsFunc(r.trace.Changes, func(c trace.Change) bool { return c.Outcome == trace.Synced || c.DepositedAt != 0 }) {
		r.trace.Stuck = "nothing was synced or deposited"
	}
	return &r.trace
}

func (r *run) play(t proctest.T) {
	r.t, r.world = t, proctest.NewIsolated(t)
	defer r.finish() // A cleanup would run after the machines' networks had gone.
	r.found()
	r.audit()
	for _, name := range r.Events {
		r.round++
		r.playRound(name)
	}
}

func (r *run) found() {
	flags := []string{"init", "--name", "d0"}
	if r.Hubs > 0 {
		r.world.Binary = r.program
		r.org = r.world.Org(r.Hubs)
		for _, n := range r.org.Hubs {
			r.hubs = append(r.hubs, &machine{Node: n, hub: true, running: true})
			r.trace.Hubs = append(r.trace.Hubs, n.Name)
		}
		if r.Disks || r.Bucket || r.Clocks {
			r.equipHubs()
		}
		if r.Mixed != "" {
			r.org.WithoutStandbys()
		}
		r.org.Admin.Run("admin", "enrol", user, "--out", r.world.Path("enrolment"))
		flags = append(flags, "--enrol", r.world.Path("enrolment"))
	}
	first := r.newMachine()
	var founded struct{ Device, Phrase string }
	first.JSON(&founded, flags...)
	first.id = founded.Device
	r.setClock(first)
	r.usePhrase(founded.Phrase)
	r.noteMembership(trace.Membership{Span: r.since(0), Kind: trace.Join, By: first.Name}, first)
	r.members = append(r.members, first)
	r.start(first)
	for range 2 + r.rng.IntN(2) {
		r.join(r.newMachine(), first)
	}
	first.Run("mkdir", "--wait", "saved", ownDir, sharedDir)
	c := r.newClient(first, 0)
	for i := range sharedFiles {
		c.put("api", trace.Item{}, sharedPath(i), []byte(c.token()+"\n"), "")
	}
	c.put("api", trace.Item{}, draft, []byte(c.token()+"\n"), "")
	c.put("api", trace.Item{}, keepsake, c.content(c.token(), 100<<10), "")
	if r.Mount {
		c.createBlindFiles()
	}
	if r.ruled() {
		c.put("api", trace.Item{}, ignoreFile, []byte(ignoredPrefix+"*\n"), "")
	}
}

// finish leaves nothing running or mounted, however the run ended.
func (r *run) finish() {
	for _, m := range append(r.all, r.hubs...) {
		m.Unfreeze()
		if r.t.Failed() {
			m.abortMount()
		}
	}
	r.stopLoad()
	if r.t.Failed() && r.Logs != "" && r.ctx.Err() == nil {
		time.Sleep(longerThanPassing) // The clues then tell a lasting fault from a passing one.
	}
	for _, m := range append(r.all, r.hubs...) {
		if r.Logs != "" {
			r.keepClues(m)
		}
		if log := m.Log(); strings.Contains(log, "panic") { // A server that recovers from one goes on running.
			said := trace.Call{Span: r.since(0), Node: m.Name, Detail: fmt.Sprintf("%.1000s", log[strings.Index(log, "panic"):])}
			r.trace.Crashes = append(r.trace.Crashes, said)
		}
		m.unmount()
	}
}

// keepClues saves a machine's log and, if the run is stuck, what it shows. They
// only help to diagnose, so errors are ignored.
func (r *run) keepClues(m *machine) {
	name := filepath.Join(r.Logs, m.Name)
	_ = os.WriteFile(name+".log", []byte(m.Log()), 0o600)
	if r.t.Failed() && !m.hub && m.running {
		_ = os.WriteFile(name+".status", m.command(nil, "status", "--json").body, 0o600)
		_ = os.WriteFile(name+".ls", m.command(nil, "ls", "-R", "--json").body, 0o600)
		_ = os.WriteFile(name+".verify", m.command(nil, "verify", "--json").body, 0o600)
		for _, gone := range r.removed {
			_ = os.WriteFile(name+".left-by-"+gone.Name, m.command(nil, "recover", gone.id, "--dry-run", "--json").body, 0o600)
		}
	}
}

func (r *run) now() time.Duration { return time.Since(r.began) }

func (r *run) since(start time.Duration) trace.Span {
	return trace.Span{Round: r.round, Start: start, End: r.now()}
}

func (r *run) check(err error) {
	if err != nil {
		r.t.Fatalf("%v", err)
	}
}

// note appends to one of the run's lists that clients share.
func note[T any](r *run, list *[]T, value T) {
	r.mu.Lock()
	defer r.mu.Unlock()
	*list = append(*list, value)
}

func (r *run) noteMembership(m trace.Membership, subject *machine) {
	m.Node, m.Device = subject.Name, subject.id
	note(r, &r.trace.Memberships, m)
}

// sight records a status. A key counts as evicted there if a command has evicted
// it, and a member's status leaves it out.
func (r *run) sight(m *machine, span trace.Span, status trace.Status) trace.Sighting {
	s := trace.Sighting{
		Span: span, Node: m.Name, Log: status.Epoch + " " + status.RecipientDigest, Until: span.End,
		Members: map[string]string{}, Evicted: map[string]string{},
	}
	for _, id := range status.Members {
		s.Members[id] = "" // until its join is on record
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, c := range r.trace.Memberships {
		if slices.Contains(status.Members, c.Device) {
			s.Members[c.Device] = c.Node
		} else if c.Kind == trace.Evict && c.Start < span.Start && status.State == "member" {
			s.Evicted[c.Device] = c.Node
		}
	}
	r.trace.Sightings = append(r.trace.Sightings, s)
	return s
}

func pick[T any](rng *rand.Rand, from []T) T { return from[rng.IntN(len(from))] }

// some returns n of the elements, in random order.
func some[T any](rng *rand.Rand, from []T, n int) []T {
	from = slices.Clone(from)
	rng.Shuffle(len(from), func(i, j int) { from[i], from[j] = from[j], from[i] })
	return from[:n]
}
