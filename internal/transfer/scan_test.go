package transfer

import (
	"fmt"
	"os"
	"path"
	"path/filepath"
	"testing"

	"lockbox/internal/files"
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
		for name, size := range map[string]int{files.RulesName: 64 << 10, ".a.env": 0} {
			if err := os.WriteFile(filepath.Join(dir, name), make([]byte, size), 0o600); err != nil {
				t.Fatal(err)
			}
		}
	}
	ruled := map[string]bool{}
	for it, err := range Scan(top) {
		if err != nil {
			t.Fatal(err)
		} else if path.Base(it.Path) == files.RulesName {
			ruled[path.Dir(it.Path)] = true
		} else if !it.Mode.IsDir() && !ruled[path.Dir(it.Path)] {
			t.Fatalf("%s came before its rules", it.Path)
		}
	}
	if len(ruled) != dirs {
		t.Errorf("%d files of rules came, want %d", len(ruled), dirs)
	}
}
