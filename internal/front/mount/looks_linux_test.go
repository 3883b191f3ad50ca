package mount_test

import "testing"

const plainGit = `export GIT_CONFIG_GLOBAL=/dev/null GIT_AUTHOR_NAME=u GIT_COMMITTER_NAME=u EMAIL=u@example.com; mkdir -p r; cd r; `

func TestALookThatResizesTheIndexMakesNoConflict(t *testing.T) {
	for name, script := range map[string]string{
		"plain":     `git init -q`,
		"version 4": `git init -q; git config index.version 4`,
		"sha256":    `git init -q --object-format=sha256`,
	} {
		t.Run(name, func(t *testing.T) {
			a, b := pair(t, "git")
			a.sh(plainGit + script + `; touch $(seq 100 200); git add .; git commit -qm first; git config core.untrackedCache true`)
			apart(a, b, func() { a.sh(plainGit + `git rm -q 100; git commit -qm second`) }, func() {
				b.sh(plainGit + `was=$(wc -c < .git/index); git status; test $was != $(wc -c < .git/index)`)
			})
			sync(a, b)
			for _, d := range []*device{a, b} {
				if got := d.sh(plainGit + `ls -d .git*; git log -1 --format=%s; git diff --cached --name-only`); got != ".git\nsecond\n" {
					t.Errorf("%s has %q", d.Name, got)
				}
			}
		})
	}
}

func TestWorkThatLeavesTheIndexItsSizeOutlastsALook(t *testing.T) {
	for program, c := range map[string]struct{ env, first, work, look, show, want string }{
		"git": {
			plainGit, `git init -q; git add f; git commit -qm first`,
			`git update-index --chmod=+x f`, `git status`, `git diff --cached --name-only`, "f\n",
		},
		"hg": {
			`export HGUSER=u HGRCPATH= HGPLAIN=1; mkdir -p r; cd r; `, `hg init; hg commit -qAm first`,
			`hg forget f`, `hg status`, `hg status`, "R f\n",
		},
	} {
		t.Run(program, func(t *testing.T) {
			a, b := pair(t, program)
			a.sh(c.env + `echo 1 > f; ` + c.first)
			apart(a, b, func() { a.sh(c.env + `touch -d yesterday f; ` + c.look) }, func() { b.sh(c.env + c.work) })
			sync(a, b)
			for _, d := range []*device{a, b} {
				if got := d.sh(c.env + c.show); got != c.want {
					t.Errorf("%s has %q", d.Name, got)
				}
			}
		})
	}
}

func TestPutTellsALookFromWorkByWhatTheIndexSays(t *testing.T) {
	const staged = `for g in .git*; do git --git-dir="$g" diff --cached --name-only; git --git-dir="$g" log -1 --format=%s; done | sort`
	const work = `git update-index --chmod=+x f`
	const commit = `git commit -q --allow-empty -m second`
	for name, c := range map[string]struct{ local, mounted, want string }{
		"work against a commit": {work, commit, "f\nfirst\nsecond\n"},
		"a commit against work": {commit, work, "f\nfirst\nsecond\n"},
		"a look against work":   {`git status`, work, "f\nfirst\n"},
		"work against a look":   {work, `git status`, "f\nfirst\n"},
	} {
		for _, how := range []string{"in turn", "apart"} {
			t.Run(name+"/"+how, func(t *testing.T) {
				a, b := pair(t, "git")
				local := a.world.Path("local")
				a.sh(`mkdir "$1"; cd "$1"; `+plainGit+`echo 1 > f; git init -q; git add f; git commit -qm first; git config core.untrackedCache true`, local)
				a.Run("put", local+"/r", "r")
				put := func() {
					a.sh(`cd "$1"; `+plainGit+c.local, local)
					a.Run("put", "--wait", "saved", local+"/r", "r")
				}
				if sync(a, b); how == "apart" {
					apart(a, b, put, func() { b.sh(plainGit + c.mounted) })
				} else {
					b.sh(plainGit + c.mounted)
					sync(b, a)
					put()
				}
				sync(a, b)
				if got := b.sh(plainGit + staged); got != c.want {
					t.Errorf("the repositories have %q", got)
				}
			})
		}
	}
}
