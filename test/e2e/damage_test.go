//go:build linux

package e2e

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	"lockbox/internal/front/api"
	"lockbox/test/proctest"
)

func TestSaveAloneSyncsAfterARestart(t *testing.T) {
	_, a, b := pair(t)
	b.Stop()
	wantFailure(t, a.Try(strings.NewReader("1"), "put", "-", "f"), 3, "no other member is reachable")
	a.Kill()
	a.Up()
	a.Await("counts one copy", func(s api.Status) bool { return s.Unsynced == 1 })
	if status := a.Run("status"); !strings.Contains(status, "1 file only on this device") {
		t.Errorf("status says %q", status)
	}
	b.Up()
	a.Await("has synced", func(s api.Status) bool { return s.Unsynced == 0 })
	wantFiles(t, map[string]string{"f": "1"}, b)
}

func TestSyncNamesAFileThatOnlyAnAbsentMemberCanGiveBack(t *testing.T) {
	w, a, b, c := trio(t)
	c.Stop()
	a.Put("report", proctest.Random(100_000))
	b.Stop()
	a.Stop()
	must(t, os.RemoveAll(a.Home+"/store/chunks"))
	a.Up()
	c.Up()
	wantFailure(t, a.Try(nil, "sync", "--timeout=300ms"), 3, "waits for a member that has one (report)")
	b.Up()
	w.Settle(a, b, c)
}

func TestFrozenPeerTimesTheWaitOut(t *testing.T) {
	w, a, b := pair(t)
	b.Pause()
	wantFailure(t, a.Try(strings.NewReader("1"), "put", "-", "f", "--timeout=300ms"), 3, "saved on this device")
	b.Resume()
	w.Settle(a, b)
	wantFiles(t, map[string]string{"f": "1"}, b)
}

func TestDeathMidSendLeavesThePreviousVersion(t *testing.T) {
	w, a, b := pair(t)
	a.Put("f", "previous")
	a.Stop()
	a.Up("--upload-limit=500kB")
	next := proctest.Random(64 << 20)
	a.Save("f", next)
	b.Await("has part of it", func(s api.Status) bool { return s.BytesReceived > 200_000 })
	a.Kill()
	wantFiles(t, map[string]string{"f": "previous"}, b)
	a.Up()
	w.Settle(a, b)
	wantFiles(t, map[string]string{"f": next}, b)
}

func TestFullDisk(t *testing.T) {
	t.Parallel()
	w := proctest.NewIsolated(t)
	devices := w.Circle("roomy", "lost")
	roomy, full := devices[0], w.Node("full")
	devices[1].Stop()
	full.LimitDisk(64 << 20)
	full.Join(roomy)
	full.Up()
	w.Settle(roomy, full)
	full.Put("old", "1")
	full.Put("doomed", "2")

	wantFailure(t, full.Try(nil, "put", w.WriteFile("huge", proctest.Random(80<<20)), "huge"), 1, "no space")
	full.Exec("sh", "-c", `cat /dev/zero >"$0/filler" || true`, full.Home)
	wantFiles(t, map[string]string{"old": "1", "doomed": "2"}, full)
	full.Run("rm", "doomed", patient)
	full.Run("evict", "lost", "--yes", "--wait")

	late := proctest.Random(100 << 20)
	wantFailure(t, roomy.Try(strings.NewReader(late), "put", "-", "late", "--timeout=2s"), 3, "saved on this device")
	if s := roomy.Status(); s.Unsynced != 1 {
		t.Errorf("the status is %+v", s)
	}
	locally(roomy, "rm", "late")
	full.Exec("rm", full.Home+"/filler")
	w.Eventually("the disk takes files again", func() error {
		_, err := full.API.Change(saved).Put(t.Context(), "new", strings.NewReader("3"))
		return err
	})
}

// damageLargest damages the middle of a stopped device's largest file of a kind.
func damageLargest(t *testing.T, n *node, suffix string, damage func([]byte) []byte) {
	var largest []byte
	var name string
	n.ReadDisk(func(path string, data []byte) {
		if strings.HasSuffix(path, suffix) && len(data) > len(largest) {
			name, largest = path, data
		}
	})
	must(t, os.WriteFile(name, damage(largest), 0o600))
}

func TestDamageIsNeverServedAndIsRepaired(t *testing.T) {
	flip := func(data []byte) []byte { data[len(data)/2] ^= 1; return data }
	truncate := func(data []byte) []byte { return data[:len(data)-len(data)/3] }
	for name, c := range map[string]struct {
		suffix string
		damage func([]byte) []byte
	}{
		"flipped content": {".pack", flip}, "truncated content": {".pack", truncate},
		"flipped index": {".seg", flip}, "truncated index": {".seg", truncate},
	} {
		t.Run(name, func(t *testing.T) {
			w, a, b := pair(t)
			want := map[string]string{"small": "1", "victim": proctest.Random(4 << 20)}
			a.Put("small", want["small"])
			a.Put("victim", want["victim"])
			w.Settle(a, b)
			a.Stop()
			b.Stop()
			damageLargest(t, a, c.suffix, c.damage)

			a.Up()
			for path, content := range want {
				r := a.Try(nil, "cat", path)
				if !strings.HasPrefix(content, r.Stdout) || r.Status == 0 && r.Stdout != content {
					t.Errorf("%s was served wrong", path)
				}
				if r.Status != 0 && !strings.Contains(r.Stderr, path) {
					t.Errorf("the error does not name %s: %s", path, r.Stderr)
				}
				if c.suffix == ".pack" && (r.Status == 0) != (path == "small") {
					t.Errorf("cat %s exited %d: %s", path, r.Status, r.Stderr)
				}
			}

			b.Up()
			a.Await("has its peer", func(s api.Status) bool { return s.PeersOnline == 1 })
			a.Run("verify")
			w.Settle(a, b)
			b.Stop()
			var report api.Verification
			if a.JSON(&report, "verify"); report.Checked == 0 || report.Damaged != 0 {
				t.Errorf("verify reports %+v", report)
			}
			wantFiles(t, want, a)
		})
	}
}

