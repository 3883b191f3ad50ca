package mount_test

import "testing"

func TestIndexGoesWithACommitThatLeftSomethingStaged(t *testing.T) {
	for name, onA := range map[string]string{
		"added":               `git add f; git commit -qm two f; git checkout -q topic`,
		"not added":           `git commit -qm two f; git checkout -q topic`,
		"looked at":           `git commit -qm two f; touch g; git status; git checkout -q topic`,
		"forced":              `git commit -qm two f; git checkout -qf topic`,
		"twice":               `git commit -qm two f; git checkout -q topic; git checkout -q main; git checkout -q topic`,
		"switched":            `git commit -qm two f; git switch -qc new`,
		"merged":              `git checkout -qb side; git commit -qm two f; git checkout -q main; git merge -q side; git checkout -q topic`,
		"merged and switched": `git checkout -qb side; git commit -qm two f; git checkout -q main; git merge -q side; git switch -qc new`,
		"new branch":          `git commit -qm two f; git checkout -qb new`,
	} {
		t.Run(name, func(t *testing.T) {
			a, b := pair(t, "git")
			a.sh(`git init -qb main r; cd r; echo 1 > f; echo 1 > g; git add .; git commit -qm one; git checkout -qb topic`)
			apart(a, b, func() {
				a.sh(`cd r; git checkout -q main; echo 1 > staged; git add staged; echo 2 > f; ` + onA)
			}, func() { b.sh(`cd r; git checkout -q main`) })
			for _, d := range []*device{b, a} {
				const next = `cd r; echo 1 > "$1"; git add "$1"; git commit -qm next; git branch --show-current; git show HEAD:f`
				if got := d.sh(next, d.Name); got != "main\n2\n" {
					t.Errorf("on %s the next commit has %q", d.Name, got)
				}
				sync(a, b)
			}
		})
	}
}
