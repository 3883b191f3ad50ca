package folder

import (
	"slices"
	"strings"

	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/unit"
)

// An AwaitedSide is a side of a unit's conflict that this device has heard of, and cannot show whole.
type AwaitedSide struct {
	Path string
	// Author has all of it.
	Author circle.DeviceID
}

// AwaitedSides returns those, by path.
func (t *Tree) AwaitedSides() (sides []AwaitedSide) {
	for _, u := range t.units.parking() {
		own, _ := u.top.own()
		if next := t.nextStates(u); next != nil { // A seal holds them back.
			sides = append(sides, AwaitedSide{t.linkPath(own.link()), next[len(next)-1].by.author})
		}
		if u.top.visible() {
			continue
		}
		var met []unit.Line
		for _, text := range slices.Backward(u.parkedStamps()) {
			p := u.parked[text]
			if !p.leadsToState() || slices.ContainsFunc(met, func(later unit.Line) bool { return later.Includes(p.stamp.Line) }) {
				continue
			}
			if met = append(met, p.stamp.Line); u.judge(text, &p.stamp) == unit.Fork && t.keeperOf(u, p.stamp.Line) == nil {
				sides = append(sides, AwaitedSide{t.linkPath(own.link()), p.by.author})
			}
		}
	}
	slices.SortStableFunc(sides, func(a, b AwaitedSide) int { return strings.Compare(a.Path, b.Path) })
	return slices.Compact(sides)
}
