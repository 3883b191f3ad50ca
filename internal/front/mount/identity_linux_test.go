package mount_test

import (
	"crypto/rand"
	"fmt"
	"os"
	"strings"
	"testing"

	"lockbox/internal/front/api"
)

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
