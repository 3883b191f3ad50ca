package report

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"lockbox/test/lab/check"
)

// Cause is the slow saves of one scene that spent longest in one stage.
type Cause struct {
	Stage string `json:"stage"`
	// Scene is empty for the circles that play none.
	Scene  string `json:"scene"`
	Synced Spread `json:"synced_ms"`
}

// causes returns the commonest first.
func causes(v *check.Verdict) []Cause {
	waits := map[Cause][]check.Wait{}
	for _, s := range v.Slow {
		key := Cause{Stage: s.Cause().String()}
		if scene := v.Plan.Circles[s.Circle].Scene; scene != nil {
			key.Scene = scene.Name
		}
		waits[key] = append(waits[key], s.Wait)
	}
	list := []Cause{}
	for key, some := range waits {
		key.Synced = spread(some)
		list = append(list, key)
	}
	slices.SortFunc(list, func(a, b Cause) int {
		return cmp.Or(b.Synced.Count-a.Synced.Count, cmp.Compare(a.Stage, b.Stage), cmp.Compare(a.Scene, b.Scene))
	})
	return list
}

// stagesOf says where a save's time went, or nothing if it was not slow.
func stagesOf(slow []check.SlowSave, w check.Wait) string {
	i := slices.IndexFunc(slow, func(s check.SlowSave) bool { return s.Wait == w })
	if i < 0 {
		return ""
	}
	var parts []string
	for stage, spent := range slow[i].Spent {
		if spent > w.Took/50 {
			parts = append(parts, fmt.Sprintf("%v %d", check.Stage(stage), spent.Milliseconds()))
		}
	}
	return ": " + strings.Join(parts, ", ")
}
