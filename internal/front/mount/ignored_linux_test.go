package mount_test

import (
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"lockbox/internal/front/api"
)

func TestUnsavedFileStaysIgnoredAfterACrashTakesItsRule(t *testing.T) {
	a, b := pair(t, "dd")
	a.write(".lockboxignore", "key\n")
	sync(a, b)
	fmt.Fprint(a.start(`exec dd bs=1 of=key seek=2`).in, "secret")
	a.world.Eventually("the file has a draft", func() error { return errIf(len(a.drafts()) == 0, "it has none") })
	b.Run("rm", ".lockboxignore", "--wait", "all")
	a.kill()
	a.up()
	a.Await("has recovered the file", func(s api.Status) bool { return s.Ignored+s.Files == 1 })
	sync(a, b)
	b.expectFiles(".")
}

// Files here move between the synced and the ignored all the time, and while open.
//
// It runs apart from other tests. They are one program to a mount, which would take
// the files that are open here, with their rules, for the sources of a copy.
func TestRandomOperationsAmongIgnoredFiles(t *testing.T) {
	need(t)
	for seed, rules := range []string{"*\n", "a\ne\n", "/d/*\nb\n", "d/\n", "c\n/e\n", "*\n!d\n!a\n"} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			a, _ := pair(t)
			mounted, plain, trial := &side{root: a.dir}, &side{root: t.TempDir()}, &side{root: t.TempDir()}
			for _, s := range []*side{mounted, plain, trial} {
				defer s.closeAll()
				must(t, os.WriteFile(filepath.Join(s.root, ".lockboxignore"), []byte(rules), 0o600))
			}
			for i := range uint64(3000) {
				rng := func() *rand.Rand { return rand.New(rand.NewPCG(uint64(seed), i)) }
				if op, _ := trial.step(rng()); seed > 0 && strings.HasPrefix(op, "link") {
					continue // which cannot join the two kinds
				}
				op, got := mounted.step(rng())
				if _, want := plain.step(rng()); got != want {
					t.Fatalf("step %d, %s, gave %s, not %s", i, op, got, want)
				}
			}
			mounted.closeAll()
			a.Stop()
			a.up()
			expectSameTree(t, a.dir, plain.root, false)
		})
	}
}

func TestBuildsSendNothingWhileGitReplacesTheirRules(t *testing.T) {
	a, b := pair(t, "git")
	a.sh(`git init -q -b one .; git config user.name n; git config user.email n@example.com; mkdir src
		printf '*.o\n/.git\n' > .lockboxignore; git add .; git commit -qm one
		git checkout -qb two; echo '#' >> .lockboxignore; git commit -qam two`)
	sync(a, b)
	const build = `i=0; until [ -e stop ]; do i=$((i+1)); echo secret > "$1$i.o"; done`
	builds := []*exec.Cmd{a.shell(build, "a"), a.shell(build, "src/a"), b.shell(build, "b")}
	for _, build := range builds {
		must(t, build.Start())
	}
	a.sh(`for i in $(seq 15); do git checkout -q one; git checkout -q two; done; touch stop`)
	for _, build := range builds {
		must(t, build.Wait())
	}
	sync(a, b)
	if sent := b.sh(`find . -name 'a*.o'`) + a.sh(`find . -name 'b*.o'`); sent != "" {
		t.Errorf("these were sent: %s", sent)
	}
}

func TestFileIsSentIfItsRulesHaveJustBeenDeleted(t *testing.T) {
	a, b := pair(t)
	a.sh(`echo '*.log' > .lockboxignore; echo old > old.log; rm .lockboxignore; echo new > new.log`)
	sync(a, b)
	b.expectFiles(".", "new\n")
}

func TestRulesHoldAsSoonAsTheirWriterHasEnded(t *testing.T) {
	a, b := pair(t)
	a.sh(`echo '*.o' > rules; for i in $(seq 100); do mkdir $i; (echo '#'; cat rules) > $i/.lockboxignore; echo secret > $i/a.o; done`)
	sync(a, b)
	if sent := b.sh(`find . -name a.o`); sent != "" {
		t.Errorf("these were sent: %s", sent)
	}
}
