//go:build linux

package transfer

import (
	"errors"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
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
