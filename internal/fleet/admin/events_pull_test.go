package admin

import (
	"testing"

	"lockbox/internal/fleet/admin/eventlog"
	"lockbox/internal/rules/event"
	"lockbox/internal/shell/hub/wire"
)

func TestAMisdatedEventHoldsNoHubBack(t *testing.T) {
	batch := func(last bool, times ...int64) eventlog.Batch {
		b := eventlog.Batch{Last: last}
		for _, at := range times {
			b.Page.Events = append(b.Page.Events, wire.Placed{Event: event.Event{Heard: at}})
		}
		return b
	}
	batches := []eventlog.Batch{batch(false, 900, 1, 3), batch(false, 901, 2, 4), batch(true, 5)}
	until := inStep(batches)
	for i, want := range []int{3, 2, 0} {
		if b := batches[i]; until != 3 || len(b.Page.Events) != want || b.Last {
			t.Errorf("until %d, batch %d is %+v", until, i, b)
		}
	}
}
