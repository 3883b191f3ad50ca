package mount_test

import (
	"strings"
	"testing"
)

func TestNextCommitKeepsWhatWasCommittedApart(t *testing.T) {
	for name, later := range map[string]string{
		"status": `git status; touch f; git status`,
		"reset":  `echo B > f; git add f; git reset -q --hard; rm f`,
		"stash":  `echo B >> f; git stash -q; git stash pop -q`,
		"return": `git checkout -q other; git checkout -q main`,
	} {
		t.Run(name, func(t *testing.T) {
			a, b := pair(t, "git")
			a.sh(`git init -qb main r; cd r; echo 1 > f; echo 1 > g; echo 1 > h; git add .; git commit -qm one
				git checkout -qb other; git rm -q f; git commit -qm other; git checkout -q main`)
			apart(a, b, func() {
				a.sh(`cd r; echo 2 > h; echo 2 > new; git add .; git commit -qm two; touch g; git status`)
			}, func() { b.sh("cd r; " + later) })
			for _, d := range []*device{a, b} {
				if got := d.sh(`cd r; echo "$1" > g; git add g; git commit -qm next; git show --name-status --format=`, d.Name); got != "M\tg\n" {
					t.Errorf("on %s the next commit has %q", d.Name, got)
				}
				sync(a, b)
			}
		})
	}
}

func TestLookingApartUnstagesNothing(t *testing.T) {
	a, b := pair(t, "git")
	a.sh(`git init -qb main r; cd r; echo 1 > f; git add .; git commit -qm one`)
	apart(a, b, func() { a.sh(`cd r; echo 2 > new; git add new`) }, func() { b.sh(`cd r; touch f; git status`) })
	if got := b.sh(`cd r; git status --short`); got != "A  new\n" {
		t.Errorf("git's status is %q", got)
	}
}

func TestPutOfAnIndexThatWasOnlyLookedAtUndoesNoCommit(t *testing.T) {
	for _, met := range []bool{true, false} {
		t.Run(map[bool]string{true: "together", false: "apart"}[met], func(t *testing.T) {
			a, b := pair(t, "git")
			local := b.world.Path("local")
			a.sh(`git init -qb main r; cd r; echo 1 > f; git add .; git commit -qm one`)
			sync(a, b)
			b.Run("get", "r", local)
			commit := func() { a.sh(`cd r; echo 2 > f; git commit -qam two`) }
			look := func() {
				b.sh(`cd "$1"; git status`, local)
				b.Run("put", local, "r", "--wait", "saved")
			}
			if met {
				commit()
				sync(a, b)
				look()
				sync(a, b)
			} else {
				apart(a, b, commit, look)
			}
			if got := a.sh(`cd r; git status --short`); got != "" {
				t.Errorf("git's status is %q", got)
			}
		})
	}
}

// twoClashes makes a repository in "$1" whose branches main and topic clash in two commits each.
const twoClashes = `git init -qb main "$1"; cd "$1"; c() { echo $2 > $1; git add $1; git commit -qm $2; }
	c f first; c g first; git checkout -qb topic; c f theirs; c g theirs; git checkout -q main; c f ours; c g ours
	`

func TestPutSavesARepeatedMergeAfterAPurge(t *testing.T) {
	a, b := pair(t, "git")
	first, local := b.world.Path("first"), a.world.Path("local")
	b.sh(twoClashes+`git merge topic || test -e .git/MERGE_HEAD`, first)
	b.Run("put", first, "r")
	sync(b, a)
	a.Run("get", "r", local)
	a.sh(`git -C "$1" merge --abort`, local)
	a.Run("put", local, "r")
	sync(a, b)
	a.Run("history", "--purge", "/", "--yes")
	a.sh(`cd "$1"; git merge topic || test -e .git/MERGE_HEAD; echo both | tee f > g; git add f g`, local)
	a.Run("put", local, "r")
	sync(a, b)
	if got := b.sh(`cd r; git commit -qm merged; git log -1 --format=%p`); len(strings.Fields(got)) != 2 {
		t.Errorf("the merge's commit has the parents %q", got)
	}
}

