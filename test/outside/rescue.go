package outside

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"lockbox/test/trace"
)

const tooLargeToKeep = 26_000_000

// rescuing is the event of a round in shifts whose last worker is stolen, and replaced with every
// other member off. Those may be lost for good as well.
func rescuing(allLost bool) event {
	return event{byName: true, shifts: true, before: (*run).needStandby, do: func(r *run) {
		r.workShifts((*run).restartHubs, func(m *machine) { r.rescue(m, allLost) })
	}}
}

// rescueStatus is the part of a status that speaks of a rescue.
type rescueStatus struct {
	Safe   bool
	Rescue struct {
		Works       bool
		Why         string
		Inventoried string
		Pieces      int
		Unlisted    int
	}
}

// needStandby does what the manual asks until a rescue would work. Earlier rounds may have emptied the hubs.
func (r *run) needStandby() {
	if r.org == nil {
		return
	}
	if r.Mixed != "" {
		r.Mixed = ""
		r.upgradeDevices(slices.DeleteFunc(slices.Clone(r.members), func(m *machine) bool { return m.program == r.Binary }))
		r.restoreAll()
	}
	r.adminDoes("policy", "--standby", "on")
	m := r.members[0]
	r.world.Eventually(m.Name+" says that a rescue would work", func() error {
		var s rescueStatus
		if m.get(&s, "status") && s.Rescue.Works && s.Rescue.Why == "" && s.Rescue.Pieces == len(r.hubs) {
			return nil
		}
		time.Sleep(time.Second)
		return fmt.Errorf("it says %+v, and of a new standby: %s", s, m.command(nil, "standby", "on").detail)
	})
	r.world.Settle(nodes(r.members)...)
}

func (r *run) timeOfDay(t time.Duration) string {
	return r.began.Add(t).Round(time.Second).Format(time.RFC3339)
}

func (r *run) rescue(laptop *machine, allLost bool) {
	fresh := r.newMachine()
	x := trace.Rescue{Node: fresh.Name, Of: laptop.Name, Alone: allLost}
	defer func() { r.trace.Rescues = append(r.trace.Rescues, x) }()
	x.Had = r.lastSitting(laptop)
	time.Sleep(2 * time.Second) // A time is given in whole seconds.
	x.Before = r.now()
	time.Sleep(2 * time.Second)
	r.plunder(laptop, x.Had)
	r.sleep(laptop)

	lost := []*machine{laptop}
	if allLost {
		lost = slices.Clone(r.members)
	}
	if r.rng.IntN(2) == 0 {
		r.adminEvictAmid(laptop, func() {})
	}
	time.Sleep(longerThanPassing)
	hubs := some(r.rng, r.hubs, len(r.hubs))
	if len(hubs) > 2 {
		pick(r.rng, []func(*machine){
			func(hub *machine) { r.kill(hub) }, func(hub *machine) { r.pause(hub) }, func(hub *machine) { r.replaceDisks(false, hub) },
		})(hubs[1])
	}
	r.enter(&x, fresh, hubs[0], lost)

	// It may first wait for a frozen hub. Its count of files to fetch is no guide, and stays while a hub is down.
	r.awaitQuiet(fresh, longerThanPassing)
	c := r.newClient(fresh, 20)
	x.Got = c.readAll(r.listAll(fresh), func(e row) bool { return e.Local || e.Size < tooLargeToKeep || allLost })
	if allLost {
		r.restoreHubs()
		r.join(r.newMachine(), fresh)
		return
	}
	next := r.anotherThan(fresh)
	r.mustFit(c, tightQuota/128, "just after its rescue")
	if r.squeeze == nil {
		r.finishWork(fresh, r.now())
	}
	r.sleep(fresh)
	r.restoreHubs()
	r.restore(next)
	r.recoverWork(next, laptop, x.Before)
	r.collect(next)
}

// lastSitting wakes a device, and returns what it lists when it has left all that for a rescue.
func (r *run) lastSitting(m *machine) (had []trace.Listed) {
	began := r.wake(m)
	r.stopWork(m)
	c := r.newClient(m, 20)
	if token := c.token(); r.squeeze == nil && r.rng.IntN(2) == 0 {
		c.put("api", trace.Item{}, ownDir+"/"+token, c.content(token, tooLargeToKeep), "")
	}
	r.world.Eventually(m.Name+" has left its files for a rescue", func() error {
		var s rescueStatus
		r.awaitQuiet(m, lull)
		entries := r.listAll(m)
		had = c.readAll(entries, func(e row) bool { return e.Local })
		if err := r.closeLid(m, began); err != nil {
			return err
		} else if !m.get(&s, "status") || !s.Rescue.Works || s.Rescue.Inventoried == "" || s.Rescue.Unlisted > 0 {
			return fmt.Errorf("it says %+v", s)
		} else if !slices.Equal(entries, r.listAll(m)) {
			return errors.New("its folder is still changing")
		}
		return nil
	})
	return had
}

