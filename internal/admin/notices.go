package admin

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"lockbox/internal/hub/wire"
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

// Announce gives each hub the notices that it lacks, and takes those that this
// home does. It tries once, and returns nil if every hub has them all on disk.
func (a *Admin) Announce(ctx context.Context) *Unheard {
	ctx, cancel := context.WithTimeout(ctx, announceWait)
	defer cancel()
	replies, _ := round(ctx, a.connect(), everyHub, 1, a.tell)
	if p := absent(a.Hubs(), replies); p != nil {
		return &Unheard{Hubs: p.Absent, All: len(p.Absent) == p.Hubs}
	}
	return nil
}

// consult brings the register up to date, and fails if no hub answers.
func (a *Admin) consult(ctx context.Context) (*Partial, error) {
	replies, err := each(ctx, a, everyHub, a.tell)
	return absent(a.Hubs(), replies), err
}

func (a *Admin) tell(ctx context.Context, hub *wire.Caller) (*wire.Done, error) {
	if hub.Version1() {
		return nil, errors.New("a hub runs an older Lockbox: upgrade the hubs first")
	}
	return &wire.Done{}, a.syncNotices(ctx, hub)
}

// syncNotices leaves the same notices here and on a hub, and the list that they call for.
func (a *Admin) syncNotices(ctx context.Context, hub *wire.Caller) error {
	if err := errors.Join(a.register.Refresh(), a.register.Sync(ctx, hub)); err != nil {
		return err
	}
	for _, change := range a.register.Changes() {
		a.adopt(change.List)
	}
	if mended, err := a.mend(); err != nil || !mended {
		return err
	}
	return a.register.Sync(ctx, hub)
}

// IsWaiting reports whether err is owed only to hubs that are out of reach.
func IsWaiting(err error) bool {
	_, unheard := errors.AsType[*Unheard](err)
	return unheard || IsPartial(err) || errors.Is(err, ErrPending) || errors.Is(err, ErrUnpublished)
}
