package mount_test

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"lockbox/internal/front/api"
)

func TestAnotherProgramsReadExcusesNoSave(t *testing.T) {
	a, b := pair(t)
	const read, readByChild = `read -r buffer < f`, `buffer=$(cat f)`
	cases := []struct {
		name, open, other, save string
		want                    []string
	}{
		{"in place", read, `cat f`, `echo A > f`, []string{"A\n", "B\n"}},
		{"by rename", read, `cat f`, `echo A > new; mv new f`, []string{"A\n", "B\n"}},
		{"moving it aside", read, `cat f`, `mv f f~; echo A > f; rm f~`, []string{"A\n", "B\n"}},
		{"read by a child", readByChild, `cat f`, `echo A > f`, []string{"A\n", "B\n"}},
		{"its own child reads", read, `true`, `cat f; echo A > f`, []string{"A\n", "B\n"}},
		{"a copy from before its child reads", `cat f > new; echo A >> new`, `true`, `cat f; mv new f`, []string{"original\nA\n", "B\n"}},
		{"a copy from before it reloads", read + `; echo A > new`, `true`, read + `; ` + read + `; mv new f`, []string{"A\n", "B\n"}},
		{"a copy that is merged", `cat f > new`, `true`, `cat f >> new; mv new f`, []string{"original\nB\n"}},
		{"many readers", read, `for i in $(seq 30); do sh -c 'cat f; true'; done`, `echo A > f`, []string{"A\n", "B\n"}},
		{"the other edits", read, `sed -i s/B/BC/ f`, `echo A > f`, []string{"A\n", "BC\n"}},
		{"the other moves it aside", read, `read -r c < f; mv f f~; echo ${c}C > f; rm f~`, `echo A > f`, []string{"A\n", "BC\n"}},
		{"after an append", read, `true`, `echo C >> f; echo A > f`, []string{"A\n", "B\nC\n"}},
		{"reloaded", read, `cat f`, read + `; echo A > f`, []string{"A\n"}},
		{"reloaded for update", read, `cat f`, `exec 3<> f; read -r buffer <&3; echo A > f; exec 3>&-`, []string{"A\n"}},
		{"reloaded, then edited here", read, `true`, read + `; sed -i s/B/C/ f; echo D > g; rm f; mv g f; echo A > f`, []string{"A\n"}},
	}
	for _, c := range cases {
		b.sh(`mkdir "$1"; echo original > "$1/f"`, c.name)
	}
	sync(b, a)
	var editors []*program
	for _, c := range cases {
		editor := a.start(`cd /; exec sh -e`)
		editor.do(fmt.Sprintf(`cd "%s"; %s; cd /`, a.path(c.name), c.open))
		editors = append(editors, editor)
		b.write(c.name+"/f", "B\n")
	}
	sync(b, a)
	for _, c := range cases {
		a.sh(`cd "$1"; `+c.other, c.name)
	}
	a.Stop()
	a.up()
	a.world.Settle(a.Node, b.Node)
	for i, c := range cases {
		editors[i].do(fmt.Sprintf(`cd "%s"; %s`, a.path(c.name), c.save))
	}
	sync(a, b)
	for _, c := range cases {
		b.expectFiles(c.name, c.want...)
	}
}

// Each save says which one it was made from. All must lead to a file that is left.
func TestNoSaveIsLostToAFileThatKeepsArriving(t *testing.T) {
	a, b := pair(t)
	first, err := b.API.Change(api.Wait{Level: api.Saved}).Put(t.Context(), "f", strings.NewReader("0"))
	must(t, err)
	sync(b, a)
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	remote := make(chan map[string]string, 1)
	go func() {
		from := map[string]string{}
		defer func() { remote <- from }()
		for i, last, change := 0, "0", first; ctx.Err() == nil; i++ {
			save := fmt.Sprint("B", i)
			if change, err = b.API.Change(api.Wait{Level: api.Saved}).If(change.Version).Put(context.Background(), "f", strings.NewReader(save)); err != nil {
				t.Error(err)
				return
			}
			from[save], last = last, save
		}
	}()
	from := map[string]string{}
	for i := range 500 {
		save := fmt.Sprint("A", i)
		from[save] = a.read("f")
		a.write("new", save)
		must(t, syscall.Rename(a.path("new"), a.path("f")))
	}
	stop()
	maps.Copy(from, <-remote)
	sync(a, b)
	left, _ := filepath.Glob(a.path("*"))
	for _, path := range left {
		for v := a.read(filepath.Base(path)); v != ""; {
			next := from[v]
			delete(from, v)
			v = next
		}
	}
	if len(from) > 0 {
		t.Errorf("these saves, each with the one that it was made from, are lost: %.500v", from)
	}
}

func TestMovingOwnConflictCopyOverTheFileEndsTheConflict(t *testing.T) {
	a, b := pair(t)
	a.write("f", "first")
	apart(a, b, func() { a.write("f", "A") }, func() { b.write("f", "B") })
	loser, want := a, "A"
	if b.Run("cat", "f") == "A" {
		loser, want = b, "B"
	}
	copies, _ := filepath.Glob(loser.path("f *"))
	must(t, syscall.Rename(copies[0], loser.path("f")))
	sync(a, b)
	a.expectFiles(".", want)
}

