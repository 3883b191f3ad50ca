//go:build linux

package e2e

import (
	"fmt"
	"io"
	"maps"
	"path"
	"strings"
	"testing"
	"unicode/utf8"

	"lockbox/internal/front/api"
)

// read is Cat without the cost of a process.
func read(t *testing.T, n *node, path string) string {
	t.Helper()
	content, err := n.API.Open(t.Context(), path, "")
	must(t, err)
	defer content.Close()
	data, err := io.ReadAll(content)
	must(t, err)
	return string(data)
}

func conflictCopies(n *node) (copies []api.Entry) {
	n.JSON(&copies, "conflicts")
	return copies
}

func TestManySavesApartMakeOneCopy(t *testing.T) {
	w, a, b := pair(t)
	saveOften := func(n *node) func() {
		return func() {
			for i := range 500 {
				_, err := n.API.Change(saved).Put(t.Context(), "f", strings.NewReader(fmt.Sprint(n.Name, i)))
				must(t, err)
			}
		}
	}
	apart(w, a, b, saveOften(a), saveOften(b))
	files := agreed(t, a, b)
	wantVersions(t, files, "alpha499", "beta499")

	a.Run("rm", conflictCopies(a)[0].Path, patient)
	apart(w, a, b, func() {}, func() {})
	wantFiles(t, map[string]string{"f": files["f"]}, a, b)
}

func TestConflictHasTheSameNamesInAnyOrder(t *testing.T) {
	w, a, b, c := trio(t)
	devices := []*node{a, b, c}
	for _, n := range devices {
		n.Stop()
	}
	for _, n := range devices {
		n.Up()
		n.Save("report.txt", n.Name)
		n.Stop()
	}
	a.Up()
	b.Up()
	w.Settle(a, b)
	a.Stop()
	c.Up()
	w.Settle(b, c)
	a.Up()
	w.Settle(devices...)

	files := agreed(t, devices...)
	wantVersions(t, files, "alpha", "beta", "gamma")
	copies := conflictCopies(a)
	for _, e := range copies {
		if e.ConflictOf != "report.txt" || path.Ext(e.Path) != ".txt" || !strings.Contains(e.Path, files[e.Path]) {
			t.Errorf("%s wrote the copy %+v", files[e.Path], e)
		}
	}
	if len(copies) != 2 || a.Status().Conflicts != 2 {
		t.Errorf("the copies are %+v", copies)
	}
}

func TestChangesApart(t *testing.T) {
	// A step is a command, or "save PATH CONTENT". COPY stands for the name of
	// the one conflict copy.
	for name, c := range map[string]struct {
		before, onA, onB []string
		want             map[string]string
	}{
		"the same bytes": {
			[]string{"save f 0"}, []string{"save f 1"}, []string{"save f 1"}, map[string]string{"f": "1"}},
		"an edit and a deletion": {
			[]string{"save f 0"}, []string{"save f 1"}, []string{"rm f"}, map[string]string{"f": "1"}},
		"an edit and its directory's deletion": {
			[]string{"save d/e/f 0", "save d/g 0"}, []string{"save d/e/f 1"}, []string{"rm -r d"}, map[string]string{"d/e/f": "1"}},
		"a file and a directory": {
			nil, []string{"save x 1"}, []string{"save x/y 2"}, map[string]string{"COPY": "1", "x/y": "2"}},
		"two directories of one name": {
			nil, []string{"save d/a 1"}, []string{"save d/b 2"}, map[string]string{"d/a": "1", "d/b": "2"}},
		"a renamed directory and an edit in it": {
			[]string{"save p/f 0"}, []string{"mv p q"}, []string{"save p/f 1"}, map[string]string{"q/f": "1"}},
	} {
		t.Run(name, func(t *testing.T) {
			w, a, b := pair(t)
			play := func(n *node, steps []string) func() {
				return func() {
					for _, step := range steps {
						if args := strings.Fields(step); args[0] == "save" {
							n.Save(args[1], args[2])
						} else {
							locally(n, args...)
						}
					}
				}
			}
			play(a, c.before)()
			w.Settle(a, b)
			apart(w, a, b, play(a, c.onA), play(b, c.onB))
			got := agreed(t, a, b)
			for _, e := range conflictCopies(a) {
				got["COPY"] = got[e.Path]
				delete(got, e.Path)
			}
			if !maps.Equal(got, c.want) {
				t.Errorf("the folder holds %q, want %q", got, c.want)
			}
		})
	}
}

func TestDirectoriesMovedIntoEachOther(t *testing.T) {
	w, a, b := pair(t)
	a.Put("a/f", "1")
	a.Put("b/g", "2")
	w.Settle(a, b)
	apart(w, a, b, func() { locally(a, "mv", "a", "b") }, func() { locally(b, "mv", "b", "a") })
	wantVersions(t, agreed(t, a, b), "1", "2")
}

func TestConflictOnTheLongestName(t *testing.T) {
	w, a, b := pair(t)
	name := strings.Repeat("я", 125) + "x.txt"
	apart(w, a, b, func() { a.Save(name, "1") }, func() { b.Save(name, "2") })
	files := agreed(t, a, b)
	wantVersions(t, files, "1", "2")
	for path := range files {
		if len(path) > 255 || !utf8.ValidString(path) {
			t.Errorf("%q has %d bytes", path, len(path))
		}
	}
	if got := a.Tree(""); len(got) != 2 {
		t.Errorf("get wrote %q", got)
	}
}
