package outside

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"lockbox/test/proctest"
	"lockbox/test/trace"
)

// audit waits for the members to find each other, has each sync once, and then
// records all that they show. It never waits for their folders to match.
func (r *run) audit() {
	a := trace.Audit{Span: r.since(r.now())}
	r.resubmit()
	if r.seizure != nil {
		r.restoreShares()
	}
	r.await("the members agree", func(s, first trace.Status) bool { return s.Epoch == first.Epoch && len(s.Members) == len(r.members) })
	a.Agreed = r.now() - a.Start
	r.stopLoad()
	r.retireRemoved()
	r.await("the members are in touch", func(s, first trace.Status) bool {
		return s.State == "member" && s.Epoch == first.Epoch && s.PeersOnline >= len(r.members)-1
	})
	for _, full := range r.trace.Full {
		time.Sleep(full.End + trace.NoticeRoom - r.now())
	}
	r.giveUpLost()
	if r.raid != nil {
		r.awaitUndo()
	}
	for _, m := range r.members {
		if r.rotten(m) {
			r.mend(m) // Damage that nobody has read is found no other way.
		}
		r.sync(m)
	}
	r.await("the members have rewrapped", func(s, _ trace.Status) bool { return s.StaleEnvelopes == 0 })
	a.Rewrapped = r.now() - a.Start

	var wraps [][]byte
	for _, m := range r.members {
		view, own := r.view(m)
		a.Views, wraps = append(a.Views, view), append(wraps, own...)
	}
	r.wraps = wraps
	r.noteUnrecorded(a.Views[0])
	r.auditBlindFiles(&a, r.members[0])
	if r.org != nil {
		r.auditHubs(&a)
	}
	a.Plaintext, a.End = r.plaintext(), r.now()
	r.trace.Audits = append(r.trace.Audits, a)
}

// noteUnrecorded names the files whose changes are not among the record's Changes. Each of
// their directories has rules of its own in the judge.
func (r *run) noteUnrecorded(v trace.View) {
	for _, f := range v.Files {
		if unrecorded(f.Path) && !slices.Contains(r.trace.Unrecorded, f.Path) {
			r.trace.Unrecorded = append(r.trace.Unrecorded, f.Path)
		}
	}
}

func unrecorded(path string) bool {
	return slices.ContainsFunc([]string{blindDir, undoDir, secretsDir}, func(dir string) bool { return strings.HasPrefix(path, dir) })
}

// sync has a member sync. If a device was lost with the only copy of a change, it may say
// so first, and must then succeed. The judge decides whether that change could be lost.
func (r *run) sync(m *machine) {
	said := r.trySync(m, proctest.Patience)
	if r.devicesLost() > 0 && strings.Contains(said.Detail, "a change was lost before it was synced") {
		said = r.trySync(m, proctest.Patience)
	}
	if said.Outcome != trace.OK {
		r.t.Fatalf("%s fails to sync: %s", m.Name, said.Detail)
	}
}

func (r *run) trySync(m *machine, timeout time.Duration) trace.Call {
	start := r.now()
	result := m.Try(nil, "sync", "--wait", "all", "--timeout", timeout.String())
	said := trace.Call{Span: r.since(start), Node: m.Name, Via: "cli", Outcome: trace.OK, Detail: result.Stderr}
	if result.Status != 0 {
		said.Outcome = trace.Failed
	}
	r.trace.Syncs = append(r.trace.Syncs, said)
	return said
}

func (r *run) await(what string, holds func(s, first trace.Status) bool) {
	r.world.Eventually(what, func() error {
		statuses := make([]trace.Status, len(r.members))
		for i, m := range r.members {
			if !m.get(&statuses[i], "status") || !holds(statuses[i], statuses[0]) {
				return fmt.Errorf("%s has %+v, and %s has %+v", m.Name, statuses[i], r.members[0].Name, statuses[0])
			}
		}
		return nil
	})
}

