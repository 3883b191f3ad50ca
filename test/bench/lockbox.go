package bench

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"time"
)

// A device is one home, and the lockbox process that runs on it.
type device struct {
	*process
	endpoint
	s    *session
	site site
	name string
	home string
	// phrase is the file that holds the circle's owner phrase.
	phrase string
	// commandCPU adds up the processor time of the commands run on this home.
	commandCPU time.Duration
}

// A site is where on the network a device is.
type site struct {
	ip      string
	wrapper []string
}

var loopback = site{ip: "127.0.0.1"}

// A circle is devices that are all running. The first is the founder.
type circle []*device

type status struct {
	State          string `json:"state"`
	Epoch          string `json:"epoch"`
	Files          int    `json:"files"`
	Absent         int    `json:"absent"`
	PeersOnline    int    `json:"peers_online"`
	StaleEnvelopes int    `json:"stale_envelopes"`
	HubConnected   bool   `json:"hub_connected"`
	Depot          string `json:"depot"`
	BytesSent      int64  `json:"bytes_sent"`
	BytesReceived  int64  `json:"bytes_received"`
	Rescue         struct{ Kept int }
}

func (s *session) newDevice(at site) (*device, error) {
	d := &device{s: s, site: at, home: s.path("d")}
	d.name = filepath.Base(d.home)
	d.endpoint = s.endpoint(filepath.Join(d.home, "api.sock"), http.Header{})
	return d, os.WriteFile(d.home+".unlock", []byte("only for a benchmark"), 0o600)
}

// found starts a circle of one.
func (s *session) found(at site, flags ...string) (*device, error) {
	d, err := s.newDevice(at)
	if err != nil {
		return nil, err
	}
	d.phrase = d.home + ".phrase"
	var made struct{ Phrase string }
	return d, inOrder(
		func() error { return d.runJSON(&made, append([]string{"init", "--name", d.name}, flags...)...) },
		func() error { return os.WriteFile(d.phrase, []byte(made.Phrase), 0o600) },
		func() error { return d.up() },
	)
}

// admit joins a new device to d's circle, and does not start it.
func (d *device) admit(at site) (*device, error) {
	n, err := d.s.newDevice(at)
	if err != nil {
		return nil, err
	}
	n.phrase = d.phrase
	var invite struct{ Code string }
	if err := d.runJSON(&invite, "invite"); err != nil {
		return nil, err
	}
	return n, n.run("join", invite.Code, "--name", n.name)
}

// newCircle returns n connected devices that all hold the tree.
func (s *session) newCircle(n int, t tree) (circle, error) {
	founder, err := s.found(loopback)
	if err != nil {
		return nil, err
	}
	c := circle{founder}
	for len(c) < n {
		d, err := founder.admit(loopback)
		if err == nil {
			err = d.up()
		}
		if err != nil {
			return nil, err
		}
		c = append(c, d)
	}
	return c, inOrder(c.settle, func() error { return founder.load(t, "all") }, c.settle, s.flush)
}

