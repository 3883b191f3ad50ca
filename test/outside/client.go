package outside

import (
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"lockbox/test/proctest"
	"lockbox/test/trace"
)

const (
	user = "ann"
	// canary is in every name and all content, and so must be on no disk.
	canary = "plaintext-canary"
	// Files in ownDir are written once, and then moved or deleted by one client at
	// a time. All clients at once append to those in sharedDir.
	ownDir      = canary + "-own"
	sharedDir   = canary + "-shared"
	sharedFiles = 4
	// nested ends the path of a file that has a directory to itself, and moves with it.
	nested   = "/" + canary + "-nested"
	patience = "1s" // for a second copy
)

func sharedPath(i int) string { return fmt.Sprintf("%s/ledger%d.txt", sharedDir, i) }

func sum(content []byte) string { return fmt.Sprintf("%.8x", sha256.Sum256(content)) }

// draft is one more shared file. Only a slow editor opens it through the mount.
const draft = sharedDir + "/draft.txt"

// A load is the clients of one round.
type load struct {
	stop    chan struct{}
	clients sync.WaitGroup
}

// repeat calls step, with short random rests, until the load stops.
func (l *load) repeat(rest time.Duration, step func()) {
	l.clients.Go(func() {
		for {
			select {
			case <-l.stop:
				return
			case <-time.After(rand.N(rest)):
				step()
			}
		}
	})
}

func (r *run) addClients(m *machine) {
	rest := r.Step / 4
	repeat := func(rest time.Duration, step func()) {
		r.load.repeat(rest, func() {
			m.working.RLock()
			defer m.working.RUnlock()
			if !m.asleep.Load() && !r.idle.Load() {
				step()
			}
		})
	}
	if m.raiding {
		repeat(rest, r.newClient(m, 8).vandalise)
		return
	}
	for i := range 2 {
		repeat(rest, r.newClient(m, i).change)
	}
	repeat(rest/4, r.newClient(m, 2).read)
	repeat(2*rest, r.newClient(m, 4).list)
	if r.ruled() && r.mayIgnore(m) {
		repeat(2*rest, r.newClient(m, 6).saveIgnored)
	}
	if r.squeeze != nil {
		repeat(2*r.Step, r.newClient(m, 16).saveLarge)
	}
	if m.mount != "" {
		repeat(rest, r.newClient(m, 5).editSlowly)
		repeat(2*rest, r.newClient(m, 7).writeBlindly)
	}
}

// stopWork has no client start anything more, and waits for those of a device that is awake.
func (r *run) stopWork(m *machine) {
	r.idle.Store(true)
	m.working.Lock()
	defer m.working.Unlock()
}

func (r *run) stopLoad() {
	if r.load != nil {
		close(r.load.stop)
		all := slices.Clone(r.all)
		hung := time.AfterFunc(2*proctest.Patience, func() { // Their calls then fail, with no cause on record.
			for _, m := range all {
				m.abortMount()
			}
		})
		r.load.clients.Wait()
		hung.Stop()
		r.load = nil
	}
}

// A client is one program on one device. It stops before the device changes key.
type client struct {
	r      *run
	m      *machine
	rng    *rand.Rand
	name   string
	tokens int
	start  time.Duration // of the call in hand
}

func (r *run) newClient(m *machine, i int) *client {
	name := fmt.Sprintf("%s-%.4s-r%d-c%d", m.Name, m.id, r.round, i)
	return &client{r: r, m: m, name: name, start: r.now(), rng: rand.New(rand.NewPCG(r.Seed, uint64(r.now())))}
}

func (c *client) token() string {
	c.tokens++
	return fmt.Sprintf("%s-%s-%d", canary, c.name, c.tokens)
}

func (c *client) via() string {
	routes := []string{"api", "api", "api", "cli"}
	if c.m.mount != "" {
		routes = append(routes, "mount", "mount")
	}
	return pick(c.rng, routes)
}

func (c *client) call(via string, a answer) trace.Call {
	return trace.Call{Span: c.r.since(c.start), Node: c.m.Name, Via: via, Outcome: a.outcome, Detail: a.detail}
}

func (c *client) change() {
	c.start = c.r.now()
	switch n := c.rng.IntN(10); {
	case n < 3:
		c.create(c.via())
	case n < 6:
		c.edit(c.rng.IntN(sharedFiles))
	case n < 9:
		c.moveOrDelete(n == 6)
	default:
		c.probe()
	}
}

