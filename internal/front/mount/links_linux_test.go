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

// expectApart checks that each of these is a file of its own.
func (d *device) expectApart(content string, names ...string) {
	d.t.Helper()
	for i, name := range names {
		if d.expectLinked(content, name); i > 0 && d.inode(name) == d.inode(names[0]) {
			d.t.Fatalf("on %s, %s and %s share a number", d.Name, name, names[0])
		}
	}
}

func TestHardLinksAreOneFileOnlyWhereTheyWereMade(t *testing.T) {
	a, b := pair(t)
	for _, step := range []struct {
		on              *device
		script, content string
		names           []string
	}{
		{a, `mkdir d e; printf 1 > f; ln f d/g`, "1", []string{"f", "d/g"}},
		{a, `printf 2 >> d/g; ln f e/h; ln f i; touch j; ln -f f j`, "12", []string{"f", "d/g", "e/h", "i", "j"}},
		{a, `mv f d/f; chmod 600 e/h; printf 3 > d/f`, "3", []string{"d/f", "d/g", "e/h", "i", "j"}},
		{b, `mv e/h e/moved; test $(stat -c %a i) = 600`, "3", []string{"d/f", "d/g", "e/moved", "i", "j"}},
		{b, `printf other >> d/g`, "3", []string{"d/f", "e/moved", "i", "j"}},
		{b, `chmod 700 d/f`, "3", []string{"e/moved", "i", "j"}},
		{a, `! test d/f -ef i; printf 4 > i; test $(cat d/f d/g) = 33other`, "4", []string{"e/moved", "i", "j"}},
		{a, `printf new > new; mv new i`, "4", []string{"e/moved", "j"}},
		{b, `rm -r e`, "4", []string{"j"}},
	} {
		step.on.sh(step.script)
		sync(a, b)
		a.expectLinked(step.content, step.names...)
		b.expectApart(step.content, step.names...)
	}
}

func TestHardLinksOutlastAKill(t *testing.T) {
	a, b := pair(t)
	a.sh(`printf 1 > f; ln f g; ln g h; rm f; sync .`)
	a.kill()
	a.up()
	a.expectLinked("1", "h", "g")
	number := a.inode("g")
	a.Stop()
	a.up()
	a.sh(`printf 2 >> g`)
	if a.expectLinked("12", "g", "h"); a.inode("h") != number {
		t.Error("the number has changed")
	}
	sync(a, b)
	b.expectApart("12", "g", "h")
}

func TestWritesToAnOpenLinkReachEveryNameAfterAKill(t *testing.T) {
	a, b := pair(t)
	a.sh(`printf old > f; ln f g; sync .`)
	_, err := a.open("g", os.O_WRONLY).WriteString("O")
	must(t, err)
	a.awaitDrafts(1) // Until it is durable, a write so soon after another change would be recovered beside the file.
	a.kill()
	a.up()
	sync(a, b)
	a.expectLinked("Old", "f", "g")
	b.expectApart("Old", "f", "g")
}

func TestWritesGoToTheNameThatWasOpened(t *testing.T) {
	a, b := pair(t)
	a.sh(`mkdir one two; printf 0 | tee one/f > two/f; ln one/f one/g; ln two/f two/g`)
	sync(a, b)
	one, two := a.open("one/g", os.O_WRONLY|os.O_APPEND), a.open("two/g", os.O_WRONLY|os.O_APPEND)
	b.sh(load + `load one/f two/g; printf B > one/f; printf B > two/g`)
	sync(b, a)
	a.expect("one/f", "B")
	for _, f := range []*os.File{one, two} {
		_, err := f.WriteString("A")
		must(t, errors.Join(err, f.Close()))
	}
	sync(a, b)
	for _, d := range []*device{a, b} {
		d.expect("one/g", "0A")
		d.expectFiles("one", "0A", "B")
		d.expect("two/g", "0A")
		d.expectFiles("two", "0A", "0A", "B")
	}
}