// A row is one of `lockbox ls`, with what changes when its content does.
type row struct {
	entry
	Version string
	Size    int
	Local   bool
}

func (r *run) listAll(m *machine) (rows []row) {
	r.world.Eventually(m.Name+" lists the folder", func() error {
		a := m.command(nil, "ls", "-R", "--json")
		if rows = nil; a.outcome != trace.OK {
			return errors.New(a.detail)
		}
		return json.Unmarshal(a.body, &rows)
	})
	return slices.DeleteFunc(rows, func(e row) bool { return e.Type != "file" || e.Ignored })
}

// readAll lists some files, with the sums of those that it is to read, and can.
func (c *client) readAll(rows []row, reads func(row) bool) []trace.Listed {
	all := []trace.Listed{}
	for _, e := range rows {
		var a answer
		if reads(e) && e.ConflictOf == "" && !strings.HasSuffix(e.Path, trace.Scratch) && !unrecorded(e.Path) {
			a = c.fetch("api", e.Path)
		} else if reads(e) {
			a = c.m.request(http.MethodGet, "files/"+e.Path, "", "", nil)
		}
		f := trace.Listed{Item: trace.Item{Path: cmp.Or(e.ConflictOf, e.Path)}, Size: e.Size}
		if a.outcome == trace.OK {
			f.Sum = sum(a.body)
		}
		all = append(all, f)
	}
	return all
}

// plunder has a thief make, overwrite and delete a file, and leave that with the hubs.
func (r *run) plunder(m *machine, had []trace.Listed) {
	began, c := r.now(), r.newClient(m, 21)
	had = slices.DeleteFunc(slices.Clone(had), func(f trace.Listed) bool { return f.Sum == "" || !strings.HasPrefix(f.Path, ownDir) })
	c.create("api")
	for i, f := range some(r.rng, had, min(2, len(had))) {
		if c.start = r.now(); i == 0 {
			c.put("api", f.Item, f.Path, []byte(c.token()), "")
			continue
		}
		c.send("api", trace.Change{Old: f.Item}, func(level string) answer {
			return m.request(http.MethodDelete, "files/"+f.Path, waiting(level), "", nil)
		})
	}
	r.world.Eventually("the thief's changes are with the hubs", func() error { return r.closeLid(m, began) })
}

// enter has a new machine try a wrong phrase, go without an approval, be cut short, and then get in.
func (r *run) enter(x *trace.Rescue, m, hub *machine, lost []*machine) {
	start, flags := r.now(), []string{"--json", "--yes"}
	for _, l := range lost {
		flags = append(flags, "--before", l.id+"="+r.timeOfDay(x.Before))
	}
	var joined struct{ Device, Phrase string }
	try := func(a trace.Attempt, more ...string) bool {
		c := r.newClient(m, 20)
		result, err := m.TryRescue(hub.Addr, user, func(code string) error {
			if a.Code = code; a.Approved {
				r.adminDoes("approve-rescue", user, "--code", code, "--yes")
			}
			if a.Interrupted {
				r.rest(r.Step)
				return errors.New("it is interrupted")
			}
			return nil
		}, slices.Concat(flags, more)...)
		said := answer{outcome: trace.Failed, detail: fmt.Sprint(result.Stdout, result.Stderr, err)}
		if result.Status == 0 && json.Unmarshal([]byte(result.Stdout), &joined) == nil {
			said.outcome = trace.OK
		}
		a.Call = c.call("cli", said)
		x.Attempts = append(x.Attempts, a)
		return a.Outcome == trace.OK
	}
	var stranger struct{ Phrase string }
	r.world.Node(m.Name+"-stranger").JSON(&stranger, "init", "--name", "stranger")
	r.world.WriteFile("phrase", stranger.Phrase)
	in := try(trace.Attempt{Approved: true}, "--timeout", "2s")
	r.world.WriteFile("phrase", r.phrases[len(r.phrases)-1])
	in = in || try(trace.Attempt{RightPhrase: true}, "--timeout", "2s")
	in = in || r.rng.IntN(2) == 0 && try(trace.Attempt{RightPhrase: true, Approved: true, Interrupted: true})
	if !in && !try(trace.Attempt{RightPhrase: true, Approved: true}) {
		r.t.Fatalf("%s has not got in", m.Name)
	}
	if m.id = joined.Device; joined.Phrase != "" {
		r.usePhrase(joined.Phrase)
	}
	r.noteMembership(trace.Membership{Span: r.since(start), Kind: trace.Join, By: m.Name}, m)
	for _, l := range lost {
		if slices.Contains(r.members, l) {
			r.remove(l, trace.Membership{Span: r.since(start), Kind: trace.Evict, By: m.Name})
		}
	}
	r.members = append(r.members, m)
	r.start(m)
	if status := new(trace.Status); m.get(status, "status") {
		r.sight(m, r.since(r.now()), *status)
	}
}