// procNumber reads a field from one of the kernel's reports on a daemon.
func procNumber(t *testing.T, n *node, file, field string) int {
	t.Helper()
	report, err := os.ReadFile(fmt.Sprintf("/proc/%d/%s", n.PID(), file))
	must(t, err)
	value, err := strconv.Atoi(string(regexp.MustCompile(field + `:\s*(\d+)`).FindSubmatch(report)[1]))
	must(t, err)
	return value
}

func TestLargeTransferResumesInBoundedMemory(t *testing.T) {
	t.Parallel()
	const size, memoryKiB = 512 << 20, 256 << 10
	w := proctest.NewIsolated(t)
	devices := w.Circle("sender", "receiver")
	a, b := devices[0], devices[1]
	b.Stop()
	must(t, os.Mkdir(w.Path("tree"), 0o700))
	a.Exec("sh", "-c", `head -c "$0" /dev/urandom >"$1"`, strconv.Itoa(size), w.Path("tree/video"))
	locally(a, "put", w.Path("tree"), "tree")

	b.Up("--download-limit=100MB")
	b.Await("has a quarter", func(s api.Status) bool { return s.BytesReceived > size/4 })
	w.Partition([]*node{a}, []*node{b})
	time.Sleep(500 * time.Millisecond) // How long the link loses everything.
	w.Heal()
	b.Await("has half", func(s api.Status) bool { return s.BytesReceived > size/2 })
	b.Kill()
	b.Up()
	w.Settle(a, b)
	if again := b.Status().BytesReceived; again > size*3/4 {
		t.Errorf("the restart fetched %d bytes of %d", again, size)
	}
	wantTree(t, b.Tree("tree"), w.ReadTree(w.Path("tree")))
	for _, n := range devices {
		if peak := procNumber(t, n, "status", "VmHWM"); peak > memoryKiB {
			t.Errorf("%s held %d KiB", n.Name, peak)
		}
	}
}

func diskUse(n *node) (total int) {
	n.ReadDisk(func(_ string, data []byte) { total += len(data) })
	return total
}

func TestEndlessSavesStayWithinTheHistoryBound(t *testing.T) {
	t.Parallel()
	const saves, size = 4000, 64 << 10
	w := proctest.New(t)
	n := w.Node("alpha")
	n.Init()
	n.Up("--history-size=8MB")
	empty, last := diskUse(n), ""
	for range saves {
		last = proctest.Random(size)
		_, err := n.API.Change(saved).Put(t.Context(), "f", strings.NewReader(last))
		must(t, err)
	}
	w.Eventually("the store has shrunk", func() error {
		if used := diskUse(n) - empty; used > saves*size/3 {
			return fmt.Errorf("it holds %d bytes", used)
		}
		return nil
	})
	wantFiles(t, map[string]string{"f": last}, n)
}

func TestIdleDevicesWriteAndSendNothing(t *testing.T) {
	w, a, b := pair(t)
	a.Put("f", "1")
	w.Settle(a, b)
	w.Eventually("the devices are quiet for three seconds", func() error {
		used, sent := diskUse(a), a.Status().BytesSent
		time.Sleep(3 * time.Second)
		if grown, sent := diskUse(a)-used, a.Status().BytesSent-sent; grown != 0 || sent > 1000 {
			return fmt.Errorf("the disk grew by %d bytes, and %d were sent", grown, sent)
		}
		return nil
	})
}

func TestVerifyTellsOfADamagedTable(t *testing.T) {
	w, a, b := pair(t)
	a.Put("f", "1")
	b.Stop()
	a.Await("has rewrapped", func(s api.Status) bool { return s.StaleEnvelopes == 0 })
	const flaw = "has a damaged record"
	if said := a.Run("verify"); strings.Contains(said, flaw) {
		t.Fatalf("with no damage: %s", said)
	}
	w.Eventually("verify tells of it", func() error { // A rewrite may come between the flip and the reading.
		segments, _ := filepath.Glob(a.Home + "/store/index-*/*.seg")
		for _, name := range segments {
			if f, err := os.OpenFile(name, os.O_WRONLY, 0); err == nil {
				_, err = f.WriteAt([]byte("rot"), 600) // in the first of the two copies
				must(t, errors.Join(err, f.Close()))
			}
		}
		if said := a.Run("verify"); !strings.Contains(said, flaw) {
			return errors.New(said)
		}
		return nil
	})
	wantFiles(t, map[string]string{"f": "1"}, a)
}