// retireRemoved stops the devices that are out, takes what their homes yield,
// and admits a held one again, since it may hold both copies of a synced file.
func (r *run) retireRemoved() {
	for _, m := range slices.Clone(r.removed) {
		if !m.running {
			continue
		}
		held := slices.ContainsFunc(r.trace.Memberships, func(c trace.Membership) bool { return c.Kind == trace.Void && c.Device == m.id })
		if held {
			r.world.Eventually(m.Name+" knows that it is held", func() error {
				if s := new(trace.Status); !m.get(s, "status") || s.State != "held" {
					return fmt.Errorf("its status is %+v", s)
				}
				return nil
			})
		}
		m.Stop()
		m.running = false
		r.trace.Loot = append(r.trace.Loot, r.export(m))
		if held {
			r.join(m, r.members[0])
		}
	}
}

// export returns all that a stopped home yields.
func (r *run) export(m *machine) trace.Loot {
	loot := trace.Loot{Span: r.since(r.now()), Node: m.Name}
	for _, sum := range r.download(func(to string) { loot.Detail = m.Try(nil, "export", to).Stderr }) {
		loot.Sums = append(loot.Sums, sum)
	}
	return loot
}

// download has a command write out a tree, and returns each file's sum by path.
func (r *run) download(command func(to string)) map[string]string {
	root, sums := r.world.Path("download"), map[string]string{}
	r.check(os.Mkdir(root, 0o700))
	command(root)
	r.check(fs.WalkDir(os.DirFS(root), ".", func(path string, d fs.DirEntry, err error) error {
		if err == nil && !d.IsDir() {
			var content []byte
			content, err = os.ReadFile(filepath.Join(root, path))
			sums[path] = sum(content)
		}
		return err
	}))
	r.check(os.RemoveAll(root))
	return sums
}

// verify returns how many versions a member finds damaged. If two devices were lost, it may first say
// that a change went with them, and nothing else. The judge decides whether that could be lost.
func (r *run) verify(m *machine) (damaged int) {
	var report struct {
		Damaged    int
		Unreadable []string
	}
	result := m.Try(nil, "--json", "verify")
	if json.Unmarshal([]byte(result.Stdout), &report) == nil && r.devicesLost() >= 2 &&
		len(report.Unreadable) == 1 && strings.HasSuffix(report.Unreadable[0], "this is said once") {
		result = m.Try(nil, "--json", "verify")
	}
	if json.Unmarshal([]byte(result.Stdout), &report) != nil || result.Status != 0 {
		r.t.Fatalf("%s fails to verify: %+v", m.Name, result)
	}
	return report.Damaged
}

// mend runs verify on a member whose bytes were altered. It may find old versions for which no
// repair exists, if their file has been purged on every other member. The next verify must pass.
func (r *run) mend(m *machine) {
	var report struct{ Unreadable []string }
	result := m.Try(nil, "--json", "verify")
	repairable := func(name string) bool {
		path, version, _ := strings.Cut(name, " (version ")
		return !strings.HasSuffix(version, "in history)") ||
			slices.ContainsFunc(r.members, func(other *machine) bool { return other != m && !r.purged(other, path) })
	}
	err := json.Unmarshal([]byte(result.Stdout), &report)
	if err != nil || result.Status != 0 && (len(report.Unreadable) == 0 || slices.ContainsFunc(report.Unreadable, repairable)) {
		r.t.Fatalf("%s fails to verify: %+v", m.Name, result)
	}
}

// purged reports whether a member has been told to forget a file's history, under any of its names.
func (r *run) purged(m *machine, path string) bool {
	names := map[string]bool{path: true}
	for range r.trace.Namings { // Each pass follows at least one more link.
		for _, c := range r.trace.Namings {
			if c.Linked != "" && (names[c.Linked] || names[c.New.Path]) {
				names[c.Linked], names[c.New.Path] = true, true
			}
		}
	}
	return slices.ContainsFunc(r.trace.Purges, func(c trace.Change) bool { return c.Node == m.Name && names[c.Old.Path] })
}

