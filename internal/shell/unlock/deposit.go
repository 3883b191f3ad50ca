package unlock

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"slices"
	"time"

	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/keepers"
	"lockbox/internal/rules/org"
	"lockbox/internal/rules/share"
	"lockbox/internal/shell/hub/wire"
)

// policyTime is how long a home that is being made waits to hear the policy.
const policyTime = 3 * time.Second

// A Depositor is an unlocked device, as its keepers hear from it.
type Depositor struct {
	Key    ed25519.PrivateKey
	Spell  share.Spell
	Share  share.Share
	Ticket share.Signed[share.Ticket]
	Seal   share.Seal
	// Records is the circle's log, if the keepers may lack some of it.
	Records [][]byte
	// Copy says that the device was made in another home.
	Copy bool
	// TakingUp says that the keys on its disk need no share yet.
	TakingUp bool
}

// Everyone selects all the keepers.
func Everyone(org.Key) bool { return true }

// Deposit gives their pieces to the keepers that want selects. It reports whether
// enough of them now have one for an unlock, and fails unless all do.
func (h Hubs) Deposit(ctx context.Context, d Depositor, want func(org.Key) bool) (enough bool, err error) {
	list := h.List()
	kept := keepers.Of(list, h.Home.Circle)
	wanted := slices.DeleteFunc(slices.Clone(kept), func(hub org.Hub) bool { return !want(hub.Key) })
	failed, err := h.tell(ctx, d.Key, wanted, func(hub org.Hub) wire.Message {
		deposit := d.Share.Deposit(list, d.Ticket, h.Home, hub.Key)
		return fit(&wire.Entrust{Hubs: list.Marshal(), Home: h.Home, Spell: d.Spell, Deposit: &deposit, Seal: d.Seal, Records: d.Records, Copy: d.Copy, FirstOfCopy: d.Copy && d.TakingUp})
	})
	return len(kept)-len(failed) >= share.Needed(list), err
}

// fit leaves out the oldest records of a log that outgrows a hello. The hubs have those from its members' sessions.
func fit(m *wire.Entrust) *wire.Entrust {
	for len(m.Records) > 0 && len(wire.Encode(0, m)) > wire.MaxHello {
		m.Records = m.Records[(len(m.Records)+1)/2:]
	}
	return m
}

// Reserve gives the keepers their pieces before the device is a member. It may have a sponsor's pass, or
// records that found a circle. Reserve returns the keepers that took theirs, and fails unless they are enough.
func (h Hubs) Reserve(ctx context.Context, d Depositor, pass share.Signed[share.Pass]) (took []org.Key, err error) {
	list, old := h.List(), 0
	kept := keepers.Of(list, h.Home.Circle)
	errs := h.tellEach(ctx, d.Key, kept, func(hub org.Hub) wire.Message {
		deposit := d.Share.Deposit(list, d.Ticket, h.Home, hub.Key)
		return &wire.Reserve{Hubs: list.Marshal(), Spell: d.Spell, Deposit: deposit, Seal: d.Seal, Founding: d.Records, Pass: pass}
	})
	for i, err := range errs {
		if err == nil {
			took = append(took, kept[i].Key)
		} else if errors.Is(err, wire.ErrNoReserving) {
			errs[i], old = fmt.Errorf("hub %s runs an older Lockbox", kept[i].Addr), old+1
		}
	}
	switch needed := share.Needed(list); {
	case len(took) >= needed:
		return took, nil
	case len(kept)-old < needed:
		return nil, wire.ErrNoReserving
	}
	return nil, errors.Join(errs...)
}

// Withdraw has the keepers erase their pieces.
func (h Hubs) Withdraw(ctx context.Context, d Depositor) error {
	list := h.List()
	_, err := h.tell(ctx, d.Key, keepers.Of(list, h.Home.Circle), func(org.Hub) wire.Message {
		return fit(&wire.Entrust{Hubs: wire.ListDigest(list), Home: h.Home, Spell: d.Spell, Seal: d.Seal, Records: d.Records})
	})
	return err
}

// Report tells the keepers that the home has locked. One that has it is enough.
func (h Hubs) Report(ctx context.Context, locked share.Signed[share.Locked]) error {
	kept := keepers.Of(h.List(), h.Home.Circle)
	failed, err := h.tell(ctx, org.NewKey(), kept, func(org.Hub) wire.Message { return &wire.Latched{Locked: locked} })
	if len(failed) < len(kept) {
		return nil
	}
	return err
}

// reachTime is ample for a TCP connection to a keeper that is in reach.
const reachTime = 500 * time.Millisecond

