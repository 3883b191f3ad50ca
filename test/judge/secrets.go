package judge

import (
	"slices"
	"strings"

	"lockbox/test/trace"
)

// secrets checks that ignored files stayed on their devices, and kept their edits, whatever
// became of the rules.
func (j *judge) secrets(a *trace.Audit) {
	latest := map[string]*trace.Change{} // the last confirmed save of each
	for i := range j.Secrets {
		if c := &j.Secrets[i]; c.Round <= a.Round && succeeded(c.Outcome) {
			latest[c.New.Path] = c
		}
	}
	for _, v := range a.Views {
		if v.Answers != nil && len(v.Answers.Secrets) > 0 {
			j.fail(ignoredLeft, a.Round, "%s knows of %q", v.Node, v.Answers.Secrets)
		}
		for name, c := range latest {
			stem, _, _ := strings.Cut(name, ".")
			if i := slices.IndexFunc(v.Files, func(f trace.File) bool { return strings.Contains(f.Name, stem+".") }); i >= 0 {
				j.fail(ignoredLeft, a.Round, "%s syncs %s", v.Node, v.Files[i].Name)
			}
			// A later save that was never confirmed may have replaced it.
			kept := slices.ContainsFunc(j.Secrets, func(d trace.Change) bool {
				return d.New.Path == name && d.Start >= c.Start && slices.ContainsFunc(v.Ignored, func(item trace.Item) bool { return item.Sum == d.New.Sum })
			})
			if v.Node == c.Node && !kept && !j.replaced(c.Node, c.Start, a.End) {
				j.fail(ignoredLost, a.Round, "%s", describe(c))
			}
		}
	}
}
