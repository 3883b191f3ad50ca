package files_test

import (
	"path"
	"slices"
	"strings"
	"testing"

	"lockbox/internal/rules/folder"
	"lockbox/internal/rules/unit"
	"lockbox/internal/shell/files"
)

// Units of one name do not merge, and the store of ignored files takes both of these mirrors for units.
func TestMirrorsThatAreUnitsMerge(t *testing.T) {
	for from, to := range map[string]string{"p": "q", "q": "p"} {
		t.Run(from, func(t *testing.T) {
			a, b := pair(t, "*.log\n.lockboxunit\n")
			for _, dir := range []string{"p", "q"} {
				a.put(dir+"/f", "shared")
				a.put(dir+"/.lockboxunit", dir+" marker")
				a.put(dir+"/"+dir+".log", dir+" log")
			}
			agree(a, b)
			b.must(b.Remove(t.Context(), to, true))
			b.mv(from, to)
			agree(a, b)
			var kept []string
			for _, line := range a.tree() {
				if name, text, isFile := strings.Cut(line, "="); isFile && path.Dir(name) == "!"+to {
					kept = append(kept, text)
				}
			}
			if slices.Sort(kept); !slices.Equal(kept, []string{"p log", "p marker", "q log", "q marker"}) {
				t.Errorf("the folder has %q", a.tree())
			}
			agree(a, b)
			b.shows(to+"/", to+"/f=shared")
		})
	}
}

// The ignored part of a unit shows at once, and the rest only when it is whole.
func TestIgnoredFileOfAnImportedStoreStrandsNoOthers(t *testing.T) {
	levelDB := unit.KindOf("db", func(m unit.Marker) bool { return m.Matches("CURRENT", false) || m.Matches("MANIFEST-1", false) })
	for _, when := range []string{"at once", "after an import that failed"} {
		t.Run(when, func(t *testing.T) {
			a, b := pair(t, "*.txt\n")
			if a.put("z.txt", "0"); when != "at once" {
				_, err := a.Import(t.Context(), func(yield func(files.Item, error) bool) {
					yield(files.Item{Path: "db", Kind: folder.Dir, Unit: &files.WholeUnit{Kind: levelDB, Lacks: func() bool { return true }}}, nil)
					yield(files.Item{Path: "db/A.txt", Kind: folder.File, Body: strings.NewReader("1")}, nil)
				})
				if err == nil {
					t.Fatal("an import that lacks a file has succeeded")
				}
			}
			a.must(a.Import(t.Context(), func(yield func(files.Item, error) bool) {
				yield(files.Item{Path: "db", Kind: folder.Dir, Unit: &files.WholeUnit{Kind: levelDB}}, nil)
				yield(files.Item{Path: "db/A.txt", Kind: folder.File, Body: strings.NewReader("1")}, nil)
				yield(files.Item{Path: "db/B.txt", Kind: folder.File, CopyOf: "db/A.txt"}, nil) // A copy waits for the items so far.
				for _, name := range []string{"db/CURRENT", "db/MANIFEST-1"} {
					yield(files.Item{Path: name, Kind: folder.File, Body: strings.NewReader("2")}, nil)
				}
			}))
			agree(a, b)
			a.shows("db/", "!db/A.txt=1", "!db/B.txt=1", "db/CURRENT=2", "db/MANIFEST-1=2", "!z.txt=0")
			b.shows("db/", "db/CURRENT=2", "db/MANIFEST-1=2")
		})
	}
}
