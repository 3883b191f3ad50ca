//go:build linux

package e2e

import (
	"bytes"
	"errors"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"lockbox/test/proctest"
)

// islands are the offsets of the data in a file that is otherwise a hole of 1 TiB.
var islands = []int64{4096, 1 << 20, 3 << 20, 1 << 30, 5 << 30, 9 << 30, 1 << 39}

func writeSparse(t *testing.T, path string) {
	f, err := os.Create(path)
	must(t, err)
	for _, at := range islands {
		_, err := f.WriteAt([]byte("data"), at)
		must(t, err)
	}
	must(t, errors.Join(f.Truncate(1<<40), f.Close()))
}

func wantSparse(t *testing.T, path string) {
	t.Helper()
	f, err := os.Open(path)
	must(t, err)
	defer f.Close()
	info, err := f.Stat()
	must(t, err)
	if used := info.Sys().(*syscall.Stat_t).Blocks * 512; info.Size() != 1<<40 || used > 4<<20 {
		t.Errorf("%s has %d bytes in %d", path, info.Size(), used)
	}
	for _, at := range islands {
		got := make([]byte, 6)
		if _, err := f.ReadAt(got, at-1); err != nil || string(got) != "\x00data\x00" {
			t.Errorf("%s has %q at %d: %v", path, got, at, err)
		}
	}
}

func TestHolesStayHoles(t *testing.T) {
	w, a, b := pair(t)
	writeSparse(t, w.Path("disk"))
	a.Run("put", w.Path("disk"), "disk", patient)
	b.Run("get", "disk", w.Path("got"))
	wantSparse(t, w.Path("got"))
	b.Stop()
	b.Run("export", w.Path("all"))
	wantSparse(t, w.Path("all/disk"))
}

func archiver(t *testing.T, input string, command ...string) string {
	t.Helper()
	var stderr bytes.Buffer
	cmd := exec.Command(command[0], command[1:]...)
	cmd.Stdin, cmd.Stderr, cmd.Env = strings.NewReader(input), &stderr, append(os.Environ(), "LC_ALL=C.UTF-8")
	out, err := cmd.Output()
	if err != nil {
		t.Fatalf("%q: %v: %s", command, err, &stderr)
	}
	return string(out)
}

func TestStreamsOfGNUTarAndBsdtar(t *testing.T) {
	if _, err := exec.LookPath("bsdtar"); err != nil {
		t.Skip(err)
	}
	w, a, _ := pair(t)
	const attr = "user.é =%41"
	long, large := "d/"+strings.Repeat("n", 200), proctest.Random(2<<20)
	w.WriteFile("in/"+long, large)
	must(t, errors.Join(os.Link(w.WriteFile("in/f", "small"), w.Path("in/d/f")), os.Link(w.Path("in/"+long), w.Path("in/large")),
		os.Symlink(long, w.Path("in/link")), unix.Setxattr(w.Path("in/f"), attr, []byte("a\x00b"), 0)))
	writeSparse(t, w.Path("in/"+long+".img"))
	check := func(dir string, attrs bool) {
		t.Helper()
		for name, want := range map[string]string{"f": "small", "d/f": "small", long: large, "large": large, "link": large} {
			if string(w.ReadFile(dir+"/"+name)) != want {
				t.Errorf("%s/%s has the wrong bytes", dir, name)
			}
		}
		wantSparse(t, w.Path(dir+"/"+long+".img"))
		value := make([]byte, 3)
		for _, name := range []string{"f", "d/f"} {
			if _, err := unix.Getxattr(w.Path(dir+"/"+name), attr, value); attrs && (err != nil || string(value) != "a\x00b") {
				t.Errorf("%s/%s has the attribute %q: %v", dir, name, value, err)
			}
		}
	}
	for name, command := range map[string]string{
		"gnu": "tar -S --format=gnu", "oldgnu": "tar -S --format=oldgnu --label=x", "bsd": "bsdtar --xattrs",
		"pax0.0": "tar -S --xattrs --sparse-version=0.0", "pax0.1": "tar -S --xattrs --sparse-version=0.1", "pax1.0": "tar -S --xattrs",
	} {
		stream := archiver(t, "", append(strings.Fields(command), "-C", w.Path("in"), "-cf", "-", ".")...)
		call(t, a, 200, "PUT", "/v1/tree/"+name+"?wait=saved", stream)
		a.Run("get", name, w.Path(name))
		check(name, strings.Contains(command, "xattrs"))
		refused(t, a, 400, "PUT", "/v1/tree/cut", strings.TrimRight(stream, "\x00")[:512*3])
	}
	tree, _ := call(t, a, 200, "GET", "/v1/tree/bsd", "")
	lone, _ := call(t, a, 200, "GET", "/v1/tree/bsd/d/f", "")
	for _, program := range []string{"tar", "bsdtar"} {
		must(t, os.Mkdir(w.Path(program), 0o700))
		archiver(t, tree, program, "--xattrs", "-C", w.Path(program), "-xf", "-")
		check(program, true)
		if names := archiver(t, lone, program, "-tf", "-"); names != "f\n" {
			t.Errorf("%s lists a lone file as %q", program, names)
		}
	}
}

func TestExportFromAReadOnlyDisk(t *testing.T) {
	t.Parallel()
	w := proctest.NewIsolated(t)
	a := w.Node("alpha")
	a.LimitDisk(200 << 20)
	a.Init()
	a.Up()
	a.Save("d/f", "kept")
	a.Kill()
	for _, change := range []string{"true", "rm lock"} {
		a.Exec("sh", "-ec", `cd "$0"; mount -o remount,bind,rw "$0"; `+change+`; mount -o remount,bind,ro "$0"`, a.Home)
		a.Run("export", w.Path(change))
		if got := string(w.ReadFile(change + "/d/f")); got != "kept" {
			t.Errorf("exported %q", got)
		}
	}
}
