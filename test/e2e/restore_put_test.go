//go:build linux

package e2e

import (
	"crypto/rand"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"testing"

	"lockbox/test/proctest"
)

func TestRestoreBringsBackWhatALargePutLeftOutOfAUnit(t *testing.T) {
	w, a, b := pair(t)
	want := map[string]string{"x.app/kept": "new", "x.app/gone/deep/f": "deep"}
	for i := range 300 { // That is more than a put changes in place.
		want[fmt.Sprint("x.app/photos/", i)] = fmt.Sprint(i)
	}
	for name, text := range want {
		w.WriteFile("t/"+name, text)
	}
	w.WriteFile("t/x.app/kept", "old")
	a.Put("t/older", "older")
	a.Run("rm", "t/older")
	putCopy(a, w.Path("t"), "t")
	for name := range want {
		must(t, os.Remove(w.Path("t/"+name)))
	}
	must(t, os.RemoveAll(w.Path("t/x.app/gone")))
	w.WriteFile("t/x.app/kept", "new")
	a.Run("put", w.Path("t"), "t")
	w.Settle(a, b)
	for _, more := range []map[string]string{nil, {"older": "older"}} {
		b.Run("restore", "t")
		w.Settle(a, b)
		maps.Copy(want, more)
		if got := filesOf(w, a, "t"); !maps.Equal(got, want) {
			t.Errorf("the folder has %d files, want %d", len(got), len(want))
		}
	}
}

func TestRestoreRevivesNoRefThatAPutHasPacked(t *testing.T) {
	w, a, _ := pair(t)
	for _, objects := range []int{1, 300} {
		top := fmt.Sprint("t", objects)
		w.WriteFile(top+"/.git/HEAD", "old")
		gone := []string{"refs/heads/main"}
		for i := range objects {
			gone = append(gone, fmt.Sprint("objects/00/", i))
		}
		for _, name := range gone {
			w.WriteFile(top+"/.git/"+name, "old")
		}
		a.Put(top+"/older", "older")
		a.Run("rm", top+"/older")
		putCopy(a, w.Path(top), top)
		for _, name := range gone {
			must(t, os.Remove(w.Path(top+"/.git/"+name)))
		}
		w.WriteFile(top+"/.git/packed-refs", "new")
		a.Run("put", w.Path(top), top)
		r := a.Try(nil, "restore", top) // After the large put it names the files, and fails.
		if got := filesOf(w, a, top); !maps.Equal(got, map[string]string{".git/HEAD": "old", ".git/packed-refs": "new", "older": "older"}) {
			t.Errorf("with %d objects, the folder has %d files after a restore that exits %d", objects, len(got), r.Status)
		}
	}
}

// filesOf returns the texts of the files under a directory of the folder.
func filesOf(w *proctest.World, n *node, top string) map[string]string {
	out, texts := w.Path(rand.Text()), map[string]string{}
	n.Run("get", top, out)
	for name := range w.ReadTree(out) {
		if data, err := os.ReadFile(filepath.Join(out, name)); err == nil {
			texts[name] = string(data)
		}
	}
	return texts
}
