//go:build linux

package e2e

import (
	"context"
	"crypto/sha256"
	"fmt"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"lockbox/internal/front/api"
	"lockbox/test/proctest"
)

func TestStaleWriter(t *testing.T) {
	t.Parallel()
	w := proctest.NewIsolated(t)
	devices := w.Circle("desktop", "stale", "lost")
	desktop, stale, lost := devices[0], devices[1], devices[2]
	source := w.MakeTree("notes", 300, 1024)
	// A late pong makes a member seem far away, and the session would then be over QUIC.
	stale.Stop()
	desktop.Shell(`nft 'table ip tcponly { chain in { type filter hook input priority 0; meta l4proto udp drop; }; }'`)
	stale.Up()
	w.Settle(devices...)
	lost.Kill()

	// The stale writer's pushes get through, and only bare TCP acknowledgements
	// get back to it.
	desktop.Shell(`nft 'table ip deafen { chain out { type filter hook output priority 0; meta length > 52 drop; }; }'`)
	evict := desktop.Command(t.Context(), "evict", "lost", "--yes")
	must(t, evict.Start())
	desktop.Await("has seen the eviction", func(s api.Status) bool { return len(s.Members) == 2 })
	// A lone save is pushed unasked, where an import is only offered.
	locally(stale, "put", source+"/"+proctest.TreeFile(0), "notes/"+proctest.TreeFile(0))
	locally(stale, "put", source, "notes")
	notes := stale.Envelopes("notes")
	if len(notes) != 300 {
		t.Fatalf("the stale writer has %d notes", len(notes))
	}
	for _, e := range notes {
		if !slices.Contains(e.Recipients, lost.ID) {
			t.Fatalf("%s is not wrapped for the lost device, so the writer is not stale", e.Path)
		}
	}
	desktop.Await("has refused a push", func(s api.Status) bool { return s.PushesRefused > 0 })
	if s := desktop.Status(); s.Files != 0 {
		t.Fatalf("the desktop took %d files from the old epoch", s.Files)
	}

	desktop.Shell("nft delete table ip deafen")
	must(t, evict.Wait())
	w.Settle(desktop, stale)
	wantTree(t, desktop.Tree("notes"), w.ReadTree(source))
	wantSealed(t, 300, desktop, stale)
}

// packs maps each of a device's packs of file bodies to its length and digest,
// taking only as much of a pack as was there before, if it was.
func packs(n *node, before map[string]pack) map[string]pack {
	found := map[string]pack{}
	n.ReadDisk(func(path string, data []byte) {
		if old, ok := before[path]; ok {
			data = data[:min(len(data), old.size)]
		}
		if strings.HasSuffix(path, ".pack") {
			found[path] = pack{len(data), sha256.Sum256(data)}
		}
	})
	return found
}

type pack struct {
	size int
	sum  [32]byte
}

// editUntil saves new files on a device until stop is called, which returns them
// and the number of saves.
func editUntil(t *testing.T, n *node) (stop func() (map[string]string, int)) {
	edits, done, i := map[string]string{}, make(chan error, 1), 0
	ctx, cancel := context.WithCancel(t.Context())
	go func() {
		var err error
		for ; err == nil && ctx.Err() == nil; i++ {
			name := fmt.Sprint("edits/", i%200)
			edits[name] = fmt.Sprint("edit ", i)
			_, err = n.API.Change(saved).Put(t.Context(), name, strings.NewReader(edits[name]))
			time.Sleep(5 * time.Millisecond) // The pace of the load.
		}
		done <- err
	}()
	return func() (map[string]string, int) {
		cancel()
		must(t, <-done)
		return edits, i
	}
}

func TestRewrapStorm(t *testing.T) {
	t.Parallel()
	const files, size = 20_000, 2048
	w := proctest.New(t)
	devices := w.Circle("desktop", "server", "crasher", "lost")
	desktop, server, crasher, lost := devices[0], devices[1], devices[2], devices[3]
	source := w.MakeTree("folder", files, size)
	desktop.Run("put", source, "folder", "--wait=all", patient)
	w.Settle(devices...)
	lost.Kill()

	old := []*node{desktop, server, crasher}
	oldWraps := wrapsOn(t, old...)
	if n := oldWraps.countOn(crasher); n < files*len(devices) {
		t.Fatalf("the search finds only %d wraps before the eviction", n)
	}
	bodies, received := map[*node]map[string]pack{}, map[*node]int64{}
	for _, n := range old {
		bodies[n], received[n] = packs(n, nil), n.Status().BytesReceived
	}

	killMidRewrap(t, crasher)
	stopEditing := editUntil(t, server)
	desktop.Run("evict", "lost", "--yes")
	crasher.Exited()
	rewrapped := func(e storedEnvelope) bool { return len(e.table.Recipients) == len(old) }
	if oldWraps.countOn(crasher) == 0 || !slices.ContainsFunc(storedEnvelopes(t, crasher), rewrapped) {
		t.Fatal("the kill did not come in the middle of the rewrap")
	}
	newcomer := w.Node("newcomer")
	newcomer.Join(desktop)
	newcomer.Up()
	crasher.Up()
	received[crasher] = 0
	members := append(old, newcomer)
	newcomer.Await("has caught up", func(s api.Status) bool { return s.State == "member" })
	edits, saves := stopEditing()
	w.Settle(members...)

	wantTree(t, newcomer.Tree("folder"), w.ReadTree(source))
	for name, want := range edits {
		if got := read(t, crasher, name); got != want {
			t.Fatalf("%s holds %q, want %q", name, got, want)
		}
	}
	for _, n := range old {
		const perEdit = 2048
		if got := n.Status().BytesReceived - received[n]; got > int64(files*size/20+saves*perEdit) {
			t.Errorf("%s received %d bytes beside %d edits, so files were resent", n.Name, got, saves)
		}
	}
	for _, n := range members {
		n.Stop()
	}
	wantSealed(t, files, members...)
	for _, n := range old {
		if left := oldWraps.countOn(n); left > 0 {
			t.Errorf("%d old wraps are left on %s's disk", left, n.Name)
		}
		now := packs(n, bodies[n])
		for path, before := range bodies[n] {
			if now[path] != before {
				t.Errorf("%s was rewritten", path)
			}
		}
	}
}

