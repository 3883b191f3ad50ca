package admin

import (
	"context"
	"crypto/ed25519"
	"errors"

	"lockbox/internal/rules/org"
	"lockbox/internal/shell/hub/wire"
)

// ErrUnpublished means that a new hub list is saved here, but no hub has it.
var ErrUnpublished = errors.New("the new list is saved here, but no hub has it yet; the next admin command that reaches one passes it on")

var errNothingToAmend = errors.New("the list lacks nothing")

// A draft is the next hub list, and how it differs on purpose from the last.
type draft struct {
	org.HubList
	last    *org.HubList
	change  org.Statement
	root    ed25519.PrivateKey
	running []reply[standing]
	closing []org.Key // the admins whose grants stand only if this home has them
	stale   bool      // the last list lacks what another has said, or shares its serial
}

// askStanding first gives the hub the newest list.
func (h *hubLists) askStanding(ctx context.Context, hub *wire.Caller) (*standing, error) {
	err := errors.Join(h.syncNotices(ctx, hub), h.offer(ctx, hub, h.Hubs()))
	_, unsteady := wire.Call[wire.Done](ctx, hub, &wire.Steady{})
	health, probeErr := wire.Call[wire.Health](ctx, hub, &wire.Probe{})
	memory, memoryErr := askMemory(ctx, hub)
	if err = errors.Join(err, probeErr, memoryErr); err != nil {
		return nil, err
	}
	return &standing{Health: health, steady: unsteady == nil, memory: memory}, nil
}

// publish signs the next hub list, and gives it to the hubs of the last one. The edit drops the hubs that the removal names.
func (p *hubPool) publish(ctx context.Context, edit func(*draft) error, r removal) error {
	if _, err := p.self.rootKeys(); err != nil {
		return err
	}
	// A home restored from a backup learns here of what it missed. The hubs may
	// all be down, which is one reason to change them; then amend follows later.
	reached, err := p.standings(ctx, r)
	if err != nil {
		return err
	}
	next, err := p.lists.relist(func(d *draft) error {
		d.running = reached
		if err := edit(d); err != nil {
			return err
		}
		return keepsLogs(d.last, &d.HubList, reached)
	})
	if err != nil {
		return err
	}
	defer p.lists.adopt(next)
	if len(reached) > 0 {
		offer := func(ctx context.Context, hub *wire.Caller) (*wire.Done, error) {
			return &wire.Done{}, p.lists.offer(ctx, hub, next)
		}
		// One round, for the hubs that this list adds cannot be running yet.
		_, err = insist(ctx, p, 1, func() ([]reply[wire.Done], []error) {
			return round(ctx, p.connect(), everyHub, quorum(p.lists.Hubs()), offer)
		})
	}
	if err != nil || len(reached) == 0 {
		return ErrUnpublished
	}
	return nil
}