func TestPutOfAnAbortedRebaseLeavesAnotherCopysWhole(t *testing.T) {
	a, b := pair(t, "git")
	goesOn, aborts := a.world.Path("goes-on"), b.world.Path("aborts")
	a.sh(twoClashes+`git rebase topic || test -e .git/rebase-merge`, goesOn)
	a.Run("put", goesOn, "r")
	sync(a, b)
	b.Run("get", "r", aborts)
	b.sh(`git -C "$1" rebase --abort`, aborts)
	b.Run("put", aborts, "r")
	sync(b, a)
	a.sh(`cd "$1"; echo both > f; git add f; GIT_EDITOR=true git rebase --continue || test -e .git/rebase-merge`, goesOn)
	a.Run("put", goesOn, "r")
	sync(a, b)
	if got := b.sh(`cd r; git rebase --abort 2>&1 || true; git symbolic-ref HEAD; test ! -e .git/rebase-merge || echo stuck`); got != "refs/heads/main\n" {
		t.Errorf("aborting the folder's rebase gives %q", got)
	}
}

func TestSecondPutLeavesNoOutdatedLogOrRef(t *testing.T) {
	a, _ := pair(t, "git", "sqlite3")
	local := a.world.Path("local")
	a.sh(`git init -qb main "$1"; cd "$1"; git commit -qm one --allow-empty; echo 1 > my; echo 1 > my-journal
		sqlite3 db 'pragma journal_mode=wal; create table t(x)'
		sqlite3 db '.dbconfig no_ckpt_on_close on' 'insert into t values(0)'; test -s db-wal`, local)
	a.Run("put", local, "p")
	a.sh(`cd "$1"; git commit -qm two --allow-empty; git gc -q; echo 2 > my; rm my-journal
		sqlite3 db 'insert into t values(randomblob(30000))'; test ! -e db-wal`, local)
	a.Run("put", local, "p")
	got := a.sh(`cd p; ls | xargs; git log -1 --format=%s; sqlite3 db 'select count(*) from t; pragma integrity_check'`)
	if want := "db my my-journal\ntwo\n2\nok\n"; got != want {
		t.Errorf("the folder gives %q, and not %q", got, want)
	}
}

// These are the steps of `git commit -a`, with all of another device's `git status` before the last.
func TestAnotherDevicesGitLeavesTheLockAlone(t *testing.T) {
	for name, end := range map[string]string{"renamed": `mv index.lock index`, "deleted": `rm index.lock`} {
		t.Run(name, func(t *testing.T) {
			a, b := pair(t, "git")
			a.sh(`git init -qb main r; cd r; echo 1 > f; git add .; git commit -qm one`)
			// With the same size in the same second, a copy of the index from the next second would hide the edit from git.
			a.sh(`cd r; echo two > f; cp .git/index "$1"; GIT_INDEX_FILE="$1" git add f
				GIT_INDEX_FILE="$1" git write-tree; cp "$1" .git/index.lock`, a.world.Path("next"))
			sync(a, b)
			b.sh(`cd r/.git; cp index index.lock; ` + end)
			sync(a, b)
			a.sh(`cd r/.git; mv index.lock index`)
			sync(a, b)
			if got := b.sh(`cd r; git status --short; find .git -name '*.lock'`); got != "M  f\n" {
				t.Errorf("git's status is %q", got)
			}
		})
	}
}

func TestLockOfARefStaysOnItsMachine(t *testing.T) {
	a, b := pair(t, "git")
	a.sh(`git init -qb main r; cd r; git commit -qm one --allow-empty; : > .git/refs/heads/main.lock`)
	sync(a, b)
	b.sh(`cd r; git commit -qm two --allow-empty`)
	sync(a, b)
	if got := a.sh(`cd r; rm .git/refs/heads/main.lock; ls .git/refs/heads; git log --all --format=%s`); got != "main\ntwo\none\n" {
		t.Errorf("the repository has %q", got)
	}
}

func TestLockOfARefIsNotSavedOnItsWayToTheRef(t *testing.T) {
	a, _ := pair(t, "git")
	a.sh(`git init -qb main r; cd r; git commit -qm one --allow-empty; git commit -qm two --allow-empty; git tag v1`)
	for _, ref := range []string{"heads/main", "tags/v1"} {
		if out, err := a.Command(t.Context(), "history", "r/.git/refs/"+ref+".lock").CombinedOutput(); err == nil {
			t.Errorf("the folder has had the lock: %s", out)
		}
	}
}

func TestEmptyingAReflogInTurnMakesNoConflict(t *testing.T) {
	a, b := pair(t, "git")
	a.sh(`git init -qb main r; cd r; git commit -qm one --allow-empty; git reflog`)
	sync(a, b)
	b.sh(`cd r; git commit -qm two --allow-empty`)
	sync(b, a)
	if got := a.sh(`cd r; git reflog expire --expire=now --all; find . -name '*conflict*'`); got != "" {
		t.Errorf("the conflict copies are %q", got)
	}
}
