package bench

import (
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"slices"
	"time"
)

// A survey times one step after another, until one fails.
type survey struct {
	s   *session
	err error
	// others are the synced files besides the tree that is timed.
	others tree
}

// do runs a step that is not timed.
func (v *survey) do(step func() error) {
	if v.err == nil {
		v.err = step()
	}
}

// time records the median of that many runs of a step.
func (v *survey) time(name string, runs int, step func() error) {
	var w waits
	for range runs {
		v.do(func() error {
			took, err := timed(step)
			w = append(w, took)
			return err
		})
	}
	v.s.record(name, "ms", w.percentile(50))
	fmt.Fprintf(v.s.Progress, "  %s: %.2f ms\n", name, w.percentile(50))
}

// command times a lockbox command, which prints to nowhere.
func (v *survey) command(name string, runs int, d *device, args ...string) {
	v.time(name, runs, func() error { return d.output(io.Discard, args...) })
}

// everyCommand times each command, the API and the mount on a pair of devices
// that hold a tree. A command's time includes starting
// its process, which the figure for `version` shows alone.
func everyCommand(s *session, t tree) error {
	c, err := s.newCircle(2, nil)
	if err != nil {
		return err
	}
	return (&survey{s: s}).all(c, t)
}

// all is given two devices that keep everything, and perhaps a third with a cache.
func (v *survey) all(c circle, t tree) error {
	source := v.s.path("source")
	v.do(func() error { return v.s.stage(t, source) })
	v.command("version", 5, c[0], "version")
	v.time("put, the whole tree", 1, func() error { return c[0].put(source, t.root(), "synced") })
	v.time("put, the same tree again", 1, func() error { return c[0].put(source, t.root(), "synced") })
	v.do(c.settle)
	v.reads(c[1], t)
	v.pages(c[1], "page")
	for _, cache := range c[2:] {
		v.cache(cache, t)
	}
	v.writes(c[0], t, source)
	v.mount(c[1], t)
	v.membership(c, t)
	return v.err
}

func (v *survey) reads(d *device, t tree) {
	one, copied := t[len(t)/2], v.s.path("got")
	for _, args := range [][]string{{"status"}, {"devices"}, {"log"}, {"conflicts"}, {"sync"}, {"doctor"}} {
		v.command(args[0], 5, d, args...)
	}
	for _, name := range []string{"cat", "inspect", "history"} {
		v.command(name, 5, d, name, one.path)
	}
	v.command("ls, one directory", 5, d, "ls", filepath.Dir(one.path))
	v.command("ls -R", 3, d, "ls", "-R")
	v.command("ls -R --json", 3, d, "ls", "-R", "--json")
	v.do(func() error { return os.Mkdir(copied, 0o700) })
	v.command("get, the whole tree", 1, d, "get", t.root(), filepath.Join(copied, t.root()))
	v.do(func() error { return t.compareDir(copied) })
	v.do(func() error { return os.RemoveAll(copied) })
	v.command("verify", 1, d, "verify")
	v.time("API: status", 100, func() error { _, err := d.status(); return err })
	v.time("API: search", 3, func() error { return d.call(http.MethodGet, "/v1/search?q="+path.Base(one.path), nil, nil) })
	v.time("API: list all", 3, func() error { return d.call(http.MethodGet, "/v1/list/?recursive=true", nil, nil) })
	v.time("API: the whole tree", 1, func() error { return d.call(http.MethodGet, "/v1/tree/"+t.root(), nil, nil) })
	v.time("API: get one file", 100, func() error { return d.has(one) })
}

// writes leaves the folder as it found it.
func (v *survey) writes(d *device, t tree, source string) {
	one := t[len(t)/2]
	v.time("API: put one file", 100, func() error { return d.save(v.s.newFile("new/file", smallSize), "synced") })
	v.time("API: delete one file", 1, func() error { return d.call(http.MethodDelete, "/v1/files/new/file?wait=synced", nil, nil) })
	v.command("put, one file", 5, d, "put", filepath.Join(source, one.path), "new/other")
	v.command("mkdir", 1, d, "mkdir", "new/dir")
	v.command("mv, one file", 1, d, "mv", "new/other", "new/dir/other")
	v.command("rm, one file", 1, d, "rm", "new/dir/other")
	v.command("restore, one file", 1, d, "restore", "new/dir/other")
	v.do(func() error { return d.run("rm", "-r", "new") })
	v.command("mv, the whole tree", 1, d, "mv", t.root(), "moved")
	v.do(func() error { return d.run("mv", "moved", t.root()) })
	v.command("rm -r, the whole tree", 1, d, "rm", "-r", t.root())
	v.time("API: deleted files", 3, func() error { return d.call(http.MethodGet, "/v1/deleted/", nil, nil) })
	v.command("restore, the whole tree", 1, d, "restore", t.root())
	v.command("restore --device --dry-run", 1, d, "restore", "--device", d.name, "--since", "1h", "--dry-run")
}

func (v *survey) mount(d *device, t tree) {
	dir, exported := v.s.path("mount"), v.s.path("export")
	program := func(args ...string) func() error {
		return func() error { return v.s.finish(v.s.command(nil, args...)) }
	}
	v.time("stop", 1, d.down)
	v.command("export", 1, d, "export", exported)
	v.do(func() error { return os.RemoveAll(filepath.Join(exported, ignoredRoot)) })
	v.do(func() error { return slices.Concat(t, v.others).compareDir(exported) })
	v.do(func() error { return os.RemoveAll(exported) })
	v.do(func() error { return os.Mkdir(dir, 0o700) })
	// A killed device leaves its mount behind, and an orderly end does not.
	v.s.atEnd(func() { _ = exec.Command("fusermount3", "-uz", dir).Run() })
	v.time("up --mount, to current", 1, func() error {
		return inOrder(func() error { return d.up("--mount", dir) }, func() error { return d.awaitFiles(len(t)) }, func() error {
			return v.s.until(time.Millisecond, func() (bool, error) {
				_, err := os.Stat(filepath.Join(dir, t.root()))
				return err == nil, d.alive()
			})
		})
	})
	v.time("mount: ls -lR", 1, program("ls", "-lR", dir))
	v.time("mount: read every file", 1, func() error { return t.each(func(f file) error { return f.compareIn(dir) }) })
	v.time("mount: save one file", 100, func() error { return v.s.newFile("note", smallSize).write(dir) })
	v.do(func() error { return os.Remove(filepath.Join(dir, "note")) })
	copied := filepath.Join(dir, "copied")
	v.time("mount: cp -r, one directory", 1, program("cp", "-r", filepath.Join(dir, path.Dir(t[0].path)), copied))
	v.time("mount: rm -r, that copy", 1, program("rm", "-r", copied))
}

func (v *survey) membership(c circle, t tree) {
	var third *device
	v.time("invite and join", 1, func() (err error) { third, err = c[0].admit(loopback); return err })
	v.time("a new device, start to current", 1, func() error {
		return inOrder(func() error { return third.up() }, func() error { return third.awaitFiles(len(t)) })
	})
	v.do(func() error { return slices.Concat(c, circle{third}).settle() })
	v.command("evict --wait", 1, c[0], "evict", c[1].name, "--yes", "--wait")
	v.command("phrase", 1, c[0], "phrase")
	v.do(func() error { return circle{c[0], third}.settle() })
	v.command("leave", 1, c[0], "leave", "--yes")
	v.do(func() error { return third.holds(slices.Concat(t, v.others)) })
}
