package files_test

import (
	"path"
	"slices"
	"strings"
	"testing"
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
