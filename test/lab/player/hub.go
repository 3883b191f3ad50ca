package player

import (
	"context"
	"fmt"
	"os"

	"lockbox/internal/base/disk"
	"lockbox/internal/fleet/hub"
	"lockbox/test/lab/faultnet"
	"lockbox/test/lab/record"
	"lockbox/test/lab/stage"
)

// playHub runs a hub until the run is over.
func (p *player) playHub(ctx context.Context, party faultnet.Party) error {
	ctx, cancel := p.untilFinish(ctx)
	defer cancel()
	file, err := stage.Call[[]byte](ctx, p.Hosts[0], "HubConfig", party.Addr().String())
	if err != nil {
		return fmt.Errorf("get the hub's configuration: %w", err)
	}
	home, name := p.Dir.Hub(int(party.Slot)), fmt.Sprint(record.HubProcess, party.Slot)
	if err := os.MkdirAll(home, 0o700); err != nil {
		return err
	}
	host := p.network.Host(party)
	go p.recordUsage(ctx, name, host.Conns)
	return hub.Run(ctx, hub.Config{
		File: file, Disk: disk.Dir(home), Network: host, Logger: p.logger(name),
		Ready: func() {
			p.emit(record.Event{Kind: record.Serving, Usage: p.usage(name, 0)})
			p.tell(stage.Status{Over: true})
		},
	})
}
