package player

import (
	"context"
	"errors"
	"fmt"
	"os"

	"lockbox/internal/base/disk"
	"lockbox/internal/fleet/depot"
	"lockbox/internal/fleet/hub"
	"lockbox/test/lab/faultnet"
	"lockbox/test/lab/record"
	"lockbox/test/lab/stage"
)

// playHub runs a hub until the run is over.
func (p *player) playHub(parent context.Context, party faultnet.Party) error {
	ctx, cancel := p.untilFinish(parent)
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
	go hub.Growth.Keep(ctx)
	err = hub.Run(ctx, hub.Config{
		File: file, Disk: disk.Dir(home), Network: host, Logger: p.logger(name),
		Ready: func() {
			p.emit(record.Event{Kind: record.Serving, Usage: p.usage(name, 0)})
			p.tell(stage.Status{Over: true})
		},
	})
	if err == nil && parent.Err() == nil {
		p.searchHub(int(party.Slot))
	}
	return err
}

// searchHub records what is on the disk of a hub that has stopped.
func (p *player) searchHub(i int) {
	e := record.Event{Kind: record.Searched, At: p.clock.Now(), Hub: i, Final: new(record.Final)}
	slips, err := depot.Slips(disk.Dir(p.Dir.Hub(i)))
	for _, tenures := range slips {
		for _, t := range tenures {
			e.Recipients = append(e.Recipients, record.Short(t.Device))
		}
	}
	awaited, awaitedErr := depot.Awaited(disk.Dir(p.Dir.Hub(i)))
	for _, d := range awaited {
		e.Awaited = append(e.Awaited, [2]record.Hash{record.Short(d.From), record.Short(d.To)})
	}
	var searchErr error
	e.Final.Plaintext, searchErr = findPlaintext(p.Dir.Hub(i), p.plan.Circles...)
	if err = errors.Join(err, awaitedErr, searchErr); err != nil {
		e.Final.Err = "search its disk: " + err.Error()
	}
	p.emit(e)
}
