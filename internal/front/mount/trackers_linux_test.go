package mount_test

import (
	"fmt"
	"testing"
)

// The second device has read nothing. One of its files is clean, and the other has an edit that nobody has committed.
func TestVersionControlReplacesWhatItHasOnRecord(t *testing.T) {
	t.Parallel()
	for tool, c := range map[string]struct{ first, update string }{
		"git": {`git init -q; for v in new old; do echo $v > f; git add .; git commit -qm $v; done`, `git reset -q --hard HEAD~`},
		"hg": {
			`hg init; for v in new older; do echo $v > f; touch -d '1 hour ago' f; hg commit -u u -qAm $v; done; hg status`,
			`hg update -q 0`,
		},
		"svn": {
			`svnadmin create "$1"; svn co -q "file://$1" .; for v in new old; do echo $v >| f; svn add -q --force f; svn ci -qm $v; done`,
			`svn update -qr1`,
		},
	} {
		t.Run(tool, func(t *testing.T) {
			a, b := pair(t, tool)
			b.sh(`mkdir w; cd w; `+c.first, a.world.Path("server"))
			sync(b, a)
			a.sh(`cd w; ` + c.update)
			sync(a, b)
			a.expectOutput(`cat w/*`, "new\n")
			b.expectOutput(`cat w/*`, "new\n")
		})
	}
}

func TestAnotherProgramsReadExcusesNoCheckout(t *testing.T) {
	a, b := pair(t, "git")
	b.sh(`git init -q w; cd w; echo old > f; git add f; git commit -qm 1; echo B >> f`)
	sync(b, a)
	a.sh(`cd w; cat f; git reset -q --hard`)
	a.expectFiles("w", "old\n", "old\nB\n")
}

func TestAnIgnoredFileThatIsMovedOverAnUnreadOneTakesItsName(t *testing.T) {
	a, b := pair(t, "git")
	b.sh(`echo '*.tmp' > .lockboxignore; mkdir d; printf B > d/f; git init -q w; cd w; touch f; git add f`)
	sync(b, a)
	a.sh(`printf A > d/f.tmp; mv d/f.tmp d/f; cd w/.git; printf A > index.lock; mv index.lock index`)
	sync(a, b)
	b.expect("d/f", "A")
	b.expectFiles("d", "A", "B")
	b.expect("w/.git/index", "A")
}

func TestAnEditorOfAnIgnoredFileSendsNothingOverASyncedOne(t *testing.T) {
	a, b := pair(t)
	a.sh(`printf '*.tmp\n.env\n' > .lockboxignore; echo secret > .env`)
	sync(a, b)
	editor := a.start(`exec sh -e`)
	editor.do(`read -r text < .env`)
	b.sh(`sed -i 2d .lockboxignore; echo B > .env`)
	sync(b, a)
	b.sh(`echo .env >> .lockboxignore`)
	sync(b, a)
	a.eventually(".env", "B\n")
	editor.do(`echo $text A > new.tmp; mv new.tmp .env`)
	sync(a, b)
	b.expectOutput(`grep -rl secret . || true`, "")
	a.expectKept(".", "secret A")
}

func TestARepositoryThatIsDeletedAndCopiedBackSparesACommit(t *testing.T) {
	a, b := pair(t, "git")
	const commit = `commit() { echo 1 > $1; git add $1; git commit -qm $1; }; `
	ways := map[string]struct{ back, want string }{
		"copied":    {`rm -rf $1; cp -a "$2" $1`, "theirs base\n"},
		"moved":     {`cp -a "$2" new; rm -rf $1; mv new $1`, "theirs base\n"},
		"command":   {`cp -a "$2" $1`, "theirs base\n"},
		"in-parts":  {`rm -rf "$1/.git/objects"; rm -rf "$1"; cp -a "$2" "$1"`, "theirs base\n"},
		"by-files":  {`find $1 -type f -exec rm {} ';'; rm -r $1; cp -a "$2" $1`, "theirs base\n"},
		"cloned":    {`rm -rf $1; git clone -q "$2" $1`, ""},
		"unchanged": {`cp -a $1 "$2.now"; rm -rf $1; cp -a "$2.now" $1`, ""},
	}
	for dir, way := range ways {
		stick := a.world.Path(dir)
		a.sh(commit+`git init -q $1; cd $1; commit base; cp -a . "$2"; cd "$2"; commit ours`, dir, stick)
		sync(a, b)
		b.sh(commit+`cd $1; commit theirs`, dir)
		sync(b, a)
		if dir == "command" {
			a.Run("rm", "-r", dir)
		}
		a.sh(way.back, dir, stick)
		sync(a, b)
		const logs = `cd %s; git fsck > /dev/null 2>&1
			for d in .git\ \(*; do test -d "$d" || continue; git --git-dir "$d" fsck > /dev/null 2>&1; git --git-dir "$d" log --format=%%s | xargs; done`
		b.expectOutput(fmt.Sprintf(logs, dir), way.want)
	}
}

