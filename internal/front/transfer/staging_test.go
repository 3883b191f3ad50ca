//go:build linux

package transfer

import (
	"errors"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"lockbox/internal/rules/unit"
)

func TestUnitIsLeftAsItWasIfAnyOfItFails(t *testing.T) {
	broken := errors.New("broken")
	for _, top := range []string{".", "x.app"} {
		for _, streamErr := range []error{nil, broken} {
			target := filepath.Join(t.TempDir(), "copy")
			must(t, os.MkdirAll(filepath.Join(target, top), 0o700))
			must(t, os.WriteFile(filepath.Join(target, top, "branch"), []byte("old"), 0o600))
			x := Extraction{Warn: func(string) {}}
			err := x.Run(func(yield func(*Item, error) bool) {
				_ = (top == "." || yield(&Item{Path: ".", Mode: os.ModeDir | 0o700}, nil)) &&
					yield(&Item{Path: top, Mode: os.ModeDir | 0o700, Unit: unit.Named("x.app")}, nil) &&
					yield(&Item{Path: path.Join(top, "branch"), Mode: 0o600, Size: 3, Data: []byte("new")}, nil) &&
					yield(&Item{Path: path.Join(top, "object"), Mode: 0o600, Err: broken}, streamErr)
			}, target, "")
			entries, _ := os.ReadDir(filepath.Join(target, top))
			got, _ := os.ReadFile(filepath.Join(target, top, "branch"))
			if !errors.Is(err, broken) || string(got) != "old" || !slices.Equal(namesOf(entries), []string{"branch"}) {
				t.Errorf("%s has %q and the branch %q, after %v", top, namesOf(entries), got, err)
			}
		}
	}
}

func TestAUnitGoesWithoutItsLinksOnlyToADiskThatHasNone(t *testing.T) {
	t.Cleanup(func() { symlink = (*os.Root).Symlink })
	for refusal, want := range map[syscall.Errno]string{
		syscall.EPERM: "new", syscall.ENOSYS: "new", syscall.ENOTSUP: "new", syscall.ENOSPC: "old", syscall.EIO: "old",
	} {
		symlink = func(_ *os.Root, target, name string) error {
			return &os.LinkError{Op: "symlinkat", Old: target, New: name, Err: refusal}
		}
		top := func() *Item { return &Item{Path: "x.app", Mode: os.ModeDir | 0o700, Unit: unit.Named("x.app")} }
		used, fresh := t.TempDir(), t.TempDir()
		_, err := extract(used, dir("."), top(), file("x.app/branch", "old"))
		must(t, err)
		for _, target := range []string{used, fresh} {
			_, err = extract(target, dir("."), top(), file("x.app/branch", "new"), link("x.app/hook", "branch"))
			if !errors.Is(err, refusal) || !strings.Contains(err.Error(), "x.app/hook") {
				t.Errorf("%v: the link is not named: %v", refusal, err)
			}
		}
		if got := contents(t, used)["x.app/branch"]; got != want {
			t.Errorf("%v: the earlier copy has %q", refusal, got)
		}
		if got := contents(t, fresh)["x.app/branch"]; (got == "new") != (want == "new") {
			t.Errorf("%v: the new copy has %q", refusal, got)
		}
	}
}

func TestAUnitWithALongNameCanBeReplaced(t *testing.T) {
	top := strings.Repeat("書", 80) + ".app"
	for _, untouched := range []bool{true, false} {
		target := t.TempDir()
		x := Extraction{Warn: func(string) {}, Untouched: func(Tree, bool) bool { return untouched }}
		for _, text := range []string{"old", "new"} {
			must(t, x.Run(func(yield func(*Item, error) bool) {
				_ = yield(&Item{Path: ".", Mode: os.ModeDir | 0o700}, nil) &&
					yield(&Item{Path: top, Mode: os.ModeDir | 0o700, Unit: unit.Named(top)}, nil) &&
					yield(&Item{Path: top + "/a", Mode: 0o600, Size: 3, Data: []byte(text)}, nil)
			}, target, ""))
		}
		entries, _ := os.ReadDir(target)
		if got, _ := os.ReadFile(filepath.Join(target, top, "a")); string(got) != "new" || untouched != (len(entries) == 1) {
			t.Errorf("the unit has %q, among %q", got, namesOf(entries))
		}
	}
}
