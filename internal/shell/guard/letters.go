package guard

import (
	"context"
	"time"

	"lockbox/internal/rules/circle"
	"lockbox/internal/shell/hub/wire"
)

// Members' guards speak in the hub protocol's messages: Ask, which a member
// takes to its hub; the Voucher that it brings back; and Ping.

const (
	// probing is the call number of a Ping that wants an echo.
	probing = 1
	// errandPause keeps one member from using up this device's allowance at the hub.
	errandPause = time.Second
)

// A letter is a message from a member's guard.
type letter struct {
	from    circle.DeviceID
	call    uint64
	message wire.Message
}

// An errand takes a member's question to the hub.
type errand struct {
	began time.Time
	stop  context.CancelFunc
}

// Hear takes a message from a member. It does not block, so a member that floods
// it can cost others a wait of Patience.
func (g *Guard) Hear(from circle.DeviceID, message []byte) {
	if call, m, err := wire.Decode(message); err == nil {
		select {
		case g.inbox <- letter{from, call, m}:
		default:
		}
	}
}

func (g *Guard) read(ctx context.Context, l letter) {
	switch m := l.message.(type) {
	case *wire.Ping:
		if l.call == probing {
			g.members.Say(l.from, wire.Encode(0, m))
		}
	case *wire.Ask:
		if g.hub != nil {
			g.runErrand(ctx, &wire.Ask{Asker: l.from, Nonce: m.Nonce})
		}
	case *wire.Voucher:
		if q := g.inquiry; q != nil && m.Answers(g.hub.Hubs(), g.log().ID(), q.ask) {
			q.vouchers[l.from] = m
		}
	}
}

func (g *Guard) runErrand(ctx context.Context, ask *wire.Ask) {
	if last := g.errands[ask.Asker]; last != nil {
		if time.Since(last.began) < errandPause {
			return
		}
		last.stop()
	}
	ctx, stop := context.WithTimeout(ctx, Patience)
	g.errands[ask.Asker] = &errand{time.Now(), stop}
	g.tasks.Go(func() {
		defer stop()
		if v, err := g.hub.Ask(ctx, ask); err == nil {
			g.members.Say(ask.Asker, wire.Encode(0, v))
		}
	})
}
