package admin

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"lockbox/internal/rules/org"
	"lockbox/internal/shell/hub/keepers"
	"lockbox/internal/shell/hub/register"
	"lockbox/internal/shell/hub/wire"
)

// ErrForgotten means that a result stands, but that the hubs may have lost something which bears on it.
var ErrForgotten = errors.New("the hubs have lost their records")

// A memory is what the hubs that answer say of their own losses. Those of 0.2.0 say nothing.
type memory struct {
	list *org.HubList
	told []*wire.Memory
}

// askMemory returns nil for a hub that does not know the question.
func askMemory(ctx context.Context, hub *wire.Caller) (*wire.Memory, error) {
	if hub.Version1() {
		return nil, nil
	}
	told, err := wire.Call[wire.Memory](ctx, hub, &wire.Whole{})
	if wire.Refused(err, wire.Denied) {
		return nil, nil
	}
	return told, err
}

func (p *hubPool) recall(ctx context.Context) (memory, error) {
	replies, err := each(ctx, p, everyHub, askMemory)
	m := memory{list: p.lists.Hubs()}
	for _, r := range replies {
		if r.value != nil {
			m.told = append(m.told, r.value)
		}
	}
	return m, err
}

// since returns the time before which all the keepers of some circle may have lost it, or 0.
func (m memory) since() int64 {
	var losses []int64
	for _, told := range m.told {
		losses = append(losses, told.Since)
	}
	slices.Sort(losses)
	if i := len(losses) - len(keepers.First(m.list.Hubs)); i >= 0 {
		return losses[i]
	}
	return 0
}

// refilledBy reports whether every hub has had an admin's ledger.
func (m memory) refilledBy(admin org.Key) bool {
	return !slices.ContainsFunc(m.told, func(told *wire.Memory) bool { return !slices.Contains(told.Refilled, admin) })
}

// checkRemembered returns an ErrForgotten if one of a user's enrolments has no circle among
// some views, and may have founded one that the hubs have lost.
func (lib *library) checkRemembered(ctx context.Context, user string, views []*view) error {
	unused := lib.spareEnrolments(user, views)
	if len(unused) == 0 {
		return nil
	}
	m, err := lib.pool.recall(ctx)
	if err != nil || !slices.ContainsFunc(unused, func(e register.Entry) bool { return e.Time != 0 && e.Time < m.since() }) {
		return err
	}
	return fmt.Errorf("%w of before %s, and %q may have a circle that has been off since: the hubs refuse it, and it needs this command again once it has tried to connect",
		ErrForgotten, spell(when(m.since())), user)
}
