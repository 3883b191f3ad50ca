package replica

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"syscall"
	"testing"
	"time"

	"lockbox/internal/base/disk"
	"lockbox/internal/rules/folder"
)

// fullDisk takes no byte while it is full, though it takes empty files.
type fullDisk struct {
	disk.FS
	full *bool
}

type fullFile struct {
	disk.File
	full *bool
}

func (d fullDisk) Create(name string) (disk.File, error) { return d.wrap(d.FS.Create(name)) }
func (d fullDisk) Open(name string) (disk.File, error)   { return d.wrap(d.FS.Open(name)) }

func (d fullDisk) wrap(f disk.File, err error) (disk.File, error) {
	if err != nil {
		return nil, err
	}
	return fullFile{f, d.full}, nil
}

func (d fullDisk) Sync(files ...disk.File) error {
	inner := make([]disk.File, len(files))
	for i, f := range files {
		inner[i] = f.(fullFile).File
	}
	return d.FS.Sync(inner...)
}

func (f fullFile) WriteAt(b []byte, at int64) (int, error) {
	if *f.full {
		return 0, syscall.ENOSPC
	}
	return f.File.WriteAt(b, at)
}

func (f fullFile) Allocate(size int64) error {
	if *f.full {
		return syscall.ENOSPC
	}
	return f.File.Allocate(size)
}

// fillable restarts the device on a disk that is full while the result is true.
func (n *node) fillable() *bool {
	full := new(bool)
	n.restart(func() { n.cfg.Disk = fullDisk{n.cfg.Disk, full} })
	return full
}

func TestLostCopyIsNotCountedAgainAfterARestart(t *testing.T) {
	for _, lost := range []string{"store", "store/chunks"} {
		for _, end := range []string{"full disk", "kill"} {
			t.Run(fmt.Sprint(strings.ReplaceAll(lost, "/", " "), ", ", end), func(t *testing.T) {
				w, n := newWorld(t, "a", "b")
				a, b := n[0], n[1]
				a.put("f", random(2<<20))
				w.run(5 * time.Second)
				full := a.fillable()
				b.erase(lost)
				*full = end == "full disk"
				w.connect(a, b).urgentOnly = true
				w.stepUntil(func() bool { return a.Status().Unsynced == 1 })
				w.isolate(b)
				if w.settle(); end == "kill" {
					a.kill()
				}
				if a.restart(func() {}); a.Status().Unsynced != 1 {
					t.Error("the only copy is called synced")
				}
				*full = false
				w.connectAll()
				w.run(time.Minute)
				if a.restart(func() {}); a.Status().Unsynced != 0 {
					t.Error("the new copy is forgotten")
				}
			})
		}
	}
}

func TestLostCopyIsNotCountedAgainAfterAnEvictionAndAKill(t *testing.T) {
	w, n := newWorld(t, "a", "b", "c")
	a, b := n[0], n[1]
	a.put("f", random(2<<20))
	w.run(5 * time.Second)
	a.restart(func() {})
	b.erase("store/chunks")
	w.connect(a, b).urgentOnly = true
	w.stepUntil(func() bool { return len(a.book.Peer(b.self).Content) == 0 })
	w.isolate(b)
	a.evict(n[2])
	w.settle()
	a.kill()
	if a.open(); a.Status().Unsynced != 1 {
		t.Error("the only copy is called synced")
	}
}

func TestOnlyHolderIsNamedThoughItsReportIsForgotten(t *testing.T) {
	w, n := newWorld(t, "a", "b")
	a, b := n[0], n[1]
	w.between(a, b).urgentOnly = true
	b.put("big", random(2<<20))
	b.write("small") // This brings the header along.
	w.run(2 * time.Second)
	a.restart(a.dropIndex)
	if count, paths := a.OnlyOn(b.self); count != 1 || fmt.Sprint(paths) != "[big]" {
		t.Errorf("%d files are only on b: %q", count, paths)
	}
}

func TestFileOfAnEvictedWriterIsNamedThoughItsHoldersReportIsForgotten(t *testing.T) {
	w, n := newWorld(t, "a", "b", "c")
	a, b, c := n[0], n[1], n[2]
	w.between(a, b).urgentOnly, w.between(a, c).urgentOnly = true, true
	c.put("big", random(2<<20))
	c.write("small") // This brings the header along.
	w.run(time.Minute)
	b.evict(c)
	w.run(2 * time.Second)
	if count, paths := a.MaybeOnlyOn(b.self); count != 0 {
		t.Errorf("b has said what it holds, yet %q may be there", paths)
	}
	w.isolate(a)
	a.restart(a.dropIndex)
	if count, paths := a.MaybeOnlyOn(b.self); count != 1 || fmt.Sprint(paths) != "[big]" {
		t.Errorf("%d files may be only on b: %q", count, paths)
	}
}

func TestHeadersThatDoNotFitAreNoProgress(t *testing.T) {
	w, n := newWorld(t, "a", "b")
	a, b := n[0], n[1]
	*a.fillable() = true
	b.write("one", "two")
	w.connectAll()
	g := a.Gauge()
	defer g.Close()
	w.run(20 * time.Second)
	g.Moved()
	if w.run(20 * time.Second); g.Moved() {
		t.Error("a wait on a full disk would never end")
	}
}

func TestStartOnAFullDiskRefusesWhatHasChanged(t *testing.T) {
	w, n := newWorld(t, "a", "b")
	a, b := n[0], n[1]
	for _, name := range []string{"same", "deleted", "edited"} {
		a.put(name, []byte("old"))
	}
	w.run(5 * time.Second)
	w.isolate(a)
	a.put("own", []byte("unsynced"))
	full := a.fillable()
	*full = true
	b.put("new", []byte("news"))
	b.put("edited", []byte("again"))
	b.remove("deleted")
	w.connectAll()
	w.run(5 * time.Second)
	impatient, cancel := context.WithCancel(t.Context())
	cancel()
	for path, current := range map[string]bool{"same": true, "own": true, "nowhere": true, "new": false, "edited": false, "deleted": false} {
		if a.readyFor(path) != current || !current && !errors.Is(a.ReadyFor(impatient, folder.DirID{}, path), ErrCatchingUp) {
			t.Errorf("%s: %v", path, a.ReadyFor(impatient, folder.DirID{}, path))
		}
	}
	if !a.Status().Starved {
		t.Error("the status does not tell")
	}
	*full = false
	if w.run(time.Minute); !a.readyFor("edited") || a.Starved() || a.Status().Starved {
		t.Error("it still doubts, with room")
	}
	a.wantFile("edited", []byte("again"))
}
