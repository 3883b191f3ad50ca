package mount_test

import (
	"errors"
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"lockbox/internal/front/api"
	"lockbox/test/proctest"
)

// expectKept checks that some file below a directory has a line.
func (d *device) expectKept(dir, line string) {
	d.t.Helper()
	if d.sh(`grep -rlx "$2" "$1" || true`, dir, line) == "" {
		d.t.Errorf("no file in %q has %q:\n%s", dir, line, d.sh(`ls -R "$1"`, dir))
	}
}

func TestASaveInTwoHalvesSparesTheEditAcrossARestart(t *testing.T) {
	a, b := pair(t)
	ways := map[string][2]string{
		"swapped":          {`rm -r site; mv new site`, `true`},
		"swapped later":    {`rm -r site`, `mv new site`},
		"copied later":     {`rm -r site`, `cp -r new site`},
		"part swapped":     {`rm -r site`, `mkdir site; mv new/d site`},
		"set aside":        {`mv site before; mv new site`, `rm -r before`},
		"aside and gone":   {`mv site before; mv before gone; rm -r gone`, `mv new site`},
		"file aside":       {`mv site/d/f before; mv new/d/f site/d`, `rm before`},
		"file to backup":   {`mv site/d/f f.bak`, `cp new/d/f site/d; rm f.bak`},
		"linked":           {`rm -r site`, `ln -s new site`},
		"linked by a move": {`rm -r site`, `ln -s ../"$1"/new link; mv link site`},
		"aside and linked": {`mv site before; ln -s new site`, `rm -r before`},
		"touched":          {`chmod 600 site/d/f`, `cp new/d/f site/d`},
	}
	for dir := range ways {
		b.sh(`mkdir -p "$1/site/d"; cd "$1/site/d"; echo old > f; echo same > g; echo B >> f`, dir)
	}
	sync(b, a)
	for dir, way := range ways {
		a.sh(`cd "$1"; mkdir -p new/d; printf 'old\nA\n' > new/d/f; echo same > new/d/g; `+way[0], dir)
	}
	a.Stop()
	a.up()
	a.world.Settle(a.Node, b.Node)
	for dir, way := range ways {
		a.sh(`cd "$1"; `+way[1], dir)
	}
	sync(a, b)
	for dir := range ways {
		b.expectKept(dir, "B")
		b.expectFiles(dir+"/site/d", "old\nA\n", "old\nB\n", "same\n")
		b.expect(dir+"/site/d/f", "old\nA\n")
		a.sh(`cd "$1/site/d"; rm f*; echo next > f`, dir)
		a.expectFiles(dir+"/site/d", "next\n", "same\n")
	}
}

func TestACopyFromBeforeSeveralEditsSparesThem(t *testing.T) {
	a, b := pair(t)
	for _, edit := range []string{`printf 'title\nintro\n' >`, `printf 'B\nTODO\n' >>`, `sed -i /TODO/d`} {
		b.sh(`for d in stale fresh; do mkdir -p $d; ` + edit + ` $d/f; done`)
		sync(b, a) // The bytes of a version that is replaced at once may not be sent, and then nothing can be compared.
	}
	a.sh(`printf 'A\nintro\n' > stale/f; printf 'A\nintro\nB\n' > fresh/f`)
	a.expectKept("stale", "B")
	a.expectFiles("fresh", "A\nintro\nB\n")
}

func TestRsyncInPlaceSparesTheEdit(t *testing.T) {
	a, b := pair(t, "rsync")
	stick := a.world.Path("stick")
	a.sh(`seq 100000 > f; cp f "$1"; echo A >> "$1"`, stick)
	sync(a, b)
	b.sh(`sed -i 's/^50000$/BBBBB/' f`)
	sync(b, a)
	a.sh(`rsync -a --no-whole-file --inplace "$1" f`, stick)
	a.expectKept(".", "BBBBB")
}