func TestWritesReachANameThatNobodyHasLookedAt(t *testing.T) {
	a, b := pair(t)
	a.sh(`mkdir -p far/away; printf 1 > f; ln f far/away/g`)
	a.Stop()
	a.up()
	f := a.open("f", os.O_WRONLY|os.O_APPEND)
	must(t, os.Remove(a.path("f")))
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
		cp -a tree cp; rsync -aH tree/ rsync; mkdir tar; tar -C tree -c . | tar -C tar -x; cp -al tar snapshot
		test $(stat -c %h cp/t) = 2`)
	sync(a, b)
	b.sh(`git -C clone fsck; rm -rf repo; git -C clone gc -q; git -C clone fsck`)
	a.expectLinked("x", "cp/f", "cp/g")
	a.expectLinked("x", "rsync/f", "rsync/g")
	a.expectLinked("x", "tar/f", "tar/g", "snapshot/f", "snapshot/g")
}

func TestStaleBufferOfALinkedFile(t *testing.T) {
	a, b := pair(t)
	a.sh(`mkdir d; printf original > f; ln f d/g`)
	sync(a, b)
	a.expect("f", "original")
	b.overwrite("f", "from B")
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
	sync(a, b)
	b.expectFiles("d")
}

func TestLinkBetweenAnIgnoredNameAndASyncedOneIsACopy(t *testing.T) {
	a, b := pair(t, "git")
	a.sh(`printf '*.o\nbuild/\n' > .lockboxignore; mkdir d; cd d; printf 1 > in; ln in in.o; printf 2 > out.o; ln out.o out
		printf SECRET | tee -a in.o out.o > secret.o; touch over.o; ln -f secret.o over.o; cd ..
		git init -q repo; cd repo; seq 100 > f; git add f; git commit -qm first; cd ..; git clone -q --local repo build`)
	sync(a, b)
	a.expectApart("1SECRET", "d/in.o")
	a.expectApart("2", "d/out")
	a.expect("d/over.o", "SECRET")
	b.expectFiles("d", "1", "2")
	b.Try(nil, "restore", "d") // It would bring back a temporary name.
	b.expectFiles("d", "1", "2")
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
	a.expectApart("12", "f", "g")
	b.expectLinked("12", "f", "g")
}

func TestWritersOfTwoNamesAreKeptApartIfACopysRulesMayTakeOne(t *testing.T) {
	for _, opened := range []string{"both before the rules", "one after the rules", "one alone"} {
		t.Run(opened, func(t *testing.T) {
			a, b := pair(t, "tar")
			a.sh(`printf 0 > sample; ln sample other`)
			sync(a, b)
			tar, add := a.unpacking("p/.env")
			a.sh(`mv sample p/.env`)
			open := map[string]*os.File{}
			if opened != "one alone" {
				open[" public"] = a.open("other", os.O_WRONLY|os.O_APPEND)
			}
			if opened != "one after the rules" {
				open[" secret"] = a.open("p/.env", os.O_WRONLY|os.O_APPEND)
			}
			add("p/.lockboxignore", ".env")
			if opened == "one after the rules" {
				a.sh(`printf ' secret' >> p/.env`)
			}
			for text, f := range open {
				_, err := f.WriteString(text)
				must(t, errors.Join(err, f.Close()))
			}
			if tar.finish(); opened == "one alone" {
				a.sh(`printf ' public' >> other`)
			}
			sync(a, b)
			a.expect("other", "0 public")
			a.expect("p/.env", "0 secret")
			b.expect("other", "0 public")
			b.expectFiles("p", ".env")
		})
	}
}

func TestALinkAtANameThatWasJustBackedUpIsALink(t *testing.T) {
	a, b := pair(t)
	a.sh(`echo one > f; mv f f.bak; ln f.bak f; echo two >> f; test f -ef f.bak; test $(stat -c %h f) = 2`)
	sync(a, b)
	b.expectFiles(".", "one\ntwo\n", "one\ntwo\n")
}
