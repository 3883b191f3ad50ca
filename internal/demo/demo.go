// Package demo plays the life of one circle on real processes, and checks each
// thing that it claims.
package demo

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"lockbox/internal/api"
	"lockbox/test/proctest"
)

const (
	folderFiles = 1000
	staleFiles  = 300
)

// Outcome is what a demo that has passed found, and what it left running.
type Outcome struct {
	Checks map[string]bool `json:"checks"`
	Dir    string          `json:"dir,omitempty"`
	PIDs   []int           `json:"pids,omitempty"`
}

type demo struct {
	t       proctest.T
	say     func(format string, args ...any)
	outcome Outcome

	world                           *proctest.World
	org                             *proctest.Org
	desktop, server, laptop, tablet *proctest.Node
}

// Run plays the demo with the given lockbox program, telling the story through
// say. It cleans up unless it passes and keep is set.
func Run(program string, keep bool, say func(format string, args ...any)) (Outcome, error) {
	d := &demo{say: say, outcome: Outcome{Checks: map[string]bool{}}}
	err := proctest.Do(func(t proctest.T) {
		d.t, d.world = t, proctest.New(t)
		d.world.Binary, d.world.Keep = program, keep
		d.step("Start three hubs, and a circle of four devices for Ada", d.setUp)
		d.step(fmt.Sprintf("Save a folder of %d files on the laptop", folderFiles), d.syncFolder)
		d.step("The tablet is switched off. The laptop is lost, and the helpdesk evicts it", d.loseLaptop)
		d.step(fmt.Sprintf("The tablet, which has not heard, saves %d files out of everyone's reach", staleFiles), d.writeStale)
		d.step("The tablet comes back in touch", d.bringBack)
		d.step("Someone switches the lost laptop on", d.findLaptop)
		say("All %d checks passed.", len(d.outcome.Checks))
		if keep {
			d.handOver()
		}
	})
	return d.outcome, err
}

func (d *demo) step(title string, play func()) {
	d.say("%s.", title)
	start := time.Now()
	play()
	d.say("  (%.1f s)\n", time.Since(start).Seconds())
}

func (d *demo) check(name string, holds bool, claim string) {
	if !holds {
		d.t.Fatalf("check %s failed; it should be that %s", name, claim)
	}
	d.outcome.Checks[name] = true
	d.say("  ok  %s", claim)
}

func (d *demo) setUp() {
	d.org = d.world.Org(3)
	devices := d.org.Circle("ada", "desktop", "server", "laptop", "tablet")
	d.desktop, d.server, d.laptop, d.tablet = devices[0], devices[1], devices[2], devices[3]
	d.check("joined", len(d.tablet.Status().Members) == len(devices), "desktop, server, laptop and tablet are members")
}

func (d *demo) syncFolder() {
	source := d.world.MakeTree("documents", folderFiles, 4096)
	d.laptop.Run("put", source, "documents", "--wait", "all", "--timeout", "1m")
	d.check("synced", d.holdsTree(d.desktop, "documents"), "the desktop reads the same bytes")
	d.check("opaque", !d.desktop.DiskHolds([]byte("documents"), d.world.ReadFile("documents/" + proctest.TreeFile(0))[:32]),
		"the desktop's disk shows neither the folder's name nor a file's bytes")
}

func (d *demo) loseLaptop() {
	d.tablet.Kill()
	d.laptop.Kill()
	d.org.Admin.Run("admin", "evict", "ada", "laptop", "--yes")
	for _, n := range []*proctest.Node{d.desktop, d.server} {
		n.Await("has rewrapped", func(s api.Status) bool { return !slices.Contains(s.Members, d.laptop.ID) && s.StaleEnvelopes == 0 })
	}
	d.check("rewrapped", d.sealedFor(d.desktop, "documents", d.survivors()) && d.sealedFor(d.server, "documents", d.survivors()),
		"desktop and server have rewrapped every file off the laptop's key")
}

func (d *demo) writeStale() {
	for _, n := range d.others() {
		n.Kill()
	}
	d.tablet.Up()
	d.tablet.Run("put", d.world.MakeTree("notes", staleFiles, 1024), "notes", "--wait", "saved")
	d.check("stale", d.sealedFor(d.tablet, "notes", append(d.survivors(), d.laptop)), "they are still wrapped for the laptop, and only on the tablet")
}

func (d *demo) bringBack() {
	for _, n := range d.others() {
		n.Up()
	}
	d.world.Settle(d.survivors()...)
	d.check("agreed", d.tablet.Status().RecipientDigest == d.server.Status().RecipientDigest, "it has learnt of the eviction")
	d.check("kept", d.holdsTree(d.server, "notes"), "all its files have reached the server")
	sealed := true
	for _, n := range d.survivors() {
		sealed = sealed && d.sealedFor(n, "", d.survivors())
	}
	d.check("sealed", sealed, "each member has wrapped all its files for those three and no other")
}

func (d *demo) findLaptop() {
	d.laptop.Up()
	d.laptop.Await("has heard", func(s api.Status) bool { return s.State == "evicted" })
	d.check("refused", d.laptop.Try(nil, "ls").Status != 0, "it learns that it is evicted, and refuses to show files")
	d.laptop.Kill()
	d.laptop.Run("export", d.world.Path("loot"))
	loot := slices.Collect(maps.Keys(d.world.ReadTree(d.world.Path("loot"))))
	d.check("excluded", len(loot) > 0 && !slices.ContainsFunc(loot, func(name string) bool { return strings.HasPrefix(name, "notes") }),
		"its own keys open only what it already held, and none of the tablet's new files")
}

func (d *demo) handOver() {
	d.outcome.Dir = d.world.Dir
	for _, n := range append(d.others(), d.tablet) {
		d.outcome.PIDs = append(d.outcome.PIDs, n.PID())
	}
	d.say("\nThe hubs, desktop, server and tablet are still running. To play:\n")
	d.say("  cd %s", d.world.Dir)
	d.say("  export LOCKBOX_UNLOCK_FILE=$PWD/unlock LOCKBOX_PHRASE_FILE=$PWD/desktop.phrase")
	d.say("  %s status --home desktop", d.world.Binary)
	d.say("  %s admin evictions --home admin", d.world.Binary)
	d.say("\nTo clean up:\n\n  kill %s; rm -r %s", strings.Trim(fmt.Sprint(d.outcome.PIDs), "[]"), d.world.Dir)
}

func (d *demo) survivors() []*proctest.Node { return []*proctest.Node{d.desktop, d.server, d.tablet} }

// others are everyone that could tell the tablet of the eviction.
func (d *demo) others() []*proctest.Node {
	return slices.Concat(d.org.Hubs, []*proctest.Node{d.desktop, d.server})
}

// holdsTree reports whether a device has the tree that was made under that name.
func (d *demo) holdsTree(n *proctest.Node, name string) bool {
	return maps.Equal(n.Tree(name), d.world.ReadTree(d.world.Path(name)))
}

func (d *demo) sealedFor(n *proctest.Node, dir string, members []*proctest.Node) bool {
	envelopes := n.Envelopes(dir)
	return len(envelopes) > 0 && !slices.ContainsFunc(envelopes, func(found api.Inspection) bool {
		return !slices.Equal(found.Recipients, proctest.IDs(members...))
	})
}
