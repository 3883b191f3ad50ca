package admin

import (
	"context"
	"fmt"
	"slices"
	"time"

	"lockbox/internal/base/text"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/org"
	"lockbox/internal/shell/hub/wire"
)

// DepotSize returns the bytes that each circle may hold at a depot. The error may be a *Partial.
func (op *Operator) DepotSize(ctx context.Context) (int64, error) {
	partial, err := op.pool.consult(ctx)
	if err != nil {
		return 0, err
	}
	size, _ := op.self.register.DepotSize()
	return size, partial.Err()
}

// SetDepotSize signs a size and gives it to the hubs. Zero stops deposits. The error may be a *Partial.
func (op *Operator) SetDepotSize(ctx context.Context, size int64) error {
	k, err := op.self.rootKeys()
	if err != nil {
		return err
	}
	current, err := op.DepotSize(ctx)
	if _, failure := SplitPartial(err); failure != nil || current == size && err == nil {
		return failure
	}
	_, last := op.self.register.DepotSize()
	sized := org.Statement{Kind: org.Sized, Time: max(time.Now().Unix(), last+1), DepotSize: size}
	if err := op.self.register.Take(sized.SignAsRoot(op.lists.Hubs(), k.roots()...)); err != nil {
		return err
	}
	_, err = op.DepotSize(ctx)
	return err
}

// KnownPolicy returns the unlock policy and the depots' size as this home last heard them.
func (op *Operator) KnownPolicy() (unlock string, depotSize int64) {
	if depotSize, _ = op.self.register.DepotSize(); op.self.register.Policy().NeedsHub() {
		return org.UnlockHub, depotSize
	}
	return org.UnlockLocal, depotSize
}

// LeftWork is what a removed device has deposited, and no member has stored.
type LeftWork struct {
	Parcels int       `json:"parcels"`
	Bytes   int64     `json:"bytes"`
	Last    time.Time `json:"last"` // when the newest was deposited, by a hub's clock
}

// LeftBehind says what work the evicted device has left at the hubs, if any.
func (e Eviction) LeftBehind() string {
	if e.Left.Parcels == 0 {
		return ""
	}
	return fmt.Sprintf("%s left %s (%s) at the hubs, the last %s. Its owner can take that work with `lockbox recover`.",
		e.Device, text.Count(e.Left.Parcels, "parcel"), text.Bytes(e.Left.Bytes), text.Ago(e.Left.Last, time.Now()))
}

// addLeft asks the hubs what removed devices have left, and goes by the one that has most.
func (lib *library) addLeft(ctx context.Context, partial *Partial, views ...*view) {
	ask, byCircle := &wire.ListLeft{}, map[circle.ID]*view{}
	for _, v := range views {
		if slices.ContainsFunc(v.Log.Records(), removes) {
			ask.Circles, byCircle[v.Log.ID()], v.left = append(ask.Circles, v.Log.ID()), v, map[circle.DeviceID]LeftWork{}
		}
	}
	if len(ask.Circles) == 0 {
		return
	}
	hubs := lib.pool.present(partial)
	replies, _ := round(ctx, hubs, everyHub, 1, func(ctx context.Context, hub *wire.Caller) (*wire.Left, error) {
		return wire.Call[wire.Left](ctx, hub, ask)
	})
	for _, v := range byCircle {
		v.leftUnknown, v.leftLacks = len(replies) < len(hubs), absent(lib.lists.Hubs(), replies)
	}
	for _, r := range replies {
		for _, w := range r.value.Work {
			if v := byCircle[w.Circle]; v != nil && w.Parcels > v.left[w.Device].Parcels {
				v.left[w.Device] = LeftWork{w.Parcels, w.Bytes, time.Unix(0, w.Last).Truncate(time.Second)}
			}
		}
	}
}
