package mount_test

import (
	"path/filepath"
	"slices"
	"testing"
)

// copyOf returns the name of a file's only conflict copy.
func (d *device) copyOf(name string) string {
	d.t.Helper()
	found, err := filepath.Glob(d.path(name + " (conflict from *"))
	if must(d.t, err); len(found) != 1 {
		d.t.Fatalf("on %s, the copies of %s are %q", d.Name, name, found)
	}
	return filepath.Base(found[0])
}

func (d *device) expectConflicts(want ...string) {
	d.t.Helper()
	var entries []struct {
		Of string `json:"conflict_of"`
	}
	d.JSON(&entries, "ls")
	var got []string
	for _, e := range entries {
		if e.Of != "" {
			got = append(got, e.Of)
		}
	}
	if !slices.Equal(got, want) {
		d.t.Fatalf("on %s, there are copies of %q, want %q:\n%s", d.Name, got, want, d.Run("ls"))
	}
}

func TestWriteToALinkedFileLeavesItsCopyACopy(t *testing.T) {
	a, b := pair(t)
	a.sh(`printf 1 > f; mkdir e`)
	sync(a, b)
	apart(a, b, func() { a.sh(`rmdir e; ln f e`) }, func() { b.sh(`touch e/kept`) })
	forgetAll(a.dir)
	a.expect(a.copyOf("e"), "1") // The kernel meets the file under this name first.
	a.sh(`printf 2 >> f`)
	sync(a, b)
	for _, d := range []*device{a, b} {
		d.expectConflicts("e")
		d.expect("f", "12")
		d.expect(d.copyOf("e"), "1")
	}
}

func TestWriteToOneOfTwoLinkedCopiesKeepsThatName(t *testing.T) {
	a, b := pair(t)
	a.sh(`printf 0 > f; ln f g`)
	apart(a, b, func() { a.sh(`printf A > f`) }, func() { b.sh(`printf B | tee f > g`) })
	forgetAll(a.dir)
	lost, written := a.read(a.copyOf("f")), a.copyOf("g")
	a.sh(`printf 2 >> "$1"`, written)
	sync(a, b)
	for _, d := range []*device{a, b} {
		d.expectConflicts("f")
		d.expect(written, lost+"2")
	}
}
