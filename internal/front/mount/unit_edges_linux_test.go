package mount_test

import (
	"strings"
	"testing"
)

// describeFiles prints each line of each file under "$1".
const describeFiles = `cd "$1"; grep -r '' . | LC_ALL=C sort`

func TestAMoveAcrossTheEdgeOfAUnitTakesNothingFromTheOtherSide(t *testing.T) {
	moves := map[string]string{
		"file-out": `mv u/a x`, "dir-out": `mv u/d x`, "file-in": `mv o/p u`, "dir-in": `mv o u`, "over": `mv u/a v/w`,
		"file-across": `mv u/a v`, "dir-across": `mv u/d v`, "unit-in": `mv v u`,
	}
	a, b := pair(t)
	for name := range moves {
		a.sh(`mkdir $1; cd $1; mkdir u u/d v o; touch u/.lockboxunit v/.lockboxunit
			for f in u/a u/d/e v/w o/p; do echo $f > $f; done`, name)
	}
	sides := map[string][]string{}
	apart(a, b, func() {
		for name, move := range moves {
			a.sh(`cd $1; `+move, name)
			sides[name] = append(sides[name], a.sh(describeFiles, name+"/u"))
		}
	}, func() {
		for name := range moves {
			b.sh(`cd $1; for f in u/d/e u/d/new v/w o/p o/new; do echo b >> $f; done`, name)
			sides[name] = append(sides[name], b.sh(describeFiles, name+"/u"))
		}
	})
	sync(a, b)
	for name := range moves {
		for _, d := range []*device{a, b} {
			d.expectSides(name+"/u", describeFiles, sides[name]...)
			d.expect(name+"/o/p", "o/p\nb\n")
		}
	}
}

func TestOpenFilesFollowAMoveIntoAUnit(t *testing.T) {
	a, b := pair(t)
	a.sh(`mkdir u o; touch u/.lockboxunit; echo 0 > o/f; echo 0 > p
		exec 3>> o/f 4>> p; cd o; (cd ..; mv o p u); echo 1 >&3; echo 1 >&4; echo 1 > g`)
	sync(a, b)
	b.expectSides("u", describeFiles, "./o/f:0\n./o/f:1\n./o/g:1\n./p:0\n./p:1\n")
}

func TestDirectoriesThatBecomeUnitsByTheirLastChangeDoNotMerge(t *testing.T) {
	a, b := pair(t)
	work := func(d *device, name string) func() {
		return func() {
			d.sh(`mkdir db $1; for f in db/$1.log db/CURRENT db/MANIFEST-$1 $1/$1; do echo $1 > $f; done; mv $1 doc.pages`, name)
		}
	}
	apart(a, b, work(a, "a"), work(b, "b"))
	sync(a, b)
	for _, d := range []*device{a, b} {
		d.expectSides("db", describeFiles,
			"./CURRENT:a\n./MANIFEST-a:a\n./a.log:a\n", "./CURRENT:b\n./MANIFEST-b:b\n./b.log:b\n")
		d.expectSides("doc", describeFiles, "./a:a\n", "./b:b\n")
	}
}

func TestGitCleansNoConflictCopyAway(t *testing.T) {
	a, b := pair(t, "git")
	a.sh(newRepository, "r")
	apart(a, b, func() { a.sh(commitFile + `cd r; c a a`) }, func() { b.sh(commitFile + `cd r; c b b`) })
	sync(a, b)
	got := b.sh(`cd r; git stash -qu 2> /dev/null; git clean -qfdx; for r in . .git\ *; do git -C "$r" log -1 --format=%s; done`)
	if got != "b\na\n" {
		t.Errorf("the repositories have %q", got)
	}
}

func TestALargeUnitIsCopiedWhileItsProgramRuns(t *testing.T) {
	a, b := pair(t)
	a.sh(`mkdir u; cd u; touch .lockboxunit log $(seq 200)`)
	sync(a, b)
	shell := a.start(`exec sh`)
	shell.do(`exec 3>> u/log`)
	b.sh(`echo b > u/f`)
	sync(b, a)
	for _, line := range []string{"1", "2"} {
		shell.do(`echo ` + line + ` >&3`)
		sync(a, b)
	}
	a.world.Eventually("both sides show", func() error {
		r := b.Try(nil, "conflicts")
		return errIf(!strings.Contains(r.Stdout, "(conflict from"), "they do not")
	})
	sync(a, b)
	b.expectSides("u", describeFiles, "./f:b\n", "./log:1\n./log:2\n")
}

