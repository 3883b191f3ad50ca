package web

import (
	"io/fs"
	"os"
	"strings"
	"testing"
)

// A message that is reworded must not bring its command back to the page.
func TestAdviceIsForWhatTheDeviceSays(t *testing.T) {
	var source strings.Builder
	internal := os.DirFS("../..")
	check(t, fs.WalkDir(internal, ".", func(name string, _ fs.DirEntry, err error) error {
		if name == "front/web" {
			return fs.SkipDir
		} else if err != nil || !strings.HasSuffix(name, ".go") || strings.HasSuffix(name, "_test.go") {
			return err
		}
		code, err := fs.ReadFile(internal, name)
		source.Write(code)
		return err
	}))
	word := newWording()
	for _, pair := range advice {
		for piece := range strings.SplitSeq(pair[0], "*") {
			if !strings.Contains(source.String(), piece) {
				t.Errorf("no message has %q any more: bring advice in plain.go up to date", piece)
			}
		}
		if got := word(strings.ReplaceAll(pair[0], "*", "1f")); strings.Contains(string(got), "lockbox ") {
			t.Errorf("%q is shown as %q", pair[0], got)
		}
	}
}
