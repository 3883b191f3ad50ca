package mount_test

import (
	"strings"
	"testing"
)

func TestNextCommitKeepsWhatWasCommittedApart(t *testing.T) {
	for name, later := range map[string]string{
		"status": `git status; touch f; git status`,
		"add":    `echo B > b; git add b; git status`,
		"reset":  `echo B > f; git add f; git reset -q --hard; rm f`,
		"stash":  `echo B >> f; git stash -q; git stash pop -q`,
		"abort":  `echo B >> f; git add f; if GIT_EDITOR=true git commit 2> /dev/null; then false; fi`,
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

// These are the steps of `git status`, with another device's save just before the last.
func TestRefreshOfAnOutdatedIndexIsRefused(t *testing.T) {
	a, b := pair(t, "git")
	a.sh(`git init -qb main r; cd r; echo 1 > f; git add .; git commit -qm one`)
	sync(a, b)
	shell := b.start(`cd r/.git; exec sh`)
	race := func(onA string) (said []string) {
		shell.do(`cat index > "` + b.world.Path("read") + `"`)
		a.sh("cd r; " + onA)
		sync(a, b)
		_, err := shell.in.Write([]byte(`cp "` + b.world.Path("read") + `" index.lock; mv index.lock index || rm index.lock; echo done` + "\n"))
		must(t, err)
		said = shell.await("done")
		sync(a, b)
		return said
	}
	if said := race(`touch -d 2020-01-01 f; git status`); said != nil || strings.Contains(a.sh(`ls r/.git`), "conflict") {
		t.Errorf("two refreshes give %q and %q", said, a.sh(`ls r/.git`))
	}
	if said := race(`echo 2 > f; git commit -qam two`); said == nil || a.sh(`cd r; git status --short`) != "" {
		t.Errorf("a refresh over a commit gives %q and %q", said, a.sh(`cd r; git status --short`))
	}
}

func TestPackingHidesNoCommitMadeApart(t *testing.T) {
	a, b := pair(t, "git")
	a.sh(`git init -qb main r; cd r; git commit -qm one --allow-empty; git branch old; git branch gone; git gc -q; git branch -qD gone`)
	apart(a, b, func() {
		a.sh(`cd r; git commit -qm two --allow-empty; git checkout -qb a/work; git commit -qm three --allow-empty; git checkout -q main; git gc -q`)
	}, func() { b.sh(`cd r; git branch -qD old; git commit -qm four --allow-empty`) })
	if got := b.sh(`cd r; git log --branches --format=%s | sort | xargs; git branch --list gone; cd ..; rm -rf r`); got != "four one three two\n" {
		t.Errorf("the branches have %q", got)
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

// Two gits took the lock at once, and the other device's file has the name.
func TestAnotherDevicesLockNeverBecomesTheIndex(t *testing.T) {
	a, b := pair(t, "git")
	a.sh(`git init -qb main r; cd r; echo 1 > f; git add .; git commit -qm one; cp .git/index old; echo 2 > f; git add f`)
	sync(a, b)
	b.sh(`cd r; mv old .git/index.lock`)
	b.write("r/.git/index.lock", b.read("r/.git/index.lock"))
	sync(a, b)
	if got := a.sh(`cd r/.git; mv index.lock index 2> /dev/null || rm index.lock; git -C .. status --short`); got != "M  f\n" {
		t.Errorf("git's status is %q", got)
	}
}

func TestIndexGoesWithTheBranchThatWasCheckedOutApart(t *testing.T) {
	for name, tree := range map[string]string{"main tree": "r", "worktree": "w"} {
		t.Run(name, func(t *testing.T) {
			a, b := pair(t, "git")
			a.sh(`git init -qb main r; cd r; echo 1 > f; git add .; git commit -qm one; git worktree add -q ../w
				git checkout -qb other; echo 1 > theirs; git add .; git commit -qm other; git checkout -q main
				echo 'gitdir: ../r/.git/worktrees/w' > ../w/.git`)
			apart(b, a, func() { b.sh(`cd "$1"; git checkout -q other`, tree) }, func() { a.sh(`cd "$1"; echo 2 > f; git commit -qam two`, tree) })
			if got := a.sh(`cd "$1"; echo 1 > g; git add g; git commit -qm next; git show --name-status --format=%D`, tree); got != "HEAD -> other\n\nA\tg\n" {
				t.Errorf("the next commit has %q", got)
			}
		})
	}
}

func TestIndexGoesWithABranchThatItsCommitterHasLeft(t *testing.T) {
	for name, c := range map[string]struct{ onA, later string }{
		"add":            {onA: `echo 2 > f; git add f; git commit -qm two`},
		"all":            {onA: `echo 2 > f; git commit -qam two`},
		"and works more": {onA: `echo 2 > f; git commit -qam two`, later: `echo 3 > f; git commit -qam three`},
	} {
		t.Run(name, func(t *testing.T) {
			a, b := pair(t, "git")
			a.sh(`git init -qb main r; cd r; echo 1 > f; git add .; git commit -qm one; git branch topic`)
			apart(a, b, func() { a.sh(`cd r; git checkout -q topic; ` + c.onA + `; git checkout -q main`) }, func() {
				b.sh(`cd r; git checkout -q topic; echo 1 > staged; git add staged`)
				if c.later != "" {
					b.Stop()
					a.up()
					a.sh(`cd r; ` + c.later)
					a.Stop()
					b.up()
				}
			})
			for _, d := range []*device{b, a} {
				if got := d.sh(`cd r; echo 1 > "$1"; git add "$1"; git commit -qm next; git show --name-status --format=%D; cat staged`, d.Name); got != "HEAD -> topic\n\nA\t"+d.Name+"\n1\n" {
					t.Errorf("on %s the next commit has %q", d.Name, got)
				}
				sync(a, b)
			}
		})
	}
}

func TestOldCopyOfTheIndexHidesNoFreshConflict(t *testing.T) {
	a, b := pair(t, "git")
	a.sh(`git init -qb main r; cd r; echo 1 > f; git add .; git commit -qm one; git branch topic`)
	apart(a, b, func() { a.sh(`cd r; echo 2 > f; git commit -qam two`) }, func() { b.sh(`cd r; git status`) })
	b.sh(`cd r; git status; ls .git/index*conflict*`)
	apart(a, b, func() { a.sh(`cd r; echo 1 > g; git add g; git commit -qm three; git checkout -q topic`) }, func() {
		b.sh(`cd r; git checkout -q main`)
	})
	if got := b.sh(`cd r; echo 1 > next; git add next; git commit -qm next; git show --name-status --format=%D`); got != "HEAD -> main\n\nA\tnext\n" {
		t.Errorf("the next commit has %q", got)
	}
}

// These are the steps of `git commit -a`, with all of another device's `git status` before the last.
func TestAnotherDevicesGitLeavesTheLockAlone(t *testing.T) {
	for name, end := range map[string]string{"renamed": `mv index.lock index`, "deleted": `rm index.lock`} {
		t.Run(name, func(t *testing.T) {
			a, b := pair(t, "git")
			a.sh(`git init -qb main r; cd r; echo 1 > f; git add .; git commit -qm one`)
			a.sh(`cd r; echo 2 > f; cp .git/index "$1"; GIT_INDEX_FILE="$1" git add f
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

func TestRefsPackedAndDeletedApartAreMerged(t *testing.T) {
	a, b := pair(t, "git")
	a.sh(`git init -qb main r; cd r; git commit -qm one --allow-empty; git tag v1; git tag -am kept kept
		git update-ref refs/remotes/origin/topic $(git commit-tree -m topic HEAD^{tree}); git gc -q`)
	apart(a, b, func() {
		a.sh(`cd r; git update-ref -d refs/remotes/origin/topic; git tag -am new new; git gc -q --prune=now`)
	}, func() { b.sh(`cd r; git tag -d v1`) })
	for _, d := range []*device{a, b} {
		if got := d.sh(`cd r; git for-each-ref --format='%(refname:short)' | xargs; git log --all --format=%s; find .git -name 'packed-refs?*'`); got != "main kept new\none\n" {
			t.Errorf("%s has %q", d.Name, got)
		}
	}
}

func TestStashesAndTagsMadeApartAllStay(t *testing.T) {
	a, b := pair(t, "git")
	a.sh(`git init -qb main r; cd r; echo 1 > f; git add .; git commit -qm one`)
	work := func(d *device, name string) func() {
		return func() {
			d.sh(`cd r; for i in 1 2; do echo $1$i > f; git stash -qm $1$i; done; git tag -am release $1; git pack-refs`, name)
		}
	}
	apart(a, b, work(a, "a"), work(b, "b"))
	got := a.sh(`cd r; git gc -q --prune=now; git tag | xargs; for i in 0 1 2 3; do git show stash@{$i}:f 2>&1; done | sort | xargs`)
	if got != "a b\na1 a2 b1 b2\n" {
		t.Errorf("the tags and stashes are %q", got)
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

func TestThirdDevicesStashesAndTagsAreMergedToo(t *testing.T) {
	a, b := pair(t, "git")
	c := newDevice(t, a.world, "server")
	c.Join(a.Node)
	c.up()
	a.sh(`git init -qb main r; cd r; echo 1 > f; git add .; git commit -qm one`)
	a.world.Settle(a.Node, b.Node, c.Node)
	sync(a, c)
	work := func(d *device) func() {
		return func() {
			d.sh(`cd r; for i in 1 2; do echo $1$i > f; git stash -qm $1$i; done; git tag $1; git pack-refs`, d.Name)
		}
	}
	const list = `cd r; git stash list; git tag`
	c.Stop()
	apart(a, b, work(a), work(b))
	a.sh(list)
	apart(a, b, func() {}, func() {
		b.Stop()
		c.up()
		work(c)()
		b.up()
	})
	sync(a, c)
	if got := c.sh(list); strings.Count(got, "\n") != 9 {
		t.Errorf("the stashes and tags are %q", got)
	}
}

func TestLockOfARefReplacesNoCommitThatCameAfterItWasWritten(t *testing.T) {
	a, b := pair(t, "git")
	a.sh(`git init -qb main r; cd r; git commit -qm one --allow-empty`)
	sync(a, b)
	shell := a.start(`cd r/.git/refs/heads; exec sh`)
	shell.do(`read id < main; git commit-tree -p $id -m two HEAD^{tree} > main.lock`)
	b.sh(`cd r/.git/refs/heads; git commit-tree -p HEAD -m three HEAD^{tree} > next; mv next main`)
	sync(a, b)
	shell.do(`read id < main; mv main.lock main`)
	if got := a.sh(`cd r; git log --all --format=%s | sort | xargs`); got != "one three two\n" {
		t.Errorf("the branches have %q", got)
	}
}

func TestOldCopyOfTheIndexStaysAsideWhenItsCommitReturns(t *testing.T) {
	a, b := pair(t, "git")
	local := a.world.Path("local")
	a.sh(`git init -qb main r; cd r; echo 1 > f; git add .; git commit -qm one`)
	apart(a, b, func() { a.sh(`cd r; echo 2 > new; git add .; git commit -qm two`) }, func() { b.sh(`cd r; touch f; git status`) })
	a.Run("get", "r", local)
	a.sh(`cd "$1"; git reset --soft HEAD~`, local)
	a.Run("put", local, "r")
	if got := a.sh(`cd r; git status --short`); got != "A  new\n" {
		t.Errorf("git's status is %q", got)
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
