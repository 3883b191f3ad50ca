package hub

import (
	"cmp"
	"context"
	"time"

	"lockbox/internal/circle"
	"lockbox/internal/hub/wire"
	"lockbox/internal/pace"
)

// bellPause gathers the notices of a long staff list into a few pulls.
const bellPause = 250 * time.Millisecond

// followRegister tells the other hubs whenever the register has grown.
func (s *server) followRegister(ctx context.Context) {
	for {
		select {
		case <-s.register.Changed():
		case <-ctx.Done():
			return
		}
		s.list.catchUp()
		s.peers.toAll(&wire.CompareNotices{Sum: s.register.Sum()})
		pace.Sleep(ctx, bellPause)
	}
}

// pullNotices takes another hub's notices, at once and each time the bell rings.
func (p *peers) pullNotices(ctx context.Context, peer *wire.Caller, bell <-chan struct{}) error {
	for {
		if err := p.register.Pull(ctx, peer); err != nil {
			return err
		}
		select {
		case <-bell:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// checkEnrolment refuses a circle that is new to the hub, if its enrolment has
// been ended or has expired.
func (s *server) checkEnrolment(d *session, first *circle.Log, v verdict) *wire.Refusal {
	err := cmp.Or(s.register.CheckEnded(first), s.register.CheckNew(first, time.Now(), v == sure))
	if err == nil {
		return nil
	}
	s.log.Warn("refused a new circle", "user", first.Enrolment().Name, "device", d.device.String(), "err", err)
	return wire.Refuse(wire.Denied, err.Error())
}

// barred refuses a member of a circle that got in at a hub which had not heard
// that its enrolment was ended. Others pass, to be shown what removed them.
func (s *server) barred(d *session) *wire.Refusal {
	if log := d.room.dossier().Log; log.Live(d.device) {
		if err := s.register.CheckEnded(log); err != nil {
			return wire.Refuse(wire.Denied, err.Error())
		}
	}
	return nil
}
