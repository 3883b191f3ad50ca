package locking

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"lockbox/internal/base/disk"
	"lockbox/internal/front/api"
	_ "lockbox/internal/front/cli" // so that a change to the program reruns the tests
	"lockbox/internal/front/demo/machine"
	"lockbox/internal/shell/device"
	"lockbox/internal/storage/identity"
	"lockbox/test/proctest"
)

func TestMain(m *testing.M) { proctest.Main(m) }

type node = proctest.Node

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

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

// refuses runs a command that must fail, and say something.
func refuses(t *testing.T, n *node, say string, args ...string) {
	t.Helper()
	if r := n.Try(nil, args...); r.Status == 0 || !strings.Contains(r.Stderr, say) {
		t.Fatalf("%s: %q exited %d, and said %q %q; want a failure with %q", n.Name, args, r.Status, r.Stdout, r.Stderr, say)
	}
}

// awaitAcrossLock is Await that allows for the calls that locking or unlocking cuts short.
func awaitAcrossLock(w *proctest.World, n *node, description string, holds func(api.Status) bool) {
	w.Eventually(n.Name+" "+description, func() error {
		s, err := n.Machine.Status()
		if err == nil && !holds(s) {
			err = fmt.Errorf("its status is %+v", s)
		}
		return err
	})
}

func awaitLocked(w *proctest.World, n *node) {
	awaitAcrossLock(w, n, "is locked", func(s api.Status) bool { return s.State == api.StateLocked })
}

// secrets returns by name all that must not outlast a lock in a home's processes.
func secrets(t *testing.T, w *proctest.World, n *node) map[string][]byte {
	t.Helper()
	passphrase, err := os.ReadFile(w.Path(machine.UnlockFile))
	must(t, err)
	secret := identity.Passphrase(passphrase)
	keys, err := identity.Load(disk.Dir(n.Home), identity.KeysFile, secret)
	if guarded, ok := errors.AsType[*identity.Guarded](err); ok {
		var key *device.Key
		key, err = device.Unlock(t.Context(), device.Config{Home: n.Home, Secret: secret}, nil)
		must(t, err)
		must(t, n.API.Unlock(t.Context(), key))
		keys, err = guarded.Open(*key.Share)
	}
	must(t, err)
	kem, err := keys.KEM.Bytes()
	must(t, err)
	own, err := keys.KEMs()[0].Bytes()
	must(t, err)
	local, share := identity.Export(secret), keys.Share()
	return map[string][]byte{
		"the signing key": keys.Sign.Seed(), "the KEM key": kem, "the disk's key": own, "the chunk secret": keys.ChunkSecret[:],
		"the passphrase": passphrase, "the sealing key": local[len(local)-32:], "the share": share[:], "the asker's key": keys.Asker().Seed(),
	}
}

// inMemory names the needles that a daemon or its children have in memory.
func inMemory(t *testing.T, pid int, needles map[string][]byte) (found []string) {
	t.Helper()
	proc := "/proc/" + strconv.Itoa(pid)
	maps, err := os.ReadFile(proc + "/maps")
	must(t, err)
	mem, err := os.Open(proc + "/mem")
	if errors.Is(err, os.ErrPermission) {
		t.Skip(err)
	}
	must(t, err)
	defer mem.Close()
	for line := range strings.Lines(string(maps)) {
		var from, to uint64
		var mode string
		if _, err := fmt.Sscanf(line, "%x-%x %s", &from, &to, &mode); err != nil || mode[1] != 'w' {
			continue
		}
		region := make([]byte, to-from)
		n, _ := mem.ReadAt(region, int64(from)) // A mapping may end while it is read.
		for name, needle := range needles {
			if bytes.Contains(region[:n], needle) && !slices.Contains(found, name) {
				found = append(found, name)
			}
		}
	}
	lists, _ := filepath.Glob(proc + "/task/*/children")
	for _, list := range lists {
		children, _ := os.ReadFile(list)
		for child := range strings.FieldsSeq(string(children)) {
			id, _ := strconv.Atoi(child)
			found = append(found, inMemory(t, id, needles)...)
		}
	}
	return found
}

