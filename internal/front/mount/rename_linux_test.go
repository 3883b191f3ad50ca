package mount_test

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

func TestRenameOfAnAbsentFileStandsWhileOthersAppend(t *testing.T) {
	names := []string{"f0", "f1", "f2", "f3"}
	a, b, c, _ := withoutContent(t, names...)
	var lines []string
	var held []*os.File
	for _, name := range names { // One writer keeps each file open, and the other opens it each time.
		held = append(held, a.open(name, os.O_WRONLY|os.O_APPEND))
	}
	for round := range 3 * len(names) {
		for i, name := range names {
			if round == 2*i+1 {
				must(t, os.Rename(c.path(name), c.path("moved-"+name)))
			}
			line := fmt.Sprintf("<a %s %d>", name, round)
			_, err := held[i].WriteString(line)
			must(t, errors.Join(err, held[i].Sync()))
			lines = append(lines, line)
			if f, err := os.OpenFile(b.path(name), os.O_WRONLY|os.O_APPEND, 0); err == nil {
				line = fmt.Sprintf("<b %s %d>", name, round)
				_, err = f.WriteString(line)
				must(t, errors.Join(err, f.Close()))
				lines = append(lines, line)
			} else if !errors.Is(err, fs.ErrNotExist) {
				t.Fatal(err)
			}
		}
	}
	for _, f := range held {
		must(t, f.Close())
	}
	sync(c, a, b)
	sync(a, b, c)
	paths, err := filepath.Glob(b.path("*"))
	must(t, err)
	var all strings.Builder
	for _, path := range paths {
		name := filepath.Base(path)
		if all.WriteString(b.read(name)); slices.Contains(names, name) { // A conflict copy stays behind.
			t.Errorf("%q is still there", name)
		}
	}
	for _, line := range lines {
		if !strings.Contains(all.String(), line) {
			t.Errorf("%s is in no file", line)
		}
	}
}