func TestMirroringAnOldRepositoryOverANewerOneSparesACommit(t *testing.T) {
	a, b := pair(t, "git", "rsync")
	const commit = `commit() { echo 1 > $1; git add $1; git commit -qm $1; }; `
	for dir, flags := range map[string]string{
		"during": "--delete", "before": "--delete-before", "after": "--delete-after", "delay": "--delete-delay", "inplace": "--delete --inplace",
	} {
		stick := a.world.Path(dir)
		a.sh(commit+`git init -q $1; cd $1; commit base; cp -a . "$2"; cd "$2"; commit ours`, dir, stick)
		sync(a, b)
		b.sh(commit+`cd $1; commit theirs`, dir)
		sync(b, a)
		a.expectOutput(fmt.Sprintf(`rsync -aI %s %q/ %s 2>&1`, flags, stick, dir), "")
		sync(a, b)
		const logs = `cd %s; for d in .git .git\ *; do git --git-dir "$d" fsck > /dev/null 2>&1; git --git-dir "$d" log --all --format=%%s | sort | xargs; done`
		if got := b.sh(fmt.Sprintf(logs, dir)); got != "base ours\nbase theirs\n" && got != "base ours\nbase ours theirs\n" {
			t.Errorf("after rsync %s, the commits are %q", flags, got)
		}
	}
}

func TestMirroringAnOldRepositorySparesACommitWithNoHistory(t *testing.T) {
	a, b := pair(t, "git", "rsync")
	a.Stop()
	a.Up("--mount", a.dir, "--history-days", "0")
	const commit = `commit() { echo $1 > $1; git add $1; git commit -qm $1; }; `
	stick := a.world.Path("stick")
	a.sh(commit+`git init -q r; cd r; commit base; cp -a . "$1"`, stick)
	sync(a, b)
	b.sh(commit + `cd r; commit theirs`)
	sync(b, a)
	a.sh(`rsync -aI --delete-before "$1/" r`, stick)
	sync(a, b)
	b.expectOutput(`cd r; for d in .git .git\ *; do git --git-dir "$d" fsck > /dev/null 2>&1; git --git-dir "$d" log --format=%s | xargs; done`, "base\ntheirs base\n")
}

func TestMirroringDeletesARepositoryThatItsSourceLacks(t *testing.T) {
	a, b := pair(t, "git", "rsync")
	b.sh(`git init -q d/r; cd d/r; echo 1 > f; git add f; git commit -qm one`)
	sync(b, a)
	a.sh(`mkdir "$1"; rsync -a --delete "$1/" d`, a.world.Path("empty"))
	sync(a, b)
	b.expectOutput(`find d`, "d\n")
}

func TestADeletedRepositorysSettingsStayOutOfTheWorkingTree(t *testing.T) {
	a, b := pair(t, "git")
	for dir, way := range map[string]struct{ anew, beside string }{
		"init":   {`git init -q`, ""},
		"copied": {`cp -a "$2/.git" .git`, "1\n"},
	} {
		stick := b.world.Path(dir)
		b.sh(`git init -q $1; cd $1; echo 1 > f; git add f; git commit -qm one; cp -a . "$2"; git remote add origin https://TOKEN@example.com/r`, dir, stick)
		sync(b, a)
		a.sh(`cd $1; rm -rf .git; `+way.anew+`; git add .`, dir, stick)
		a.expectOutput(`cd `+dir+`; git ls-files`, "f\n")
		a.expectOutput(`cd `+dir+`; grep -chs TOKEN .git\ */config || true`, way.beside)
	}
}

func TestAStoresOwnProgramMayMakeItAfresh(t *testing.T) {
	a, b := pair(t, "python3")
	const fill = `mkdir -p $1/data; for f in config hints.1 data/0; do echo $2 > $1/$f; done`
	b.sh(`store() { ` + fill + `; }; store own B; store other B`)
	sync(b, a)
	for dir, program := range map[string]string{"own": "borg", "other": "shell"} {
		a.sh(`cp /bin/sh "$2"; rm -r $1; "$2" -c "$3" sh $1 A`, dir, a.world.Path(program), fill)
	}
	a.expectOutput(`ls | cut -c-15`, "other\nother (conflict\nown\n")
}

// As in Chromium, one process opens and renames the files, and another writes them. It destroys a store without reading it.
func TestAProgramOfSeveralProcessesOwnsItsStore(t *testing.T) {
	a, b := pair(t, "python3")
	b.sh(`for d in used destroyed; do mkdir $d; for f in CURRENT MANIFEST-1 3.log; do echo B > $d/$f; done; done`)
	sync(b, a)
	a.sh(`python3 -c '
import os, subprocess
def write(name):
    with open(name, "w") as f: subprocess.run(["echo", "A"], stdout=f)
os.chdir("used")
open("CURRENT").read()
write("2.dbtmp"), os.rename("2.dbtmp", "CURRENT"), write("3.log")
os.chdir("../destroyed")
os.open("LOCK", os.O_RDWR | os.O_CREAT)
names = "CURRENT", "MANIFEST-1", "3.log"
for name in names: os.unlink(name)
for name in names: write(name)'`)
	a.expectOutput(`find . -name '*conflict*'`, "")
}

func TestGitKeepsAnUnreadEditInAWorkingTreeInsideABareRepository(t *testing.T) {
	a, b := pair(t, "git")
	ways := map[string]string{"reset": `git reset -q --hard`, "removed": `rm f; git checkout -q f`}
	a.sh(`git init -q -b main "$1"; cd "$1"; echo 1 > f; git add f; git commit -qm one`, a.world.Path("source"))
	for dir := range ways {
		a.sh(`git clone -q --bare "$2" $1; git -C $1 worktree add -q main main`, dir, a.world.Path("source"))
	}
	sync(a, b)
	b.sh(`for d in reset removed; do echo work-in-$d >> $d/main/f; done; git init -q --bare anew`)
	sync(b, a)
	for dir, way := range ways {
		a.sh(`cd $1/main; `+way, dir)
		a.expectOutput(`grep -rh work-in-`+dir+` . || true`, "work-in-"+dir+"\n")
	}
	a.expectOutput(`rm -rf anew; git init -q --bare anew; ls -d anew*`, "anew\n")
}
