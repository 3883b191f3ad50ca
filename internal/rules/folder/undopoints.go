package folder

import (
	"cmp"
	"slices"

	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/circle"
)

// UndoPoints returns the few past versions that even a cache keeps while others lack
// them, since undoing a thief's edits needs them. Of each name these are: the oldest,
// the first of each day that was current for an hour, and each device's last that another
// replaced. No number of saves adds to them, and a thief's saves displace none of another
// device's. What self wrote and replaced is never among them. It takes over all.
func UndoPoints(all []Keepsake, self circle.DeviceID) (dots causal.Set) {
	slices.SortFunc(all, func(a, b Keepsake) int {
		return cmp.Or(cmp.Compare(a.name, b.name), cmp.Compare(a.went, b.went), a.Dot.Compare(b.Dot))
	})
	var kept []causal.Dot
	for len(all) > 0 {
		lastDay, replaced := int64(-1), map[[8]byte]causal.Dot{}
		for name := all[0].name; len(all) > 0 && all[0].name == name; all = all[1:] {
			k := &all[0]
			if k.scratch || !k.protected && k.author == [8]byte(self[:]) {
				continue
			} else if k.protected {
				replaced[k.author] = k.Dot
			}
			if today := k.went/int64(day) + 1; k.settled() && today != lastDay {
				kept, lastDay = append(kept, k.Dot), today
			} else if lastDay < 0 {
				kept, lastDay = append(kept, k.Dot), 0
			}
		}
		for _, d := range replaced {
			kept = append(kept, d)
		}
	}
	slices.SortFunc(kept, causal.Dot.Compare)
	return causal.SetOf(kept...)
}
