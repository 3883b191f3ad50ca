package cli

import (
	"os"
	"path/filepath"
	"testing"
)

func TestAnAdminsFileReplacesNoLink(t *testing.T) {
	dir := t.TempDir()
	file, link := filepath.Join(dir, "file"), filepath.Join(dir, "link")
	for range 2 {
		if err := writePrivate(file, []byte("key")); err != nil {
			t.Fatal(err)
		}
	}
	if err := os.Symlink(file, link); err != nil {
		t.Fatal(err)
	}
	err := writePrivate(link, []byte("another"))
	if to, _ := os.Readlink(link); err == nil || to != file {
		t.Errorf("it gives %v, and the link leads to %q", err, to)
	}
}
