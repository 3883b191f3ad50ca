package mount_test

import (
	"bufio"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"lockbox/test/proctest"
)

func TestMain(m *testing.M) { proctest.Main(m) }

// A device is a real lockbox process with its folder mounted.
type device struct {
	*proctest.Node
	t     *testing.T
	world *proctest.World
	dir   string
	env   []string // for scripts
	// archives has the inputs of the programs that unpacking has started.
	archives []io.Closer
}

// need skips a test on a machine that lacks FUSE or one of the programs.
func need(t *testing.T, programs ...string) {
	t.Helper()
	if err := unix.Access("/dev/fuse", unix.R_OK|unix.W_OK); err != nil {
		t.Skipf("/dev/fuse: %v", err)
	}
	for _, program := range append(programs, "fusermount3") {
		if _, err := exec.LookPath(program); err != nil {
			t.Skip(err)
		}
	}
}

// pair returns the two devices of a new circle, for a parallel test.
func pair(t *testing.T, programs ...string) (a, b *device) {
	t.Helper()
	t.Parallel()
	return serialPair(t, programs...)
}

func serialPair(t *testing.T, programs ...string) (a, b *device) {
	t.Helper()
	need(t, programs...)
	w := proctest.New(t)
	a, b = newDevice(t, w, "laptop"), newDevice(t, w, "desktop")
	a.Init()
	a.up()
	b.Join(a.Node)
	b.up()
	w.Settle(a.Node, b.Node)
	return a, b
}

// newDevice gives all but the desktop the mount that most users get. Root's has allow_other.
func newDevice(t *testing.T, w *proctest.World, name string) *device {
	d := &device{Node: w.Node(name), t: t, world: w, dir: w.Path(name + " files")}
	if name != "desktop" {
		ordinary, err := filepath.Abs("testdata/ordinary")
		must(t, err)
		d.Env = append(d.Env, "PATH="+ordinary+":"+os.Getenv("PATH"))
	}
	return d
}

// kill leaves a dead mount behind, until the next start or the end of the test.
func (d *device) kill() {
	d.Kill()
	d.unmountAtTheEnd()
}

func (d *device) unmountAtTheEnd() {
	d.t.Cleanup(func() { _ = exec.Command("fusermount3", "-uz", d.dir).Run() })
}

func (d *device) up() { d.Up("--mount", d.dir) }

func (d *device) path(name string) string { return filepath.Join(d.dir, name) }

func (d *device) mounted() bool {
	table, err := os.ReadFile("/proc/self/mounts")
	must(d.t, err)
	return strings.Contains(string(table), " "+strings.ReplaceAll(d.dir, " ", `\040`)+" ")
}

func (d *device) write(name, content string) {
	d.t.Helper()
	must(d.t, os.WriteFile(d.path(name), []byte(content), 0o644))
}

// load defines a command by which a script's own process reads some files, as an editor would.
const load = `load() { for f; do while read -r _; do :; done < "$f"; done; }; `

// overwrite is an edit: its process reads the file, and then saves other bytes.
func (d *device) overwrite(name, content string) {
	d.t.Helper()
	d.read(name)
	d.write(name, content)
}

func (d *device) open(name string, flags int) *os.File {
	d.t.Helper()
	f, err := os.OpenFile(d.path(name), flags, 0o644)
	must(d.t, err)
	d.t.Cleanup(func() { f.Close() })
	return f
}

func (d *device) read(name string) string {
	d.t.Helper()
	content, err := os.ReadFile(d.path(name))
	must(d.t, err)
	return string(content)
}

func (d *device) expect(name, want string) {
	d.t.Helper()
	if got := d.read(name); got != want {
		d.t.Fatalf("on %s, %q holds %.80q, not %.80q", d.Name, name, got, want)
	}
}

// expectFiles checks the contents of all the files in a directory, in any order.
func (d *device) expectFiles(dir string, want ...string) {
	d.t.Helper()
	var names, got []string
	entries, err := os.ReadDir(d.path(dir))
	must(d.t, err)
	for _, e := range entries {
		if e.Type().IsRegular() {
			names, got = append(names, e.Name()), append(got, d.read(filepath.Join(dir, e.Name())))
		}
	}
	if !slices.Equal(slices.Sorted(slices.Values(got)), slices.Sorted(slices.Values(want))) {
		d.t.Fatalf("on %s, %q hold %q; want %q", d.Name, names, got, want)
	}
}

// sh runs a script in the mount, which must succeed, and returns all that it printed.
func (d *device) sh(script string, args ...string) string {
	d.t.Helper()
	out, err := d.shell(script, args...).CombinedOutput()
	if err != nil {
		d.t.Fatalf("on %s, %s: %v\n%s", d.Name, script, err, out)
	}
	return string(out)
}

