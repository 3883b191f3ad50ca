//go:build linux

package e2e

import (
	"archive/tar"
	"bufio"
	"bytes"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"lockbox/internal/front/api"
	"lockbox/internal/front/transfer"
	"lockbox/test/proctest"
)

func putCopy(n *node, local, path string) (change api.Change) {
	n.JSON(&change, "put", local, path, patient)
	return change
}

func TestPutKeepsAnEditThatNothingHereHasRead(t *testing.T) {
	w, a, b := pair(t)
	putCopy(a, w.WriteFile("touched", "first"), "touched")
	b.Put("touched", "B's")
	b.Put("never got", "B's too")
	w.Settle(a, b)
	a.Run("mv", "touched", "away", patient)
	a.Run("mv", "away", "touched", patient)
	for _, name := range []string{"touched", "never got"} {
		if change := putCopy(a, w.WriteFile(name, "A's "+name), name); change.Conflicts != 1 {
			t.Errorf("the put of %s reports %+v", name, change)
		}
	}
	wantVersions(t, contents(t, a), "B's", "B's too", "A's touched", "A's never got")
}

func TestPutOfAnUntouchedCopyChangesNothing(t *testing.T) {
	w, a, b := pair(t)
	for _, name := range []string{"t/renamed", "t/dir/f", "t/to file/f", "lone", "deleted"} {
		a.Put(name, name)
	}
	must(t, os.MkdirAll(w.Path("private"), 0o700))
	must(t, os.Symlink("x", w.Path("private/link")))
	putCopy(a, w.Path("private"), "t")
	must(t, os.Mkdir(w.Path("t"), 0o755))
	for _, name := range []string{"t", "lone", "deleted"} {
		a.Run("get", name, w.Path(name))
	}
	w.Settle(a, b)
	b.Run("mv", "t/renamed", "t/new name", patient)
	b.Run("mv", "t/dir", "t/new dir", patient)
	b.Run("rm", "-r", "t/to file", "deleted", patient)
	b.Put("t/to file", "a file")
	w.Settle(a, b)
	before := a.Run("ls", "-R", "--json")
	for _, name := range []string{"t", "lone", "deleted"} {
		putCopy(a, w.Path(name), name)
	}
	if after := a.Run("ls", "-R", "--json"); after != before {
		t.Errorf("the folder was\n%s\nand is\n%s", before, after)
	}
}

func TestPutMergesAModeWithAnAttribute(t *testing.T) {
	w, a, b := pair(t)
	a.Put("f", "base")
	a.Run("get", "f", w.Path("a's"))
	b.Run("get", "f", w.Path("b's"))
	must(t, os.Chmod(w.Path("b's"), 0o600))
	putCopy(b, w.Path("b's"), "f")
	w.Settle(a, b)
	must(t, unix.Setxattr(w.Path("a's"), "user.tag", []byte("red"), 0))
	putCopy(a, w.Path("a's"), "f")
	a.Run("get", "f", w.Path("both"))
	info, err := os.Stat(w.Path("both"))
	must(t, err)
	if _, err := unix.Getxattr(w.Path("both"), "user.tag", nil); err != nil || info.Mode() != 0o600 {
		t.Errorf("the mode is %v, and the attribute gives %v", info.Mode(), err)
	}
}

func TestOneClashStopsNoOtherFileAndTheRestIsRemembered(t *testing.T) {
	const files = 400
	w, a, _ := pair(t)
	write := func(text string) {
		for i := range files {
			w.WriteFile(fmt.Sprint("t/", i), text)
		}
	}
	write("first")
	putCopy(a, w.Path("t"), "t")
	a.Put("t/200x", "a file")
	w.WriteFile("t/200x/inside", "text")
	write("second")
	if r := a.Try(nil, "put", w.Path("t"), "t"); r.Status != 1 || !strings.Contains(r.Stderr, "200x") {
		t.Fatalf("put gives %+v", r)
	}
	for i := range files / 10 {
		if got := a.Cat(fmt.Sprint("t/", 10*i)); got != "second" {
			t.Fatalf("file %d has %q", 10*i, got)
		}
	}
	must(t, os.RemoveAll(w.Path("t/200x")))
	write("first")
	if change := putCopy(a, w.Path("t"), "t"); change.Conflicts+change.Skipped > 0 || a.Cat("t/7") != "first" {
		t.Errorf("taking the edits back gives %+v", change)
	}
}

