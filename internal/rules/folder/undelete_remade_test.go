package folder

import (
	"slices"
	"strings"
	"testing"
)

func TestARestoreFillsTheDirectoryThatWasMadeWhereAUnitWasDeleted(t *testing.T) {
	all := []string{"u/.lockboxunit", "u/f", "u/e/deep/g", "u/e/i.app/h"}
	for name, c := range map[string]struct {
		// made has new files, and earlier those that are restored first.
		made, earlier []string
		restored      string
		back          []string
	}{
		"after one of its files":    {nil, all[1:2], "u", all},
		"after a deeper one":        {nil, all[2:3], "u", all},
		"beside new work":           {[]string{"u/n", "u/e/n"}, nil, "u", all},
		"through its parent":        {[]string{"u/n"}, nil, "", all},
		"a part of it":              {[]string{"u/n"}, nil, "u/e/deep", all[2:3]},
		"a part that is there anew": {[]string{"u/e/n"}, nil, "u/e", all[2:]},
	} {
		t.Run(name, func(t *testing.T) {
			a, b, model := newDevice(t, "A"), newDevice(t, "B"), newDevice(t, "C")
			for _, path := range all {
				a.putStamped(path)
			}
			old, _ := a.Lookup("u/e/deep/g")
			a.stamping(func(p *Plan) error { return p.Remove("u", true) })
			for _, path := range c.made {
				a.putStamped(path)
			}
			var told []string
			for _, path := range append(slices.Clone(c.earlier), c.restored) {
				a.stamping(func(p *Plan) error {
					p.report = func(step Undone) { told = append(told, step.Path) }
					return p.Restore(path, "")
				})
			}
			for _, path := range slices.Concat(c.made, c.back) {
				model.putStamped(path)
			}
			b.pull(a)
			for _, d := range []*device{a, b} {
				d.tidy()
				d.tend()
				d.want(model.listing()...)
				d.check()
			}
			if now, _ := a.Lookup("u/e/deep/g"); now.File == old.File {
				t.Error("a restored file would meet the edits that were made apart in the old unit")
			}
			outside := func(path string) bool { return !strings.HasPrefix(path, "u/") }
			if slices.ContainsFunc(told, outside) || !slices.Contains(told, "u/e/deep/g") {
				t.Errorf("the restore has listed %q", told)
			}
		})
	}
}