func TestSniffingIsNotReading(t *testing.T) {
	a, b := pair(t)
	for _, lines := range []int{1, 2_000, 400_000} {
		for _, block := range []int{4, 4096} {
			dir, text := fmt.Sprint(lines, "-", block), strings.Repeat("a line\n", lines)
			b.sh(`mkdir "$1"`, dir)
			b.write(dir+"/f", text)
			sync(b, a)
			a.expect(dir+"/f", text)
			b.sh(`echo B >> "$1/f"`, dir)
			sync(b, a)
			f := a.open(dir+"/f", os.O_RDONLY)
			_, err := f.Read(make([]byte, block))
			must(t, errors.Join(err, f.Close()))
			a.write(dir+"/f", text+"A\n")
			a.expectFiles(dir, text+"A\n", text+"B\n")
		}
	}
}

func TestAFileWhoseReadsAreFollowedCanBeMappedAndRun(t *testing.T) {
	a, b := pair(t, "python3")
	a.sh(`cp /bin/false f`)
	sync(a, b)
	b.overwrite("f", b.sh(`cat /bin/true`))
	sync(b, a)
	a.sh(`./f; python3 -c '
import mmap
with open("f", "rb") as f, mmap.mmap(f.fileno(), 0, prot=mmap.PROT_READ) as m: assert m[:] == f.read() == open("/bin/true", "rb").read()
with open("f", "w") as f: f.write("A")'`)
	a.expectFiles(".", "A")
}

func TestASaveNeverReplacesAConflictCopy(t *testing.T) {
	a, b := pair(t)
	a.sh(`mkdir redirect move; echo first | tee redirect/f move/f`)
	edit := func(d *device, text string) func() {
		return func() { d.sh(`echo "$1" | tee redirect/f move/f`, text) }
	}
	apart(a, b, edit(a, "A"), edit(b, "B"))
	a.sh(`echo new > redirect/f; echo new > new; mv new move/f`)
	a.expectFiles("redirect", "new\n", "A\n", "B\n")
	a.expectFiles("move", "new\n", "A\n", "B\n")
}

func TestALocalCopyThatWasPutIsStaleToo(t *testing.T) {
	a, b := pair(t)
	a.Put("f", "original")
	sync(a, b)
	b.overwrite("f", "B")
	sync(b, a)
	a.sh(`cat f; printf A > f`)
	a.expectFiles(".", "A", "B")
}

func TestGitReplacesWhatAnEarlierGitHasRead(t *testing.T) {
	a, b := pair(t, "git")
	a.sh(`git init -q r; cd r; echo 1 > f; git add f; git commit -qm 1; git branch old`)
	sync(a, b)
	b.sh(`cd r; echo 2 > f; git commit -qam 2`)
	sync(b, a)
	a.sh(`cd r; git status; touch -d '1 hour' .git/index; git checkout -q old`)
	a.expectFiles("r", "1\n")
}

func TestAnEditorOnANewNameSparesAFileThatArrivesThere(t *testing.T) {
	a, b := pair(t)
	editor := a.start(`exec sh -e`)
	editor.do(`test ! -e f`)
	b.write("f", "B")
	sync(b, a)
	editor.do(`printf A > f`)
	a.expectFiles(".", "A", "B")
}

func TestEditingByTurnsMakesNoCopies(t *testing.T) {
	a, b := pair(t, "vim")
	const vim = `vim -u NONE -N -es -c "set backupskip= $2" -c 's/$/x/' -c w -c 's/x$/y/' -c wq "$1"`
	edits := map[string][2]string{
		"vim": {vim, ""}, "moved": {vim, "backup"}, "copied": {vim, "backup backupcopy=yes"},
		"sed": {`sed -i.bak 's/$/y/' "$1"`},
	}
	for name := range edits {
		a.write(name, name+"\n")
	}
	for _, d := range []*device{b, a, b, a} {
		sync(a, b)
		for name, edit := range edits {
			d.sh(edit[0], name, edit[1])
		}
	}
	sync(a, b)
	b.expectFiles(".", "vimyyyy\n", "movedyyyy\n", "movedyyyx\n", "copiedyyyy\n", "copiedyyyx\n", "sedyyyy\n", "sedyyy\n")
}

func TestABackupThatWasEditedIsSpared(t *testing.T) {
	a, b := pair(t)
	a.sh(`echo 1 > f; sed -i.bak s/1/2/ f`)
	sync(a, b)
	b.sh(`echo B >> f.bak`)
	sync(b, a)
	a.sh(`sed -i.bak s/2/3/ f`)
	a.expectFiles(".", "3\n", "2\n", "1\nB\n")
}

func TestEmptyingAFileFirstExcusesNoStaleSave(t *testing.T) {
	a, b := pair(t)
	a.write("f", "1\n2\n")
	sync(a, b)
	b.sh(`sed -i 2d f`)
	sync(b, a)
	a.sh(`truncate -s 0 f; sync f; seq 3 >> f`)
	a.expectFiles(".", "1\n2\n3\n", "1\n")
}

func TestAKillInTheSecondHalfOfAStaleSaveSparesTheEdit(t *testing.T) {
	a, b := pair(t, "dd")
	a.write("f", "original")
	sync(a, b)
	b.overwrite("f", "B")
	sync(b, a)
	fmt.Fprint(a.start(`rm f; exec dd bs=1 of=f`).in, "A")
	a.awaitDrafts(1)
	a.kill()
	a.up()
	a.awaitDrafts(0)
	a.expectFiles(".", "A", "B")
}
