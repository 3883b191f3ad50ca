package outside

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"lockbox/test/trace"
)

// A seizure is the loss of a device that is off or locked, under the hub policy.
type seizure struct {
	device *machine
	since  time.Time
}

// setPolicy has the admin say what unlocking needs, and waits until every member follows.
func (r *run) setPolicy(needs string) {
	r.adminDoes("policy", "--unlock", needs)
	r.await("the members follow the policy", func(s, _ trace.Status) bool { return s.State == "member" && s.Unlock == needs })
}

func (r *run) adminDoes(command ...string) {
	r.world.Eventually(fmt.Sprint("the admin has run ", command), func() error {
		if status, err := r.ask(new(any), command...); status != 0 {
			return errors.Join(fmt.Errorf("it exits %d", status), err)
		}
		return nil
	})
}

func (r *run) startPolicy() {
	if r.org != nil {
		if len(r.sealable()) == 0 {
			r.join(r.newMachine(), r.members[0])
		}
		r.setPolicy("hub")
		r.world.Eventually("an eviction would seal every member", func() error {
			var rows []struct{ Name, State string }
			_, err := r.ask(&rows, "devices", "--unsealed")
			if i := slices.IndexFunc(rows, func(row struct{ Name, State string }) bool {
				return row.State == "member" && slices.ContainsFunc(r.sealable(), func(m *machine) bool { return m.Name == row.Name })
			}); i >= 0 {
				return fmt.Errorf("%s is listed as unsealed", rows[i].Name)
			}
			return err
		})
		r.setPolicy("hub") // Each has restarted itself under new keys.
		r.seizure = &seizure{}
		r.trace.Policies = append(r.trace.Policies, r.round)
	}
}

// sealable returns the members that the policy covers. A home that was restored before it has to join again.
func (r *run) sealable() []*machine {
	return slices.DeleteFunc(slices.Clone(r.members), func(m *machine) bool { return m.restored })
}

// seize takes a device's disk and secret while it is off, and has the admin evict it. The
// thief then tries to open it, before and after some hubs lose their disks.
func (r *run) seize() {
	if r.org == nil {
		r.evict()
		return
	}
	s := r.seizure
	s.device = pick(r.rng, r.sealable())
	r.kill(s.device).undo = func() {}
	off := r.now()
	s.since = time.Now()
	if !r.adminEvictAmid(s.device, func() { r.rest(r.Step / 3); r.kill(pick(r.rng, r.hubs)) }) {
		for _, m := range append([]*machine{nil}, r.hubs...) {
			r.restore(m)
		}
		r.awaitStates("the eviction is accepted", "evictions", func(states map[string]string) bool {
			return states[s.device.id] != "" && states[s.device.id] != "pending"
		})
	}
	r.trace.Seizures = append(r.trace.Seizures, trace.Seizure{Span: r.since(off), Node: s.device.Name, Released: trace.Forever})
	r.tryToOpen()
	hubs := some(r.rng, r.hubs, len(r.hubs))
	lost := pick(r.rng, []int{1, 1, 2, len(hubs)})
	if lost < len(hubs) && r.rng.IntN(2) == 0 {
		r.kill(hubs[lost]) // It may be the only one left that has the eviction.
	}
	r.replaceDisks(r.rng.IntN(3) > 0, hubs[:lost]...)
	r.tryToOpen()
}

// tryToOpen exports the seized home, and then runs it for a while under its clients.
func (r *run) tryToOpen() {
	m := r.seizure.device
	r.trace.Loot = append(r.trace.Loot, r.export(m))
	m.starts.Add(1)
	if m.Machine.Up(m.upFlags()...) == nil { // It may refuse to start.
		r.rest(4 * r.Step)
		m.Try(nil, "unlock")
		r.rest(2 * r.Step)
		m.Kill()
	}
	r.askLocks()
}

// askLocks asks which devices have been unlocked since the seizure.
func (r *run) askLocks() {
	var rows []struct {
		Device string `json:"device_id"`
		Answer string `json:"unlocked_since"`
	}
	start := r.now()
	_, _ = r.ask(&rows, "locks", user, "--since", r.seizure.since.Format(time.RFC3339Nano)) // A refusal has no rows.
	for _, row := range rows {
		if i := slices.IndexFunc(r.all, func(m *machine) bool { return m.id == row.Device }); i >= 0 {
			r.trace.Unlocks = append(r.trace.Unlocks, trace.Unlock{Span: r.since(start), Node: r.all[i].Name, Since: r.seizure.since.Sub(r.began), Answer: row.Answer})
		}
	}
}

// restoreShares does what the manual asks after two or more hubs have lost their disks.
// After fewer, the members have to unlock by themselves.
func (r *run) restoreShares() {
	if r.hubsLost() < 2 {
		return
	}
	r.world.Eventually("the members have unlocked", func() error {
		_, _ = r.ask(new(any), "restore-shares") // It may be too soon for a hub or a device.
		for _, m := range r.members {
			if s := new(trace.Status); !m.get(s, "status") || s.State == "locked" {
				m.Try(nil, "unlock") // A remade share needs the phrase.
				return fmt.Errorf("%s has %+v", m.Name, s)
			}
		}
		return nil
	})
}

// endPolicy tries the seized home once more with every hub whole. It then treats the
// eviction as a mistake: the device is released, and joins again in a round of its own.
func (r *run) endPolicy() {
	if r.org == nil {
		return
	}
	m := r.seizure.device
	r.tryToOpen()
	r.round++
	r.trace.Policies = append(r.trace.Policies, r.round)
	r.trace.Seizures[len(r.trace.Seizures)-1].Released = r.now()
	r.adminDoes("release", user, m.id, "--yes")
	r.join(m, pick(r.rng, r.members))
	r.setPolicy("local")
	r.seizure = nil
	for _, m := range r.all { // A copy from this time needs a share that is no longer kept.
		if !slices.Contains(r.removed, m) {
			m.backups = slices.DeleteFunc(m.backups, func(name string) bool { return strings.HasSuffix(name, fmt.Sprint("-", r.round-1)) })
		}
	}
	r.audit()
}
