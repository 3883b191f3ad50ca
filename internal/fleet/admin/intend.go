package admin

import (
	"context"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"lockbox/internal/rules/circle"
	"lockbox/internal/shell/hub/wire"
)

// intentTime is what each circle adds to the wait for the hubs: a round trip between regions, shared by rowsAtOnce.
const intentTime = 10 * time.Millisecond

// intents are the devices that an admin is about to evict, by circle.
type intents map[circle.ID][]circle.DeviceID

// intend tells the hubs of this admin's intents, in place of earlier ones for those circles, and returns the ids of the devices that
// other admins are about to evict there. Hubs that are absent or of an earlier release tell of none, since nothing may hold up an eviction.
func (ev *Evictor) intend(ctx context.Context, own intents) map[circle.ID][]string {
	if len(own) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, hubWait+time.Duration(len(own))*intentTime)
	defer cancel()
	var mu sync.Mutex
	others := map[circle.ID][]string{}
	_, _ = round(ctx, ev.pool.connect(), everyHub, fullQuorum, func(ctx context.Context, hub *wire.Caller) (*wire.Done, error) {
		if memory, err := askMemory(ctx, hub); err != nil || !memory.Intents {
			return &wire.Done{}, err
		}
		calls, ctx := errgroup.WithContext(ctx)
		calls.SetLimit(rowsAtOnce)
		for id, devices := range own {
			calls.Go(func() error {
				theirs, err := wire.Call[wire.Intend](ctx, hub, &wire.Intend{Circle: id, Devices: devices})
				if err != nil {
					return err
				}
				mu.Lock()
				defer mu.Unlock()
				for _, device := range theirs.Devices {
					others[id] = append(others[id], device.String())
				}
				return nil
			})
		}
		return &wire.Done{}, calls.Wait()
	})
	return others
}

// withdraw takes back the intents that no longer stand as they were announced.
func (ev *Evictor) withdraw(ctx context.Context, announced, standing intents) {
	changed := intents{}
	for id, devices := range announced {
		if len(standing[id]) != len(devices) {
			changed[id] = standing[id]
		}
	}
	ev.intend(ctx, changed)
}

// intents returns the devices that a plan has yet to evict.
func (p *Plan) intents() intents {
	all := intents{}
	for _, o := range p.Outcomes {
		if o.Result == Planned {
			home := o.Preview.home
			all[home.Circle] = append(all[home.Circle], home.Device)
		}
	}
	return all
}

// newWarningsBeside is newWarnings for a circle in which other admins may be about to evict.
func newWarningsBeside(others, shown, now []string) error {
	err := newWarnings(shown, now)
	if err != nil && others != nil {
		return fmt.Errorf("%w Another admin has just confirmed an eviction in this circle", err)
	}
	return err
}
