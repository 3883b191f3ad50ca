package fusefs

import (
	"syscall"
	"testing"
)

func TestDeadMountsAreRecognised(t *testing.T) {
	for err, want := range map[error]bool{syscall.ENOTCONN: true, syscall.ENXIO: true, syscall.ENOENT: false, syscall.EACCES: false, nil: false} {
		if isDead(err) != want {
			t.Errorf("%v counts as dead: %v", err, !want)
		}
	}
}