func TestRepeatedMkdirWaitsForItsSecondCopy(t *testing.T) {
	_, a, b := pair(t)
	b.Stop()
	for range 2 {
		if r := a.Try(nil, "mkdir", "-p", "x/y", "--timeout=200ms"); r.Status != 3 {
			t.Fatalf("mkdir gives %+v", r)
		}
	}
}

func TestPutLeavesOutTheDevicesHome(t *testing.T) {
	t.Parallel()
	w := proctest.New(t)
	a := w.Circle("alpha")[0]
	w.WriteFile("note", "text")
	if r := a.Try(nil, "put", filepath.Dir(a.Home), "all", "--wait=saved"); r.Status != 1 || !strings.Contains(r.Stderr, "this device's home") {
		t.Errorf("put gives %+v", r)
	}
	if listing := a.Run("ls", "-R"); strings.Contains(listing, "/store/") || !strings.Contains(listing, "note") {
		t.Errorf("the folder has %s", listing)
	}
}

func TestPowerCutAfterGetLosesNoCopy(t *testing.T) {
	t.Parallel()
	w := poweredWorld(t)
	a := w.Circle("alpha")[0]
	a.Stop()
	disk := w.Disk(a.Home)
	a.Up()
	a.Save("t/sub/f", "text")
	local := filepath.Join(a.Home, "copy")
	a.Run("get", "t", local)
	a.Pause()
	disk.CutPower(a)
	if got, err := os.ReadFile(filepath.Join(local, "sub/f")); string(got) != "text" {
		t.Errorf("the copy has %q, %v", got, err)
	}
}

func TestInterruptedPipeIsNotSaved(t *testing.T) {
	t.Parallel()
	a := proctest.New(t).Circle("alpha")[0]
	a.Save("backup", "whole")
	for range 40 {
		r, w, err := os.Pipe()
		must(t, err)
		put := a.Command(t.Context(), "put", "-", "backup", "--wait=saved")
		put.Stdin = r
		must(t, put.Start())
		must(t, r.Close())
		_, err = w.Write(make([]byte, 1<<17)) // More than a pipe holds, so put is reading.
		must(t, err)
		must(t, put.Process.Signal(syscall.SIGINT))
		must(t, w.Close())
		if err := put.Wait(); err == nil || a.Cat("backup") != "whole" {
			t.Fatalf("put gave %v, and the file has %d bytes", err, len(a.Cat("backup")))
		}
	}
}

func TestDotDotLeadsBackFromALinksTarget(t *testing.T) {
	t.Parallel()
	w := proctest.New(t)
	a := w.Circle("alpha")[0]
	w.WriteFile("disk/work/x", "")
	const meant, other = "disk/docs/f", "user/docs/f"
	w.WriteFile(meant, "meant")
	w.WriteFile(other, "other")
	must(t, os.Symlink(w.Path("disk/work"), w.Path("user/work")))
	local := w.Path("user/work") + "/../docs"
	a.Run("put", local, "d", "--wait=saved")
	a.Save("new", "new")
	a.Run("get", "new", local+"/f")
	if got := a.Cat("d/f") + " " + string(w.ReadFile(meant)) + " " + string(w.ReadFile(other)); got != "meant new other" {
		t.Errorf("the folder's file, the one meant and the other have %q", got)
	}
}

