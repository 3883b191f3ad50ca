package mount_test

import (
	"os"
	"regexp"
	"testing"
)

// manualsSteps returns the commands that settle a conflict in git.
func manualsSteps(t *testing.T) string {
	manual, err := os.ReadFile("../../../docs/folder.md")
	must(t, err)
	return regexp.MustCompile(`(?m)(?:^    .*\n)*^    mv \.git.*\n(?:^    .*\n)+`).FindString(string(manual))
}

func TestTheManualsStepsKeepASubmodulesCommits(t *testing.T) {
	a, b := pair(t, "git")
	a.sh(`git init -qb main "$1"; git -C "$1" commit -qm start --allow-empty; git init -qb main repo; cd repo
		git -c protocol.file.allow=always submodule -q add "$1" lib; git commit -qm first`, t.TempDir())
	apart(a, b, func() {
		a.sh(`cd repo/lib; git checkout -qb a; git commit -qm A --allow-empty; git checkout -q main`)
	}, func() {
		b.sh(`cd repo/lib; git checkout -qb b; git commit -qm B --allow-empty; git checkout -q main`)
	})
	a.sh("cd repo\n" + manualsSteps(t))
	if got := a.sh(`git -C repo/lib log --all --format=%s | LC_ALL=C sort`); got != "A\nB\nstart\n" {
		t.Errorf("the submodule has %q", got)
	}
}

// A submodule is on no branch after git submodule update.
func TestTheManualsStepsKeepCommitsThatAreOnNoBranch(t *testing.T) {
	a, b := pair(t, "git")
	a.sh(`git init -qb main "$1"; git -C "$1" commit -qm start --allow-empty; git init -qb main repo; cd repo
		git -c protocol.file.allow=always submodule -q add "$1" lib; git commit -qm start`, t.TempDir())
	const commit = `for r in repo/lib repo; do git -C $r checkout -q --detach; git -C $r commit -qm "$1" --allow-empty; done`
	apart(a, b, func() { a.sh(commit, "A") }, func() { b.sh(commit, "B") })
	a.sh("cd repo\n" + manualsSteps(t))
	for _, repo := range []string{"repo", "repo/lib"} {
		if got := a.sh(`git -C "$1" log --exclude=refs/stash --all --format=%s | LC_ALL=C sort`, repo); got != "A\nB\nstart\n" {
			t.Errorf("%s has %q", repo, got)
		}
	}
}

func TestManualsStepsMergeCommitsMadeApart(t *testing.T) {
	steps := manualsSteps(t)
	for _, on := range []string{"laptop", "desktop"} {
		t.Run(on, func(t *testing.T) {
			a, b := pair(t, "git")
			a.sh(`git init -qb main repo; cd repo; seq 20 > both; echo 1 > old; git add .; git commit -qm first`)
			apart(a, b, func() {
				a.sh(`cd repo; sed -i 1s/.*/A/ both; echo A > a; git rm -q old; git add .; git commit -qm A; echo unfinished > draft`)
			}, func() {
				b.sh(`cd repo; sed -i 20s/.*/B/ both; echo B > b; git add .; git commit -qm B`)
			})
			if on == "desktop" {
				a, b = b, a
			}
			a.sh("cd repo\n" + steps)
			sync(a, b)
			for _, d := range []*device{a, b} {
				got := d.sh(`cd repo; git status --short; git branch; ls; sed -n '1p;$p' both; git stash show --include-untracked --patch | grep unfinished`)
				if want := "* main\na\nb\nboth\nA\nB\n+unfinished\n"; got != want {
					t.Errorf("%s has %q, want %q", d.Name, got, want)
				}
			}
		})
	}
}

func TestHookAppendsToItsOwnCommitsMessage(t *testing.T) {
	for theirs, atOnce := range map[string]bool{"b": false, "a longer one from b": false, "written apart": true} {
		t.Run(theirs, func(t *testing.T) {
			a, b := pair(t, "git")
			a.sh(`git init -qb main repo; cd repo; git commit -qm first --allow-empty`)
			sync(a, b)
			hooks := t.TempDir()
			must(t, os.WriteFile(hooks+"/commit-msg", []byte("#!/bin/sh\necho waiting >&4; read go <&3; echo one >> \"$1\" && echo two >> \"$1\"\n"), 0o700))
			if atOnce {
				b.Stop()
			}
			commit := a.start(`cd repo; git -c core.hooksPath="$1" commit -qm mine --allow-empty 3<&0 4>&1`, hooks)
			commit.await("waiting")
			if atOnce {
				a.Pause()
				b.up()
			} else {
				sync(a, b)
			}
			if b.sh(`echo "$1" > repo/.git/COMMIT_EDITMSG`, theirs); atOnce {
				a.Resume()
				a.world.Settle(a.Node, b.Node)
			}
			sync(b, a)
			a.expect("repo/.git/COMMIT_EDITMSG", "mine\n")
			commit.finish()
			if got := a.sh(`git -C repo log -1 --format=%s`); got != "mine one two\n" {
				t.Errorf("the message is %q", got)
			}
		})
	}
}

func TestCommitKeepsItsMessageWhileAnotherDeviceWritesOne(t *testing.T) {
	for _, hook := range []string{"prepare-commit-msg", "commit-msg"} {
		t.Run(hook, func(t *testing.T) {
			a, b := pair(t, "git")
			a.sh(`git init -qb main repo; cd repo; git commit -qm first --allow-empty`)
			sync(a, b)
			hooks := t.TempDir()
			must(t, os.WriteFile(hooks+"/"+hook, []byte("#!/bin/sh\necho waiting >&4; read go <&3; touch \"$1\"; for i in 1 2; do cp \"$1\" \"$0.copy\" && grep -qx mine \"$0.copy\" || exit; done; sed -i 's/$/, signed/' \"$1\"\n"), 0o700))
			commit := a.start(`cd repo; git -c core.hooksPath="$1" commit -qm mine --allow-empty 3<&0 4>&1`, hooks)
			commit.await("waiting")
			sync(a, b)
			b.sh(`echo theirs > repo/.git/COMMIT_EDITMSG`)
			sync(b, a)
			a.Run("history", "--purge", "--yes")
			commit.finish()
			if got := a.sh(`git -C repo log -1 --format=%s`); got != "mine, signed\n" {
				t.Errorf("the message is %q", got)
			}
		})
	}
}
