package mount_test

import (
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"
)

const (
	commitFile = `c() { echo $1 >> $2; git add $2; git commit -qm $1; }; `
	// newRepository makes one in "$1" whose branches main and topic clash.
	newRepository = commitFile + `git init -qb main --template= "$1"; cd "$1"; c 0 f; git branch old
		git checkout -qb topic; c 1 h; c 2 f; git checkout -q main; c 3 f`
	// describeRepository prints all that the repository in "$1" has, and fails unless git finds it whole.
	describeRepository = `cd "$1"; git --git-dir=. fsck --no-dangling; git --git-dir=. ls-files -s
		find . -type f ! -name index ! -name '*_EDITMSG' | LC_ALL=C sort | xargs sha256sum`
)

// expectSides checks that a unit and its conflict copies are just the given ones, as a script describes them.
func (d *device) expectSides(unit, describe string, want ...string) {
	d.t.Helper()
	dirs, err := filepath.Glob(d.path(unit) + "*")
	must(d.t, err)
	var got []string
	for _, dir := range dirs {
		got = append(got, d.sh(describe, dir))
	}
	if !slices.Equal(slices.Sorted(slices.Values(got)), slices.Sorted(slices.Values(want))) {
		d.t.Errorf("%s has %q with\n%s\nand not\n%s", d.Name, dirs, strings.Join(got, "--\n"), strings.Join(want, "--\n"))
	}
}

func TestEachSideOfWorkApartInARepositoryStaysWhole(t *testing.T) {
	works := map[string][2]string{
		"commits":   {`c a a`, `c b b`},
		"merge":     {`git merge topic > /dev/null || true`, `c b other`},
		"rebase":    {`git rebase topic > /dev/null 2>&1 || true`, `git checkout -q topic`},
		"packing":   {`c a a; git tag a; git gc -q --prune=now`, `git branch -qD old; git tag b; git pack-refs --all`},
		"stashes":   {`echo a >> f; git stash -q`, `echo b >> f; git stash -q`},
		"checkouts": {`git checkout -q topic; c a a; git checkout -q main`, `git checkout -q topic`},
		"staged":    {`echo s > s; git add s; echo a >> f; git commit -qm a f`, `git rm -q --cached f`},
	}
	for _, how := range []string{"mount", "no history", "put", "put in reach", "joining again"} {
		t.Run(how, func(t *testing.T) {
			a, b := pair(t, "git")
			where := func(d *device, name string) string { return d.path(name) }
			byPut := strings.HasPrefix(how, "put")
			if byPut {
				where = func(d *device, name string) string { return d.world.Path(d.Name + "-" + name) }
			}
			for name := range works {
				if a.sh(newRepository, where(a, name)); byPut {
					a.Run("put", where(a, name), name)
					b.Run("get", name, where(b, name))
				}
			}
			sides := map[string][]string{}
			work := func(d *device, side int) func() {
				return func() {
					for name, scripts := range works {
						d.sh(commitFile+`cd "$1"; `+scripts[side], where(d, name))
						sides[name] = append(sides[name], d.sh(describeRepository, where(d, name)+"/.git"))
						if byPut {
							d.Run("put", where(d, name), name, "--wait", "saved")
						}
					}
					if how == "no history" {
						d.Run("history", "--purge", "--yes")
					}
				}
			}
			switch how {
			case "put in reach":
				work(a, 0)()
				sync(a, b)
				work(b, 1)()
			case "joining again":
				joinAgain(a, b, work(a, 0), work(b, 1))
			default:
				apart(a, b, work(a, 0), work(b, 1))
			}
			sync(a, b)
			for name := range works {
				a.expectSides(name+"/.git", describeRepository, sides[name]...)
				b.expectSides(name+"/.git", describeRepository, sides[name]...)
			}
		})
	}
}

