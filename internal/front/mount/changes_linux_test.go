package mount

import "testing"

func TestOnlyGrowthPutsOffADraft(t *testing.T) {
	const block = 1 << 20
	var updated, copied changes
	for at := int64(0); at <= bulkBurst; at += block {
		updated.wrote(span{From: at, To: at + block}, 2*bulkBurst)
		copied.wrote(span{From: at, To: at + block}, at)
	}
	if updated.burst > 0 || copied.burst <= bulkBurst {
		t.Errorf("an update counts as a burst of %d, and a copy as one of %d", updated.burst, copied.burst)
	}
}
