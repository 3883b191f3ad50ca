package device

import (
	"context"
	"net"
	"testing"
	"time"

	"lockbox/internal/base/must"
	"lockbox/internal/base/pace"
	"lockbox/internal/rules/org"
	"lockbox/internal/shell/link"
)

// farNetwork takes a second over each connection.
type farNetwork struct{ link.Network }

func (n farNetwork) Dial(ctx context.Context, addr string) (net.Conn, error) {
	pace.Sleep(ctx, time.Second)
	return n.Network.Dial(ctx, addr)
}

func TestAnAllowanceGivesWayToFarHubsThatRefuse(t *testing.T) {
	helpdesk, a, _ := newOrg(t)
	setPolicy(helpdesk, a, org.UnlockHub)
	a.awaitSealed()
	cfg := a.down().cfg.withDefaults()
	must.Get(Unlock(a.ctx(), cfg, new(time.Hour)))
	must.Get(helpdesk.Evictor.Evict(a.ctx(), "user", "a"))
	cfg.Network = farNetwork{cfg.Network}
	if _, err := Unlock(a.ctx(), cfg, nil); err == nil || must.Get(cfg.allowed()) != nil {
		t.Fatalf("the evicted home keeps its allowance, and the unlock gives %v", err)
	}
}