func TestAnEditorOnANewNameSparesAFileThatIsMovedThere(t *testing.T) {
	a, b := pair(t)
	a.sh(`printf draft > draft`)
	sync(a, b)
	editor := a.start(`exec sh -e`)
	editor.do(`test ! -e f`)
	b.sh(`mv draft f`)
	sync(b, a)
	editor.do(`printf A > f`)
	a.expectFiles(".", "A", "draft")
}

func TestABackupUnderAnyNameIsNoReading(t *testing.T) {
	a, b := pair(t, "python3")
	for dir, c := range map[string]struct{ backup, text, theirs string }{
		"beside":    {"safety", "one", `sed -i s/one/B/ f`},
		"outside":   {a.world.Path("safety"), "one", `echo B >> f`},
		"unit.rtfd": {a.world.Path("safety"), "title\none", `echo B >> f`},
		"line.rtfd": {a.world.Path("safety"), "one", `echo B >> f`},
		"same line": {a.world.Path("safety"), "title\none", `sed -i s/one/B/ f`},
		"large":     {a.world.Path("safety"), "one", `seq 2000000 >> f; echo B >> f`},
	} {
		dir = filepath.Join("in "+strings.TrimSuffix(dir, ".rtfd"), dir) // A unit's copy goes beside it.
		a.sh(`mkdir -p "$1"; echo "$2" > "$1/f"`, dir, c.text)
		sync(a, b)
		editor := a.start(`cd "$1"; exec python3 -uc '
import os, sys
text = open("f").read()
input("read\n")
old = open("f").read()
with open(sys.argv[1], "w") as f: f.write(old)
with open("f", "w") as f: f.write(text.replace("one", "A"))
os.unlink(sys.argv[1])' "$2"`, dir, c.backup)
		editor.await("read")
		b.sh(`cd "$1"; `+c.theirs, dir)
		sync(b, a)
		fmt.Fprintln(editor.in)
		editor.finish()
		a.expectKept(filepath.Dir(dir), "B")
	}
}

func TestAnEditorHasNotReadAConflictThatWasSettledBesideIt(t *testing.T) {
	a, b := pair(t)
	ways := map[string]string{"moved": `mv f\ * f`, "copied": `cp f\ * f; rm -f f\ *`, "merged": `grep B f\ * >> f; rm f\ *`}
	edit := func(d *device, line string) func() {
		return func() { d.sh(`mkdir -p moved copied merged; echo $1 | tee -a moved/f copied/f merged/f`, line) }
	}
	edit(a, "base")()
	apart(b, a, edit(b, "B"), edit(a, "A"))
	for dir, settle := range ways {
		editor := a.start(`cd "$1"; exec sh -e`, dir)
		editor.do(load + `load f`)
		a.sh(`cd "$1"; `+settle, dir)
		editor.do(`printf 'base\nA\ntyped\n' > f`)
		a.expectKept(dir, "B")
	}
}

func TestASaveSparesAnotherDevicesSymbolicLink(t *testing.T) {
	a, b := pair(t)
	ways := map[string]string{"moved": `echo A > new; mv new f`, "deleted": `rm f; echo A > f`, "linked": `ln -sfn A f`, "same": `rm f; ln -s B f`}
	for dir := range ways {
		b.sh(`mkdir "$1"; ln -s B "$1/f"`, dir)
	}
	sync(b, a)
	for dir, save := range ways {
		if got := a.sh(`cd "$1"; `+save+`; find . -lname B | wc -l`, dir); got != "1\n" {
			t.Errorf("%s: %q links are left", dir, got)
		}
	}
}

func TestCopyingARepositoryBackSparesACommit(t *testing.T) {
	a, b := pair(t, "git", "rsync")
	const commit = `commit() { echo 1 > $1; git add $1; git commit -qm $1; }; `
	for dir, copier := range map[string]string{"cp": "cp -af", "rsync": "rsync -ac"} {
		stick := a.world.Path(dir)
		a.sh(commit+`git init -q $1; cd $1; commit base; cp -a . "$2"; cd "$2"; commit ours`, dir, stick)
		sync(a, b)
		b.sh(commit+`cd $1; commit theirs`, dir)
		sync(b, a)
		a.sh(copier+` "$2/." $1`, dir, stick)
		sync(a, b)
		if got := b.sh(`cd $1; git fsck; git log --all --format=%s | sort | xargs`, dir); !strings.HasSuffix(got, "base ours theirs\n") {
			t.Errorf("after %s, the commits are %q", copier, got)
		}
	}
}

