package folder

import (
	"errors"
	"slices"
	"strings"
	"syscall"
	"testing"
)

func TestRestoreTakesNoPartOfAUnitBack(t *testing.T) {
	for name, then := range map[string]func(*Plan) error{
		"it is there":         func(p *Plan) error { return p.Put("p/.git/objects/2", Write{Content: ref("new")}) },
		"the part is deleted": func(p *Plan) error { return p.Remove("p/.git/objects", true) },
		"it is deleted":       func(p *Plan) error { return p.Remove("p", true) },
	} {
		t.Run(name, func(t *testing.T) {
			a := newDevice(t, "A")
			a.stamping(func(p *Plan) error { return p.Put("p/.git/objects/1", Write{Content: ref("old")}) })
			at, want := a.clock, a.listing()
			a.stamping(then)
			for _, path := range []string{"p/.git/objects", "p/.git/objects/", "p/.git/objects/1", "p/.git/never/there"} {
				if err := a.try(func(p *Plan) error { return p.RestoreAt(path, at) }); !errors.Is(err, syscall.EINVAL) || !strings.Contains(err.Error(), `"p/.git"`) {
					t.Errorf("%s: %v", path, err)
				}
			}
			a.stamping(func(p *Plan) error { return p.RestoreAt("p/.git", at) })
			a.want(want...)
		})
	}
}

func TestRestoreReplacesNothingThatCameAfterItsList(t *testing.T) {
	for _, path := range []string{"/", "edited"} {
		a, _ := pair(t, "edited", "listed")
		at := a.clock
		a.put("edited", "listed")
		a.put("listed", "listed")
		seen := slices.Clone(a.Shown)
		a.put("edited", "since")
		a.put("d/new", "since")
		var busy []string
		a.do(func(p *Plan) error {
			p.Bound(nil, func(step Undone) {
				if step.Action == Busy {
					busy = append(busy, step.Path)
				}
			})
			p.Restoring(RestoreTerms{Seen: &seen})
			return p.RestoreAt(path, at)
		})
		listed, want := "listed=old", []string{"edited", "d/new"}
		if path != "/" {
			listed, want = "listed=listed", want[:1]
		}
		a.want("d/", "d/new=since", "edited=since", listed)
		if !slices.Equal(busy, want) {
			t.Errorf("a restore of %s names %q", path, busy)
		}
	}
}
