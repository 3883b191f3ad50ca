package hub

import (
	"testing"

	"lockbox/internal/shell/hub/wire"
)

func TestAnyRefusalCanBeCounted(t *testing.T) {
	if room, last := len(new(metrics).refusals), int(^wire.Code(0)); room <= last {
		t.Errorf("there is room for %d codes, and the last is %d", room, last)
	}
}