func TestDeviceThatJoinsAgainMovesNoBranch(t *testing.T) {
	a, b := pair(t, "git")
	const push = `cd "$1"; git commit -qm $3 --allow-empty; git push -q "$2" main`
	work := a.world.Path("work")
	a.sh(`git init -qb main "$1"; git init -q --bare -b main r.git; git init -q unchanged`, work)
	a.sh(push+`; git -C "$2" pack-refs --all`, work, a.path("r.git"), "shared")
	joinAgain(a, b, func() { a.sh(push, work, a.path("r.git"), "evicted") }, func() {})
	if got := b.sh(`for r in r.git r\ *; do git -C "$r" log -1 --format=%s; done; ls -A unchanged`); got != "shared\nevicted\n.git\n" {
		t.Errorf("the repositories have %q", got)
	}
}

func TestOtherStoresOpenOnBothSidesOfAConflict(t *testing.T) {
	const (
		hg   = `export HGUSER=ann HGRCPATH= HGPLAIN=1; `
		borg = `export BORG_BASE_DIR=$(mktemp -d) BORG_UNKNOWN_UNENCRYPTED_REPO_ACCESS_IS_OK=yes; trap 'rm -r $BORG_BASE_DIR' EXIT; exec 2> /dev/null; `
	)
	for program, c := range map[string]struct{ unit, start, add, list string }{
		"hg": {
			"r/.hg", hg + `hg init r`, hg + `cd r; echo $1 >> f; hg commit -qAm $1`,
			hg + `d=$(mktemp -d); trap 'rm -r $d' EXIT; ln -s "$1" $d/.hg; hg -R $d verify -q; hg -R $d log -T '{desc}\n' | sort | xargs`,
		},
		"borg": {
			"r", borg + `borg init -e none r`, borg + `borg create r::$1 /bin/sh`,
			borg + `borg check "$1"; borg list --short "$1" | sort | xargs`,
		},
		"/usr/bin/python3": {"r", levelDB + `use r`, levelDB + `use r $1`, levelDB + `use "$1"`},
	} {
		t.Run(filepath.Base(program), func(t *testing.T) {
			a, b := pair(t, program)
			a.sh(c.start)
			for i, d := range []*device{a, b, a} {
				sync(a, b)
				d.sh(c.add, string(rune('1'+i)))
			}
			apart(a, b, func() { a.sh(c.add, "a") }, func() { b.sh(c.add, "b") })
			for _, d := range []*device{a, b} {
				d.expectSides(c.unit, c.list, "1 2 3 a\n", "1 2 3 b\n")
				sync(a, b)
			}
		})
	}
}

// levelDB defines a command that opens a store, adds some keys, and prints all that it has.
const levelDB = `use() { /usr/bin/python3 -c '
import plyvel, sys
db = plyvel.DB(sys.argv[1], create_if_missing=True)
for key in sys.argv[2:]: db.put(key.encode(), b"", sync=True)
print(*(key.decode() for key, _ in db))' "$@"; }; `

func TestChangesToAUnitWaitForItsProgram(t *testing.T) {
	for name, c := range map[string]struct{ make, hold, letGo string }{
		"open":   {`mkdir u; touch u/.lockboxunit u/log`, `exec 3>> u/log`, `exec 3>&-`},
		"locked": {`git init -q --bare u`, `: > u/index.lock`, `rm u/index.lock`},
	} {
		t.Run(name, func(t *testing.T) {
			a, b := pair(t, "git")
			a.sh(c.make + `; echo old > u/f`)
			sync(a, b)
			shell := a.start(`exec sh`)
			shell.do(c.hold)
			b.sh(`read -r old < u/f; echo new > u/f`)
			sync(b, a)
			a.expect("u/f", "old\n")
			shell.do(c.letGo)
			a.world.Eventually("the change shows", func() error { return errIf(a.sh(`cat u/f; ls`) != "new\nu\n", "it does not") })
		})
	}
}