func TestRestoreRevivesNothingThatAUnitsProgramHasDeleted(t *testing.T) {
	a, _ := pair(t, "git")
	a.sh(newRepository, "r")
	a.sh(commitFile + `cd r; echo x > x; rm x; git merge topic > /dev/null || git merge --quit
		c merged f; git merge topic > /dev/null || git merge --abort`)
	want := a.sh(describeRepository, "r/.git")
	for range 3 {
		a.Try(nil, "restore", "r")
	}
	a.expect("r/x", "x\n")
	a.expectSides("r/.git", describeRepository, want)

	a.sh(`rm -rf r/.git/objects r/.git/refs`)
	a.Run("restore", "r")
	a.expectSides("r/.git", describeRepository, want)
}

func TestAChangeUnderALockAndOneThatWaitedAreBothKept(t *testing.T) {
	a, b := pair(t, "git")
	a.sh(newRepository, "r")
	sync(a, b)
	shell := a.start(`cd r; exec sh`)
	shell.do(`exec 3> .git/refs/heads/main.lock`)
	a.write("notes", "0123456789abcdef")
	a.update("notes", "0123456789abcdef")
	a.world.Eventually("the mount has looked for stale locks, and then drafted an open file", func() error {
		return errIf(len(a.drafts()) == 0, "it has not")
	})
	shell.do(`git rev-parse old >&3; exec 3>&-`)
	b.sh(commitFile + `cd r; c b b`)
	sync(b, a)
	shell.do(`mv .git/refs/heads/main.lock .git/refs/heads/main`)
	sync(a, b)
	sync(a, b)
	for _, d := range []*device{a, b} {
		d.expectSides("r/.git", `git --git-dir="$1" log -1 --format=%s`, "0\n", "b\n")
	}
}

func TestPutCopiesFilesThatAreLinkedBetweenUnits(t *testing.T) {
	a, b := pair(t, "git")
	local := a.world.Path("local")
	a.sh(newRepository+`; cd ..; git clone -q r s; ln r/.git/HEAD a; ln r/.git/config z`, local+"/r")
	a.Run("put", local, "p")
	sync(a, b)
	for _, name := range []string{"/r/.git", "/s/.git"} {
		b.expectSides("p"+name, describeRepository, a.sh(describeRepository, local+name))
	}
	b.sh(`cd p; cmp a r/.git/HEAD; cmp z r/.git/config`)
}

func TestPutAndGetByTurnsMakeNoConflictInAUnit(t *testing.T) {
	a, b := pair(t)
	a.sh(`mkdir -p p/u; cd p; touch f u/.lockboxunit u/log`)
	for i, d := range []*device{a, b, a, b} {
		sync(a, b)
		local := d.world.Path(d.Name + "-local")
		d.Run("get", "p", local)
		d.sh(`cd "$1"; rm u/log*; echo $2 | tee -a f > u/log$2`, local, string(rune('1'+i)))
		d.Run("put", local, "p")
	}
	sync(b, a)
	a.expectSides("p", describeFiles, "./f:1\n./f:2\n./f:3\n./f:4\n./u/log4:4\n")
}

func TestMercurialPurgesNoConflictCopy(t *testing.T) {
	const hg = `export HGUSER=u HGRCPATH= HGPLAIN=1; mkdir -p r; cd r; `
	a, b := pair(t, "hg")
	a.sh(hg + `hg init; touch f; hg commit -qAm first`)
	apart(a, b, func() { a.sh(hg + `touch a; hg commit -qAm a`) }, func() { b.sh(hg + `touch b; hg commit -qAm b`) })
	sync(a, b)
	got := a.sh(hg + `ls -a > /dev/null; hg --config extensions.purge= purge --all; hg addremove; hg pull -q .hg\ *
		hg log -T '{desc}\n' | sort`)
	if got != "a\nb\nfirst\n" {
		t.Errorf("the repository has %q", got)
	}
}
