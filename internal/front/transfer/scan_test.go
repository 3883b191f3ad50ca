//go:build linux

package transfer

import (
	"errors"
	"fmt"
	"os"
	"path"
	"path/filepath"
	"runtime"
	"slices"
	"testing"

	"lockbox/internal/rules/ignore"
)

// A file that overtook its rules would be shared. These rules are slower to read than
// the file beside them.
func TestScanGivesRulesBeforeWhatTheyMatch(t *testing.T) {
	const dirs = 100
	top := t.TempDir()
	for i := range dirs {
		dir := filepath.Join(top, fmt.Sprint(i))
		if err := os.Mkdir(dir, 0o700); err != nil {
			t.Fatal(err)
		}
		for name, size := range map[string]int{ignore.FileName: 64 << 10, ".a.env": 0} {
			if err := os.WriteFile(filepath.Join(dir, name), make([]byte, size), 0o600); err != nil {
				t.Fatal(err)
			}
		}
	}
	ruled := map[string]bool{}
	for it, err := range Scan(top) {
		if err != nil {
			t.Fatal(err)
		} else if path.Base(it.Path) == ignore.FileName {
			ruled[path.Dir(it.Path)] = true
		} else if !it.Mode.IsDir() && !ruled[path.Dir(it.Path)] {
			t.Fatalf("%s came before its rules", it.Path)
		}
	}
	if len(ruled) != dirs {
		t.Errorf("%d files of rules came, want %d", len(ruled), dirs)
	}
}

func TestScanLeavesOutWhatUnreadableRulesMayMatch(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("it counts on Linux's longest path")
	}
	// A path that is too long cannot be read even by root.
	const longest = 4095
	dir := t.TempDir()
	for len(dir) < longest-len(ignore.FileName) {
		dir = filepath.Join(dir, "abcd")
	}
	must(t, os.MkdirAll(dir, 0o700))
	root, err := os.OpenRoot(dir)
	must(t, err)
	defer root.Close()
	must(t, errors.Join(root.WriteFile(ignore.FileName, []byte("key"), 0o600), root.WriteFile("key", nil, 0o600)))
	var got []string
	for it, err := range Scan(dir) {
		got = append(got, fmt.Sprint(it.Path, " ", errors.Join(err, it.Err) != nil))
	}
	if !slices.Equal(got, []string{". false", ignore.FileName + " true"}) {
		t.Errorf("got %q", got)
	}
}
