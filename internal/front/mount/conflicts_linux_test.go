package mount_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"
	"unicode/utf8"

	"lockbox/internal/front/api"
	"lockbox/test/proctest"
)

func TestEditArrivesWhileOpen(t *testing.T) {
	a, b := serialPair(t) // another test's child would close a copy of the descriptor, and so save
	for _, name := range []string{"before", "after"} {
		must(t, os.Mkdir(a.path(name), 0o755))
		a.write(name+"/f", "original")
	}
	sync(a, b)
	before, after := a.open("before/f", os.O_RDWR), a.open("after/f", os.O_RDWR)
	_, err := before.WriteString("A")
	must(t, err)
	b.write("before/f", "from B")
	b.write("after/f", "from B")
	b.Run("sync")
	a.expect("after/f", "original")
	if rest, _ := io.ReadAll(io.NewSectionReader(after, 0, 99)); string(rest) != "original" {
		t.Fatalf("the open file changed to %q", rest)
	}
	_, err = after.WriteString("A")
	must(t, errors.Join(err, before.Close(), after.Close()))
	sync(a, b)
	for _, d := range []*device{a, b} {
		d.expectFiles("before", "Ariginal", "from B")
		d.expectFiles("after", "Ariginal", "from B")
		d.expect("after/f", "Ariginal")
	}
}

func TestOpenFileIsRenamedAndEditedElsewhere(t *testing.T) {
	a, b := serialPair(t)
	must(t, os.Mkdir(a.path("old"), 0o755))
	must(t, os.Mkdir(a.path("new"), 0o755))
	a.write("old/f", "base")
	sync(a, b)
	f := a.open("old/f", os.O_WRONLY|os.O_APPEND)
	must(t, os.Rename(b.path("old/f"), b.path("new/g")))
	b.write("new/g", "from B")
	sync(b, a)
	for _, text := range []string{" A1", " A2"} {
		_, err := f.WriteString(text)
		must(t, errors.Join(err, f.Sync()))
	}
	must(t, f.Close())
	sync(a, b)
	for _, d := range []*device{a, b} {
		d.expectFiles("old")
		d.expectFiles("new", "base A1 A2", "from B")
	}
}

func TestStaleBuffer(t *testing.T) {
	t.Parallel()
	for name, meanwhile := range map[string]func(*device){
		"while the device runs": func(*device) {},
		"across a restart":      func(d *device) { d.Stop(); d.up() },
		"across a crash":        func(d *device) { d.kill(); d.up() },
	} {
		t.Run(name, func(t *testing.T) { testStaleBuffer(t, meanwhile) })
	}
}

func testStaleBuffer(t *testing.T, meanwhile func(*device)) {
	a, b := pair(t)
	cases := []struct {
		name, save string
		want       []string
	}{
		{"rename over", `printf A > new; mv new f`, []string{"A", "from B"}},
		{"truncate on open", `printf A > f`, []string{"A", "from B"}},
		{"overwrite", `printf AAAAAAAA 1<> f`, []string{"AAAAAAAA", "from B"}},
		{"move aside", `mv f f~; printf A > f; rm f~`, []string{"A", "from B"}},
		{"remove first", `printf A > new; rm f; mv new f`, []string{"A", "from B"}},
		{"touch first", `touch f; chmod 600 f; printf A > f`, []string{"A", "from B"}},
		{"save twice", `printf A > f; printf AA > f`, []string{"AA", "from B"}},
		{"watched", `exec 3> f; cat f; printf A >&3`, []string{"A", "from B"}},
		{"reload first", `read -r all < f || true; printf A > new; mv new f`, []string{"A"}},
		{"another process reloads", `cat f; printf A > new; mv new f`, []string{"A", "from B"}},
		{"filter", `tr B A < f > new; mv new f`, []string{"from A"}},
		{"filter of the backup", `mv f f~; sed s/B/A/ f~ > f; rm f~`, []string{"from A"}},
		{"copy with the change", `{ cat f; printf '\nA'; } > new; cp new f; rm new`, []string{"from B\nA"}},
		{"new file with the change", `{ cat f; printf '\nA'; } > new; rm f; cp new f; rm new`, []string{"from B\nA"}},
		{"copy without the change", `printf A > new; grep -c B f; cp new f; rm new`, []string{"A", "from B"}},
		{"open first", `: < f; printf A > f`, []string{"A", "from B"}},
		{"append", `printf A >> f`, []string{"from BA"}},
		{"patch", `printf A 1<> f`, []string{"Arom B"}},
		{"remove", `rm f`, nil},
	}
	for _, c := range cases {
		must(t, os.Mkdir(b.path(c.name), 0o755))
		b.write(c.name+"/f", "original")
	}
	b.write("unread", "original")
	sync(b, a)
	for _, c := range cases {
		a.expect(c.name+"/f", "original")
		b.write(c.name+"/f", "from B")
	}
	b.write("unread", "from B")
	meanwhile(a)
	a.world.Settle(a.Node, b.Node)
	sync(b, a)
	for _, c := range cases {
		a.sh(`cd "$1"; `+c.save, c.name)
	}
	a.write("unread", "A")
	sync(a, b)
	for _, d := range []*device{a, b} {
		d.expectFiles(".", "A", "from B")
		for _, c := range cases {
			d.expectFiles(c.name, c.want...)
			if c.want != nil {
				d.expect(c.name+"/f", c.want[0])
			}
		}
	}
}

