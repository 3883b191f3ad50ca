package outside

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"lockbox/test/proctest"
	"lockbox/test/trace"
)

// A machine is a device or a hub.
type machine struct {
	*proctest.Node
	hub             bool
	id              string
	program         string // the one that is installed
	mount           string
	disk            *proctest.Disk // nil without Options.Disks
	cache           []string       // the flags that limit it
	outdated        atomic.Bool    // it runs the first release, which has no links, locks or ignored files
	asleep          atomic.Bool    // between its shifts
	running, paused bool
	locked          bool
	restored        bool            // its home has been put back from a backup since it joined
	raiding         bool            // a thief has it
	flags           []string        // for its next start
	backups         []string        // copies of its home under its present key
	slips           map[needle]bool // some that hubs had for it, before it was evicted
	starts, losses  atomic.Int64
	http            *http.Client
	// Programs on one machine that edit one file through the mount would overwrite
	// each other, as on any disk, so they take turns.
	editing [sharedFiles]sync.RWMutex
	working sync.RWMutex // each client holds it for a step
	saving  sync.Mutex   // keeps the disk in place while the slow editor saves
}

func (r *run) newMachine() *machine {
	m := &machine{Node: r.world.Node(fmt.Sprint("d", len(r.all)))}
	m.Env = append(m.Env, "LOCKBOX_PHRASE_FILE="+r.world.Path("phrase"))
	if r.Mount {
		m.mount = m.Home + ".mount"
	}
	m.Program = m.Home + ".program"
	if r.Mixed != "" && len(r.all)%2 == 1 {
		r.install(m, r.Mixed)
	} else {
		r.install(m, r.program)
	}
	if r.Disks {
		r.giveDisk(m)
	}
	if len(r.all) > 0 { // The founder would find that its enrolment has expired.
		r.setClock(m)
	}
	if r.Rough {
		r.roughen(m)
	}
	if r.Loss > 0 {
		m.LosePackets(r.Loss)
	}
	m.http = &http.Client{Timeout: proctest.Patience, Transport: &http.Transport{
		DisableKeepAlives:     true, // so that no request is ever repeated
		ExpectContinueTimeout: proctest.Patience,
		DialContext: func(ctx context.Context, _, _ string) (net.Conn, error) {
			return new(net.Dialer).DialContext(ctx, "unix", filepath.Join(m.Home, "api.sock"))
		},
	}}
	r.all = append(r.all, m)
	return m
}

func (r *run) start(m *machine) {
	if m.starts.Add(1); m.hub { // A device has clients, which share its environment.
		r.setClock(m)
	}
	m.Up(m.upFlags()...)
	m.running = true
}

func (m *machine) upFlags() []string {
	flags := slices.Concat(m.flags, m.cache)
	if !slices.Contains(flags, "--cache-size") && !m.outdated.Load() && !m.hub { // A home remembers its last.
		flags = append(flags, "--cache-size", "0")
	}
	if m.mount != "" {
		flags = append(flags, "--mount", m.mount)
	}
	return flags
}

func (m *machine) unmount() {
	if m.mount != "" {
		_ = exec.Command("fusermount3", "-uz", m.mount).Run() // It may not be mounted.
	}
}

// abortMount frees the clients whose calls are never answered, as nothing else does.
func (m *machine) abortMount() {
	if m.mount != "" {
		_ = exec.Command("umount", "--force", "--no-canonicalize", m.mount).Run() // It may not be mounted.
	}
}

// An answer is what came back, by any route.
type answer struct {
	outcome trace.Outcome
	body    []byte
	etag    string
	detail  string
}

