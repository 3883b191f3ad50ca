//go:build linux

package transfer

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"lockbox/internal/rules/localname"
)

func TestFileHasNoNameUntilItIsWhole(t *testing.T) {
	target := t.TempDir()
	tree := func(yield func(*Item, error) bool) {
		_ = yield(&Item{Path: ".", Mode: os.ModeDir | 0o700}, nil) && yield(&Item{Path: "video", Mode: 0o600, Size: 2, WriteData: func(w io.Writer) (int64, error) {
			n, err := w.Write([]byte("1"))
			for it, err := range Scan(target) { // What a put would find after a kill.
				if err != nil || it.Path != "." {
					t.Errorf("%v would be put, with %v", it, err)
				}
			}
			m, _ := w.Write([]byte("2"))
			return int64(n + m), err
		}}, nil)
	}
	must(t, new(Extraction).Run(tree, target, ""))
	if got, err := os.ReadFile(filepath.Join(target, "video")); string(got) != "12" {
		t.Errorf("the file has %q, %v", got, err)
	}
}

// meddler runs a function at its first write.
type meddler struct{ first func() }

func (m *meddler) Write(p []byte) (int, error) {
	if m.first != nil {
		m.first()
		m.first = nil
	}
	return len(p), nil
}

func TestFileThatChangesWhileItIsReadNeverEnds(t *testing.T) {
	const size = 3 << 20
	local := filepath.Join(t.TempDir(), "f")
	for name, at := range map[string]int64{"in place": size - 1, "at its end": size} {
		must(t, os.WriteFile(local, make([]byte, size), 0o600))
		must(t, os.Chtimes(local, time.Time{}, time.Unix(1e9, 0)))
		for it, err := range Scan(local) {
			must(t, err)
			n, err := it.copyTo(&meddler{func() {
				f, err := os.OpenFile(local, os.O_WRONLY, 0)
				must(t, err)
				_, err = f.WriteAt([]byte{1}, at)
				must(t, errors.Join(err, f.Close()))
			}})
			if err == nil || n >= size {
				t.Errorf("a change %s gives %d bytes, and %v", name, n, err)
			}
		}
	}
}

func TestWroteIsToldTheNameThatAFileGot(t *testing.T) {
	var names []string
	x := Extraction{Warn: func(string) {}, Wrote: func(it *Item) { names = append(names, filepath.Base(it.Local)) }}
	must(t, x.Run(func(yield func(*Item, error) bool) { // One name twice is what a disk that folds names sees.
		_ = yield(&Item{Path: ".", Mode: os.ModeDir | 0o700}, nil) && yield(&Item{Path: "x", Mode: 0o600}, nil) && yield(&Item{Path: "x", Mode: 0o600}, nil)
	}, filepath.Join(t.TempDir(), "top"), ""))
	if slices.Sort(names); !slices.Equal(names, []string{"top", "x", localname.Alias("x")}) {
		t.Errorf("it was told of %q", names)
	}
}

func TestReadOnlyTargetIsOpenedUpMeanwhile(t *testing.T) {
	target := t.TempDir()
	mode := func() os.FileMode {
		info, _ := os.Stat(target)
		return info.Mode().Perm()
	}
	must(t, os.Chmod(target, 0o555))
	must(t, new(Extraction).Run(func(yield func(*Item, error) bool) {
		if yield(&Item{Path: ".", Mode: os.ModeDir | 0o555}, nil) && mode() != 0o755 { // Root could write even so.
			t.Errorf("meanwhile its mode is %v", mode())
		}
	}, target, ""))
	if mode() != 0o555 {
		t.Errorf("its mode is now %v", mode())
	}
}

func TestAttributeThatTheDiskRefusesIsReported(t *testing.T) {
	it := &Item{Path: ".", Mode: 0o600, Xattrs: map[string][]byte{"user.large": make([]byte, 1<<20)}}
	x := Extraction{Warn: func(string) {}}
	must(t, x.Run(func(yield func(*Item, error) bool) { yield(it, nil) }, t.TempDir(), "f"))
	if !it.OtherAttrs {
		t.Error("the copy passes for one with the attribute")
	}
}
