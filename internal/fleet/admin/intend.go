package admin

import (
	"context"

	"lockbox/internal/rules/circle"
	"lockbox/internal/shell/hub/wire"
)

// intend tells the hubs which of a circle's devices this admin is about to evict, and returns the ids of those that
// other admins are. Hubs that are absent or of an earlier release tell of none, since nothing may hold up an eviction.
func (ev *Evictor) intend(ctx context.Context, id circle.ID, devices ...circle.DeviceID) (others []string) {
	ctx, cancel := context.WithTimeout(ctx, hubWait)
	defer cancel()
	replies, _ := round(ctx, ev.pool.connect(), everyHub, fullQuorum, func(ctx context.Context, hub *wire.Caller) (*wire.Intend, error) {
		if memory, err := askMemory(ctx, hub); err != nil || memory == nil || !memory.Intents {
			return &wire.Intend{}, err
		}
		return wire.Call[wire.Intend](ctx, hub, &wire.Intend{Circle: id, Devices: devices})
	})
	for _, r := range replies {
		for _, device := range r.value.Devices {
			others = append(others, device.String())
		}
	}
	return others
}