// load imports a tree as untimed setup. Its source stays off the disk.
func (d *device) load(t tree, level string) error {
	if len(t) == 0 {
		return nil
	}
	source, err := os.MkdirTemp(d.s.MemoryDir, "lb-bench-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(source)
	if err := t.each(func(f file) error { return f.write(source) }); err != nil {
		return err
	}
	return d.put(source, t.root(), level)
}

// put imports the directory root from below source.
func (d *device) put(source, root, level string) error {
	return d.run("put", filepath.Join(source, root), root, "--wait", level, "--timeout", "60s")
}

// settle waits until every device is connected to every other, in one epoch,
// with no work left.
func (c circle) settle() error {
	err := c[0].s.until(5*time.Millisecond, func() (bool, error) {
		epochs := map[string]bool{}
		for _, d := range c {
			st, err := d.status()
			if err != nil || st.State != "member" || st.PeersOnline < len(c)-1 || st.StaleEnvelopes > 0 {
				return false, err
			}
			epochs[st.Epoch] = true
		}
		return len(epochs) == 1, nil
	})
	for _, d := range c {
		if err == nil && len(c) > 1 {
			err = d.sync("all")
		}
	}
	return err
}

// holds fails unless every device's folder is exactly the tree.
func (c circle) holds(t tree) error {
	if err := c.settle(); err != nil {
		return err
	}
	for _, d := range c {
		if err := d.holds(t); err != nil {
			return err
		}
	}
	return nil
}

// measure is the package's measure, with the commands' own time counted.
func (c circle) measure(work func() error) (usage, error) {
	var processes []*process
	for _, d := range c {
		processes, d.commandCPU = append(processes, d.process), 0
	}
	stop := c.profile()
	u, err := measure(processes, work)
	stop()
	for _, d := range c {
		u.cpu += d.commandCPU
	}
	return u, err
}

func (d *device) command(args ...string) *exec.Cmd {
	cmd := d.s.command(d.site.wrapper, append([]string{d.s.Lockbox}, args...)...)
	cmd.Env = append(os.Environ(), "LOCKBOX_NO_NOTIFY=1", "LOCKBOX_HOME="+d.home, "LOCKBOX_UNLOCK_FILE="+d.home+".unlock", "LOCKBOX_PHRASE_FILE="+d.phrase)
	return cmd
}

// output runs a command on the device's home, and sends what it prints to w.
func (d *device) output(w io.Writer, args ...string) error {
	cmd := d.command(args...)
	cmd.Stdout = w
	if err := d.s.finish(cmd); err != nil {
		return err
	}
	d.commandCPU += cmd.ProcessState.UserTime() + cmd.ProcessState.SystemTime()
	return nil
}

func (d *device) run(args ...string) error { return d.output(nil, args...) }

func (d *device) runJSON(v any, args ...string) error {
	var out bytes.Buffer
	if err := d.output(&out, append(args, "--json")...); err != nil {
		return err
	}
	return json.Unmarshal(out.Bytes(), v)
}

// up starts the device, and returns once its API answers.
func (d *device) up(args ...string) (err error) {
	if d.process, err = d.s.start(d.command(append([]string{"up", "--no-lan", "--listen", d.site.ip + ":0"}, args...)...)); err != nil {
		return err
	}
	return d.s.until(time.Millisecond, func() (bool, error) {
		_, err := d.status()
		return err == nil, d.alive()
	})
}

func (d *device) down() error {
	d.stop(syscall.SIGTERM)
	return nil
}

func (d *device) status() (st status, err error) {
	if err = d.getJSON("/v1/status", &st); err != nil && d.alive() != nil {
		err = d.alive()
	}
	return st, err
}

func (d *device) sync(level string) error { return d.run("sync", "--wait", level, "--timeout", "60s") }

func (d *device) save(f file, level string) error {
	return d.call(http.MethodPut, "/v1/files/"+f.path+"?wait="+level, &f, nil)
}

// has fails unless the device returns exactly the file.
func (d *device) has(f file) error {
	return d.call(http.MethodGet, "/v1/files/"+f.path, nil, f.compare)
}

// holds fails unless the device's folder is exactly the tree.
func (d *device) holds(t tree) error {
	st, err := d.status()
	if err == nil && st.Files != len(t) {
		err = fmt.Errorf("%d files, not %d", st.Files, len(t))
	}
	if err == nil {
		err = t.each(d.has)
	}
	if err != nil {
		return fmt.Errorf("check %s: %w", d.name, err)
	}
	return nil
}

// awaitFiles waits until the device has caught up and holds at least n files.
func (d *device) awaitFiles(n int) error {
	return d.s.until(5*time.Millisecond, func() (bool, error) {
		st, err := d.status()
		return st.State == "member" && st.Files-st.Absent >= n, err
	})
}
