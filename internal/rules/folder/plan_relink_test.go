package folder

import (
	"slices"
	"testing"
	"time"

	"lockbox/internal/base/must"
)

func TestDroppedNames(t *testing.T) {
	a, _ := pair(t, "d/tmp", "d/slow", "d/three", "d/moved")
	a.link("d/tmp", "d/object")
	a.remove("d/tmp")
	a.link("d/slow", "d/slow2")
	a.wait(time.Minute)
	a.remove("d/slow")
	a.link("d/three", "d/three2")
	a.link("d/three", "d/three3")
	a.remove("d/three3")
	a.remove("d/three")
	a.link("d/moved", "d/moved2")
	a.move("d/moved", "elsewhere")
	for path, want := range map[string][]string{
		"d": {"d/three", "d/three3", "d/slow"}, "d/tmp": {"d/tmp"}, "d/three3": {"d/three3"}, "d/moved": nil, "d/object": nil,
	} {
		var got []string
		for _, name := range must.Get(a.At(DirID{}).DroppedNames(path)) {
			got = append(got, name.Path)
		}
		if !slices.Equal(got, want) {
			t.Errorf("at %s: %q, want %q", path, got, want)
		}
	}
}
