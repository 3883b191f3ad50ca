package mount_test

import (
	"fmt"
	"testing"
	"time"

	"lockbox/internal/rules/young"
)

func (d *device) expectOutput(script, want string) {
	d.t.Helper()
	if got := d.sh(script); got != want {
		d.t.Errorf("on %s, %s gives %q, not %q", d.Name, script, got, want)
	}
}

func TestRulesTakeNoPartOfAStore(t *testing.T) {
	t.Parallel()
	const stores = levelDB + `mkdir "$1"; cd "$1"; use level k1 k2
		mkdir -p marked borg/data/0 x.scriv/data bare/objects/pack bare/refs bare/logs; touch marked/.lockboxunit; use marked/level k3
		for f in borg/data/0/1 borg/config borg/hints.1 x.scriv/data/a.log bare/logs/HEAD bare/objects/pack/a.log bare/HEAD; do echo $f > $f; done`
	for how, script := range map[string]string{
		"in place": ``, "put": ``, "cp": `cp -r "$1" s`, "rsync": `rsync -a "$1/" s`, "tar": `mkdir s; tar cC "$1" --sort=name . | tar xC s`,
	} {
		for name, rules := range map[string]string{"logs": "*.log\nlogs/\n", "markers": "MANIFEST*\ndata/\n*.dbtmp\n"} {
			t.Run(how+"/"+name, func(t *testing.T) {
				a, b := pair(t, "rsync")
				a.write(".lockboxignore", rules)
				sync(a, b)
				local := a.world.Path("s")
				if how == "in place" {
					local = a.path("s")
				}
				a.sh(stores, local)
				if a.sh(script, local); how == "put" {
					a.Run("put", local, "s")
				}
				sync(a, b)
				b.sh(`diff -r -x 'LO[CG]*' "$1" s`, local)
			})
		}
	}
}

func TestStoreStaysOnItsSideWhenRulesChange(t *testing.T) {
	a, b := pair(t)
	a.sh(levelDB + `echo ignored/ > .lockboxignore; use synced k1; use ignored k1`)
	sync(a, b)
	a.sh(levelDB + `echo synced/ > .lockboxignore; use synced k2; use ignored k2`)
	sync(a, b)
	b.expectOutput(levelDB+`ls; use synced`, "synced\nk1 k2\n")
	a.Run("unignore", "ignored")
	sync(a, b)
	b.expectOutput(levelDB+`use ignored`, "k1 k2\n")
}

func TestRulesStillCoverWhatNoStoreNeeds(t *testing.T) {
	a, b := pair(t)
	a.write(".lockboxignore", "*.log\n.env\nwhole/*\nx.scriv/*\n")
	a.sh(levelDB + `use level k; use whole secret; mkdir marked shop.app plain x.scriv; touch marked/.lockboxunit`)
	sync(a, b)
	a.sh(levelDB + `use whole secret2; for f in level/.env level/my.log marked/.env marked/1.log shop.app/.env plain/000003.log x.scriv/a; do echo secret > $f; done`)
	sync(a, b)
	b.expectOutput(`grep -rl secret . || true`, "")
}

func TestRulesCoverTheDataOfAProjectThatHasBorgsMarkers(t *testing.T) {
	a, b := pair(t)
	a.write(".lockboxignore", "data/\n")
	local := a.world.Path("p")
	a.sh(`for p in made "$1"; do mkdir -p "$p/data/sub"; echo 1 | tee "$p/config" "$p/hints.txt"; echo secret | tee "$p/data/a" "$p/data/sub/1"; done`, local)
	a.Run("put", local, "put")
	sync(a, b)
	b.expectOutput(`cat */hints.txt; grep -rl secret . || true`, "1\n1\n")
}

func TestDirectoryBuiltInScratchIsSynced(t *testing.T) {
	a, b := pair(t)
	a.sh(`mkdir -p wc/.svn/tmp/new/sub; echo old > wc/.svn/tmp/new/sub/f; mv wc/.svn/tmp/new wc/lib; echo work >> wc/lib/sub/f`)
	sync(a, b)
	b.expect("wc/lib/sub/f", "old\nwork\n")
}

func TestANewStoreTakesInOnlyWhatItsOwnCopyHasBrought(t *testing.T) {
	a, b := pair(t, "git", "python3")
	a.sh(`mkdir -p p/logs p/modules/api db; echo 1 > db/other; printf '*.log\n.env\n' > .lockboxignore`)
	sync(a, b)
	a.sh(`echo secret | tee p/logs/app.log > p/modules/api/.env`)
	stalled := a.start(`exec python3 -uc '
with open("db/000003.log", "w") as f: f.write("rows")
input("stalled\n")
for name in "MANIFEST-000002", "CURRENT":
    with open("db/" + name, "w") as f: f.write("1")'`)
	stalled.await("stalled")
	sync(a, b)
	time.Sleep(young.RestTime) // Any longer does as well.
	fmt.Fprintln(stalled.in)
	stalled.finish()
	a.sh(`cd p; git init -q --bare`)
	a.world.Eventually("the store's log is sent", func() error {
		sync(a, b)
		return errIf(b.sh(`cat db/000003.log || true`) != "rows", "it is not")
	})
	b.expectOutput(`grep -rl secret . || true`, "")
}