func TestAnEditThatFollowsItsFileIntoABackupStays(t *testing.T) {
	a, b := pair(t, "python3")
	a.write("f", "base\n")
	sync(a, b)
	editor := a.start(`exec python3 -uc '
import os
text = open("f").read()
input("read\n")
os.rename("f", "f~")
with open("f", "w") as f: f.write(text + "A")
input("saved\n")
os.unlink("f~")'`)
	editor.await("read")
	b.overwrite("f", "")
	sync(b, a)
	b.Run("pause")
	b.sh(`echo B >> f`)
	fmt.Fprintln(editor.in)
	editor.await("saved")
	b.Run("resume")
	sync(b, a)
	fmt.Fprintln(editor.in)
	editor.finish()
	a.expectKept(".", "B")
}

func TestAStopDuringARewriteKeepsTheWholeVersion(t *testing.T) {
	a, b := pair(t, "dd")
	a.write("f", "whole")
	a.write("g", "whole")
	fmt.Fprint(a.start(`exec dd bs=4 of=g`).in, "half")
	a.eventually("g", "half")
	a.Run("down")
	if status := a.Exited(); status != 0 {
		t.Errorf("it exited with %d", status)
	}
	a.up()
	fmt.Fprint(a.start(`exec dd bs=4 of=f`).in, "half")
	a.eventually("f", "half")
	a.Stop()
	a.up()
	a.awaitDrafts(0)
	a.world.Settle(a.Node, b.Node)
	sync(a, b)
	b.expectFiles(".", "whole", "half", "whole", "half")
	b.expect("f", "whole")
	b.expect("g", "whole")
}

func TestAWriterThatAStopCutsOffReplacesNothing(t *testing.T) {
	a, _ := pair(t, "python3")
	a.write("f", "whole")
	a.start(`exec python3 -uc '
with open("f", "wb", 0) as f:
    print(f.write(b"x"))
    while True: f.write(b"x")'`).await("1")
	a.Stop()
	a.up()
	a.awaitDrafts(0)
	a.expect("f", "whole")
}

func TestADraftReplacesNothingAfterAJoinThatKeepsTheKey(t *testing.T) {
	a, b, want := killedWithDraft(t)
	old := b.read("d/f")
	b.Run("evict", a.Name, "--yes")
	a.Join(b.Node, "--keep-key")
	a.up()
	a.world.Settle(a.Node, b.Node)
	sync(a, b)
	b.expect("d/f", old)
	b.expectFiles("d", old, want)
}

func TestACopySparesAnEditThatACommandHasDeleted(t *testing.T) {
	a, b := pair(t)
	b.sh(`mkdir -p site/d one; for f in site/d/f one/f f; do echo old > $f; echo B >> $f; done`)
	sync(b, a)
	for _, name := range []string{"/site", "one/f", "f"} {
		a.Run("rm", "-r", name)
	}
	a.sh(`mkdir -p site/d; for f in site/d/f one/f f; do echo A > $f; done`)
	sync(a, b)
	for _, dir := range []string{"site/d", "one", "."} {
		b.expectFiles(dir, "A\n", "old\nB\n")
	}
}

func TestASleepDuringARewriteKeepsTheWholeVersion(t *testing.T) {
	a, b := pair(t, "dd")
	a.write("f", "whole")
	sync(a, b)
	writer := a.start(`exec dd bs=4 of=f status=none`)
	fmt.Fprint(writer.in, "half")
	a.eventually("f", "half")
	_, err := a.API.Sleep(t.Context(), proctest.Patience)
	must(t, errors.Join(err, a.API.Wake(t.Context())))
	b.Run("sync", "--wait", "all", "--timeout", proctest.Patience.String())
	b.expect("f", "whole")
	b.awaitOutput(`cat f\ \(unfinished* 2> /dev/null || true`, "half")
	fmt.Fprint(writer.in, "done")
	writer.finish()
	sync(a, b)
	b.expectFiles(".", "halfdone")
}

