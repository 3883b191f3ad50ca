package mount_test

import (
	"os"
	"regexp"
	"strings"
	"testing"
)

func TestManualsStepsMergeCommitsMadeApart(t *testing.T) {
	manual, err := os.ReadFile("../../../docs/folder.md")
	must(t, err)
	steps := strings.Join(regexp.MustCompile(`(?m)^    git .*\n`).FindAllString(string(manual), -1), "")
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
