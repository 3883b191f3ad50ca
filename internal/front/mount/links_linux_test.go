package mount_test

import (
	"errors"
	"fmt"
	"os"
	"testing"

	"golang.org/x/sys/unix"
)

func (d *device) inode(name string) uint64 {
	d.t.Helper()
	var st unix.Stat_t
	must(d.t, unix.Lstat(d.path(name), &st))
	return st.Ino
}

// expectLinked checks that these are all the names of one file.
func (d *device) expectLinked(content string, names ...string) {
	d.t.Helper()
	for _, name := range names {
		var st unix.Stat_t
		must(d.t, unix.Lstat(d.path(name), &st))
		if d.expect(name, content); int(st.Nlink) != len(names) || st.Ino != d.inode(names[0]) {
			d.t.Fatalf("on %s, %s has %d links and inode %d, among %q", d.Name, name, st.Nlink, st.Ino, names)
		}
	}
}

func TestHardLinksAreOneFileOnEveryDevice(t *testing.T) {
	a, b := pair(t)
	for _, step := range []struct {
		on              *device
		script, content string
		names           []string
	}{
		{a, `mkdir d e; printf 1 > f; ln f d/g`, "1", []string{"f", "d/g"}},
		{b, `printf 2 >> d/g; ln f e/h`, "12", []string{"f", "d/g", "e/h"}},
		{a, `mv f d/f; chmod 600 e/h; printf 3 > d/f`, "3", []string{"d/f", "d/g", "e/h"}},
		{b, `printf other > new; mv new d/g`, "3", []string{"d/f", "e/h"}},
		{a, "", "4", []string{"d/f", "e/h"}},
		{b, `rm -r d`, "4", []string{"e/h"}},
	} {
		if step.script == "" {
			step.on.Put("d/f", step.content)
		} else {
			step.on.sh(step.script)
		}
		sync(a, b)
		a.expectLinked(step.content, step.names...)
		b.expectLinked(step.content, step.names...)
	}
}

func TestWritesReachANameThatNobodyHasLookedAt(t *testing.T) {
	a, b := pair(t)
	a.sh(`mkdir -p far/away; printf 1 > f; ln f far/away/g`)
	sync(a, b)
	f := b.open("f", os.O_WRONLY|os.O_APPEND)
	must(t, os.Remove(b.path("f")))
	_, err := f.WriteString("2")
	must(t, errors.Join(err, f.Close()))
	sync(b, a)
	for _, d := range []*device{a, b} {
		d.expectFiles(".")
		d.expectLinked("12", "far/away/g")
	}
}

func TestProgramsThatLink(t *testing.T) {
	a, b := pair(t, "git", "rsync", "tar")
	a.sh(`git init -q repo; cd repo; seq 100 > f; git add f; git commit -qm first; cd ..
		git clone -q --local repo clone; test -z "$(find clone/.git/objects -type f -links 1)"
		mkdir tree; printf x > tree/f; ln tree/f tree/g; ln -s f tree/s; ln -P tree/s tree/t
		cp -a tree cp; rsync -aH tree/ rsync; mkdir tar; tar -C tree -c . | tar -C tar -x; cp -al tar snapshot`)
	sync(a, b)
	b.sh(`git -C clone fsck; rm -rf repo; git -C clone gc -q; git -C clone fsck; test $(stat -c %h cp/t) = 2`)
	b.expectLinked("x", "cp/f", "cp/g")
	b.expectLinked("x", "rsync/f", "rsync/g")
	b.expectLinked("x", "tar/f", "tar/g", "snapshot/f", "snapshot/g")
}

func TestLinksMadeAndEditedApart(t *testing.T) {
	a, b := pair(t)
	a.sh(`mkdir one two; printf 0 > one/f; printf 0 > two/f; ln two/f two/g`)
	apart(a, b,
		func() { a.sh(`ln one/f one/a; printf A > one/f; printf A > two/f`) },
		func() { b.sh(`ln one/f one/b; printf B > two/g`) })
	for _, d := range []*device{a, b} {
		d.expectLinked("A", "one/f", "one/a", "one/b")
		d.expectFiles("two", "A", "A", "B", "B")
	}
	// Taking one name from a file in conflict changes nothing under the other.
	first := a.read("two/g")
	a.sh(`ln two/g two/h; rm two/f two/h`)
	sync(a, b)
	b.expect("two/g", first)
	other := map[string]string{"A": "B", "B": "A"}[first]
	b.expectFiles("two", first, other, other) // The copy of f stays, as it does when any file in conflict is deleted.
}