func (d *device) shell(script string, args ...string) *exec.Cmd {
	// The child changes directory itself: doing so between fork and exec would
	// hold up the whole test process while a daemon is paused.
	cmd := exec.Command("sh", slices.Concat([]string{"-ec", `cd "$0"; ` + script, d.dir}, args)...)
	cmd.Env = append(os.Environ(), "GIT_CONFIG_GLOBAL=/dev/null", "GIT_CONFIG_NOSYSTEM=1",
		"GIT_AUTHOR_NAME=a", "GIT_AUTHOR_EMAIL=a@example.com", "GIT_COMMITTER_NAME=a", "GIT_COMMITTER_EMAIL=a@example.com")
	cmd.Env = append(cmd.Env, d.env...)
	return cmd
}

// A program is a process that runs on, and takes its input a line at a time.
type program struct {
	*exec.Cmd
	t   *testing.T
	in  io.WriteCloser
	out *bufio.Scanner
}

// start runs a script in the mount, in a session of its own.
func (d *device) start(script string, args ...string) *program {
	p := &program{Cmd: d.shell(script, args...), t: d.t}
	p.SysProcAttr = &syscall.SysProcAttr{Setsid: true, Pdeathsig: syscall.SIGKILL}
	var err error
	p.in, err = p.StdinPipe()
	must(d.t, err)
	out, err := p.StdoutPipe()
	must(d.t, err)
	p.out, p.Stderr = bufio.NewScanner(out), p.Stdout
	must(d.t, p.Start())
	d.t.Cleanup(func() {
		if p.ProcessState == nil {
			p.kill()
			_ = p.Wait()
		}
	})
	return p
}

func (p *program) kill() { _ = syscall.Kill(-p.Process.Pid, syscall.SIGKILL) }

// scan reads a line into p.out, unless the program stays silent for too long.
func (p *program) scan() bool {
	defer time.AfterFunc(proctest.Patience, p.kill).Stop()
	return p.out.Scan()
}

// await returns what the program prints up to a line.
func (p *program) await(line string) (before []string) {
	p.t.Helper()
	for p.scan() {
		if p.out.Text() == line {
			return before
		}
		before = append(before, p.out.Text())
	}
	p.t.Fatalf("no %q in %q", line, before)
	return nil
}

// do has a shell run a command.
func (p *program) do(command string) {
	p.t.Helper()
	fmt.Fprintln(p.in, command+"; echo done")
	p.await("done")
}

func (p *program) finish() {
	p.t.Helper()
	must(p.t, errors.Join(p.in.Close(), p.Wait()))
}

// sync waits until the devices hold the same versions. It ends their archives, or it would wait for the rest of those.
func sync(devices ...*device) {
	for _, d := range devices {
		for _, archive := range d.archives {
			_ = archive.Close() // It may have ended already.
		}
	}
	for _, d := range slices.Concat(devices, devices[:len(devices)-1]) {
		d.Run("sync", "--wait", "all", "--timeout", proctest.Patience.String())
	}
}

// apart runs onA and onB while the devices cannot reach each other, and reunites them.
func apart(a, b *device, onA, onB func()) {
	sync(a, b)
	b.Stop()
	onA()
	a.Stop()
	b.up()
	onB()
	a.up()
	a.world.Settle(a.Node, b.Node)
	sync(a, b)
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// describeTree maps each path under root to all that should sync about it.
func describeTree(t *testing.T, root string, times bool) map[string]string {
	t.Helper()
	tree := map[string]string{}
	must(t, filepath.WalkDir(root, func(path string, d fs.DirEntry, err error) error {
		if err != nil || path == root {
			return err
		}
		info, err := d.Info()
		if err != nil {
			return err
		}
		var body []byte
		if info.Mode().IsRegular() {
			body, err = os.ReadFile(path)
		} else if !d.IsDir() {
			var target string
			target, err = os.Readlink(path)
			body = []byte(target)
		}
		if !d.IsDir() && info.Size() != int64(len(body)) {
			err = errors.Join(err, fmt.Errorf("%s has %d bytes, but its size is %d", path, len(body), info.Size()))
		}
		description := fmt.Sprintf("%v %d %x", info.Mode(), len(body), sha256.Sum256(body))
		if times {
			description += fmt.Sprint(" ", info.ModTime().UnixNano())
		}
		tree[path[len(root):]] = description
		return err
	}))
	return tree
}

func expectSameTree(t *testing.T, got, want string, times bool) {
	t.Helper()
	g, w := describeTree(t, got, times), describeTree(t, want, times)
	all := maps.Clone(g)
	maps.Copy(all, w)
	for path := range all {
		if g[path] != w[path] {
			t.Fatalf("%q is %q in %s, but %q in %s", path, g[path], got, w[path], want)
		}
	}
}

// forgetAll has the kernel drop the names and inodes that nothing is using, as it
// does when short of memory. That takes root, and only works on a mount point.
func forgetAll(dir string) {
	_ = unix.Mount("", dir, "", unix.MS_REMOUNT|unix.MS_NOSUID|unix.MS_NODEV, "")
}