func TestLockLeavesNothingInMemory(t *testing.T) {
	t.Parallel()
	need(t)
	w := proctest.New(t)
	a, dir := w.Node("laptop"), w.Path("folder")
	a.Init()
	a.Up("--mount", dir)
	needles := secrets(t, w, a)
	name, saved, unsaved := rand.Text(), rand.Text(), rand.Text()
	needles["a name"], needles["saved text"], needles["unsaved text"] = []byte(name), []byte(saved), []byte(unsaved)
	a.Save(name, saved)

	for round := range 2 { // The second image was unlocked over the socket.
		reader, err := os.Open(filepath.Join(dir, name))
		must(t, err)
		defer reader.Close()
		_, err = reader.ReadAt(make([]byte, len(saved)), 0)
		must(t, err)
		draft := fmt.Sprint("draft", round)
		writer, err := os.Create(filepath.Join(dir, draft))
		must(t, err)
		defer writer.Close()
		_, err = writer.WriteString(unsaved)
		must(t, err)
		found := inMemory(t, a.PID(), needles)
		for _, want := range []string{"the signing key", "the sealing key", "a name", "unsaved text"} {
			if !slices.Contains(found, want) {
				t.Fatalf("the search misses %s in an unlocked device: it found %q", want, found)
			}
		}

		a.Run("lock")
		if found := inMemory(t, a.PID(), needles); len(found) > 0 {
			t.Errorf("a locked device has %q in memory", found)
		}
		if s := a.Status(); s.State != "locked" || s.Name != "laptop" || s.Safe {
			t.Errorf("its status is %+v", s)
		}
		if n, _ := reader.ReadAt(make([]byte, len(saved)), 0); n > 0 {
			t.Error("an open file is still read from the mount's cache")
		}
		if _, err := writer.WriteString("lost"); err == nil {
			t.Error("a write was accepted while locked")
		}
		info, err := os.Stat(dir)
		if names, _ := os.ReadDir(dir); err != nil || len(names) > 0 || info.Mode()&0o222 != 0 {
			t.Errorf("the bare mount point has %v and %v: %v", names, info, err)
		}
		refuses(t, a, "lockbox unlock", "cat", name)
		refuses(t, a, "another lockbox is running", "up")
		a.Run("lock")

		env := a.Env
		a.Env = []string{"LOCKBOX_UNLOCK_FILE=" + w.WriteFile("wrong", "not the passphrase")}
		refuses(t, a, "does not unlock", "unlock")
		a.Env = env
		refuses(t, a, "without a hub already", "unlock", "--offline-for=1h")
		if a.API.Unlock(t.Context(), &device.Key{Local: []byte("short")}) == nil {
			t.Error("a malformed key unlocked it")
		}
		began := time.Now()
		a.Run("unlock")
		t.Logf("unlock took %v", time.Since(began))
		kept, err := filepath.Glob(filepath.Join(dir, draft+"*")) // It is beside its name, unless a child of this process has closed it.
		if err != nil || len(kept) != 1 {
			t.Fatalf("the file that was open is at %q: %v", kept, err)
		}
		if got, err := os.ReadFile(kept[0]); string(got) != unsaved {
			t.Errorf("the file that was open holds %q: %v", got, err)
		}
	}
	a.Run("unlock")
	a.Run("lock")
	a.Stop()
}

func TestAWrongKeyLeavesItLocked(t *testing.T) {
	t.Parallel()
	w := proctest.New(t)
	devices := w.Circle("laptop", "desktop")
	a, b := devices[0], devices[1]
	a.Run("lock")
	b.Save("note", "written meanwhile")
	passphrase, err := os.ReadFile(w.Path(machine.UnlockFile))
	must(t, err)
	other, err := device.Unlock(t.Context(), device.Config{Home: b.Home, Secret: identity.Passphrase(passphrase)}, nil)
	must(t, err)
	if err := a.API.Unlock(t.Context(), other); err == nil || !strings.Contains(err.Error(), "does not unlock") {
		t.Fatalf("another home's key gave %v", err)
	}
	w.Eventually("it unlocks", func() error { return a.Machine.Run("unlock") })
	w.Settle(a, b)
	if got := a.Cat("note"); got != "written meanwhile" {
		t.Errorf("the note is %q", got)
	}
}

func TestSleepAndEvictionLock(t *testing.T) {
	t.Parallel()
	need(t, "dbus-daemon")
	o := newOffice(t, 3)
	logind, dir := o.Logind(), o.Path("folder")
	o.laptop.Stop()
	o.laptop.Env = append(o.laptop.Env, logind.Env)
	o.laptop.Up("--mount", dir)
	needles := secrets(t, o.World, o.laptop)
	needles["the file"] = []byte(o.secret)
	open, err := os.Create(filepath.Join(dir, "open"))
	must(t, err)
	defer open.Close()
	_, err = open.WriteString(o.secret)
	must(t, err)

	released := logind.Inhibited("Locking the folder")
	logind.Announce(true)
	released()
	if found := inMemory(t, o.laptop.PID(), needles); len(found) > 0 {
		t.Errorf("the machine sleeps with %q in memory", found)
	}
	if l := o.lock(time.Now()); l.UnlockedSince != "no" {
		t.Errorf("as it sleeps, the hubs say %+v", l)
	}
	logind.Announce(false)
	awaitLocked(o.World, o.laptop)
	o.laptop.Run("unlock", "--offline-for=2d")
	if got := o.laptop.Cat("open"); got != o.secret {
		t.Errorf("the file that was open holds %q", got)
	}

	o.evict()
	awaitLocked(o.World, o.laptop)
	if found := inMemory(t, o.laptop.PID(), needles); len(found) > 0 {
		t.Errorf("the evicted device has %q in memory", found)
	}
	o.Eventually("it confirms the lock", func() error {
		// The allowance's share may be in a free block, so nothing is promised.
		if l := o.lock(time.Now()); l.Confirmed.IsZero() || !l.OfflineUntil.IsZero() || l.UnlockedSince != "unknown" {
			return errors.New(l.Summary)
		}
		return nil
	})
	o.stop(o.Hubs...)
	refuses(t, o.laptop, "needs its share", "unlock") // Its allowance went too.
}

func TestAMissingLogindIsReported(t *testing.T) {
	t.Parallel()
	o := newOffice(t, 1)
	o.laptop.Stop()
	o.laptop.Env = append(o.laptop.Env, "DBUS_SYSTEM_BUS_ADDRESS=unix:path="+o.Path("no-bus"))
	o.laptop.Up()
	o.laptop.Await("says that it does not lock before a sleep", func(s api.Status) bool {
		return strings.Contains(strings.Join(s.Notes, " "), "does not lock before a sleep")
	})
}
