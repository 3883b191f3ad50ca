package mount_test

import (
	"crypto/rand"
	"fmt"
	"os"
	"strings"
	"testing"

	"lockbox/internal/front/api"
)

func TestGitGoesOnAfterCommitsMadeApart(t *testing.T) {
	a, b := pair(t, "git")
	a.sh(`git init -qb main repo; cd repo; echo 0 > f; git add f; git commit -qm first; git clone -q --bare . ../bare`)
	commit := func(d *device, text string) func() {
		return func() {
			d.sh(`cd repo; echo $1 > $1; git add .; git commit -qm $1; git tag v1.0; git push -q ../bare main`, text)
		}
	}
	apart(a, b, commit(a, "A"), commit(b, "B"))
	const both = `git -C "$1" log --branches --format=%s | sort | xargs`
	for _, repo := range []string{"repo", "bare"} {
		elsewhere := a.world.Path("clone of " + repo)
		if said := a.sh(`git clone -q --mirror $1 "$2"; cd $1; git fsck --no-dangling; git fetch -q "$2" main; git gc -q --prune=now`, repo, elsewhere); said != "" {
			t.Errorf("in %s, git said %q", repo, said)
		}
		sync(a, b)
		for _, dir := range []string{repo, elsewhere} {
			if got := b.sh(both, dir); got != "A B first\n" {
				t.Errorf("the branches of %s lead to %q", dir, got)
			}
		}
	}
	b.sh(`cd repo; git reset -q --hard; git clean -qf; copy=$(git branch --format='%(refname:short)' -l 'main-conflict-from-*')
		git merge -q --no-edit $copy; git branch -qd $copy; test -f A -a -f B`)
}

func TestCopiesInAnyOtherRefsKeepTheirExtension(t *testing.T) {
	a, b := pair(t)
	a.sh(`mkdir refs`)
	apart(a, b, func() { a.write("refs/paper.pdf", "A") }, func() { b.write("refs/paper.pdf", "B") })
	a.sh(`cat "refs/paper (conflict from "*").pdf"`)
}

func TestTreeImportedOnBothIsStoredOnce(t *testing.T) {
	a, b := pair(t)
	const size = 24 << 20
	noise := make([]byte, size)
	_, _ = rand.Read(noise)
	save := func(d *device) func() {
		return func() {
			must(t, os.MkdirAll(d.path("tree/sub"), 0o755))
			// The end goes first. Appends that take over two seconds make a version of part of the file, which history rightly keeps.
			f := d.open("tree/sub/f", os.O_WRONLY|os.O_CREATE)
			for _, part := range [][2]int{{size - 1, size}, {0, size - 1}} {
				_, err := f.WriteAt(noise[part[0]:part[1]], int64(part[0]))
				must(t, err)
			}
			must(t, f.Close())
		}
	}
	apart(a, b, save(a), save(b))
	for _, d := range []*device{a, b} {
		d.world.Eventually("the file is stored once", func() error {
			used := 0
			d.ReadDisk(func(_ string, data []byte) { used += len(data) })
			return errIf(used > size*3/2, fmt.Sprint(used, " bytes are used"))
		})
		d.expect("tree/sub/f", string(noise))
	}
}

func TestSavingBesideConflictCopiesTellsOnlyOfTheFile(t *testing.T) {
	a, b := pair(t, "inotifywait")
	stale, err := a.API.Change(api.Wait{Level: api.Saved}).Put(t.Context(), "f", strings.NewReader("0"))
	must(t, err)
	for i := range 3 {
		_, err := a.API.Change(api.Wait{Level: api.Saved}).If(stale.Version).Put(t.Context(), "f", strings.NewReader(fmt.Sprint(i+1)))
		must(t, err)
	}
	sync(a, b)
	b.expectFiles(".", "1", "2", "3")
	watcher := b.watch(".")
	a.Put("settled", "x")
	watcher("CREATE ./settled")
	a.Put("f", "4")
	a.Put("last", "x")
	if heard := strings.Join(watcher("CREATE ./last"), "\n"); strings.Contains(heard, "conflict") {
		t.Errorf("the watcher heard:\n%s", heard)
	}
}