// An entry is a row of `lockbox ls`.
type entry struct {
	Path, Type string
	Copies     int
	Ignored    bool
	ConflictOf string `json:"conflict_of"`
}

// view also returns a sample of the member's wraps.
func (r *run) view(m *machine) (v trace.View, wraps [][]byte) {
	start, said := r.now(), &trace.Answers{Inspected: map[string]trace.Envelope{}}
	var log []struct{ ID string }
	var entries []entry
	m.JSON(&said.Status, "status")
	v = trace.View{Sighting: r.sight(m, r.since(start), said.Status), Answers: said}
	m.JSON(&log, "log")
	m.JSON(&entries, "ls", "-R")
	said.Damaged = r.verify(m)
	for _, record := range log {
		said.Records = append(said.Records, record.ID)
	}
	sums := r.download(func(to string) { m.Run("get", "/", to) })
	for _, e := range entries {
		if e.Type == "dir" {
			continue
		}
		if e.Ignored {
			v.Ignored = append(v.Ignored, trace.Item{Path: e.Path, Sum: sums[e.Path]})
			continue
		}
		inspected := r.inspect(m, e.Path)
		item := trace.Item{Path: cmp.Or(e.ConflictOf, e.Path), Sum: sums[e.Path]}
		v.Files = append(v.Files, trace.File{Item: item, Name: e.Path})
		inspected.Copies = e.Copies
		said.Inspected[e.Path] = inspected.Envelope
		if v.Envelopes++; !slices.ContainsFunc(v.Wraps, func(known []string) bool { return slices.Equal(known, inspected.Recipients) }) {
			v.Wraps = append(v.Wraps, inspected.Recipients)
		}
	}
	said.History, said.Usurped = r.history(m, sums), r.usurp(m)
	said.Secrets = r.foreignSecrets(m)
	old := r.wraps
	if r.round == 0 || r.trace.Audits[r.round-1].Views[0].Log == v.Log {
		old = nil
	}
	return v, r.searchWraps(m, v, old)
}

// history reads the old versions of some files that the last audit had, and
// that were then deleted.
func (r *run) history(m *machine, present map[string]string) map[string][]string {
	const sample = 8
	history := map[string][]string{}
	for _, c := range r.trace.Changes {
		deleted := c.Round == r.round && c.New.Path == "" && strings.HasPrefix(c.Old.Path, ownDir) && present[c.Old.Path] == ""
		if !deleted || c.Outcome != trace.Synced || len(history) == sample ||
			!slices.ContainsFunc(r.trace.Audits[r.round-1].Views[0].Files, func(f trace.File) bool { return f.Item == c.Old }) {
			continue
		}
		var versions []struct{ Version string }
		m.get(&versions, "history/"+c.Old.Path)
		history[c.Old.Path] = []string{}
		for _, v := range versions {
			if a := m.request(http.MethodGet, "files/"+c.Old.Path, "version="+v.Version, "", nil); a.outcome == trace.OK {
				history[c.Old.Path] = append(history[c.Old.Path], sum(a.body))
			}
		}
	}
	return history
}

// plaintext searches every home and log.
func (r *run) plaintext() (found []string) {
	search := func(path string, data []byte) {
		holds := func(secret string) bool { return bytes.Contains(data, []byte(secret)) }
		if strings.Contains(path, canary) || holds(canary) || slices.ContainsFunc(r.phrases, holds) {
			found = append(found, path)
		}
	}
	for _, m := range slices.Concat(r.all, r.hubs) {
		m.ReadDisk(search)
		search(m.Name+"'s log", []byte(m.Log()))
	}
	if r.org != nil {
		r.org.Admin.ReadDisk(search)
	}
	r.bucket.read(search)
	return found
}
