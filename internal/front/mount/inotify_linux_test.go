package mount_test

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"
)

// watch runs inotifywait on paths in the mount, and returns a function that waits for events.
func (d *device) watch(args ...string) (await func(events ...string) (heard []string)) {
	p := d.start(`exec inotifywait -m --format '%e %w%f' -e modify,attrib,close_write,move,create,delete,delete_self "$@"`, args...)
	p.await("Watches established.")
	return func(events ...string) (heard []string) {
		d.t.Helper()
		for len(events) > 0 {
			if !p.scan() {
				d.t.Fatalf("no %q in %q", events, heard)
			}
			heard = append(heard, p.out.Text())
			events = slices.DeleteFunc(events, func(e string) bool { return e == p.out.Text() })
		}
		return heard
	}
}

func TestWatchersHearOfRemoteChanges(t *testing.T) {
	a, b := pair(t, "inotifywait")
	a.sh(`mkdir -p d/doomed old; for f in edited mode deleted moved d/doomed/f; do echo 1 > $f; done`)
	sync(a, b)
	tree, file := b.watch("-r", "."), b.watch("edited")
	for change, events := range map[string][]string{
		`echo 1 > d/new`:           {"CREATE ./d/new", "MODIFY ./d/new", "CLOSE_WRITE,CLOSE ./d/new"},
		`echo 2 > edited`:          {"MODIFY ./edited", "CLOSE_WRITE,CLOSE ./edited"},
		`chmod 600 mode`:           {"ATTRIB ./mode"},
		`rm deleted`:               {"DELETE ./deleted"},
		`mv moved d/there`:         {"MOVED_FROM ./moved", "MOVED_TO ./d/there"},
		`ln -s /etc link`:          {"CREATE ./link"},
		`mkdir fresh`:              {"CREATE,ISDIR ./fresh"},
		`mv old d/renamed`:         {"MOVED_FROM,ISDIR ./old", "MOVED_TO,ISDIR ./d/renamed"},
		`rm -r d/doomed`:           {"DELETE ./d/doomed/f", "DELETE,ISDIR ./d/doomed", "DELETE_SELF ./d/doomed/"},
		`touch "$(printf '\377')"`: {"CREATE ./\xff"},
	} {
		a.sh(change)
		tree(events...)
	}
	file("MODIFY edited", "DELETE_SELF edited")
	b.Put("put here", "x")
	tree("CREATE ./put here")

	// Telling of changes makes none.
	sync(a, b)
	expectSameTree(t, b.dir, a.dir, false)
	for name, versions := range map[string]int{"edited": 2, "d/new": 1, "link": 1} {
		if n := a.historyLength(name); n != versions {
			t.Errorf("%s has %d versions", name, n)
		}
	}
}

// holdCourier stops the process that has the kernel drop names, for a while.
func (d *device) holdCourier(while time.Duration) {
	d.t.Helper()
	for _, id := range inThreads("children", fmt.Sprint(d.PID())) {
		if device, _ := os.Readlink("/proc/" + id + "/fd/3"); device == "/dev/fuse" {
			pid, err := strconv.Atoi(id)
			must(d.t, err)
			must(d.t, syscall.Kill(pid, syscall.SIGSTOP))
			time.AfterFunc(while, func() { _ = syscall.Kill(pid, syscall.SIGCONT) }) // It may have ended.
			return
		}
	}
	d.t.Skip("this kernel lists no children, or the device has no courier")
}

func TestWatchersHearThoughTheKernelIsToldLate(t *testing.T) {
	a, b := pair(t, "inotifywait")
	a.sh(`for f in first deleted moved; do echo 1 > $f; done`)
	sync(a, b)
	b.sh(`cat first deleted moved`)
	a.sh(`rm first`) // which starts the courier
	sync(a, b)
	tree := b.watch(".")
	b.holdCourier(time.Second)
	a.sh(`mv moved there`)
	tree("MOVED_FROM ./moved", "MOVED_TO ./there")
	sync(a, b)
	b.holdCourier(time.Second)
	a.sh(`rm deleted`)
	tree("DELETE ./deleted")
}

func TestTailFollowsARemoteLog(t *testing.T) {
	a, b := pair(t)
	a.write("log", "0\n")
	sync(a, b)
	tail := b.start(`exec tail -F log`)
	tail.await("0")
	for i := range 3 {
		a.sh(`echo $1 >> log`, fmt.Sprint(i+1))
		tail.await(fmt.Sprint(i + 1))
	}
}

func TestDirectoryTimeFollowsRemoteChanges(t *testing.T) {
	a, b := pair(t)
	a.sh(`mkdir -p d/sub; touch -d 2001-01-01 d`)
	sync(a, b)
	var last time.Time
	for _, change := range []string{`true`, `touch d/f`, `mv d/f d/g`, `rm d/g`, `mkdir d/new`, `mv d/sub .`} {
		a.sh(change)
		sync(a, b)
		info, err := os.Stat(b.path("d"))
		if must(t, err); !info.ModTime().After(last) || last.IsZero() && info.ModTime().Year() > 2001 {
			t.Errorf("after %q the time went from %v to %v", change, last, info.ModTime())
		}
		last = info.ModTime()
	}
}

func TestSavingInsideADeletedDirectoryRevivesIt(t *testing.T) {
	a, b := pair(t, "inotifywait")
	a.sh(`mkdir d; echo A > d/f`)
	sync(a, b)
	inside, tree := b.start(`cd d; exec sh -e`), b.watch(".")
	inside.do(`true`)
	a.sh(`rm -r d`)
	tree("DELETE,ISDIR ./d")
	inside.do(`printf B > f`)
	sync(b, a)
	a.expect("d/f", "B")
	b.expect("d/f", "B")
}

func TestDesktopsAreToldToKeepOut(t *testing.T) {
	a, _ := pair(t, "findmnt")
	if kind := a.sh(`findmnt -no FSTYPE,SOURCE "$PWD"`); strings.Join(strings.Fields(kind), " ") != "fuse.sshfs lockbox" {
		t.Errorf("the mount table says %q", kind)
	}
	a.expect(".trackerignore", "")
	if err := os.WriteFile(a.path(".trackerignore"), []byte("lost"), 0o644); !errors.Is(err, os.ErrPermission) {
		t.Errorf("writing a marker gave %v", err)
	}
	if a.expectFiles("."); a.Status().Files > 0 {
		t.Error("a marker is in the folder")
	}
}
