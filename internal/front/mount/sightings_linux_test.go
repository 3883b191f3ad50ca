package mount_test

import (
	"errors"
	"fmt"
	"os"
	"syscall"
	"testing"

	"lockbox/internal/front/api"
)

func TestSightingsFollowTheFileAndThePath(t *testing.T) {
	a, b := pair(t)
	cases := []struct{ name, before, remote, after, save string }{
		{"renamed there", `true`, `mv d/f d/g; echo B > d/g`, `true`, `echo A > d/g`},
		{"renamed here", `true`, `echo B > d/f`, `mv d/f d/g`, `echo A > d/g`},
		{"directory replaced", `true`, `mkdir e; echo B > e/f; rm -r d; mv e d`, `true`, `echo A > d/f`},
		{"deleted here", `rm d/f`, `echo B > d/f`, `true`, `echo A > d/f`},
		{"saved by link", `true`, `echo B > d/f`, `true`, `echo A > new; rm d/f; ln new d/f; rm new`},
	}
	var editors []*program
	for _, c := range cases {
		b.sh(`mkdir -p "$1/d"; echo original > "$1/d/f"`, c.name)
		sync(b, a)
		editor := a.start(`cd "$1"; exec sh -e`, c.name)
		editor.do(`read -r buffer < d/f`)
		editors = append(editors, editor)
		a.sh(`cd "$1"; `+c.before, c.name)
		sync(a, b)
		b.sh(`cd "$1"; `+c.remote, c.name)
	}
	sync(b, a)
	for i, c := range cases {
		a.sh(`cd "$1"; `+c.after, c.name)
		editors[i].do(c.save)
	}
	sync(a, b)
	for _, c := range cases {
		b.expectFiles(c.name+"/d", "A\n", "B\n")
	}
}

func TestStaleOverwriteInAnyOrder(t *testing.T) {
	a, b := serialPair(t) // another test's child would close the file too
	b.write("f", "original")
	sync(b, a)
	a.expect("f", "original")
	b.write("f", "BB")
	sync(b, a)
	f := a.open("f", os.O_WRONLY)
	_, last := f.WriteAt([]byte("A"), 1)
	_, first := f.WriteAt([]byte("A"), 0)
	must(t, errors.Join(last, first, f.Close()))
	a.expectFiles(".", "AA", "BB")
}

func TestOneDevicesOwnWorkMakesNoCopies(t *testing.T) {
	a, _ := pair(t)
	a.sh(`echo 'i/' > .lockboxignore`)
	for _, top := range []string{"s", "i"} {
		a.sh(`mkdir -p "$1/d"; echo original > "$1/d/f"`, top)
		editor := a.start(`cd "$1"; exec sh -e`, top)
		for _, other := range []string{`mkdir e; echo 1 > e/f; rm -r d; mv e d`, `mkdir e; echo 2 > e/f; mv d old; mv e d`, `rm d/f; echo 3 > d/f`, `mv d/f g; echo 4 > g; ln g d/f; rm g`} {
			editor.do(`read -r buffer < d/f`)
			a.sh(`cd "$1"; `+other, top)
			a.Run("history", "--purge", "--yes")
			editor.do(`echo A > d/f`)
			a.expectFiles(top+"/d", "A\n")
		}
	}
}

func TestDeletionSparesWhatCameAfterTheRead(t *testing.T) {
	a, b := serialPair(t)
	b.write("f", "original")
	sync(b, a)
	a.expect("f", "original")
	b.write("f", "B")
	sync(b, a)
	must(t, syscall.Unlink(a.path("f")))
	sync(a, b)
	b.expectFiles(".", "B")
	if _, err := os.Stat(b.path("f")); err == nil {
		t.Error("the name is still there")
	}
}

func TestStaleSaveNeedsNoneOfTheUnseenBytes(t *testing.T) {
	a, b := pair(t)
	c := newDevice(t, a.world, "cache")
	c.Join(a.Node)
	old, edit := string(noise(3<<20)), string(noise(6 << 20)[3<<20+1:])
	a.Put("f", old)
	c.Up("--mount", c.dir, "--cache-size", "1MB")
	a.world.Settle(a.Node, b.Node, c.Node)
	editor := c.start(`cd /; exec sh -e`)
	editor.do(fmt.Sprintf(`read -r buffer < "%s"`, c.path("f")))
	c.Stop()
	a.Put("f", edit)
	c.up()
	a.world.Eventually("the cache lists the edit", func() error {
		info, err := os.Stat(c.path("f"))
		return errors.Join(err, errIf(err == nil && info.Size() != int64(len(edit)), "it does not"))
	})
	c.Await("lacks its bytes", func(s api.Status) bool { return s.Absent == 1 && s.Incoming == 0 })
	a.Stop()
	b.Stop()
	editor.do(fmt.Sprintf(`cd "%s"; rm f; echo mine > f`, c.dir))
	a.up()
	b.up()
	a.world.Settle(a.Node, b.Node, c.Node)
	sync(c, a)
	a.expectFiles(".", "mine\n", edit)
}

