package mount_test

import (
	"os"
	"path/filepath"
	"testing"
)

func TestPutKeepsAnEditToOneNameOfALinkedFile(t *testing.T) {
	for _, edited := range []string{"f", "g"} {
		t.Run(edited, func(t *testing.T) {
			a, b := pair(t)
			a.sh(`mkdir d; printf old > d/f; ln d/f d/g`)
			sync(a, b)
			local := t.TempDir()
			b.Run("get", "d", local)
			must(t, os.WriteFile(filepath.Join(local, edited), []byte("edited"), 0o600))
			b.Run("put", local, "d")
			b.Run("put", local, "d")
			sync(a, b)
			a.expectLinked("edited", "d/f", "d/g")
		})
	}
}

func TestPutKeepsEditsToTwoNamesOfALinkedFile(t *testing.T) {
	a, b := pair(t)
	a.sh(`mkdir d; printf old > d/f; ln d/f d/g`)
	sync(a, b)
	local := t.TempDir()
	b.Run("get", "d", local)
	must(t, os.WriteFile(filepath.Join(local, "f"), []byte("one"), 0o600))
	must(t, os.WriteFile(filepath.Join(local, "g"), []byte("two"), 0o600))
	b.Run("put", local, "d")
	sync(a, b)
	a.sh(`grep -q one d/* && grep -q two d/*`)
}

func TestRestoreGivesBackTheNamesOfLinkedFiles(t *testing.T) {
	a, b := pair(t)
	a.sh(`mkdir -p d/sub; printf 1 > f; ln f d/f; printf 2 > d/sub/g; ln d/sub/g g; touch d/h; ln d/h d/h2; printf 3 > d/h
		printf 4 > d/i; ln d/i i; printf 5 > d/moved; ln d/moved moved2; mv d/moved moved`)
	a.sh(`rm -r d; printf 1 >> f; rm i`)
	sync(a, b)
	b.Run("restore", "d")
	sync(a, b)
	a.expectLinked("11", "f", "d/f")
	a.expectLinked("2", "g", "d/sub/g")
	a.expectLinked("3", "d/h", "d/h2")
	a.expectLinked("4", "d/i")
	a.expectLinked("5", "moved", "moved2")

	for _, name := range []string{"f", "d/f"} { // History is filed under the first.
		a.Run("rm", name)
		a.Run("restore", name)
		sync(a, b)
		b.expectLinked("11", "f", "d/f")
	}
}