// request makes one call on the API socket.
func (m *machine) request(method, route, query, ifMatch string, body []byte) answer {
	target := url.URL{Scheme: "http", Host: "lockbox", Path: "/v1/" + route, RawQuery: query}
	req, err := http.NewRequest(method, target.String(), bytes.NewReader(body))
	if err != nil {
		return answer{outcome: trace.Failed, detail: err.Error()}
	}
	if len(body) > 64<<10 { // As curl does.
		req.Header.Set("Expect", "100-continue")
	}
	if ifMatch != "" {
		req.Header.Set("If-Match", ifMatch)
	}
	resp, err := m.http.Do(req)
	if err == nil {
		defer resp.Body.Close()
		if body, err = io.ReadAll(resp.Body); errors.Is(err, io.ErrUnexpectedEOF) && strings.HasPrefix(route, "files/") && method == http.MethodGet {
			return answer{outcome: trace.NotHere, detail: err.Error()} // It can only break off, if the rest is elsewhere.
		}
	}
	if err != nil {
		return answer{outcome: trace.Failed, detail: err.Error()}
	}
	if resp.StatusCode == http.StatusOK {
		return answer{outcome: trace.OK, body: body, etag: resp.Header.Get("ETag")}
	}
	var refusal struct{ Code string }
	_ = json.Unmarshal(body, &refusal) // With no code it is a plain failure.
	return answer{outcome: cmp.Or(refusals[fmt.Sprint(resp.StatusCode, " ", refusal.Code)], trace.Failed), detail: string(body)}
}

var refusals = map[string]trace.Outcome{
	"403 removed": trace.Removed, "404 not-found": trace.Missing, "500 damaged": trace.Damaged,
	"403 wrong-phrase": trace.WrongPhrase, "503 catching-up": trace.CatchingUp, "504 waiting": trace.Saved,
	"409 ignored":  trace.Saved, // until the device can read the rules
	"503 not-here": trace.NotHere, "507 no-space": trace.NoSpace,
}

// get decodes the answer to a GET, and reports whether there was one. A query may follow the route.
func (m *machine) get(result any, route string) bool {
	route, query, _ := strings.Cut(route, "?")
	a := m.request(http.MethodGet, route, query, "", nil)
	return a.outcome == trace.OK && json.Unmarshal(a.body, result) == nil
}

// command runs lockbox.
func (m *machine) command(stdin []byte, args ...string) answer {
	result := m.Try(bytes.NewReader(stdin), args...)
	a := answer{outcome: trace.OK, body: []byte(result.Stdout), detail: result.Stderr}
	if result.Status == 3 {
		a.outcome = trace.Saved
	} else if result.Status != 0 {
		a.outcome = complaint(result.Stderr)
	}
	return a
}

// shell runs a script in the mount. It is a separate process because a fork of
// ours would wait for a paused daemon if we held one of its files open. The
// guard keeps it out of the bare directory when nothing is mounted.
func (m *machine) shell(stdin []byte, script string, args ...string) answer {
	const guard = `export LC_ALL=C; cd "$0" 2>&- && [ "$(stat -f -c %t . 2>&-)" = 65735546 ] || { echo not mounted >&2; exit 1; }; `
	ctx, cancel := context.WithTimeout(context.Background(), proctest.Patience)
	defer cancel()
	var stdout, stderr bytes.Buffer
	cmd := exec.CommandContext(ctx, "bash", append([]string{"-ec", guard + script, m.mount}, args...)...)
	cmd.Stdin, cmd.Stdout, cmd.Stderr = bytes.NewReader(stdin), &stdout, &stderr
	if err := cmd.Run(); err != nil {
		return answer{outcome: complaint(stderr.String()), body: stdout.Bytes(), detail: fmt.Sprint(stderr.String(), err)}
	}
	return answer{outcome: trace.OK, body: stdout.Bytes()}
}

// complaint reads an error message as a person would.
func complaint(message string) trace.Outcome {
	message = strings.ToLower(message)
	switch {
	case strings.Contains(message, "no such file"):
		return trace.Missing
	case strings.Contains(message, "catching up"), strings.Contains(message, "temporarily unavailable"):
		return trace.CatchingUp
	case strings.Contains(message, "no longer a member"):
		return trace.Removed
	case strings.Contains(message, "no space left"), strings.Contains(message, "disk is full"):
		return trace.NoSpace
	case strings.Contains(message, "not on this device"), strings.Contains(message, "host is down"),
		strings.Contains(message, "only on members that are offline"), strings.Contains(message, "only once its content has come"):
		return trace.NotHere
	case strings.Contains(message, "damaged"), strings.Contains(message, "input/output error"):
		return trace.Damaged
	}
	return trace.Failed
}