func TestPutAndGetLeaveNothingOfAFinishedMerge(t *testing.T) {
	a, b := pair(t, "git")
	one, two := a.world.Path("one"), a.world.Path("two")
	a.sh(newRepository, one)
	for _, step := range []string{`c 4 g; echo discarded > g; git merge --autostash topic > /dev/null || true`, `git merge --abort; git checkout -q g; git gc -q`} {
		a.sh(commitFile+`cd "$1"; `+step, one)
		a.Run("put", one, "r")
		sync(a, b)
		b.Run("get", "r", two)
		b.Run("put", two, "r")
		want := a.sh(describeRepository, one+"/.git")
		if b.expectSides("r/.git", describeRepository, want); b.sh(describeRepository, two+"/.git") != want {
			t.Errorf("after %s, the copy differs", step)
		}
	}
	b.sh(`cd "$1"; test "$(ls -d .git*)" = .git; git commit -qm unput --allow-empty`, two)
	b.Run("get", "r", two)
	if got := b.sh(`cd "$1"; for r in .git .git\ *; do git --git-dir="$r" log -1 --format=%s; done`, two); got != "4\nunput\n" {
		t.Errorf("a get over a commit leaves %q", got)
	}
}

func TestAUnitAndItsConflictCopyAreDeletedWithTheirScratch(t *testing.T) {
	a, b := pair(t, "git")
	a.sh(newRepository, "r")
	commit := func(d *device) func() { return func() { d.sh(commitFile+`cd r; c $1 $1`, d.Name) } }
	apart(a, b, commit(a), commit(b))
	if listed := a.Run("conflicts"); !strings.Contains(listed, "r/.git (conflict from laptop ") {
		t.Errorf("the conflicts are %q", listed)
	}
	a.sh(`rm -rf r`)
	sync(a, b)
	if left := a.sh(`ls -A`) + b.sh(`find . -mindepth 1`); left != "" {
		t.Errorf("%q is left", left)
	}
}

func TestEqualUnitsMadeApartAreOne(t *testing.T) {
	a, b := pair(t, "git")
	local := a.world.Path("local")
	a.sh(newRepository, local)
	put := func(d *device) func() { return func() { d.Run("put", local, "r", "--wait", "saved") } }
	apart(a, b, put(a), put(b))
	a.expectSides("r/.git", describeRepository, a.sh(describeRepository, local+"/.git"))
}

func TestRestoreAndUndoMixNoUnits(t *testing.T) {
	a, b := pair(t, "git")
	a.sh(newRepository, "r")
	var sides []string
	commit := func(d *device) func() {
		return func() {
			d.sh(commitFile+`cd r; c $1 $1`, d.Name)
			sides = append(sides, d.sh(describeRepository, "r/.git"))
		}
	}
	apart(a, b, commit(a), commit(b))
	since := time.Now().Format(time.RFC3339Nano)
	b.sh(commitFile + `cd r; c later f; git gc -q`)
	sync(b, a)
	a.Run("restore", "--device", b.Name, "--since", since)
	sync(a, b)
	b.expectSides("r/.git", describeRepository, sides...)

	during := time.Now().Format(time.RFC3339Nano)
	a.Run("restore", "--device", b.Name, "--since", "1h")
	sync(a, b)
	b.expectSides("r/.git", describeRepository, sides[0])
	a.Run("restore", "r", "--at", during)
	sync(a, b)
	b.expectSides("r/.git", describeRepository, sides...)

	a.Run("rm", "-r", "r")
	a.Run("restore", "r")
	sync(a, b)
	b.expectSides("r/.git", describeRepository, sides...)
}

func TestCommitsOnTwoDevicesAtOnceAreAllKept(t *testing.T) {
	a, b := pair(t, "git")
	a.sh(newRepository, "r")
	sync(a, b)
	// A commit may fail if the other device's comes first. It then says so.
	const commits = commitFile + `cd r; for i in 1 2 3 4 5 6; do if c $1$i $1 > /dev/null 2>&1; then echo $1$i; fi; done > "$2"`
	other := b.start(commits, "b", a.world.Path("made-b"))
	a.sh(commits, "a", a.world.Path("made-a"))
	other.finish()
	sync(a, b)
	sync(a, b)
	kept := strings.Fields(a.sh(`for r in r/.git*; do git --git-dir="$r" fsck --no-dangling; git --git-dir="$r" log --format=%s; done`))
	for _, made := range strings.Fields(a.sh(`cat "$1"-[ab]`, a.world.Path("made"))) {
		if !slices.Contains(kept, made) {
			t.Errorf("%s is not among %q", made, kept)
		}
	}
}
