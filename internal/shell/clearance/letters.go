package clearance

import (
	"context"
	"time"

	"lockbox/internal/rules/circle"
	"lockbox/internal/shell/hub/wire"
)

// Members' Watches speak in the hub protocol's messages: Ask, which a member
// takes to its hub; the Voucher that it brings back; and Ping.

const (
	// probing is the call number of a Ping that wants an answer.
	probing = 1
	// errandPause keeps one member from using up this device's allowance at the hub.
	errandPause = time.Second
)

// A letter is a message from a member's Watch.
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
func (w *Watch) Hear(from circle.DeviceID, message []byte) {
	if call, m, err := wire.Decode(message); err == nil {
		select {
		case w.inbox <- letter{from, call, m}:
		default:
		}
	}
}

// post passes on what one of the Watch's own tasks has got.
func (w *Watch) post(ctx context.Context, l letter) {
	select {
	case w.inbox <- l:
	case <-ctx.Done():
	}
}

func (w *Watch) read(ctx context.Context, l letter) {
	switch m := l.message.(type) {
	case *wire.Ping:
		if l.call == probing {
			w.members.Say(l.from, wire.Encode(0, m))
		}
	case *wire.Ask:
		if w.hub != nil {
			w.runErrand(ctx, &wire.Ask{Asker: l.from, Nonce: m.Nonce})
		}
	case *answer:
		if m.hold == w.queries {
			m.hold.answer = m
		}
	case *wire.Voucher:
		if q := w.inquiry; q != nil && m.Answers(w.hub.Hubs(), w.core.Log().ID(), q.ask) {
			q.vouchers[l.from] = m
		}
	}
}

func (w *Watch) runErrand(ctx context.Context, ask *wire.Ask) {
	if last := w.errands[ask.Asker]; last != nil {
		if time.Since(last.began) < errandPause {
			return
		}
		last.stop()
	}
	ctx, stop := context.WithTimeout(ctx, Patience)
	w.errands[ask.Asker] = &errand{time.Now(), stop}
	w.tasks.Go(func() {
		defer stop()
		if v, err := w.hub.Ask(ctx, ask); err == nil {
			w.members.Say(ask.Asker, wire.Encode(0, v))
		}
	})
}
