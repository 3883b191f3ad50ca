//go:build linux

package transfer

import (
	"errors"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"
	"testing"

	"lockbox/internal/rules/unit"
)

func TestPartOfAUnitStaysUntilALaterCopyHasAllOfIt(t *testing.T) {
	for _, top := range []string{".", "x.app"} {
		for _, c := range []struct {
			text   string
			broken bool
			want   []string
			parts  int
		}{
			{"one", false, []string{"one"}, 0},
			{"one", true, []string{"one"}, 1},
			{"two", false, []string{"one", "two"}, 1},
			{"two", true, []string{"one", "two"}, 2},
		} {
			target, warnings := filepath.Join(t.TempDir(), "copy"), 0
			get := func(text string, broken bool) {
				x := Extraction{Warn: func(string) { warnings++ }}
				err := x.Run(func(yield func(*Item, error) bool) {
					_ = (top == "." || yield(&Item{Path: ".", Mode: os.ModeDir | 0o700}, nil)) &&
						yield(&Item{Path: top, Mode: os.ModeDir | 0o700, Unit: unit.Named("x.app")}, nil) &&
						yield(&Item{Path: path.Join(top, "f"), Mode: 0o600, Size: 3, Data: []byte(text)}, nil) &&
						yield(&Item{Path: path.Join(top, "link"), Mode: os.ModeSymlink, Target: "f"}, nil) &&
						broken && yield(&Item{Path: path.Join(top, "object"), Mode: 0o600, Err: errors.New("broken")}, nil)
				}, target, "")
				if broken != (err != nil) {
					t.Errorf("%s, %v: %v", top, c, err)
				}
			}
			get("one", true)
			get(c.text, c.broken)
			var texts []string
			must(t, filepath.WalkDir(target, func(at string, e fs.DirEntry, err error) error {
				if err == nil && e.Type().IsRegular() {
					data, _ := os.ReadFile(at)
					texts = append(texts, string(data))
				}
				return err
			}))
			named := 0
			for it, err := range Scan(target) {
				if must(t, err); it.Err != nil {
					named++
				}
			}
			if slices.Sort(texts); !slices.Equal(texts, c.want) || named != c.parts || warnings != len(c.want)-1 {
				t.Errorf("%s, %v: it has %q after %d warnings, and a put names %d parts", top, c, texts, warnings, named)
			}
		}
	}
}
