//go:build linux

package e2e

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"maps"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"lockbox/internal/base/disk"
	"lockbox/internal/front/api"
	_ "lockbox/internal/front/cli" // so that a change to the program reruns the tests
	"lockbox/internal/shell/device"
	"lockbox/internal/storage/identity"
	"lockbox/test/proctest"
)

func TestMain(m *testing.M) { proctest.Main(m) }

type node = proctest.Node

var (
	saved   = api.Wait{Level: api.Saved}
	patient = "--timeout=" + proctest.Patience.String()
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// pair starts a parallel test with a circle of two.
func pair(t *testing.T) (w *proctest.World, a, b *node) {
	t.Parallel()
	w = proctest.New(t)
	devices := w.Circle("alpha", "beta")
	return w, devices[0], devices[1]
}

// trio starts a parallel test with a circle of three.
func trio(t *testing.T) (w *proctest.World, a, b, c *node) {
	t.Parallel()
	w = proctest.New(t)
	devices := w.Circle("alpha", "beta", "gamma")
	return w, devices[0], devices[1], devices[2]
}

// apart runs onA while b is down and onB while a is down, and lets them meet.
func apart(w *proctest.World, a, b *node, onA, onB func()) {
	b.Stop()
	onA()
	a.Stop()
	b.Up()
	onB()
	a.Up()
	w.Settle(a, b)
}

// locally runs a command that changes the folder, without waiting for others.
func locally(n *node, args ...string) { n.Run(append(args, "--wait=saved")...) }

func list(t *testing.T, n *node) []api.Entry {
	t.Helper()
	var entries []api.Entry
	n.JSON(&entries, "ls", "-R")
	return entries
}

// contents maps the path of each file in a device's folder to its bytes.
func contents(t *testing.T, n *node) map[string]string {
	t.Helper()
	files := map[string]string{}
	for _, e := range list(t, n) {
		if e.Type == "file" {
			files[e.ExactPath()] = n.Cat(e.ExactPath())
		}
	}
	return files
}

// agreed returns the files that the devices show, which must be the same on all.
func agreed(t *testing.T, devices ...*node) map[string]string {
	t.Helper()
	files := contents(t, devices[0])
	for _, n := range devices[1:] {
		if other := contents(t, n); !maps.Equal(files, other) {
			t.Fatalf("%s has %.80q, but %s has %.80q", devices[0].Name, files, n.Name, other)
		}
	}
	return files
}

func wantFiles(t *testing.T, want map[string]string, devices ...*node) {
	t.Helper()
	if got := agreed(t, devices...); !maps.Equal(got, want) {
		t.Fatalf("the folder holds %.80q, want %.80q", got, want)
	}
}

// wantVersions checks what the files hold, whatever they are called.
func wantVersions(t *testing.T, files map[string]string, want ...string) {
	t.Helper()
	if slices.Sort(want); !slices.Equal(slices.Sorted(maps.Values(files)), want) {
		t.Fatalf("the folder holds %.80q, want the contents %.80q", files, want)
	}
}

func wantTree(t *testing.T, got, want map[string]string) {
	t.Helper()
	for path := range want {
		if got[path] != want[path] {
			t.Fatalf("%q is %q, want %q", path, got[path], want[path])
		}
	}
	if len(got) != len(want) || len(want) == 0 {
		t.Fatalf("the tree has %d entries, want %d", len(got), len(want))
	}
}

// wantFailure checks a command's exit status and what it said.
func wantFailure(t *testing.T, r proctest.Result, status int, message string) {
	t.Helper()
	if r.Status != status || !strings.Contains(strings.ToLower(r.Stderr), message) {
		t.Fatalf("exit status %d and %q, want %d and %q", r.Status, r.Stderr, status, message)
	}
}

func shell(t *testing.T, command ...string) {
	t.Helper()
	if out, err := exec.Command(command[0], command[1:]...).CombinedOutput(); err != nil {
		t.Fatalf("%q: %v: %s", command, err, out)
	}
}

func copyDir(t *testing.T, from, to string) {
	t.Helper()
	shell(t, "cp", "-a", from, to)
}

// putBack replaces a directory with a copy that was made earlier.
func putBack(t *testing.T, backup, dir string) {
	t.Helper()
	must(t, errors.Join(os.RemoveAll(dir), os.Rename(backup, dir)))
}

func evicted(s api.Status) bool { return s.State == "evicted" }

func keysOf(t *testing.T, w *proctest.World, n *node) *identity.Keys {
	t.Helper()
	keys, err := identity.Load(disk.Dir(n.Home), identity.KeysFile, secretOf(w))
	must(t, err)
	return keys
}

func secretOf(w *proctest.World) identity.Secret {
	return identity.Passphrase(bytes.TrimSpace(w.ReadFile("unlock")))
}

// upWithClock runs a stopped node's device in this process, since a process's
// own clock cannot be set. Its commands work as before. The clock is ahead by
// the duration in the result, which can be changed.
func upWithClock(t *testing.T, w *proctest.World, n *node, ahead time.Duration) *atomic.Int64 {
	t.Helper()
	offset := new(atomic.Int64)
	offset.Store(int64(ahead))
	d, err := device.Start(device.Config{
		Home: n.Home, Secret: secretOf(w), Listen: n.Addr, Version: strings.Fields(n.Run("version"))[1],
		Now: func() time.Time { return time.Now().Add(time.Duration(offset.Load())) },
	})
	must(t, err)
	l, err := api.Listen(n.Home)
	must(t, err)
	ctx, stop := context.WithCancel(context.Background())
	served := make(chan error)
	go func() { served <- api.Serve(ctx, l, d, nil, slog.New(slog.DiscardHandler)) }()
	t.Cleanup(func() {
		stop()
		must(t, errors.Join(<-served, d.Close()))
	})
	return offset
}