// send makes a change at a random level of waiting, and records it.
func (c *client) send(via string, change trace.Change, do func(level string) answer) trace.Outcome {
	level := pick(c.rng, []string{"saved", "synced", "synced", "all"})
	if c.r.inShifts.Load() && c.rng.IntN(4) > 0 {
		level = "deposited"
	}
	starts := c.m.starts.Load()
	a := do(level)
	if a.outcome == trace.OK && via == "mount" && level != "saved" {
		// A sync speaks for the change only if the same daemon took both.
		if c.m.command(nil, "sync", "--wait", level, "--timeout", patience).outcome != trace.OK || c.m.starts.Load() != starts {
			level = "saved"
		}
	}
	if a.outcome == trace.OK {
		if a.outcome = trace.Synced; level == "saved" {
			a.outcome = trace.Saved
		} else if level == "deposited" {
			a.outcome, change.DepositedAt = trace.Saved, c.r.now()
		}
	}
	change.Call = c.call(via, a)
	note(c.r, &c.r.trace.Changes, change)
	if change.New.Path != change.Old.Path && change.New.Path != "" {
		note(c.r, &c.r.paths, change.New)
	}
	if change.DepositedAt != 0 && strings.HasPrefix(change.New.Path, ownDir) {
		note(c.r, &c.r.pool, change.New)
	}
	return a.outcome
}

func waiting(level string) string { return "wait=" + level + "&timeout=" + patience }

func (c *client) put(via string, old trace.Item, path string, content []byte, etag string) trace.Outcome {
	return c.send(via, trace.Change{Old: old, New: trace.Item{Path: path, Sum: sum(content)}, Size: len(content), ByRename: via == "mount"}, func(level string) answer {
		switch via {
		case "cli":
			return c.m.command(content, "put", "-", path, "--wait", level, "--timeout", patience)
		case "mount":
			return c.m.shell(content, `[[ $1 != *$3 ]] || mkdir "${1%/*}"; cat >"$1$2"; mv "$1$2" "$1"; sync "$1" "${1%/*}"`, path, "."+c.token()+trace.Scratch, nested)
		}
		return c.m.request(http.MethodPut, "files/"+path, waiting(level), etag, content)
	})
}

func (*client) content(token string, size int) []byte {
	content := make([]byte, size)
	_, _ = rand.NewChaCha8(sha256.Sum256([]byte(token))).Read(content) // It never fails.
	return append(content, token...)
}

func (c *client) create(via string) string {
	token := c.token()
	size := c.rng.IntN(4096)
	if n := c.rng.IntN(40); n == 0 {
		size = c.rng.IntN(4 << 20)
	} else if n < 5 {
		size = c.rng.IntN(200 << 10)
	}
	content, path := c.content(token, size), ownDir+"/"+token
	if c.rng.IntN(6) == 0 {
		path += nested
	}
	if c.put(via, trace.Item{}, path, content, "") == trace.Synced {
		note(c.r, &c.r.pool, trace.Item{Path: path, Sum: sum(content)})
	}
	return path
}

// edit reads a shared file and saves it with one more line.
func (c *client) edit(i int) {
	path, token := sharedPath(i), c.token()
	if c.via() != "mount" {
		c.m.editing[i].RLock()
		defer c.m.editing[i].RUnlock()
		if a := c.fetch("api", path); a.outcome == trace.OK {
			c.put("api", trace.Item{Path: path, Sum: sum(a.body)}, path, append(a.body, token+"\n"...), a.etag)
		}
		return
	}
	c.m.editing[i].Lock()
	defer c.m.editing[i].Unlock()
	// Each script prints what it read, and then a dot, before it writes.
	script := pick(c.rng, []string{
		`exec 4<"$1" 3<>"$1"; cat <&3; echo -n .; echo "$2" >&3; exec 3>&- 4>&-; sync "$1"`,
		`old=$(cat "$1"); printf '%s\n.' "$old"; printf '%s\n' "$old" "$2" >"$3"; mv "$3" "$1"; sync "$1" "${1%/*}"`,
	})
	c.start = c.r.now()
	a := c.m.shell(nil, script, path, token, sharedDir+"/"+token+trace.Scratch)
	end := len(a.body) - 1
	if end < 0 || a.body[end] != '.' {
		note(c.r, &c.r.trace.Reads, trace.Read{Call: c.call("mount", a), Item: trace.Item{Path: path}})
		return
	}
	old := trace.Item{Path: path, Sum: sum(a.body[:end])}
	note(c.r, &c.r.trace.Reads, trace.Read{Call: c.call("mount", answer{outcome: trace.OK}), Item: old})
	if a.outcome == trace.OK {
		a.outcome = trace.Saved
	}
	edited := trace.Item{Path: path, Sum: sum(append(a.body[:end], token+"\n"...))}
	note(c.r, &c.r.trace.Changes, trace.Change{Call: c.call("mount", a), Old: old, New: edited, ByRename: strings.Contains(script, "mv ")})
}