// killMidRewrap has the kernel kill n as a rewrap renames its first new segment over
// an old one, whose count of links then changes. Watching from here could miss the
// moment on a busy machine.
func killMidRewrap(t *testing.T, n *node) {
	t.Helper()
	segments, err := filepath.Glob(n.Home + "/store/index-*/*.seg")
	must(t, err)
	watch, err := unix.InotifyInit1(unix.IN_CLOEXEC)
	must(t, err)
	t.Cleanup(func() { must(t, unix.Close(watch)) })
	for _, setting := range [][2]int{{unix.F_SETFL, unix.O_ASYNC}, {unix.F_SETOWN, n.PID()}, {unix.F_SETSIG, int(unix.SIGKILL)}} {
		_, err := unix.FcntlInt(uintptr(watch), setting[0], setting[1])
		must(t, err)
	}
	for _, segment := range segments {
		_, err = unix.InotifyAddWatch(watch, segment, unix.IN_ATTRIB|unix.IN_ONESHOT)
		must(t, err)
	}
}

func TestForkedCircle(t *testing.T) {
	t.Parallel()
	w := proctest.NewIsolated(t)
	devices := w.Circle("west", "east", "lost")
	west, east, lost := devices[0], devices[1], devices[2]
	newcomer := w.Node("newcomer")
	west.Put("before", "0")
	w.Settle(devices...)
	copyDir(t, east.Home+"/identity", w.Path("old-identity"))

	w.Partition([]*node{west, newcomer, lost}, []*node{east})
	newcomer.Join(west)
	newcomer.Up()
	newcomer.Put("west", "1")
	east.Run("evict", "lost", "--yes")
	east.Save("east", "2")
	if west.Status().Epoch == east.Status().Epoch {
		t.Fatal("the log did not fork")
	}
	lost.Stop()
	copyDir(t, lost.Home, w.Path("lost-before"))
	lost.Up()

	w.Heal()
	members := []*node{west, east, newcomer}
	w.Settle(members...)
	healed := west.Status()
	check := func() {
		t.Helper()
		for _, n := range members {
			s := n.Status()
			if s.Epoch != healed.Epoch || s.RecipientDigest != healed.RecipientDigest || !slices.Equal(s.Members, proctest.IDs(members...)) {
				t.Fatalf("%s has %+v, and west had %+v", n.Name, s, healed)
			}
			if n.Run("log") != west.Run("log") {
				t.Fatalf("%s's log differs from west's", n.Name)
			}
		}
		wantFiles(t, map[string]string{"before": "0", "west": "1", "east": "2"}, members...)
	}
	check()
	wantSealed(t, 3, members...)

	// Both the evicted device and a member come back offering only old records.
	lost.Stop()
	east.Stop()
	putBack(t, w.Path("lost-before"), lost.Home)
	putBack(t, w.Path("old-identity"), east.Home+"/identity")
	east.Up()
	w.Settle(members...)
	lost.Up()
	lost.Await("knows it is evicted", evicted)
	check()
}

func TestGoToolchainThroughTwoEvictionsAndAJoin(t *testing.T) {
	t.Parallel()
	out, err := exec.Command("go", "env", "GOROOT").Output()
	must(t, err)
	goroot, err := filepath.EvalSymlinks(strings.TrimSpace(string(out)))
	must(t, err)
	w := proctest.New(t)
	org := w.Org(3)
	devices := org.Circle("ada", "laptop", "phone", "desktop", "server")
	laptop, desktop, server := devices[0], devices[2], devices[3]

	laptop.Run("put", goroot, "go", patient)
	w.Settle(devices...)
	desktop.Run("evict", "laptop", "--yes", "--wait")
	org.Admin.Run("admin", "evict", "ada", "phone", "--yes", "--wait")
	replacement := w.Node("replacement")
	replacement.Join(server)
	replacement.Up()
	w.Settle(desktop, server, replacement)

	want := w.ReadTree(goroot)
	wantTree(t, replacement.Tree("go"), want)
	wantSealed(t, len(want), desktop, server, replacement)
}
