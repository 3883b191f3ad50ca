package unlock

import (
	"context"
	"slices"
	"sync"
	"time"

	"lockbox/internal/rules/share"
	"lockbox/internal/shell/hub/wire"
)

// keepersAhead returns how far the middle clock of the keepers that have given their pieces is ahead of this machine's.
// A new machine's is often wrong, and it is the keepers who have dated all that a rescue takes.
// It is called once nobody is being asked for a piece any more.
func (a *attempt) keepersAhead(ctx context.Context) time.Duration {
	ctx, cancel := context.WithTimeout(ctx, roundTime)
	defer cancel()
	var ahead []time.Duration
	var askers sync.WaitGroup
	for _, hub := range a.hubsToAsk(a.List) {
		if a.given[hub.Key] == nil {
			continue
		}
		askers.Go(func() {
			if c, clock, err := wire.Open[wire.Clock](ctx, a.Network, a.Key, hub, nil, &wire.Clock{}, nil); err == nil {
				a.update(func() { ahead = append(ahead, time.Until(clock.Now.Time())) })
				c.Close()
			}
		})
	}
	askers.Wait()
	if len(ahead) > 0 {
		slices.Sort(ahead)
		return ahead[len(ahead)/2]
	}
	approval, _, err := share.OpenApproval(a.approval)
	if err != nil {
		return 0
	}
	least := time.Until(approval.Time.Time()) // They have just found that it has been given, and has not lapsed.
	return min(max(0, least), least+share.ApprovalLasts)
}
