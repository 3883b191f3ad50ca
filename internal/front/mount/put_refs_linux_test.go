package mount_test

import "testing"

func TestPutOfAPackedBranchHidesNoCommit(t *testing.T) {
	const commit = `cd "$1"; git commit -qm "$2" --allow-empty; `
	for _, c := range []struct {
		name, inCopy, want string
		own, apart, got    bool
	}{
		{name: "another device's", inCopy: commit + "git gc -q", want: "local mount one 2"},
		{name: "made apart", inCopy: commit + "git gc -q", apart: true, want: "local mount one 2"},
		{name: "in a copy that was got", inCopy: commit + "git gc -q", got: true, want: "local mount one 2"},
		{name: "on this device's mount", inCopy: commit + "git gc -q", own: true, want: "local mount one 2"},
		{name: "unpacked by the commit", inCopy: commit, own: true, want: "local mount one 2"},
		{name: "untouched", inCopy: `cd "$1"; git tag v1; git gc -q`, want: "mount one 1"},
	} {
		t.Run(c.name, func(t *testing.T) {
			a, b := pair(t, "git")
			local, writer := a.world.Path("local"), map[bool]*device{true: a, false: b}[c.own]
			a.sh(`git init -qb main "$1"; `+commit+"git gc -q", local, "one")
			if a.Run("put", local, "p"); c.got {
				local += "-got"
				a.Run("get", "p", local)
			}
			onMount := func() { writer.sh(commit, "p", "mount") }
			put := func() {
				a.sh(c.inCopy, local, "local")
				a.Run("put", local, "p", "--wait", "saved")
			}
			if c.apart {
				apart(b, a, onMount, put)
			} else {
				sync(a, b)
				onMount()
				sync(b, a)
				put()
			}
			a.Run("put", local, "p")
			sync(a, b)
			if got := b.sh(`cd p; echo $(git log --branches --format=%s | sort) $(git branch | wc -l)`); got != c.want+"\n" {
				t.Errorf("the commits and the number of branches are %q, not %q", got, c.want)
			}
		})
	}
}

func TestPutHidesNoBranchOfAFirstPackingOrBelowADirectoryCalledRefs(t *testing.T) {
	const commit = `cd "$1"; git checkout -qB "$2"; git commit -qm "$3" --allow-empty; `
	for _, c := range []struct{ dir, atFirst, branch, then string }{
		{"r", "", "topic", "git gc -q"},
		{"refs/r", "git gc -q", "main", ""},
	} {
		t.Run(c.dir, func(t *testing.T) {
			a, _ := pair(t, "git")
			local := a.world.Path("local")
			a.sh(`git init -qb main "$1"; `+commit+c.atFirst, local+"/"+c.dir, "main", "one")
			a.Run("put", local, "p")
			a.sh(commit+c.then, "p/"+c.dir, c.branch, "mount")
			a.Run("sync")
			a.sh(commit+c.then, local+"/"+c.dir, c.branch, "local")
			a.Run("put", local, "p")
			if got := a.sh(`cd "$1"; echo $(git log --branches --format=%s | sort)`, "p/"+c.dir); got != "local mount one\n" {
				t.Errorf("%+v: the commits are %q", c, got)
			}
		})
	}
}

func TestPutMergesPackedRefs(t *testing.T) {
	for _, atFirst := range []string{"git gc -q", ":"} {
		t.Run(atFirst, func(t *testing.T) {
			a, b := pair(t, "git")
			local := a.world.Path("local")
			a.sh(`git init -qb main "$1"; cd "$1"; git commit -qm one --allow-empty; git checkout -qb old
				git commit -qm two --allow-empty; git checkout -q main; `+atFirst, local)
			a.Run("put", local, "p")
			for _, round := range []string{"1", "2"} {
				sync(a, b)
				b.sh(`cd p; git tag -am release "b$1"; test $1 = 2 || git branch -D old; git reflog expire --expire=now --all; git gc -q --prune=now`, round)
				sync(b, a)
				a.sh(`cd "$1"; git tag "a$2"; git pack-refs --all`, local, round)
				a.Run("put", local, "p")
				a.Run("put", local, "p")
			}
			sync(a, b)
			got := b.sh(`cd p; echo $(git tag; git branch --format='%(refname:short)'; git log --all --format=%s; ls .git | grep packed)`)
			if want := "a1 a2 b1 b2 main one packed-refs\n"; got != want {
				t.Errorf("the repository has %q, not %q", got, want)
			}
		})
	}
}
