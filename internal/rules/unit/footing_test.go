package unit

import "testing"

func TestADevicesOwnChangesKeepItsFootingInAnyLife(t *testing.T) {
	self, other := [32]byte{1}, [32]byte{2}
	var s Stamp
	s.Line = s.Line.Next(Writer(other, s.Unit), [6]byte{1})
	footing := s.FootingOf(self)
	for i, life := range []Life{0, 7, 300} {
		if s.Line = s.Line.Next(life.Writer(self, s.Unit), [6]byte{2, byte(i)}); s.FootingOf(self) != footing {
			t.Errorf("its own change in life %d moves the footing", life)
		}
	}
	if s.Line = s.Line.Next(Writer(other, s.Unit), [6]byte{3}); s.FootingOf(self) == footing {
		t.Error("another device's change leaves the footing")
	}
}
