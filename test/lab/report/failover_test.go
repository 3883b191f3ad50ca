package report

import (
	"slices"
	"testing"
	"time"

	"lockbox/test/lab/check"
	"lockbox/test/lab/plan"
	"lockbox/test/lab/record"
)

func TestFailoversTimeOnlyTheFailedHubsDevices(t *testing.T) {
	const s = time.Second
	c := &plan.Circle{Founders: 4, Devices: 4, End: 100 * s, Faults: []plan.Fault{{Do: plan.Offline, On: 3, From: 55 * s, To: 100 * s}}}
	p := &plan.Plan{Workload: &plan.Workload{Duration: 100}, Circles: []*plan.Circle{c}}
	shard := &record.Shard{Run: &record.Run{Hubs: 2, Freeze: 50 * s}, Whole: true}
	attach := func(slot, hub int, at time.Duration) {
		shard.Events = append(shard.Events, &record.Event{Kind: record.Attached, Slot: slot, Hub: hub, At: at})
	}
	for slot, hub := range []int{0, 0, 1, 0} {
		attach(slot, hub, -s)
	}
	attach(0, 1, 57*s)
	attach(0, 0, 95*s)

	var took []time.Duration
	for _, w := range failovers(p, []*record.Shard{shard}, check.Outside{}, plan.Pause) {
		took = append(took, w.Took)
	}
	if slices.Sort(took); !slices.Equal(took, []time.Duration{7 * s, check.Never}) {
		t.Errorf("one device moved in 7 s and one never did, but the waits are %v", took)
	}
}
