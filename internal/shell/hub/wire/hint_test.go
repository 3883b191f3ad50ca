package wire

import (
	"testing"

	"lockbox/internal/rules/circle"
)

func TestAHintIsNewEachTimeAndNamesOneDevice(t *testing.T) {
	mine, other := AliasOf(circle.ID{1}, circle.DeviceID{2}), AliasOf(circle.ID{1}, circle.DeviceID{3})
	text := mine.hint()
	hint, found := FindHint([]byte("before" + text + "after"))
	if !found || !hint.From(mine) || hint.From(other) {
		t.Errorf("%s: found %v, mine %v, another's %v", text, found, hint.From(mine), hint.From(other))
	}
	if next, _ := FindHint([]byte(mine.hint())); next.nonce == hint.nonce || next.tag == hint.tag {
		t.Errorf("%x repeats part of %x", next, hint)
	}
	for _, bad := range []string{"", hintMark, text[:len(text)-1], text[:len(text)-1] + "z"} {
		if _, found := FindHint([]byte(bad)); found {
			t.Errorf("found a hint in %q", bad)
		}
	}
}
