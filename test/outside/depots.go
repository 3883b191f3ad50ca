package outside

import (
	"fmt"
	"os"
	"slices"
	"time"

	"lockbox/test/trace"
)

// longerThanACopy is how long an emptied depot is given to fill again.
const longerThanACopy = 31 * time.Second

// equipHubs restarts the hubs with the disks, clocks and bucket that the run asks for.
func (r *run) equipHubs() {
	if r.Bucket {
		r.startBucket()
	}
	for _, hub := range r.hubs {
		hub.Stop()
		if first := hub.Home; r.Disks {
			r.giveDisk(hub)
			r.copyHome(first, hub.Home)
			r.syncDisk(hub)
		}
		r.setClock(hub)
		r.useBucket(hub)
		r.start(hub)
	}
}

func (r *run) backUpHubs() {
	r.restoreHubs()
	for _, hub := range r.hubs {
		r.backUp(hub)
	}
}

// restoreHubs ends the faults of the hubs, the bucket and the network.
func (r *run) restoreHubs() {
	for _, m := range append([]*machine{nil}, r.hubs...) {
		r.restore(m)
	}
}

// stirHubs is stir for the hubs and the bucket alone.
func (r *run) stirHubs() {
	if r.rng.IntN(2) == 0 {
		r.restoreHubs()
	}
	switch hub, n := pick(r.rng, r.hubs), r.rng.IntN(6); {
	case r.bucket != nil && r.rng.IntN(2) == 0:
		r.spoilBucket(bucketFaults...)
	case n < 2:
		r.end(r.kill(hub))
	case n == 2:
		r.kill(hub)
	case n == 3:
		r.pause(hub)
	case n == 4:
		r.cut(true, hub)
	default:
		others := nodes(slices.DeleteFunc(slices.Clone(r.hubs), func(other *machine) bool { return other == hub }))
		if others != nil {
			r.sever(trace.Outage{Kind: "cut", Nodes: []string{hub.Name}, Others: names(others)}, between(nodes([]*machine{hub}), others))
		}
	}
}

// hamper begins a fault under which nodes may go on working, or may not.
func (r *run) hamper(o trace.Outage, m *machine, do, undo func()) {
	active := r.begin(o, m, do, undo)
	r.trace.Outages[active.index].From = trace.Forever
}

// restartHubs takes all hubs down before any comes back. Those with disks of their own lose power.
func (r *run) restartHubs() {
	for _, hub := range r.hubs {
		if r.restore(hub); hub.disk != nil {
			r.cutPower(hub)
		} else {
			r.kill(hub)
		}
	}
	r.restoreHubs()
}

// loseSite takes the disks of all hubs but the last, which is in a site of its own, and leaves them down.
func (r *run) loseSite() {
	r.restoreHubs()
	west := r.hubs[:len(r.hubs)-1]
	if r.trace.Sites == nil {
		r.trace.Sites = map[string]string{r.hubs[len(west)].Name: "east"}
		for _, hub := range west {
			r.trace.Sites[hub.Name] = "west"
		}
		for _, hub := range r.hubs {
			r.adminDoes("hubs", "site", hub.Addr, r.trace.Sites[hub.Name])
		}
	}
	for _, hub := range west {
		r.kill(hub)
		r.loseDisk(hub, false)
	}
	r.awaitDeposit()
}

// loseHubsInTurn takes every hub's disk, one at a time.
func (r *run) loseHubsInTurn() {
	r.restoreHubs()
	for i, hub := range some(r.rng, r.hubs, len(r.hubs)) {
		if i > 0 && r.awake() == nil {
			time.Sleep(longerThanACopy)
		}
		r.replaceDisks(r.rng.IntN(3) == 0, hub)
	}
}

// doWithoutHubs has members sync while every hub is frozen or dead.
func (r *run) doWithoutHubs() {
	r.restoreAll()
	for _, hub := range r.hubs {
		pick(r.rng, []func(*machine) *outage{r.pause, r.kill})(hub)
	}
	for _, m := range r.members {
		r.awaitChange(m, "synced", func(c trace.Change) bool { return c.Outcome == trace.Synced })
	}
}

// awake returns the member whose shift it is, or nil.
func (r *run) awake() *machine {
	if i := slices.IndexFunc(r.members, func(m *machine) bool { return !m.asleep.Load() }); i >= 0 {
		return r.members[i]
	}
	return nil
}

// rotDepot alters a few bytes in a stopped hub's depot.
func (r *run) rotDepot() { r.alter(pick(r.rng, r.hubs), "depot") }

// fillHubs leaves some hubs' disks no room, or too little for deposits. Such a hub may exit.
func (r *run) fillHubs() {
	if !r.Disks {
		r.t.Fatalf("only a hub with a disk of its own can be filled: add --disks")
	}
	r.restoreHubs()
	full := some(r.rng, r.hubs, max(1, len(r.hubs)-r.rng.IntN(2)))
	if len(full) < len(r.hubs) {
		defer r.awaitDeposit()
	}
	for _, hub := range full {
		var free func()
		left := r.rng.IntN(3) << 22
		r.hamper(trace.Outage{Kind: "full disk", Nodes: []string{hub.Name}}, hub, func() {
			spare := hub.Home + ".spare"
			r.check(os.WriteFile(spare, make([]byte, left), 0o600))
			r.syncDisk(hub)
			free = hub.disk.Fill()
			r.check(os.Remove(spare))
			r.syncDisk(hub)
		}, func() {
			if free(); left == 0 {
				hub.Close()
				r.start(hub)
			}
		})
	}
}

// fillQuota has the admin shrink the circle's quota. A device that is awake must come to say so.
func (r *run) fillQuota() {
	r.restoreHubs()
	r.hamper(trace.Outage{Kind: "full quota", Nodes: r.trace.Hubs, Others: r.trace.Hubs}, nil,
		func() { r.adminDoes("policy", "--depot-size", "1MB") },
		func() { r.restoreHubs(); r.adminDoes("policy", "--depot-size", "10GB") }) // It fails while a hub is down.
	m := r.awake()
	if m == nil {
		return
	}
	c := r.newClient(m, 15)
	r.world.Eventually(m.Name+" says that the depot is full", func() error {
		var status struct {
			Depot string
			Safe  bool
		}
		if m.get(&status, "status") && status.Depot == "full" && !status.Safe {
			return nil
		} else if token := c.token(); c.tokens <= 5 {
			c.start = r.now()
			c.put("api", trace.Item{}, ownDir+"/"+token, c.content(token, 2<<20), "")
		}
		return fmt.Errorf("it says %+v", status)
	})
}