func TestChangeOfModeDoesNotHideAnUnseenVersion(t *testing.T) {
	a, b := pair(t)
	a.write("f", "original")
	a.write("f2", "original")
	sync(a, b)
	b.overwrite("f", "from B")
	sync(b, a)
	a.sh(`chmod 600 f`)
	a.Put("f2", "put here")
	a.Stop()
	a.up()
	a.world.Settle(a.Node, b.Node)
	a.write("f", "A")
	a.write("f2", "replaced")
	a.expectFiles(".", "A", "from B", "replaced")
}

func TestConflictsMadeApart(t *testing.T) {
	a, b := pair(t)
	long := strings.Repeat("ж", 125) + "a.txt"
	a.sh(`mkdir busy same deleted long kind merge p a b; printf 0 > deleted/f; printf a > a/fa; printf b > b/fb`)
	apart(a, b, func() {
		a.sh(`for i in $(seq 500); do printf A$i > busy/f.txt; done; printf same > same/f; printf A > deleted/f
			printf A > "long/$1"; printf A > kind/x; mkdir merge/d; printf A > merge/d/1; mv p q; mv a b/`, long)
	}, func() {
		b.sh(`for i in $(seq 500); do printf B$i > busy/f.txt; done; printf same > same/f; rm -r deleted
			printf B > "long/$1"; mkdir kind/x; printf B > kind/x/y; mkdir merge/d; printf B > merge/d/2; printf B > p/f; mv b a/`, long)
	})
	expectSameTree(t, a.dir, b.dir, false)
	a.expectFiles("busy", "A500", "B500")
	a.expectFiles("same", "same")
	a.expectFiles("deleted", "A")
	a.expectFiles("long", "A", "B")
	a.expectFiles("kind", "A")
	a.expectFiles("kind/x", "B")
	a.expectFiles("merge/d", "A", "B")
	a.expectFiles("q", "B")
	if got := a.sh(`find . -name 'f[ab]' | wc -l`); got != "2\n" {
		t.Errorf("the cycle of moves left %s files", got)
	}
	copyIn := func(dir string) string {
		copies, _ := filepath.Glob(a.path(dir + "/*conflict*"))
		if len(copies) != 1 || !utf8.ValidString(copies[0]) {
			t.Fatalf("%s has the copies %q", dir, copies)
		}
		return copies[0]
	}
	must(t, os.Remove(copyIn("busy")))
	must(t, os.WriteFile(copyIn("long"), []byte("edited"), 0o644))
	must(t, os.Rename(copyIn("kind"), a.path("kind/kept")))
	sync(a, b)
	expectSameTree(t, a.dir, b.dir, false)
	b.expect("kind/kept", "A")
	if got := b.sh(`ls busy; grep -l edited long/* | wc -l; ls long | wc -l`); got != "f.txt\n1\n2\n" {
		t.Errorf("after handling the copies, B has %q", got)
	}
}

