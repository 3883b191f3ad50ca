package outside

import (
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"
	"time"

	"lockbox/test/trace"
)

const (
	undoDir   = canary + "-undo"
	undoFiles = 24 // in four directories
	// undoWithin outlasts one try of an undo that goes on by itself, and the pause after it.
	undoWithin = time.Minute
)

// A raid is a stolen member's damage to one tree, and the undoing of it. An undo takes
// back all that a device did, so the stolen one has no other clients.
type raid struct {
	*trace.Undo
	thief *machine
	since time.Time
}

func (d *raid) path(i int) string { return fmt.Sprintf("%s/dir%d/file%d", d.Dir, i%4, i) }

// startRaid has the members make a tree, and then hands one of them to a thief.
func (r *run) startRaid() {
	d := &raid{Undo: &trace.Undo{Dir: fmt.Sprint(undoDir, r.round)}, thief: pick(r.rng, r.members)}
	c := r.newClient(d.thief, 8)
	for i := range undoFiles {
		content := c.content(c.token(), pick(r.rng, []int{100, 4 << 10, 300 << 10}))
		if a := pick(r.rng, r.members).request(http.MethodPut, "files/"+d.path(i), "wait=saved", "", content); a.outcome != trace.OK {
			r.t.Fatalf("cannot save %s: %s", d.path(i), a.detail)
		}
		d.Before = append(d.Before, trace.Item{Path: d.path(i), Sum: sum(content)})
	}
	for range 2 { // The first pass may meet a member before the last has sent its files.
		r.world.Settle(nodes(r.members)...)
	}
	d.since, d.Span, d.Thief = time.Now(), r.since(r.now()), d.thief.Name
	d.thief.raiding, r.raid = true, d
}

// vandalise makes one of a thief's changes, to whatever the tree has by now.
func (c *client) vandalise() {
	var entries []struct{ Path, Type string }
	if !c.m.get(&entries, "list/"+c.r.raid.Dir+"?recursive=true") || len(entries) == 0 {
		return
	}
	e, token := pick(c.rng, entries), c.token()
	if e.Path == c.r.raid.path(0) || strings.HasSuffix(e.Path, "/dir0") { // See editAfterThief.
		e.Path, e.Type = c.r.raid.path(0), "edited"
	}
	content, fresh := c.content(token, pick(c.rng, []int{100, 100, 1 << 20})), c.r.raid.Dir+"/"+token
	switch dice := c.rng.IntN(8); {
	case e.Type == "edited" || dice < 2 && e.Type == "file":
		c.m.request(http.MethodPut, "files/"+e.Path, "wait=saved", "", content)
	case dice < 4:
		c.m.request(http.MethodPost, "move/"+e.Path, "wait=saved&to="+fresh, "", nil)
	case dice == 4:
		c.m.request(http.MethodDelete, "files/"+e.Path, "wait=saved&recursive=true", "", nil)
	case dice == 5 || e.Type != "file" || c.m.mount == "":
		c.m.request(http.MethodPut, "files/"+fresh, "wait=saved", "", content)
	default:
		c.m.shell(content, pick(c.rng, []string{
			`cat >"$1.locked"; rm "$1"`, `cat >"$1.new"; mv "$1.new" "$1"`, `cat >>"$1"`, `ln "$1" "$2"; cat >"$2"`, `: >"$1"`,
		}), e.Path, fresh)
	}
}

// undoRaid evicts the thief and takes its changes back. Half the time one member is then
// cut off with the thief, and brings more of them later.
func (r *run) undoRaid() {
	d := r.raid
	honest := some(r.rng, slices.DeleteFunc(slices.Clone(r.members), func(m *machine) bool { return m == d.thief }), 2)
	by := honest[0]
	r.editAfterThief(pick(r.rng, honest))
	if r.rng.IntN(2) == 0 {
		r.cut(true, d.thief, honest[1])
	}
	r.restore(by)
	r.evictOn(by, d.thief)
	undo := func() answer { return r.takeBack(by) }
	if r.rng.IntN(2) == 0 { // The first attempt meets a crash.
		done := make(chan answer)
		go func() { done <- undo() }()
		r.rest(r.Step / 4)
		down := r.kill(by)
		<-done
		r.end(down)
	}
	if undo().outcome != trace.OK {
		r.restoreAll()
		r.world.Eventually("the undo has been made", func() error {
			if a := undo(); a.outcome != trace.OK {
				return fmt.Errorf("%s says %s", by.Name, a.detail)
			}
			return nil
		})
	}
	if r.rng.IntN(2) == 0 { // What is left to do has to outlast a restart.
		r.kill(by)
	}
}

func (r *run) takeBack(by *machine) answer {
	d, start := r.raid, r.now()
	a := by.command(nil, "restore", "--device", d.thief.id, "--since", d.since.Format(time.RFC3339Nano), "--wait", "saved")
	d.Calls = append(d.Calls, trace.Call{Span: r.since(start), Node: by.Name, Via: "cli", Outcome: a.outcome, Detail: a.detail})
	return a
}

// editAfterThief has the owner edit the one file that the thief only ever overwrites.
func (r *run) editAfterThief(m *machine) {
	r.restore(m)
	path, content := r.raid.path(0), []byte(r.newClient(m, 9).token())
	if read := m.request(http.MethodGet, "files/"+path, "", "", nil); read.outcome == trace.OK {
		start := r.now()
		a := m.request(http.MethodPut, "files/"+path, "wait=saved", read.etag, content)
		if a.outcome == trace.OK {
			a.outcome = trace.Saved
		}
		r.raid.Edit = &trace.Change{Call: trace.Call{Span: r.since(start), Node: m.Name, Via: "api", Outcome: a.outcome, Detail: a.detail}, New: trace.Item{Path: path, Sum: sum(content)}}
	}
}

// awaitUndo gives the undo time to go on by itself, since no command waits for that, and repeats the command
// only where status asks for it. It waits until no member has a file of the thief's, and leaves the verdict to the judge.
func (r *run) awaitUndo() {
	d := r.raid
	want := map[string]string{}
	for _, item := range d.Before[1:] {
		want[strings.TrimPrefix(item.Path, d.Dir+"/")] = item.Sum
	}
	undone := func(m *machine) bool {
		r.sync(m)
		found := r.download(func(to string) { m.Try(nil, "get", d.Dir, to) })
		maps.DeleteFunc(found, func(name, sum string) bool {
			return strings.HasPrefix(name, "dir0/file0") && (sum == d.Before[0].Sum || d.Edit != nil && sum == d.Edit.New.Sum)
		})
		return maps.Equal(found, want)
	}
	for limit := r.now() + undoWithin; r.now() < limit && slices.ContainsFunc(r.members, func(m *machine) bool { return !undone(m) }); {
		for _, m := range r.members {
			var status struct {
				Waiting map[string]any `json:"undos_waiting"`
			}
			if m.get(&status, "status") && status.Waiting[d.thief.id] != nil {
				r.takeBack(m)
			}
		}
		time.Sleep(r.Step)
	}
	d.thief.raiding, r.raid = false, nil
	r.trace.Undos = append(r.trace.Undos, *d.Undo)
}