func TestTarProgramsReadFilesWithRunsOfZeros(t *testing.T) {
	t.Parallel()
	w := proctest.New(t)
	a, rng, want := w.Circle("alpha")[0], rand.New(rand.NewPCG(1, 2)), map[string]string{}
	for i := range 8 {
		var data strings.Builder
		for range 2 + rng.IntN(6) {
			if rng.IntN(3) > 0 {
				data.WriteString(proctest.Random(1 + rng.IntN(200_000)))
			}
			data.Write(make([]byte, rng.IntN(3)*rng.IntN(1<<20)))
		}
		want[fmt.Sprint(i)] = data.String()
		a.Save(fmt.Sprint("t/", i), data.String())
	}
	for _, program := range []string{"tar", "bsdtar"} {
		out := w.Path(program)
		must(t, os.Mkdir(out, 0o700))
		script := `curl -sSf --unix-socket "$1/api.sock" http://lockbox/v1/tree/t | "$2" xf - -C "$3"`
		if said, err := exec.CommandContext(t.Context(), "sh", "-c", script, "sh", a.Home, program, out).CombinedOutput(); err != nil {
			t.Fatalf("%s: %v: %s", program, err, said)
		}
		for name, data := range want {
			if string(w.ReadFile(program+"/"+name)) != data {
				t.Errorf("%s gives other bytes for %s", program, name)
			}
		}
	}
}

func TestTarStreamMayHaveAGlobalHeaderAndADirectoryLast(t *testing.T) {
	t.Parallel()
	a := proctest.New(t).Circle("alpha")[0]
	var stream bytes.Buffer
	archive, when := tar.NewWriter(&stream), time.Unix(1e9, 0)
	for _, h := range []*tar.Header{
		{Typeflag: tar.TypeXGlobalHeader, PAXRecords: map[string]string{"comment": "a commit"}},
		{Name: "d/f", Mode: 0o600, ModTime: when},
		{Name: "d/", Typeflag: tar.TypeDir, Mode: 0o700, ModTime: when},
		{Name: "far", Mode: 0o600, ModTime: when.AddDate(400, 0, 0)},
	} {
		must(t, archive.WriteHeader(h))
	}
	must(t, archive.Close())
	curl := exec.CommandContext(t.Context(), "curl", "-sS", "--unix-socket", a.Home+"/api.sock", "-T-", "http://lockbox/v1/tree/t?wait=saved")
	curl.Stdin = &stream
	if said, err := curl.CombinedOutput(); err != nil || !strings.Contains(string(said), "far: its modification time") {
		t.Errorf("the answer is %s, %v", said, err)
	}
	entries := list(t, a)
	if len(entries) != 3 || entries[1].Path != "t/d" || entries[1].Mode != 0o700 {
		t.Errorf("the folder has %+v", entries)
	}
}

func TestFileThatCannotBeReadStopsNoOthers(t *testing.T) {
	t.Parallel()
	w := proctest.New(t)
	a := w.Circle("alpha")[0]
	for i := range 20 {
		w.WriteFile(fmt.Sprint("t/", i), proctest.Random(300_000))
	}
	broken := 0
	tree := func(yield func(*transfer.Item, error) bool) {
		for it, err := range transfer.Scan(w.Path("t")) {
			if it.WriteData != nil && broken < 5 {
				broken++
				must(t, os.Truncate(w.Path("t/"+it.Path), 400_000))
			}
			if !yield(it, err) {
				return
			}
		}
	}
	_, err := api.NewClient(a.Home).Change(saved).PutTree(t.Context(), "t", tree, api.Checkout{Local: w.Path("t")}, new(transfer.Progress))
	if err == nil || strings.Count(err.Error(), "changed while") != 5 {
		t.Errorf("the put gives %v", err)
	}
	a.Await("has the other files", func(s api.Status) bool { return s.Files == 15 })
}