func TestOpenFileOutlivesItsDirectory(t *testing.T) {
	a, b := pair(t)
	a.sh(`mkdir moved removed`)
	sync(a, b)
	moved, removed := a.open("moved/f", os.O_CREATE|os.O_WRONLY), a.open("removed/f", os.O_CREATE|os.O_WRONLY)
	b.sh(`mv moved there; rmdir removed`)
	b.Run("sync")
	for _, f := range []*os.File{moved, removed} {
		_, err := f.WriteString("A")
		must(t, errors.Join(err, f.Close()))
	}
	sync(a, b)
	b.expect("there/f", "A")
	b.expect("removed/f", "A")
	expectSameTree(t, a.dir, b.dir, false)
}

func TestRemoteChangesShowAtOnce(t *testing.T) {
	a, b := pair(t)
	for _, change := range []string{
		`mkdir d; echo one > d/f; ln -s one link; seq 100000 > large`,
		`touch -r d/f stamp; echo two > d/f; touch -r stamp d/f`, // the same size and time
		`chmod 600 d/f; chmod 700 d; ln -sfn two link; echo more >> large`,
		`mv d e; truncate -s 5000 large`,
		`rm -r e link; echo file > e; mkdir link`,
	} {
		a.sh(change)
		sync(a, b)
		expectSameTree(t, b.dir, a.dir, false) // which fills B's caches for the next
	}
	if _, err := os.Stat(b.path("d")); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("the old name gives %v", err)
	}
}

// TestReadsNeverMixVersions opens a file while another device keeps replacing it.
func TestReadsNeverMixVersions(t *testing.T) {
	a, b := pair(t)
	version := func(i int) string { return strings.Repeat(string(rune('a'+i%26)), 1000*(1+i%26*11)) }
	a.write("f", version(0))
	sync(a, b)
	done := make(chan struct{})
	go func() {
		defer close(done)
		for i := range 300 {
			if err := os.WriteFile(a.path("f"), []byte(version(i)), 0o644); err != nil {
				t.Error(err)
			}
		}
	}()
	defer func() { <-done }()
	for {
		if got := b.read("f"); got == "" || got != version(int(got[0]-'a')) {
			t.Fatalf("read %d bytes that are no version", len(got))
		}
		select {
		case <-done:
			return
		default:
		}
	}
}

func TestOpenWhileRenamedOver(t *testing.T) {
	a, _ := pair(t)
	a.write("f", "0")
	done := make(chan struct{})
	go func() {
		defer close(done)
		for i := range 1500 {
			if err := errors.Join(os.WriteFile(a.path("new"), fmt.Append(nil, i), 0o644), os.Rename(a.path("new"), a.path("f"))); err != nil {
				t.Error(err)
			}
		}
	}()
	defer func() { <-done }()
	for last := 0; last < 1499 && !t.Failed(); {
		got, err := strconv.Atoi(a.read("f"))
		if err != nil || got < last {
			t.Fatalf("after %d came %d, %v", last, got, err)
		}
		last = got
	}
}

// keepsArriving returns a device whose file "f" another saves over and over, until turnTo names the next.
func keepsArriving(t *testing.T) (a *device, turnTo func(name string)) {
	a, b := pair(t)
	a.write("f", "0")
	sync(a, b)
	var busy atomic.Pointer[string]
	busy.Store(new("f"))
	ctx, stop := context.WithCancel(t.Context())
	done := make(chan struct{})
	go func() {
		defer close(done)
		for i := 0; ctx.Err() == nil; i++ {
			if _, err := b.API.Change(api.Wait{Level: api.Saved}).Put(context.WithoutCancel(ctx), *busy.Load(), strings.NewReader(fmt.Sprint("B", i))); err != nil {
				t.Error(err)
			}
		}
	}()
	t.Cleanup(func() { stop(); <-done })
	return a, func(name string) {
		busy.Store(&name)
		a.world.Eventually(name+" arrives", func() error { _, err := os.Stat(a.path(name)); return err })
	}
}

