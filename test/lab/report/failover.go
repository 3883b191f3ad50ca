package report

import (
	"slices"
	"time"

	"lockbox/test/lab/check"
	"lockbox/test/lab/plan"
	"lockbox/test/lab/record"
)

// failoverSpan is how long before and after a hub's failure a device must be
// free of faults of its own, for its move to be timed.
const failoverSpan = 20 * time.Second

// failovers returns how long each device of a killed or paused hub took to be
// welcomed by a hub again.
func failovers(p *plan.Plan, shards []*record.Shard, outside check.Outside, how plan.Action) []check.Wait {
	var waits []check.Wait
	for _, shard := range shards {
		attached := attachments(shard)
		for hub := range shard.Hubs {
			for _, f := range p.HubFaults(hub, shard.Hubs, shard.Freeze) {
				from, to := f.From-failoverSpan, f.From+failoverSpan
				cut := slices.Contains(outside.Cut, shard.Shard) && outside.From < to && from < outside.To
				if f.Do != how || cut || !shard.Whole && shard.Last < to {
					continue
				}
				for _, events := range attached {
					if w, moved := failover(events, f); moved && undisturbed(p.Circles[w.Circle], w.Slot, from, to) {
						waits = append(waits, w)
					}
				}
			}
		}
	}
	return waits
}

// attachments returns each device's Attached events, in order.
func attachments(shard *record.Shard) map[[2]int][]*record.Event {
	all := map[[2]int][]*record.Event{}
	for _, e := range shard.Events {
		if device := [2]int{e.Circle, e.Slot}; e.Kind == record.Attached {
			all[device] = append(all[device], e)
		}
	}
	return all
}

// failover times one device's move, if it was on the hub that failed.
func failover(events []*record.Event, f plan.Fault) (w check.Wait, moved bool) {
	next := slices.IndexFunc(events, func(e *record.Event) bool { return e.At > f.From })
	w = check.Wait{At: f.From, Took: check.Never, Circle: events[0].Circle, Slot: events[0].Slot, Op: -1}
	if next < 0 {
		next = len(events)
	} else {
		w.Took = events[next].At - f.From
	}
	return w, next > 0 && events[next-1].Hub == f.On
}

func undisturbed(c *plan.Circle, slot int, from, to time.Duration) bool {
	return !slices.ContainsFunc(c.Moments(max(from, 0), to), func(t time.Duration) bool {
		return !c.Certain(slot, t) || !c.Reach(slot, plan.Admin, t)
	})
}
