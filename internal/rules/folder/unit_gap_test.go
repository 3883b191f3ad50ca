package folder

import (
	"slices"
	"testing"

	"lockbox/internal/rules/unit"
)

// remadeAsPlain returns a device with a directory that was a unit, until release 0.3.0 deleted it and made it again.
// A joiner gets the checkpoint's versions after some history, which has a part of the founding and not its note.
func remadeAsPlain(t *testing.T) (old *device, part Version, current []Version) {
	old = newDevice(t, "A")
	old.put("d/f", "first")
	old.mark("d")
	part = old.log[slices.IndexFunc(old.log, func(v Version) bool { return v.isBasis() })]
	if s, _ := part.stamp(); s.Role != unit.Part {
		t.Fatal("the founding has no parts")
	}
	for _, v := range old.log[:2] { // the directory and its file
		current = append(current, old.sign(Draft{Meta: v.Meta}))
	}
	return old, part, current
}

func TestHistoryOfAUnitHidesNothingInAPlainDirectory(t *testing.T) {
	old, part, current := remadeAsPlain(t)
	for _, inLeap := range []bool{false, true} {
		joiner, land := newDevice(t, "B"), func() {}
		if joiner.hooks.Forgotten = old.Shown.Has; inLeap {
			land = joiner.Leap()
		}
		for _, v := range []Version{current[0], part, current[1]} {
			joiner.receive(v)
		}
		land()
		joiner.want("d/", "d/f=first")
	}
}

func TestFilesThatHistoryHasHiddenShowAfterAnUpgrade(t *testing.T) {
	_, part, current := remadeAsPlain(t)
	for _, inGap := range []bool{false, true} {
		joiner := newDevice(t, "B")
		joiner.receive(current[0])
		u := joiner.unitIn(joiner.dir(current[0].Dir))
		joiner.park(u, part.Field(stampTag), nil, nil).by = byline{part.Author, part.Time} // as release 0.3.0 did
		if inGap {
			joiner.openGap(u, nil)
		}
		joiner.receive(current[1])
		joiner.want("d/")
		joiner.Tree = reloaded(joiner.Tree)
		joiner.tend()
		joiner.want("d/", "d/f=first")
	}
}