func TestRenameOfAFileThatKeepsArriving(t *testing.T) {
	a, _ := keepsArriving(t)
	for moved, last := 0, time.Now(); moved < 200; {
		to := fmt.Sprint("moved", moved)
		if err := syscall.Rename(a.path("f"), a.path(to)); !errors.Is(err, fs.ErrNotExist) {
			must(t, err)
			if got := a.read(to); got != "0" && !strings.HasPrefix(got, "B") {
				t.Fatalf("%s holds %q", to, got)
			}
			moved, last = moved+1, time.Now()
		} else if time.Since(last) > proctest.Patience {
			t.Fatalf("after %d moves, the file no longer arrives", moved)
		}
	}
}

func TestRenameOverAFileThatKeepsArriving(t *testing.T) {
	a, turnTo := keepsArriving(t)
	for round := range 120 { // Most renames leave a conflict copy, and each use of a name reads all of its copies.
		name := fmt.Sprint("f", round)
		turnTo(name)
		for i := range 25 {
			must(t, os.WriteFile(a.path("new"), fmt.Append(nil, "A", round, i), 0o644))
			must(t, syscall.Rename(a.path("new"), a.path(name)))
			if err := syscall.Unlink(a.path(name)); !errors.Is(err, fs.ErrNotExist) {
				must(t, err)
			}
		}
	}
}

func TestCreateWhileTheNameComesAndGoes(t *testing.T) {
	a, b := pair(t)
	done := make(chan struct{})
	go func() {
		defer close(done)
		for range 500 {
			if err := os.WriteFile(b.path("f"), []byte("B"), 0o644); err != nil {
				t.Error(err)
			}
			_ = os.Remove(b.path("f")) // A may have been first
		}
	}()
	defer func() { <-done }()
	for running := true; running; {
		a.write("f", "A")
		_ = os.Remove(a.path("f"))
		select {
		case <-done:
			running = false
		default:
		}
	}
}

// A run of deletions is answered early, which nobody must be able to tell.
func TestEachDeletionShowsWhenItReturns(t *testing.T) {
	a, b := pair(t)
	const files = 500
	for i := range files {
		a.write(fmt.Sprint(i), "x")
	}
	for i := range files {
		must(t, syscall.Unlink(a.path(fmt.Sprint(i))))
		if _, err := a.API.List(t.Context(), fmt.Sprint(i), false); !api.HasCode(err, api.CodeNotFound) {
			t.Fatalf("after its deletion, file %d gives %v", i, err)
		}
	}
	sync(a, b)
	b.expectFiles(".")
}

func TestDirectoryArrivesWhileAFileIsMade(t *testing.T) {
	a, b := pair(t)
	// A new file is saved within seconds even if it is empty, and must not reach B first.
	a.Stop()
	b.sh(`mkdir x; printf B > x/y`)
	b.Stop()
	a.up()
	f := a.open("x", os.O_CREATE|os.O_WRONLY)
	b.up()
	a.world.Eventually("the directory is on A", func() error {
		_, err := a.API.List(t.Context(), "x/y", false)
		return err
	})
	_, err := f.WriteString("A")
	must(t, errors.Join(err, f.Close()))
	sync(a, b)
	for _, d := range []*device{a, b} {
		d.expectFiles(".", "A")
		d.expect("x/y", "B")
	}
}

func TestAnEmptyFileMadeApartDoesNotTakeTheName(t *testing.T) {
	a, b := pair(t)
	apart(a, b, func() { a.write("today", "minutes") }, func() { b.write("today", "") })
	a.expect("today", "minutes")
	b.expect("today", "minutes")
}

func TestRenameOfABackupLeavesTheNewFile(t *testing.T) {
	a, b := pair(t)
	a.sh(`printf old | tee log f`)
	sync(a, b)
	a.sh(`mv log log.1; mv f f.bak`)
	apart(a, b, func() { a.sh(`printf new | tee log f`) }, func() { b.sh(`mv log.1 archive; mv f.bak kept`) })
	for name, want := range map[string]string{"log": "new", "archive": "old", "f": "new"} {
		b.expect(name, want)
	}
	b.expectFiles(".", "new", "new", "old", "old")
}