func TestRewriteIsKnownAfterManyRemovals(t *testing.T) {
	a, b := pair(t, "dd")
	a.sh(`for i in $(seq 100); do echo whole > $i; done; rm *`)
	for _, name := range []string{"1", "later"} {
		fmt.Fprint(a.start(`exec dd bs=4 of="$1"`, name).in, "half")
		a.eventually(name, "half")
	}
	b.awaitUnfinished("later", "half")
	b.awaitUnfinished("1", "half")
	b.expectFiles(".", "half", "half")
}

func TestOpenByALostNameMissesTheOtherLink(t *testing.T) {
	a, _ := pair(t)
	for i := range 60 {
		f, g, other := fmt.Sprint("f", i), fmt.Sprint("g", i), fmt.Sprint("new", i)
		a.Save(f, "linked")
		a.Save(other, "new")
		must(t, os.Link(a.path(f), a.path(g)))
		_, err := a.API.Change(api.Wait{Level: api.Saved}).Move(t.Context(), other, f)
		must(t, err)
		a.write(f, "meant for f")
		a.expect(g, "linked")
	}
}

func TestDeletedOpenFileStaysDeleted(t *testing.T) {
	a, _ := pair(t, "dd")
	a.write("f", "0123456789abcdef")
	a.update("f", "0123456789abcdef")
	a.awaitDrafts(1)
	must(t, os.Remove(a.path("f")))
	if left := a.allDrafts(); len(left) > 0 {
		t.Errorf("a crash would now bring it back from %q", left)
	}
}

func TestOpenFileFollowsARenameOverAnother(t *testing.T) {
	a, b := serialPair(t) // another test's child would close the files too
	cases := map[string]string{
		"over": `mv draft final`, "twice": `mv draft draft.old; mv draft.old final`, "edited": `mv draft final; echo B >> final`,
		"saved": `mv draft draft.old; echo B > draft`,
	}
	var open []*os.File
	for dir := range cases {
		a.sh(`mkdir "$1"; cd "$1"; echo draft > draft; echo older > final; echo old > draft.old`, dir)
	}
	sync(a, b)
	for dir, change := range cases {
		open = append(open, a.open(dir+"/draft", os.O_RDWR))
		b.sh(`cd "$1"; `+change, dir)
	}
	sync(b, a)
	for _, f := range open {
		_, err := f.WriteString("ED")
		must(t, errors.Join(err, f.Sync()))
		_, err = f.WriteString("IT!")
		must(t, errors.Join(err, f.Close()))
	}
	sync(a, b)
	for _, name := range []string{"over/final", "twice/final", "edited/final", "saved/draft"} {
		b.expect(name, "EDIT!\n")
	}
	b.expectFiles("saved", "EDIT!\n", "B\n", "draft\n", "old\n", "older\n") // Each move keeps the unread file that it replaces.
	b.expectFiles("over", "EDIT!\n", "old\n", "older\n")
	b.expectFiles("twice", "EDIT!\n", "old\n", "older\n")
	b.expectFiles("edited", "EDIT!\n", "draft\nB\n", "old\n", "older\n")
}

func TestOpenFileFollowsARenameThatHistoryHasForgotten(t *testing.T) {
	a, b := serialPair(t) // another test's child would close the files too
	a.sh(`echo draft > draft; echo older > final`)
	sync(a, b)
	first := a.version("draft")
	f := a.open("draft", os.O_RDWR)
	b.sh(`mv draft final; echo done > last`)
	sync(b, a)
	a.eventually("last", "done\n")
	a.Run("history", "--purge", "/", "--yes")
	if a.Try(nil, "cat", "draft", "--version", first).Status == 0 {
		t.Fatal("history still has the file")
	}
	_, err := f.WriteString("EDIT!")
	must(t, errors.Join(err, f.Close()))
	sync(a, b)
	b.expectFiles(".", "EDIT!\n", "done\n", "older\n")
}