// Policy returns the newest policy that the keepers know, or nil. It fails unless enough
// of them answer for an unlock, and then still returns what the rest said. With the log
// of a circle that is being founded, a keeper that would not take it gives a refusal. With
// brief, it gives up early if no keeper even accepts a connection.
func (h Hubs) Policy(ctx context.Context, version string, founding *circle.Log, brief bool) (newest *org.Notice, err error) {
	asking, cancel := context.WithTimeout(ctx, policyTime)
	defer cancel()
	var reached func()
	if brief {
		unreached := time.AfterFunc(reachTime, cancel)
		reached = func() { unreached.Stop() }
		defer reached()
	}
	list := h.List()
	hello := &wire.AskPolicy{Hubs: wire.ListDigest(list), Circle: h.Home.Circle, Version: version}
	if founding != nil {
		hello.Founding = founding.Since(nil)
	}
	answers, needed := h.askKeepers(asking, list, hello, reached), share.Needed(list)
	for range cap(answers) {
		a := <-answers
		if a.err != nil {
			err = errors.Join(err, a.err)
			continue
		}
		if policy, bad := org.ParsePolicy(a.policy.Notice, h.List()); errors.Is(bad, org.ErrOldRoot) {
			err = errors.Join(err, errors.New("a hub has yet to get the new root key's policy"))
			continue
		} else if bad == nil && (newest == nil || policy.Time > newest.Time) {
			newest = policy
		}
		if needed--; needed == 0 {
			return newest, nil
		}
	}
	if h.List().Replaces(list) { // An enrolment's list may be from before the hubs had their present keys.
		return h.Policy(ctx, version, founding, brief)
	}
	return newest, err
}

// Bounds returns the newest fleet policy, of one that is known and the keepers' own. It fails unless
// enough of them answer for an unlock, and so one of three that has granted the home's allowance.
func (h Hubs) Bounds(ctx context.Context, newest *org.Notice) (*org.Notice, error) {
	return h.newestRule(ctx, newest, func(m *wire.Policy) (*org.Notice, error) { return org.ParseBounds(m.Bounds, h.List()) })
}

// newestRule returns the newest of a notice, which may be nil, and those that parse finds in the keepers' answers.
func (h Hubs) newestRule(ctx context.Context, newest *org.Notice, parse func(*wire.Policy) (*org.Notice, error)) (_ *org.Notice, err error) {
	ctx, cancel := context.WithTimeout(ctx, policyTime)
	defer cancel()
	list := h.List()
	hello := &wire.AskPolicy{Hubs: wire.ListDigest(list), Circle: h.Home.Circle, Bounds: true}
	answers, needed := h.askKeepers(ctx, list, hello, nil), share.Needed(list)
	for range cap(answers) {
		a := <-answers
		if a.err != nil {
			err = errors.Join(err, a.err)
			continue
		}
		if n, bad := parse(a.policy); bad == nil && (newest == nil || n.Time > newest.Time) {
			newest = n
		}
		needed--
	}
	if needed > 0 {
		return nil, err
	}
	return newest, nil
}

// Remind gives the keepers policies that a hub has lost. One that takes them is enough.
func (h Hubs) Remind(ctx context.Context, lost *wire.Policy) error {
	kept := keepers.Of(h.List(), h.Home.Circle)
	failed, err := h.tell(ctx, org.NewKey(), kept, func(org.Hub) wire.Message { return lost })
	if len(failed) < len(kept) || wire.Refused(err, wire.Denied) { // A hub of 0.3.0 or earlier never will.
		return nil
	}
	return err
}

type policyAnswer struct {
	policy *wire.Policy
	err    error
}

// askKeepers returns a channel that will be filled, with an answer for each keeper.
func (h Hubs) askKeepers(ctx context.Context, list *org.HubList, hello *wire.AskPolicy, reached func()) <-chan policyAnswer {
	kept := keepers.Of(list, h.Home.Circle)
	answers := make(chan policyAnswer, len(kept))
	for _, hub := range kept {
		go func() {
			c, policy, err := wire.Open[wire.Policy](ctx, h.Network, org.NewKey(), hub, reached, hello, h.Learn)
			if err == nil {
				c.Close()
			}
			answers <- policyAnswer{policy, err}
		}()
	}
	return answers
}

// tellRuns gives some hubs word of the device's runs, and returns those that have not taken it.
// Only keepers are told of the current one.
func (h Hubs) tellRuns(ctx context.Context, key ed25519.PrivateKey, hubs []org.Hub, m wire.Runs) []org.Hub {
	kept := keepers.Of(h.List(), h.Home.Circle)
	failed, _ := h.tell(ctx, key, hubs, func(hub org.Hub) wire.Message {
		if slices.Contains(kept, hub) {
			return &m
		}
		return &wire.Runs{Circle: m.Circle, Ended: m.Ended}
	})
	return failed
}
