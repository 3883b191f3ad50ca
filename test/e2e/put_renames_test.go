package e2e

import (
	"os"
	"testing"
)

func TestPutFollowsARename(t *testing.T) {
	w, a, b := pair(t)
	tree := w.Path("tree")
	must(t, os.MkdirAll(tree+"/dir", 0o700))
	for _, name := range []string{"untouched", "edited", "both", "clash", "dir/f"} {
		w.WriteFile("tree/"+name, name)
	}
	a.Run("put", tree, "t")
	a.Run("put", w.WriteFile("scan", "first"), "inbox")
	a.Put("lone", "lone")
	a.Run("get", "lone", w.Path("lone"))
	w.Settle(a, b)
	for _, name := range []string{"t/untouched", "t/edited", "t/both", "t/clash", "t/dir", "inbox", "lone"} {
		b.Run("mv", name, name+"2")
	}
	b.Put("t/both2", "theirs")
	w.Settle(a, b)
	for _, name := range []string{"edited", "both", "clash", "clash2"} {
		w.WriteFile("tree/"+name, "my "+name)
	}
	for range 2 {
		a.Run("put", tree, "t")
		a.Run("put", w.WriteFile("scan", "second"), "inbox")
		a.Run("put", w.WriteFile("lone", "my lone"), "lone")
		w.Settle(a, b)
		got := agreed(t, a, b)
		for path, want := range map[string]string{
			"t/untouched2": "untouched", "t/edited2": "my edited", "t/both2": "my both", "t/dir2/f": "dir/f",
			"inbox2": "first", "inbox": "second", "lone2": "my lone",
		} {
			if got[path] != want {
				t.Errorf("%s has %q, want %q", path, got[path], want)
			}
			delete(got, path)
		}
		wantVersions(t, got, "my clash", "my clash2", "theirs")
	}
}
