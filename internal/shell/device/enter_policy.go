package device

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"lockbox/internal/base/pace"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/org"
	"lockbox/internal/rules/share"
	"lockbox/internal/shell/hub/wire"
	"lockbox/internal/shell/unlock"
	"lockbox/internal/storage/identity"
)

// depositPatience is how long a new member tries its keepers before it gives up.
const depositPatience = 20 * time.Second

// ErrNeedsRelease reports that a home under the hub policy would take its files out of it.
var ErrNeedsRelease = errors.New("this home is under its organisation's hub policy, and the new circle would not be: " +
	"ask an admin to evict this device, run `lockbox unlock`, have them run `lockbox admin release`, and try again")

// An entrance is the way into one circle, as far as the unlock policy goes. Under the hub
// policy, the key for the disk reaches it only once that is guarded and the keepers have the share.
type entrance struct {
	now    func() time.Time
	hubs   unlock.Hubs
	policy *org.Notice // nil if none is known
	// unheard says that too few keepers answered.
	unheard bool

	depositor unlock.Depositor
	reserved  []org.Key // the keepers that took their pieces early, if enough did
	held      bool      // enough keepers have the share
	deposited bool      // they took it from a member
}

// approach asks a circle's keepers for the policy. list is nil outside an organisation.
// If too few answer, the home takes the policy up later, unless it is known to be on.
// brief is for a newcomer whose sponsor is waiting, and who may be cut off with it.
func (h *home) approach(ctx context.Context, list *org.HubList, who share.Home, founding *circle.Log, knownOn, brief bool) (entrance, error) {
	if list == nil {
		return entrance{}, nil
	}
	e := entrance{now: h.Now, hubs: hubsAt(h.Network, who, h.heed(list), func([]byte) {})}
	var err error
	switch e.policy, err = e.hubs.Policy(ctx, h.Version, founding, brief && !knownOn); {
	case wire.Refused(err, wire.Denied):
		refusal, _ := errors.AsType[*wire.Refusal](err)
		return e, fmt.Errorf("the organisation's hubs refuse this circle: %w", refusal)
	case err != nil && (e.policy.NeedsHub() || knownOn && e.policy == nil):
		return e, fmt.Errorf("under this organisation's policy a new device needs the hubs, and too few answered: connect to the network and try again (%s)", oneLine(err))
	case knownOn && e.policy == nil:
		return e, errors.New("the hubs have lost the organisation's unlock policy: ask an admin to run `lockbox admin refill`")
	}
	e.unheard = err != nil
	return e, ctx.Err()
}

// checkDeparture keeps a guarded home's files from moving beyond its organisation's reach.
func (h *home) checkDeparture(old *identity.Keys, oldLog *circle.Log, e entrance) error {
	if !h.laterGuarded && (old == nil || old.Ticket == nil || h.Key.Released) {
		return nil
	}
	if cert := oldLog.Enrolment(); e.policy == nil || cert != nil && cert.Root != e.policy.Root() {
		return ErrNeedsRelease
	}
	return nil
}

// guard gives keys a key for the disk.
func (e *entrance) guard(h *home, keys *identity.Keys) error {
	generation := share.First
	if keys.OldKEM != nil {
		generation = keys.Generation.Next(h.Now())
	}
	if err := keys.Guard(h.Rand, generation, e.policy); err != nil {
		return err
	}
	keys.Ticket = committed(keys, e.hubs.List())
	e.depositor = unlock.Depositor{Key: keys.Sign, Spell: share.NewSpell(), Share: keys.Share(), Ticket: keys.Ticket}
	if generation == share.First { // Otherwise its first start has yet to put the store under the new key.
		e.depositor.Seal.Closed = generation
	}
	return nil
}

// passFor signs a sponsor's word that lets a newcomer reserve.
func passFor(newcomer circle.DeviceID, sponsor *identity.Keys) []byte {
	return share.Sign(share.Pass{Sponsor: sponsor.ID, Home: share.HomeOf(sponsor.Circle, newcomer)}, sponsor.Sign)
}

// reserve leaves the share with the keepers while the device is in no log, so that a network
// which fails leaves either no member or a whole home. A sponsor of an earlier release gives no pass.
func (e *entrance) reserve(ctx context.Context, founding [][]byte, pass []byte) error {
	if !e.policy.NeedsHub() {
		return nil
	}
	e.depositor.Records = founding
	// Even a denial is tried again: a keeper may be about to hear of the sponsor.
	return e.untilDeposited(ctx, func() (enough bool, err error) {
		e.reserved, err = e.hubs.Reserve(ctx, e.depositor, pass)
		e.held = err == nil
		return e.held, err
	})
}

// depositFirst is reserve for a device that the hubs know as a member already.
func (e *entrance) depositFirst(ctx context.Context, log *circle.Log) error {
	if !e.policy.NeedsHub() {
		return nil
	}
	pending := e.depositor
	pending.Seal, pending.Records = share.Seal{}, log.Since(nil)
	if err := e.untilDeposited(ctx, func() (bool, error) { return e.hubs.Deposit(ctx, pending, unlock.Everyone) }); err != nil {
		return err
	}
	e.held, e.deposited = true, true
	return nil
}

// finish shows the keepers that a share is now a member's. If that fails, the first unlock does.
func (e *entrance) finish(ctx context.Context, log *circle.Log) {
	if e.reserved == nil && !e.deposited {
		return
	}
	e.depositor.Records = log.Since(nil)
	_, _ = e.hubs.Deposit(ctx, e.depositor, func(hub org.Key) bool { return e.deposited || slices.Contains(e.reserved, hub) })
}

func (e *entrance) untilDeposited(ctx context.Context, try func() (enough bool, err error)) error {
	for deadline := e.now().Add(depositPatience); ; {
		enough, err := try()
		if enough {
			return nil
		} else if errors.Is(err, wire.ErrNoReserving) {
			return err
		}
		if e.now().After(deadline) || !pace.Sleep(ctx, firstRetry) {
			return fmt.Errorf("too few hubs took this device's unlock share: %w", err)
		}
	}
}

// depart tells a guarded member's keepers that its files are moving to another circle, so
// that no admin takes its eviction to seal them. It returns what to do once they have moved.
func (h *home) depart(ctx context.Context, old *identity.Keys, oldLog *circle.Log) (leave func(), err error) {
	if old == nil || old.Ticket == nil || old.Sign == nil || !oldLog.Live(old.ID) || h.Key.Released || h.blank {
		return func() {}, nil
	}
	hubs, err := h.keepers(share.HomeOf(old.Circle, old.ID))
	if err != nil {
		return nil, err
	}
	d := unlock.Depositor{Key: old.Sign, Spell: h.Key.Spell, Share: old.Share(), Ticket: old.Ticket, Seal: share.Seal{Broken: old.Generation}}
	if enough, err := hubs.Deposit(ctx, d, unlock.Everyone); !enough {
		return nil, fmt.Errorf("the hubs must hear that this device leaves its circle, and too few did: %w", err)
	}
	draft, err := oldLog.Leave(old.ID)
	if err != nil {
		return nil, err
	}
	draft.Time = h.Now().Unix()
	left, err := oldLog.Add(draft, old.Sign)
	if err != nil {
		return nil, err
	}
	d.Records = left.Since(nil)
	return func() { _ = hubs.Withdraw(ctx, d) }, nil // If it fails, admins still see a member that is not sealed.
}
