package room

import (
	"math"
	"strings"
	"testing"

	"lockbox/internal/base/disk"
)

func TestTooLittleRoomIsNamed(t *testing.T) {
	dir := disk.Dir(t.TempDir())
	if err := check(dir, 1); err != nil {
		t.Error(err)
	}
	if err := check(dir, math.MaxInt64); err == nil || !strings.Contains(err.Error(), "GB free") {
		t.Errorf("got %v", err)
	}
}
