package outside

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"time"

	"lockbox/test/proctest"
	"lockbox/test/trace"
)

// ask runs an admin's command. One that fails may still print a result.
func (r *run) ask(result any, args ...string) (status int, err error) {
	r.admin.Lock()
	defer r.admin.Unlock()
	if r.adminAway {
		return 1, errors.New("the admin is away")
	}
	answer := r.org.Admin.Try(nil, slices.Concat([]string{"admin"}, args, []string{"--json"})...)
	if json.Unmarshal([]byte(answer.Stdout), result) != nil {
		return answer.Status, errors.New(answer.Stderr)
	}
	return answer.Status, nil
}

func (r *run) setAdminAway(away bool) {
	r.admin.Lock()
	defer r.admin.Unlock()
	r.adminAway = away
}

// states asks the hubs for a list, of "devices" or "evictions", and returns each
// row's state by its device. It returns nil if they refuse.
func (r *run) states(list string) map[string]string {
	var rows []struct {
		ID, State string
		Evicted   string `json:"device_id"`
	}
	if status, err := r.ask(&rows, list); status != 0 || err != nil {
		return nil
	}
	states := map[string]string{}
	for _, row := range rows {
		states[cmp.Or(row.Evicted, row.ID)] = row.State
	}
	return states
}

func (r *run) noteRoster() {
	start := r.now()
	if states := r.states("devices"); states != nil {
		note(r, &r.trace.Rosters, trace.Roster{Span: r.since(start), States: states})
	}
}

func (r *run) noteProgress() {
	start := r.now()
	if states := r.states("evictions"); states != nil {
		note(r, &r.trace.Progress, trace.Progress{Span: r.since(start), States: states})
	}
}

// adminEvict has the admin evict a member or, with no hubs, a member do it.
func (r *run) adminEvict() { r.adminEvictAmid(pick(r.rng, r.members), func() {}) }

// adminEvictAmid makes faults while the first attempt is under way.
func (r *run) adminEvictAmid(target *machine, faults func()) (accepted bool) {
	if r.org == nil {
		r.evict()
		return false
	}
	start := r.now()
	var eviction struct{ State string }
	r.world.Eventually("the admin has evicted "+target.Name, func() error {
		result := make(chan error, 1)
		go func() {
			_, err := r.ask(&eviction, "evict", user, target.id, "--yes")
			result <- err
		}()
		faults()
		faults = func() {}
		err := <-result
		if err != nil {
			r.restoreHubs() // It is right to refuse with no hub in reach.
		}
		return err
	})
	accepted = eviction.State != "pending"
	r.remove(target, trace.Membership{Span: r.since(start), Kind: trace.Evict, By: trace.Admin, Accepted: accepted})
	return accepted
}

// evictAsHubsFail freezes some hubs, or replaces their disks, while the admin evicts.
func (r *run) evictAsHubsFail() {
	r.adminEvictAmid(pick(r.rng, r.members), func() {
		hubs := some(r.rng, r.hubs, 1+r.rng.IntN(len(r.hubs)))
		if r.rest(r.Step / 3); r.rng.IntN(2) == 0 {
			r.replaceDisks(r.rng.IntN(2) == 0, hubs...)
			return
		}
		for _, hub := range hubs {
			r.pause(hub)
		}
	})
}

// evictAbsent has the admin evict one member, and follow the eviction's progress,
// while another is frozen.
func (r *run) evictAbsent() {
	r.restoreAll()
	pair := some(r.rng, r.members, 2)
	r.pause(pair[0])
	if r.adminEvictAmid(pair[1], func() {}) {
		time.Sleep(2 * r.Step)
		r.noteProgress()
	}
}

// evictUnheard has the admin evict where no device can hear, with hubs down.
// Then either every hub is emptied, so that only the admin's ledger has the record,
// or one loses its disk and the admin goes away, so that only one other hub has it.
func (r *run) evictUnheard() {
	if r.org == nil {
		r.evict()
		return
	}
	r.restoreAll()
	r.part(append(nodes(r.hubs), r.org.Admin))
	hubs := some(r.rng, r.hubs, len(r.hubs))
	for _, hub := range hubs[:pick(r.rng, []int{1, 1, 2})] {
		r.kill(hub)
	}
	if !r.adminEvictAmid(pick(r.rng, r.members), func() {}) || r.rng.IntN(3) == 0 {
		r.replaceDisks(false, hubs...)
		return
	}
	r.setAdminAway(true)
	r.replaceDisks(r.rng.IntN(2) == 0, hubs[len(hubs)-1])
}

// longerThanARefill is how long it takes a hub to give up on others that are down.
const longerThanARefill = 5 * time.Second