func TestStaleBufferOfALinkedFile(t *testing.T) {
	a, b := pair(t)
	b.sh(`mkdir d; printf original > f; ln f d/g`)
	sync(b, a)
	a.expect("f", "original")
	b.write("f", "from B")
	sync(b, a)
	a.inode("d/g")
	a.write("f", "A")
	a.expectFiles(".", "A", "from B")
}

func TestInodeNumbersFollowFiles(t *testing.T) {
	a, b := pair(t)
	a.sh(`mkdir d; printf 1 > f; printf 1 > twin`)
	sync(a, b)
	onA, onB, name := a.inode("f"), b.inode("f"), "f"
	if onB == b.inode("twin") {
		t.Fatal("two files share a number")
	}
	for i, d := range []*device{a, b, a, b} {
		next := []string{"g", "d/h"}[i%2]
		d.sh(`mv $1 $2; chmod 60$3 $2`, name, next, fmt.Sprint(i))
		sync(a, b)
		if name = next; i >= 2 {
			forgetAll(a.dir)
			forgetAll(b.dir)
		}
		if a.inode(name) != onA || b.inode(name) != onB {
			t.Fatalf("after move %d, the numbers went from %d and %d to %d and %d", i, onA, onB, a.inode(name), b.inode(name))
		}
	}
	b.Stop()
	b.up()
	b.sh(`printf 2 >> $1`, name)
	sync(b, a)
	if forgetAll(b.dir); b.inode(name) != onB || a.inode(name) == onA {
		t.Error("an edit should keep the number where it is made, and change it elsewhere")
	}
}

func TestOpenFileFollowsARemoteRename(t *testing.T) {
	a, b := pair(t)
	a.sh(`mkdir d; printf 1 > draft`)
	sync(a, b)
	f := a.open("draft", os.O_WRONLY|os.O_APPEND)
	b.sh(`mv draft d/final`)
	sync(b, a)
	for _, more := range []string{"2", "3"} {
		_, err := f.WriteString(more)
		must(t, errors.Join(err, f.Sync()))
	}
	a.expect("draft", "123")
	a.expect("d/final", "123")
	must(t, f.Close())
	a.world.Eventually("the old name is gone", func() error {
		_, err := os.Stat(a.path("draft"))
		return errIf(err == nil, "it is there")
	})
	sync(a, b)
	for _, d := range []*device{a, b} {
		d.expectFiles(".")
		d.expectFiles("d", "123")
	}
}

func TestRotatedLogGoesOnBeingWritten(t *testing.T) {
	a, b := pair(t)
	log := a.open("log", os.O_CREATE|os.O_WRONLY|os.O_APPEND)
	must(t, log.Sync()) // The new log takes the id of one that has been saved.
	a.sh(`mv log log.1; touch log`)
	_, err := log.WriteString("late")
	must(t, errors.Join(err, log.Close()))
	sync(a, b)
	b.expectFiles(".", "", "late")
	b.expect("log.1", "late")
}

func TestLinksAmongIgnoredFiles(t *testing.T) {
	a, b := pair(t)
	a.sh(`echo '*.o' > .lockboxignore; mkdir d; printf 1 > f.o; ln f.o d/g.o`)
	a.expectLinked("1", "f.o", "d/g.o")
	forgetAll(a.dir)
	a.sh(`exec 3>> f.o; rm f.o; printf 2 >&3`)
	a.expectLinked("12", "d/g.o")
	if err := os.Link(a.path("d/g.o"), a.path("d/synced")); !errors.Is(err, unix.EXDEV) {
		t.Errorf("a link to a name that syncs gave %v", err)
	}
	sync(a, b)
	b.expectFiles("d")
}

func TestLinkToAFileThatHasJustBeenEditedElsewhere(t *testing.T) {
	a, b := pair(t)
	a.sh(`printf 1 > f`)
	sync(a, b)
	found := b.open("f", unix.O_PATH) // as if the kernel had looked it up, and then been slow
	a.sh(`printf 2 >> f`)
	sync(a, b)
	// Each event for watchers of the old inode has the kernel refuse it, until it asks again.
	var err error = unix.ENOENT
	for tries := 0; tries < 10 && errors.Is(err, unix.ENOENT); tries++ {
		must(t, unix.Statx(int(found.Fd()), "", unix.AT_EMPTY_PATH|unix.AT_STATX_FORCE_SYNC, unix.STATX_NLINK, new(unix.Statx_t)))
		err = unix.Linkat(unix.AT_FDCWD, fmt.Sprint("/proc/self/fd/", found.Fd()), unix.AT_FDCWD, b.path("g"), unix.AT_SYMLINK_FOLLOW)
	}
	must(t, errors.Join(err, found.Close()))
	sync(b, a)
	a.expectLinked("12", "f", "g")
	b.expectLinked("12", "f", "g")
}
