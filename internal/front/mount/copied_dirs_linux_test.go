package mount_test

import (
	"os"
	"testing"
)

func TestAnUnsavedFileStaysThroughAUnitsConflict(t *testing.T) {
	a, b := pair(t)
	a.sh(`mkdir -p x.app/sub; echo 0 > x.app/sub/f`)
	sync(a, b)
	lock, err := os.Create(a.path("x.app/sub/new"))
	must(t, err)
	defer lock.Close()
	_, err = lock.WriteAt([]byte("1"), 1)
	must(t, err)
	before, err := os.Stat(a.path("x.app/sub"))
	must(t, err)
	b.sh(`echo b > x.app/theirs`)
	sync(b)
	a.sh(`echo a > x.app/ours`)
	a.awaitOutput(`ls | wc -l`, "2\n")
	if after, err := os.Stat(a.path("x.app/sub")); err != nil || !os.SameFile(before, after) {
		t.Errorf("the directory is another under its program: %v", err)
	}
	a.expectOutput(`stat -c %s x.app/sub/new; ls x.app`, "2\nours\nsub\n")
}
