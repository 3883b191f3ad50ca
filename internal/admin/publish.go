package admin

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"errors"
	"time"

	"lockbox/internal/disk"
	"lockbox/internal/hub/wire"
	"lockbox/internal/org"
)

// ErrUnpublished means that a new hub list is saved here, but no hub has it.
var ErrUnpublished = errors.New("the new list is saved here, but no hub has it yet; the next admin command that reaches one passes it on")

var errNothingToMend = errors.New("the list lacks nothing")

// A draft is the next hub list, and how it differs on purpose from the last.
type draft struct {
	org.HubList
	last   *org.HubList
	change org.Statement
	root   ed25519.PrivateKey
	stale  bool // the last list lacks what another has said, or shares its serial
}

// publish signs the next hub list, and gives it to the hubs of the last one.
func (a *Admin) publish(ctx context.Context, edit func(*draft) error) error {
	if _, err := a.rootKeys(); err != nil {
		return err
	}
	// A home restored from a backup learns here of what it missed. The hubs may
	// all be down, which is one reason to change them; then mend follows later.
	reached, _ := each(ctx, a, everyHub, func(ctx context.Context, hub *wire.Caller) (*bool, error) {
		err := errors.Join(a.syncNotices(ctx, hub), a.offer(ctx, hub, a.Hubs()))
		_, unsteady := wire.Call[wire.Done](ctx, hub, &wire.Steady{})
		return new(unsteady == nil), err
	})
	next, err := a.relist(func(d *draft) error {
		if err := edit(d); err != nil {
			return err
		}
		return keepsLogs(d.last, &d.HubList, reached)
	})
	if err != nil {
		return err
	}
	defer a.adopt(next)
	if len(reached) > 0 {
		_, err = each(ctx, a, everyHub, func(ctx context.Context, hub *wire.Caller) (*wire.Done, error) {
			return &wire.Done{}, a.offer(ctx, hub, next)
		})
	}
	if err != nil || len(reached) == 0 {
		return ErrUnpublished
	}
	return nil
}

// offer gives a hub the notices, and then a list.
func (a *Admin) offer(ctx context.Context, hub *wire.Caller, list *org.HubList) error {
	err := a.register.Sync(ctx, hub)
	if err == nil {
		_, err = wire.Call[wire.Done](ctx, hub, &wire.Hubs{List: list.Marshal()})
	}
	return err
}

// mend signs a list that has all that the root key has ever said, if this is the
// root key's home and the current list does not.
func (a *Admin) mend() (mended bool, err error) {
	if !a.hasRoot || !a.draftAfter(a.Hubs()).stale {
		return false, nil
	}
	next, err := a.relist(func(d *draft) error {
		if !d.stale { // The link to another hub was quicker.
			return errNothingToMend
		}
		return nil
	})
	if errors.Is(err, errNothingToMend) {
		return true, nil
	} else if err != nil {
		return false, err
	}
	a.adopt(next)
	return true, nil
}

func (a *Admin) draftAfter(last *org.HubList) *draft {
	d := &draft{last: last}
	d.HubList, d.stale = a.register.Amend(last)
	a.mu.Lock()
	defer a.mu.Unlock()
	d.stale, d.Serial = d.stale || a.rival >= last.Serial, max(d.Serial, a.rival+1)
	return d
}

// relist signs and saves the next list, with a notice of what edit changed.
func (a *Admin) relist(edit func(*draft) error) (next *org.HubList, err error) {
	err = a.home.locked(func() error {
		k, keysErr := a.rootKeys()
		last, listErr := ReadHubs(string(a.home.dir))
		if err := errors.Join(keysErr, listErr, a.register.Refresh()); err != nil {
			return err
		}
		d := a.draftAfter(last)
		d.root, d.change = k.Root, org.Statement{Kind: org.Relisted, Time: time.Now().Unix(), Salt: []byte(rand.Text())}
		if err := edit(d); err != nil {
			return err
		}
		if next, err = d.Sign(k.Root); err != nil {
			return err
		}
		if err := a.register.Take(d.change.SignAsRoot(next, k.Root)); err != nil {
			return err
		}
		return disk.WriteFile(a.home.dir, hubsFile, next.Marshal())
	})
	return next, err
}