// endEditor has the slow editor forget what it has read. Call it once the daemon is dead,
// or the editor could read again in between.
func (m *machine) endEditor() {
	m.saving.Lock()
	defer m.saving.Unlock()
	m.losses.Add(1)
}

// editSlowly reads the draft through the mount, and saves it with one more line
// after other devices have changed it, and perhaps after a restart.
func (c *client) editSlowly() {
	losses := c.m.losses.Load()
	a := c.fetch("mount", draft)
	if a.outcome != trace.OK {
		return
	}
	time.Sleep(rand.N(6 * c.r.Step))
	c.m.saving.Lock()
	defer c.m.saving.Unlock()
	if c.m.losses.Load() == losses { // No editor outlives its machine's disk, or a power cut.
		c.start = c.r.now()
		c.put("mount", trace.Item{Path: draft, Sum: sum(a.body)}, draft, append(a.body, c.token()+"\n"...), "")
	}
}

func (c *client) moveOrDelete(remove bool) {
	c.r.mu.Lock()
	if len(c.r.pool) == 0 {
		c.r.mu.Unlock()
		return
	}
	i := c.rng.IntN(len(c.r.pool))
	change := trace.Change{Old: c.r.pool[i]}
	c.r.pool = slices.Delete(c.r.pool, i, i+1)
	c.r.mu.Unlock()

	// That a directory moves does not show that its file was there.
	if strings.HasSuffix(change.Old.Path, nested) && c.fetch("api", change.Old.Path).outcome != trace.OK {
		note(c.r, &c.r.pool, change.Old)
		return
	}
	c.start = c.r.now()
	via, from, to := c.via(), change.Old.Path, ownDir+"/"+c.token()
	if !remove {
		from = strings.TrimSuffix(from, nested)
		change.New = trace.Item{Path: to + change.Old.Path[len(from):], Sum: change.Old.Sum}
	}
	outcome := c.send(via, change, func(level string) answer {
		switch {
		case via == "api" && remove:
			return c.m.request(http.MethodDelete, "files/"+from, waiting(level), "", nil)
		case via == "api":
			return c.m.request(http.MethodPost, "move/"+from, waiting(level)+"&to="+to, "", nil)
		case via == "cli" && remove:
			return c.m.command(nil, "rm", from, "--wait", level, "--timeout", patience)
		case via == "cli":
			return c.m.command(nil, "mv", from, to, "--wait", level, "--timeout", patience)
		case remove:
			return c.m.shell(nil, `rm "$1"; sync "${1%/*}"`, from)
		default:
			return c.m.shell(nil, `mv "$1" "$2"; sync "${1%/*}"`, from, to)
		}
	})
	if outcome == trace.Missing {
		note(c.r, &c.r.pool, change.Old)
	} else if outcome == trace.Synced && !remove {
		note(c.r, &c.r.pool, change.New)
	}
}

// probe asks for the status, and then sees whom a new file is wrapped for.
func (c *client) probe() {
	var status trace.Status
	if !c.m.get(&status, "status") {
		return
	}
	c.r.sight(c.m, c.r.since(c.start), status)
	start := c.r.now()
	c.start = start
	if e := new(trace.Envelope); c.m.get(e, "inspect/"+c.create("api")) {
		note(c.r, &c.r.trace.Wraps, trace.Wrap{Span: c.r.since(start), Node: c.m.Name, Way: "stored", Recipients: e.Recipients})
	}
}
