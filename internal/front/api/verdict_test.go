package api

import (
	"strings"
	"testing"
	"time"

	"lockbox/internal/rules/circle"
	"lockbox/internal/shell/device"
)

func TestADeviceThatRefusesNamesIsNotCalledSafe(t *testing.T) {
	for starved, want := range map[bool]string{false: "Safe to close the lid", true: "Not up to date"} {
		var known device.Safety
		known.Log, known.Refusing, known.Starved = circle.Empty(circle.ID{}), true, starved
		s := Status{State: "member"}
		if s.judge(known, time.Now()); s.Safe == starved || !strings.HasPrefix(s.Verdict, want) {
			t.Errorf("safe is %t: %s", s.Safe, s.Verdict)
		}
	}
}