// loneHub leaves the admin with one hub, whose disk is then old or empty.
func (r *run) loneHub() {
	if r.org == nil {
		return
	}
	hub := pick(r.rng, r.hubs)
	r.part([]*proctest.Node{hub.Node, r.org.Admin})
	r.replaceDisks(r.rng.IntN(2) == 0, hub)
	time.Sleep(longerThanARefill)
}

// emptyOtherHubs stops one hub, empties the rest, and asks them for the fleet,
// before and after one of them restarts.
func (r *run) emptyOtherHubs() {
	if len(r.hubs) < 2 {
		return
	}
	r.restoreAll()
	hubs := some(r.rng, r.hubs, len(r.hubs))
	r.kill(hubs[0])
	r.replaceDisks(false, hubs[1:]...)
	time.Sleep(longerThanARefill)
	r.noteRoster()
	r.end(r.kill(hubs[1]))
	time.Sleep(longerThanARefill)
	r.noteRoster()
}

// rekeyHub replaces the first hub by an empty one with a new key, at the same address.
func (r *run) rekeyHub() {
	if r.org == nil {
		return
	}
	r.restoreAll()
	hub := r.hubs[0]
	for _, command := range [][]string{
		{"hubs", "replace", hub.Addr, hub.Addr},
		{"hub-config", hub.Addr, "--out", r.world.Path("new.config")},
	} {
		if status, err := r.ask(new(any), command...); status != 0 {
			r.t.Fatalf("admin %q exited %d: %v", command, status, err)
		}
	}
	r.check(os.Rename(r.world.Path("new.config"), r.world.Path(hub.Name+".config")))
	r.replaceDisks(false, hub)
}

// resubmit does what the manual asks of an admin whose eviction is pending, or
// was only on hubs that have lost their disks.
func (r *run) resubmit() {
	i := slices.IndexFunc(r.trace.Memberships, func(m trace.Membership) bool {
		return m.Round == r.round && m.Kind == trace.Evict && m.By == trace.Admin
	})
	if i < 0 {
		return
	}
	if r.hubsLost() > 1 {
		r.adminDoes("refill")
	}
	if !r.trace.Memberships[i].Accepted {
		r.awaitStates("the pending eviction is accepted", "evictions", func(states map[string]string) bool {
			return !slices.Contains(slices.Collect(maps.Values(states)), "pending")
		})
	}
}

// hubAt returns the name of the hub at an address.
func (r *run) hubAt(addr string) string {
	return r.hubs[slices.IndexFunc(r.hubs, func(hub *machine) bool { return hub.Addr == addr })].Name
}

// hubsLost counts the times that a hub has lost its disk in this round.
func (r *run) hubsLost() int {
	return len(slices.DeleteFunc(slices.Clone(r.trace.Losses), func(l trace.Loss) bool {
		return l.Round != r.round || !slices.Contains(r.trace.Hubs, l.Node)
	}))
}

// auditHubs waits for the hubs to list the members, to call every eviction complete, and to erase its slips.
func (r *run) auditHubs(a *trace.Audit) {
	r.setAdminAway(false)
	start := r.now()
	a.Roster = r.awaitStates("the hubs list the members", "devices", func(states map[string]string) bool {
		return !slices.ContainsFunc(r.all, func(m *machine) bool { return (states[m.id] == "member") != slices.Contains(r.members, m) })
	})
	a.Listed = r.now() - start
	r.awaitStates("every eviction is complete", "evictions", func(states map[string]string) bool {
		return !slices.ContainsFunc(r.trace.Memberships, func(m trace.Membership) bool {
			return m.Kind == trace.Evict && states[m.Device] != "complete"
		})
	})
	for _, m := range r.removed {
		r.awaitErasure(m)
	}
}

// vouch does what the manual asks once the devices are back, if three hubs, or all, have lost
// their disks, and one has since the last time. Otherwise a count that stays partial is a fault.
func (r *run) vouch() {
	losses, hubs := 0, map[string]bool{}
	for _, l := range r.trace.Losses {
		if slices.Contains(r.trace.Hubs, l.Node) {
			losses, hubs[l.Node] = losses+1, true
		}
	}
	if len(hubs) < min(3, len(r.hubs)) || losses == r.vouchedFor {
		return
	}
	if status, _ := r.ask(new(any), "hubs", "vouch", "--yes"); status == 0 { // Otherwise the next refusal tries again.
		r.vouchedFor = losses
	}
}

func (r *run) awaitStates(what, list string, holds func(map[string]string) bool) (states map[string]string) {
	r.world.Eventually(what, func() error {
		if states = r.states(list); states == nil && list == "devices" {
			r.vouch()
		}
		if states == nil || !holds(states) {
			return fmt.Errorf("the hubs list %v", states)
		}
		return nil
	})
	return states
}
