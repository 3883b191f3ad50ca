package shard

import (
	"context"
	"errors"
	"time"

	"lockbox/internal/admin"
	"lockbox/internal/identity"
	"lockbox/test/lab/faultnet"
	"lockbox/test/lab/plan"
	"lockbox/test/lab/record"
	"lockbox/test/lab/stage"
)

// office is the organisation's admin.
type office struct {
	*admin.Admin
	s *shard
}

func openOffice(s *shard, network *faultnet.Switch) (*office, error) {
	cfg := admin.Config{Home: s.Dir.Admin(), Secret: identity.RawKey([32]byte{}), Network: network.Host(faultnet.Admin)}
	a, err := admin.Init(cfg, "lab", hubAddresses(s.Hubs))
	return &office{a, s}, err
}

// evictOnTime carries out the plan's admin evictions.
func (o *office) evictOnTime(ctx context.Context) {
	for _, c := range o.s.plan.Circles {
		for i, step := range c.Steps {
			if step.By != plan.Admin {
				continue
			}
			o.s.tasks.Go(func() {
				stage.Attempt(ctx, o.s.clock, step, func(ctx context.Context) error { return o.evict(ctx, c, step) },
					func(at time.Duration, refusal string) {
						e := record.Event{Kind: record.Stepped, At: at, Circle: c.Index, Slot: plan.Admin, Op: i, Err: refusal}
						o.s.tape.Add(e.Line())
					})
			})
		}
	}
}

func (o *office) evict(ctx context.Context, c *plan.Circle, step plan.Step) error {
	_, err := o.Evict(ctx, c.User(), c.Name(step.On))
	return err
}

var errNoOffice = errors.New("only the first shard plays the admin")

// Enrol returns the enrolment for a user.
func (d *Desk) Enrol(user string, file *[]byte) (err error) {
	if d.s.office == nil {
		return errNoOffice
	}
	*file, err = d.s.office.Enrol(user)
	return err
}

// HubConfig returns what the hub at an address needs to start.
func (d *Desk) HubConfig(address string, file *[]byte) (err error) {
	if d.s.office == nil {
		return errNoOffice
	}
	*file, err = d.s.office.HubConfig(address)
	return err
}