func TestWhatCommandsHaveReadAndDeletedStaysDeleted(t *testing.T) {
	a, b := pair(t)
	b.sh(`mkdir read outdated; echo old | tee read/f outdated/f`)
	sync(b, a)
	a.Run("cat", "read/f")
	a.Run("cat", "outdated/f")
	b.sh(`echo B >> outdated/f`)
	a.Stop()
	a.up()
	a.world.Settle(a.Node, b.Node)
	sync(b, a)
	a.Run("rm", "read/f", "outdated/f")
	a.sh(`echo A | tee read/f outdated/f`)
	a.expectFiles("read", "A\n")
	a.expectFiles("outdated", "A\n", "old\nB\n")
}

func TestAUnitsFileThatWasDeletedUnreadComesBackBesideIt(t *testing.T) {
	a, b := pair(t)
	ways := map[string]string{
		"remade":       `rm u/d/f; echo A > u/d/f`,
		"swapped":      `mkdir -p tmp/u/d; touch tmp/u/.lockboxunit; echo A > tmp/u/d/f; rm -r u; mv tmp/u u; rmdir tmp`,
		"part swapped": `mkdir new; echo A > new/f; rm -r u/d; mv new u/d`,
	}
	for dir := range ways {
		b.sh(`mkdir -p "$1/u/d"; cd "$1/u"; touch .lockboxunit; echo B > d/f`, dir)
	}
	sync(b, a)
	for dir, way := range ways {
		if got := a.sh(`cd "$1"; `+way+`; ls u/d; cat u/d/f "u - d - f ("* || true`, dir); got != "f\nA\nB\n" {
			t.Errorf("%s: got %q", dir, got)
		}
	}
}

func TestARefusedDeletionOwesNothing(t *testing.T) {
	a, b := pair(t)
	old, err := a.API.Change(api.Wait{}).Put(t.Context(), "d/f", strings.NewReader("old\n"))
	must(t, err)
	sync(a, b)
	b.sh(`echo B >> d/f`)
	sync(b, a)
	if _, err := a.API.Change(api.Wait{}).If(old.Version).Remove(t.Context(), "d/f", false); !api.IsStale(err) {
		t.Fatalf("the deletion gave %v", err)
	}
	b.sh(`rm d/f`)
	sync(b, a)
	a.sh(`echo A > d/f`)
	a.expectFiles("d", "A\n")
}

// The name is filled again from elsewhere, between the two halves of a save.
func TestAnUnreadDeletionIsOwedThoughAnotherVersionTakesItsName(t *testing.T) {
	a, b := pair(t, "python3")
	for dir, rest := range map[string]string{
		"deleted":     `os.unlink("f"); write("f")`,
		"read":        `os.system("gzip f"); write("f")`,
		"overwritten": `write("f")`,
		"renamed":     `write("new"); os.rename("new", "f")`,
	} {
		b.sh(`mkdir $1; echo first > $1/f`, dir)
		sync(b, a)
		program := a.start(`cd $1; exec python3 -uc '
import os, sys
def write(name):
    with open(name, "w") as new: new.write("A")
os.unlink("f")
input("deleted\n")
exec(sys.argv[1])' "$2"`, dir, rest)
		program.await("deleted")
		sync(a, b)
		b.sh(`echo second > $1/f`, dir)
		sync(b, a)
		fmt.Fprintln(program.in)
		program.finish()
		a.expectKept(dir, "first")
		if dir != "read" {
			a.expectKept(dir, "second")
		}
	}
}

func TestAnUnreadDeletionIsNotOwedOnceItsFileHasBeenEdited(t *testing.T) {
	a, b := pair(t)
	b.sh(`echo first > f`)
	sync(b, a)
	apart(a, b, func() { a.sh(`rm f`) }, func() { b.sh(`echo second >> f`) })
	a.sh(`rm f; echo A > f`)
	a.expectFiles(".", "A\n", "first\nsecond\n")
}
