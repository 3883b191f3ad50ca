package e2e

import (
	"maps"
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/text/unicode/norm"
)

// decomposing is a disk that keeps names decomposed, as HFS+ does.
type decomposing struct{ fuse.RawFileSystem }

func (d decomposing) Lookup(cancel <-chan struct{}, in *fuse.InHeader, name string, out *fuse.EntryOut) fuse.Status {
	return d.RawFileSystem.Lookup(cancel, in, norm.NFD.String(name), out)
}

func (d decomposing) Create(cancel <-chan struct{}, in *fuse.CreateIn, name string, out *fuse.CreateOut) fuse.Status {
	return d.RawFileSystem.Create(cancel, in, norm.NFD.String(name), out)
}

func (d decomposing) Mkdir(cancel <-chan struct{}, in *fuse.MkdirIn, name string, out *fuse.EntryOut) fuse.Status {
	return d.RawFileSystem.Mkdir(cancel, in, norm.NFD.String(name), out)
}

func (d decomposing) Unlink(cancel <-chan struct{}, in *fuse.InHeader, name string) fuse.Status {
	return d.RawFileSystem.Unlink(cancel, in, norm.NFD.String(name))
}

func (d decomposing) Rename(cancel <-chan struct{}, in *fuse.RenameIn, from, to string) fuse.Status {
	return d.RawFileSystem.Rename(cancel, in, norm.NFD.String(from), norm.NFD.String(to))
}

func TestDiskThatRespellsNamesGivesNoFileASecond(t *testing.T) {
	w, a, b := pair(t)
	root, err := fs.NewLoopbackRoot(t.TempDir())
	must(t, err)
	must(t, os.Mkdir(w.Path("disk"), 0o700))
	server, err := fuse.NewServer(decomposing{fs.NewNodeFS(root, &fs.Options{})}, w.Path("disk"), nil)
	if err != nil {
		t.Skipf("no FUSE: %v", err)
	}
	go server.Serve()
	defer func() { must(t, server.Unmount()) }()
	sh := func(script string) string { // This process serves the disk, and so must not use it.
		out, err := exec.Command("sh", "-ec", `cd "$1"; `+script, "sh", w.Path("disk")).CombinedOutput()
		if err != nil {
			t.Fatalf("%s: %v: %s", script, err, out)
		}
		return string(out)
	}
	want := map[string]string{}
	for _, name := range []string{"\u00e9t\u00e9/caf\u00e9", "a\u0308", "mixed \u00e9e\u0301", "twin \u00f6", "twin o\u0308", "gon\u00e9", "x.app/\u00fc"} {
		want["t/"+name] = name
		w.WriteFile("source/"+name, name)
	}
	a.Run("put", w.Path("source"), "t", patient)
	put := func(local, path string) {
		t.Helper()
		putCopy(a, w.Path("disk/"+local), path)
		if got := contents(t, a); !maps.Equal(got, want) {
			t.Fatalf("the folder has %+q, want %+q", got, want)
		}
	}
	for range 2 {
		a.Run("get", "t", w.Path("disk/t"))
		if files := sh(`find . -type f`); strings.Count(files, "\n") != len(want) {
			t.Fatalf("the disk has %+q", files)
		}
		put("t", "t")
		sh(`find . -type f | while read -r name; do printf + >> "$name"; done`)
		for name := range want {
			want[name] += "+"
		}
		put("t", "t")
	}

	lone := norm.NFD.String("t/\u00e9t\u00e9/caf\u00e9")
	sh(`printf alone > ` + lone)
	want[norm.NFC.String(lone)] = "alone"
	put(lone, "t/\u00e9t\u00e9/")

	sh(`mv t moved`) // The device has no notes on that path.
	put("moved", "t")
	sh(`mv moved t`)

	w.Settle(a, b)
	b.Run("rm", "t/gon\u00e9", patient)
	w.Settle(a, b)
	delete(want, "t/gon\u00e9")
	put("t", "t")
}
