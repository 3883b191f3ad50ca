package bench

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"maps"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"time"
)

const (
	// tightQuota is the default of 10 GB, scaled down with the large files by about 75.
	tightQuota = 128 << 20
	// stillFor is how long a device's traffic must stand still for it to be done, and longestSitting how long that is waited for.
	stillFor, longestSitting = 2500 * time.Millisecond, time.Minute
)

func (s *session) startLoopbackOrg() (org, error) {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return org{}, err
	} else if err := l.Close(); err != nil {
		return org{}, err
	}
	return s.startOrgAt(loopback, l.Addr().String())
}

// A household is one person's devices, which are never on together, and a hub. Spares stay off.
type household struct {
	*session
	hub   *device
	users []*device
	on    *device
	quota int
	// versions has each path's contents, the latest last. A deleted path has none.
	versions map[string][]file
	// written counts the new bytes of all saves, and sent what the devices have sent since the setup.
	written, sent int64
}

func (s *session) newHousehold(users, spares, quota int) (*household, error) {
	h := &household{session: s, quota: quota, versions: map[string][]file{}}
	o, err := s.startLoopbackOrg()
	if err != nil {
		return nil, err
	} else if err := o.admin.run("admin", "policy", "--depot-size", fmt.Sprint(quota)); err != nil {
		return nil, err
	}
	founder, err := s.found(loopback, "--enrol", o.enrolment)
	all := circle{founder}
	for err == nil && len(all) < users+spares {
		var d *device
		if d, err = founder.admit(loopback); err == nil {
			all, err = append(all, d), d.up()
		}
	}
	if err != nil {
		return nil, err
	}
	first := s.newFile("first", smallSize)
	h.note(first, 0)
	if err := inOrder(func() error { return founder.save(first, "saved") }, all.settle, founder.awaitStill); err != nil {
		return nil, err
	}
	for _, d := range slices.Backward(all) {
		_ = d.down() // It cannot fail.
	}
	h.hub, h.users = o.hub, all[:users]
	return h, nil
}

func (s *session) quota() int { return max(s.scaled(tightQuota), 4<<20) }

func (d *device) mountPoint() string { return d.home + ".mount" }

// awaitStill returns once the device has reached its depot, and has stopped sending and fetching.
func (d *device) awaitStill() error {
	const chatter = 4 << 10
	began, moved, last := time.Now(), time.Now(), int64(0)
	return d.s.until(100*time.Millisecond, func() (bool, error) {
		st, err := d.status()
		if traffic := st.BytesSent + st.BytesReceived; traffic > last+chatter || !st.HubConnected || st.Depot == "unreachable" {
			moved, last = time.Now(), traffic
		}
		return time.Since(moved) > stillFor || time.Since(began) > longestSitting, err
	})
}

// sit ends the sitting that is under way, and begins one of d. It returns once that has collected.
func (h *household) sit(d *device) error {
	if err := h.rise(); err != nil {
		return err
	}
	h.on = d
	h.atEnd(func() { _ = exec.Command("fusermount3", "-uz", d.mountPoint()).Run() }) // usually there is nothing left
	return inOrder(func() error { return d.up("--mount", d.mountPoint()) }, d.awaitStill)
}

// rise lets the device that is on send what it will, and shuts its lid.
func (h *household) rise() error {
	d := h.on
	if d == nil {
		return nil
	} else if err := inOrder(d.awaitStill, func() error { return d.call(http.MethodPost, "/v1/sleep", nil, nil) }); err != nil {
		return err
	}
	st, err := d.status()
	h.on, h.sent = nil, h.sent+st.BytesSent
	return errors.Join(err, d.down())
}

func (h *household) note(f file, newBytes int64) {
	h.versions[f.path], h.written = append(h.versions[f.path], f), h.written+newBytes
}

// write saves a file in place. One program makes all such saves, which is the worst case for their order.
func (h *household) write(f file) error {
	h.note(f, f.size)
	return f.write(h.on.mountPoint())
}

// replace saves over a file as office programs do: another program reads it, writes a new file, and renames that.
func (h *household) replace(f file, newBytes int64) error {
	h.note(f, newBytes)
	cmd := h.command(nil, "sh", "-c", `cat "$0" >/dev/null && cat >"$0.tmp" && mv "$0.tmp" "$0"`, filepath.Join(h.on.mountPoint(), f.path))
	cmd.Stdin = f.open()
	return h.finish(cmd)
}

// tagSize is what a photo's keywords take.
const tagSize = 300

// tagged returns a file with a few more bytes near its start.
func (h *household) tagged(f file) file {
	tag := h.newFile("", tagSize)
	return file{f.path, f.size + tagSize, func() io.Reader {
		old := f.open()
		return io.MultiReader(io.LimitReader(old, 20), tag.open(), old)
	}}
}

func (h *household) latest(path string) file { return h.versions[path][len(h.versions[path])-1] }

type listed struct {
	Path, Type string
	Local      bool
}

func (h *household) list() (files []listed, err error) {
	err = h.on.runJSON(&files, "ls", "-R")
	if st, _ := h.on.status(); err != nil && st.State == "catching-up" { // It lists nothing yet.
		return nil, nil
	}
	return slices.DeleteFunc(files, func(e listed) bool { return e.Type != "file" }), err
}

// missing returns the paths whose latest bytes the device that is on lacks. It reads all that the
// device has through the mount, and fails if that is anything but a whole version.
func (h *household) missing() (map[string]bool, error) {
	lacks := map[string]bool{}
	for path := range maps.Keys(h.versions) {
		lacks[path] = true
	}
	files, err := h.list()
	if err != nil {
		return nil, err
	}
	for _, e := range files {
		path := filepath.Clean("/" + e.Path)[1:]
		versions := h.versions[path]
		if filepath.Ext(path) == ".tmp" { // Its rename waits.
			versions = h.versions[path[:len(path)-len(".tmp")]]
		}
		if !e.Local {
			continue
		}
		data, err := os.ReadFile(filepath.Join(h.on.mountPoint(), path))
		if errors.Is(err, os.ErrNotExist) {
			// A rename may have come since the listing. What is listed still must open.
			if now, listErr := h.list(); listErr == nil && !slices.Contains(now, e) {
				continue
			}
		}
		if err != nil {
			return nil, err
		}
		i := slices.IndexFunc(versions, func(f file) bool { return f.size == int64(len(data)) && f.compare(bytes.NewReader(data)) == nil })
		if i < 0 {
			return nil, fmt.Errorf("%s has %s with bytes that nobody saved there", h.on.name, path)
		} else if i == len(versions)-1 {
			delete(lacks, path)
		}
	}
	return lacks, nil
}

// level has the devices take turns until none lacks anything, for at most so many sittings. It returns
// the most files that one of them lacked in the last round.
func (h *household) level(most int) (lacked int, err error) {
	lacks := slices.Repeat([]int{len(h.versions)}, len(h.users))
	for i, n := slices.Index(h.users, h.on), 0; n < most && slices.Max(lacks) > 0; n++ {
		i = (i + 1) % len(h.users)
		if err := h.sit(h.users[i]); err != nil {
			return 0, err
		}
		missing, err := h.missing()
		if err != nil {
			return 0, err
		}
		lacks[i] = len(missing)
	}
	return slices.Max(lacks), h.rise()
}

// recordOverhead is called once the last sitting has ended.
func (h *household) recordOverhead(name string) {
	h.record(name, "times", float64(h.sent)/float64(h.written)).atMost(1.2)
}