func TestPutSavesAgainWhatWasLostBeforeItWasSynced(t *testing.T) {
	w, a, b := pair(t)
	a.Put("t/thesis", "draft")
	a.Run("get", "t", w.Path("t"))
	b.Stop()
	w.WriteFile("t/thesis", "final")
	a.Run("put", w.Path("t"), "t", "--wait=saved")
	a.Stop()
	must(t, os.RemoveAll(a.Home+"/store"))
	b.Up()
	a.Up()
	w.Settle(a, b)
	if putCopy(a, w.Path("t"), "t"); a.Cat("t/thesis") != "final" {
		t.Fatal("the edit is not saved again")
	}
	w.WriteFile("t/thesis", "corrected")
	a.Run("put", w.Path("t"), "t", "--wait=saved")
	w.Settle(a, b)
	b.Put("t/thesis", "B's")
	w.Settle(a, b)
	for range 2 {
		if change := putCopy(a, w.Path("t"), "t"); change.Skipped != 1 {
			t.Errorf("after a save that was replaced, put reports %+v", change)
		}
		a.Run("history", "--purge", "--yes")
	}
}

func TestCommandsTakeLinksAndSlashesAsAShellDoes(t *testing.T) {
	t.Parallel()
	w := proctest.New(t)
	a := w.Circle("alpha")[0]
	w.WriteFile("t/v2/x", "x")
	w.WriteFile("t/file", "text")
	must(t, os.Symlink("v2", w.Path("t/current")))
	a.Run("put", w.Path("t"), "t", "--wait=saved")
	for _, args := range [][]string{{"rm", "t/file/"}, {"rm", "-r", "t/file/"}, {"put", "-", "t/file/"}} {
		if r := a.Try(strings.NewReader(""), append(args, "--wait=saved")...); r.Status != 1 {
			t.Errorf("%v gives %+v", args, r)
		}
	}
	if a.Run("mv", "t/file", "t/current", "--wait=saved"); a.Cat("t/v2/file") != "text" {
		t.Error("the file is not in the link's directory")
	}
}

func TestRefusalReachesAClientThatSendsAllFirst(t *testing.T) {
	t.Parallel()
	a := proctest.New(t).Circle("alpha")[0]
	conn, err := new(net.Dialer).DialContext(t.Context(), "unix", a.Home+"/api.sock")
	must(t, err)
	defer conn.Close()
	const size = 1 << 20 // more than a socket holds
	_, err = fmt.Fprintf(conn, "PUT /v1/files/f?unknown=1 HTTP/1.1\r\nHost: lockbox\r\nConnection: close\r\nContent-Length: %d\r\n\r\n%s", size, make([]byte, size))
	must(t, err)
	if line, err := bufio.NewReader(conn).ReadString('\n'); !strings.Contains(line, " 400 ") {
		t.Errorf("the answer is %q, %v", line, err)
	}
}

func TestCatchingUpDeviceNeitherPutsAnOldCopyNorDeniesAPath(t *testing.T) {
	w, a, b := pair(t)
	a.Put("t/f", "old")
	a.Run("get", "t", w.Path("t"))
	b.Put("t/f", "B's")
	b.Stop()
	a.Stop()
	must(t, os.RemoveAll(a.Home+"/store"))
	a.Up()
	for _, args := range [][]string{{"put", w.Path("t"), "t", "--wait=saved"}, {"history", "--purge", "t/f", "--yes"}} {
		if r := a.Try(nil, args...); !strings.Contains(r.Stderr, "catching up") {
			t.Errorf("%v gives %+v", args, r)
		}
	}
	b.Up()
	w.Settle(a, b)
	wantFiles(t, map[string]string{"t/f": "B's"}, a)
}

func TestPutOfAMovedCopyDropsNoEditMadeOnThisDevice(t *testing.T) {
	w, a, _ := pair(t)
	names := []string{"untouched", "read", "edited"}
	for _, name := range names {
		a.Put("t/"+name, "base")
	}
	a.Run("get", "t", w.Path("t"))
	for _, name := range names {
		a.Put("t/"+name, "newer "+name)
	}
	a.Run("cat", "t/read")
	must(t, os.Rename(w.Path("t"), w.Path("moved")))
	w.WriteFile("moved/edited", "local")
	putCopy(a, w.Path("moved"), "t")
	wantVersions(t, contents(t, a), "newer untouched", "newer read", "newer edited", "local")
}
