package replica

import (
	"testing"
)

// With no pack left, a power cut during the first save looks like an erasure.
func TestLoneDeviceDoesNotListItsFirstSaveIfThatIsTorn(t *testing.T) {
	_, n := newWorld(t, "lone")
	n[0].put("f", random(1000))
	n[0].killAndErase()
	n[0].wantNames(0)
}
