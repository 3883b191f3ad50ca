package report

import (
	"cmp"
	"fmt"
	"slices"

	"lockbox/test/lab/check"
)

// Absent is the saves that were not there for one reason.
type Absent struct {
	Reason check.Reason `json:"reason"`
	Count  int          `json:"count"`
	// ByPeriod counts them by when the person sat down.
	ByPeriod []int `json:"by_period"`
	// Examples are of different moves.
	Examples []string `json:"examples"`
}

func absences(v *check.Verdict) []Absent {
	waits := map[check.Reason][]check.Wait{}
	for _, a := range v.Absences {
		waits[a.Reason] = append(waits[a.Reason], a.Wait)
	}
	list := []Absent{}
	for reason, some := range waits {
		a := Absent{Reason: reason, Count: len(some)}
		for _, step := range split(some, period, v.Plan.Duration.Time()) {
			a.ByPeriod = append(a.ByPeriod, len(step))
		}
		a.Examples = slowest(v.Plan, slices.CompactFunc(some, func(a, b check.Wait) bool { return a.Circle == b.Circle && a.At == b.At }), nil)
		list = append(list, a)
	}
	slices.SortFunc(list, func(a, b Absent) int { return cmp.Or(b.Count-a.Count, cmp.Compare(a.Reason, b.Reason)) })
	return list
}

func (d *Days) absences() string {
	if len(d.Absent) == 0 {
		return ""
	}
	text := fmt.Sprintf("\n%-20s %6s %10s %10s\n", "not there", "count", "points", "worst at")
	for _, a := range d.Absent {
		worst := slices.Index(a.ByPeriod, slices.Max(a.ByPeriod))
		text += fmt.Sprintf("%-20s %6d %10.2f %8.0f s\n", a.Reason, a.Count, 100*float64(a.Count)/float64(d.ThereOf), float64(worst)*period.Seconds())
	}
	return text
}
