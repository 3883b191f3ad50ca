package disk

import (
	"errors"
	"slices"
	"testing"
)

func TestCopyOnWriteShowsWritesAndLeavesTheDiskAlone(t *testing.T) {
	dir := Dir(t.TempDir())
	if err := errors.Join(WriteFile(dir, "a", []byte("0123456789")), WriteFile(dir, "b", nil)); err != nil {
		t.Fatal(err)
	}
	cow := CopyOnWrite(dir)
	f, err := cow.Open("a")
	if err != nil {
		t.Fatal(err)
	}
	_, first := f.WriteAt([]byte("abcd"), 2)
	err = f.Truncate(4)
	_, second := f.WriteAt([]byte("z"), 6)
	if err := errors.Join(first, err, second, f.Close(), cow.Rename("a", "c"), cow.Remove("b"), cow.Mkdir("d"), WriteFile(cow, "d/e", nil)); err != nil {
		t.Fatal(err)
	}
	for _, want := range []struct {
		fs    FS
		names []string
		data  string
	}{{cow, []string{"c", "d"}, "01ab\x00\x00z"}, {dir, []string{"a", "b"}, "0123456789"}} {
		names, _ := want.fs.List(".")
		if data, err := ReadFile(want.fs, want.names[0]); err != nil || string(data) != want.data || !slices.Equal(names, want.names) {
			t.Errorf("got %q in %q: %v", data, names, err)
		}
	}
}
