package web

import (
	"cmp"
	"net/http"
	"net/url"
	"slices"

	"lockbox/internal/front/api"
)

// A plan is the dry run of an undo or a restore, as a page shows it.
type plan struct {
	For                string
	Changes, Deletions int
	Planned            bool
	Steps              window[stepRow]
}

// markOfSteps may be given the versions that are now at the steps' paths.
func markOfSteps(change api.Change, versions map[string]string) string {
	facts := make([]string, len(change.Undone))
	for i, step := range change.Undone {
		facts[i] = step.Action + " " + step.Path + "\x00" + step.From + "\x00" + versions[step.Path]
	}
	slices.Sort(facts)
	return mark(facts...)
}

// planOf is given the query that asks for this plan. After a refusal the request has
// that of an earlier one, and the pager must not lead back to it.
func planOf(r *http.Request, query url.Values, change api.Change, versions map[string]string, problem error) plan {
	steps := slices.Clone(change.Undone)
	for _, path := range change.Unsure {
		steps = append(steps, api.Undone{Path: path, Action: "unsure"})
	}
	rows := stepRows(steps)
	// What needs a look comes first, and not on a later page.
	slices.SortStableFunc(rows, func(a, b stepRow) int {
		return cmp.Or(trueFirst(a.Removes(), b.Removes()), trueFirst(a.Action != "restore", b.Action != "restore"))
	})
	query["from"] = r.URL.Query()["from"]
	r = r.Clone(r.Context())
	r.URL.RawQuery = query.Encode()
	return plan{markOfSteps(change, versions), len(change.Undone), change.Removals(), problem == nil, windowOf(r, "from", rows)}
}

// stillPlanned fails unless a fresh dry run gives the list that the form was drawn with.
func stillPlanned(r *http.Request, change api.Change, versions map[string]string, err error) error {
	if err != nil && !api.HasCode(err, api.CodeIncomplete) {
		return err
	}
	return drawnFor(r, markOfSteps(change, versions))
}
