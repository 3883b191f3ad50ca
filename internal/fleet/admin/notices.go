package admin

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"lockbox/internal/shell/hub/wire"
)

// announceWait bounds what silent hubs add to a command that can do without them.
const announceWait = wire.Silence

// An Unheard names the hubs that have yet to hear of a change. Each gets it from
// the first hub or admin that it reaches.
type Unheard struct {
	Hubs []string
	All  bool
}

func (u *Unheard) Error() string {
	if u.All {
		return "that is saved here, but no hub has heard of it; the next admin command that reaches one passes it on"
	}
	return fmt.Sprintf("yet to hear of this: %s; a hub does so as soon as it reaches another", strings.Join(u.Hubs, ", "))
}

// announce is Operator.Announce.
func (p *hubPool) announce(ctx context.Context) *Unheard {
	ctx, cancel := context.WithTimeout(ctx, announceWait)
	defer cancel()
	replies, _ := listedRound(ctx, p, everyHub, 1, p.lists.tell)
	if partial := absent(p.lists.Hubs(), replies); partial != nil {
		return &Unheard{Hubs: partial.Absent, All: len(partial.Absent) == partial.Hubs}
	}
	return nil
}

// consult brings the register up to date, and fails if no hub answers.
func (p *hubPool) consult(ctx context.Context) (*Partial, error) {
	replies, err := each(ctx, p, everyHub, p.lists.tell)
	return absent(p.lists.Hubs(), replies), err
}

// IsWaiting reports whether err comes with a result that stands, and lacks only hubs that
// are out of reach, or what they have lost. A failure that such hubs explain is still a failure.
func IsWaiting(err error) bool {
	_, unheard := errors.AsType[*Unheard](err)
	partial, _ := SplitPartial(err)
	return unheard || partial != nil || errors.Is(err, ErrPending) || errors.Is(err, ErrFewHubs) || errors.Is(err, ErrUnpublished) || errors.Is(err, ErrUnrotated) || errors.Is(err, ErrForgotten) ||
		errors.Is(err, ErrOnlyLedger) || errors.Is(err, ErrUnconfirmed)
}
