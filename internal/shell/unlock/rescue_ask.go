package unlock

// A rescue's conversation with one hub, and what the hubs' refusals add up to.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"lockbox/internal/base/pace"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/org"
	"lockbox/internal/rules/share"
	"lockbox/internal/shell/hub/wire"
)

const lastPause = 4 * time.Second

// errCarry ends a wait at a keeper, to show it the approval that another has.
var errCarry = errors.New("another keeper has the approval")

// pester asks one hub until it has given its pieces, or proves to be no keeper. One that goes by words is
// asked even then, since the other may need a newer word.
func (a *attempt) pester(ctx context.Context, list *org.HubList, hub org.Hub) {
	for pause := roundPause; ctx.Err() == nil; {
		given, err := a.ask(ctx, list, hub)
		if ctx.Err() != nil {
			return
		} else if errors.Is(err, errCarry) {
			continue
		}
		var word share.Signed[share.Word]
		if refusal, ok := errors.AsType[*wire.Refusal](err); ok {
			word = refusal.Word
		} else if given != nil {
			word = given.Word
		}
		wanted := false
		a.update(func() {
			if word != nil {
				a.words[hub.Key] = word
			}
			if given != nil {
				a.given[hub.Key] = given
			}
			a.errs[hub.Key], wanted = err, slices.ContainsFunc(a.hubsToAsk(list), hub.Is)
		})
		if given != nil && word == nil || !wanted {
			return
		}
		pace.Sleep(ctx, pace.Jitter(pause))
		pause = min(2*pause, lastPause)
	}
}

// ask makes one connection, which lasts for as long as the hub holds the request.
func (a *attempt) ask(ctx context.Context, list *org.HubList, hub org.Hub) (given *wire.Rescued, err error) {
	var shown bool
	var carry <-chan struct{}
	hello := func(c *wire.Conn) (wire.Message, error) {
		proof, err := c.ProofFor(hub.Key, circle.IDOf(a.Key))
		if err != nil {
			return nil, err
		}
		a.mu.Lock()
		defer a.mu.Unlock()
		m := &wire.Rescue{Hubs: wire.ListDigest(list), User: a.User, Circle: a.circle, Name: a.Name, Version: a.Version, Approval: a.approval}
		m.Words, shown, carry = slices.Collect(maps.Values(a.words)), a.approval != nil, a.approved
		m.Proof, err = a.Prove(proof)
		a.broken = cmp.Or(a.broken, err)
		return m, err
	}
	opening, cancel := context.WithTimeout(ctx, roundTime)
	defer cancel()
	c, first, err := wire.OpenRescue(opening, a.Network, a.Key, hub, hello, a.learn)
	if err != nil {
		return nil, err
	}
	a.hear(hub, first, shown)
	caller := wire.NewCaller(c, func(m wire.Message) error {
		switch m := m.(type) {
		case *wire.Awaiting:
			a.hear(hub, m, shown)
			return nil
		case *wire.Arrivals:
			a.update(func() { a.arrivals.Include(m.Joins) })
			return nil
		case *wire.Rescued:
			given = m
		}
		return wire.ErrUnexpected
	})
	if shown || first.Approval != nil {
		carry = nil
	}
	select {
	case <-caller.Done():
	case <-ctx.Done():
	case <-carry:
		select { // The helpdesk is probably telling this one too.
		case <-caller.Done():
		case <-time.After(hedge):
			err = errCarry
		}
	}
	caller.Stop()
	if given != nil {
		return given, nil
	} else if err == nil {
		err = fmt.Errorf("hub %s: %w", hub.Addr, caller.Err())
	}
	return nil, err
}

func (a *attempt) learn(data []byte) {
	a.update(func() {
		if list := a.List.Successor(data); list != nil {
			a.List = list
		}
	})
}

// hear takes a keeper's word on a request, which may have shown it the approval.
func (a *attempt) hear(hub org.Hub, m *wire.Awaiting, shown bool) {
	a.update(func() {
		a.circle = cmp.Or(a.circle, m.Circle)
		switch {
		case m.Circle != a.circle:
			a.errs[hub.Key] = fmt.Errorf("hub %s has another circle with that phrase", hub.Addr)
		case m.Approval == nil:
			a.errs[hub.Key], a.lapsed = nil, a.lapsed || m.Lapsed
			if m.Lapsed && shown && a.approval != nil {
				a.approval, a.approved = nil, make(chan struct{})
			}
		case a.approval == nil:
			a.approval = m.Approval
			close(a.approved)
		default: // Its last error stands until it has answered.
			a.approval = m.Approval
		}
	})
}

// A verdict is a hub's refusal that stands for one of this package's errors.
type verdict struct {
	*wire.Refusal
	kind error
}

func (v verdict) Unwrap() []error { return []error{v.Refusal, v.kind} }

// verdictOf returns a refusal that asking again would not change, or nil.
func verdictOf(err error) error {
	refusal, ok := errors.AsType[*wire.Refusal](err)
	switch {
	case !ok:
		return nil
	case refusal.Order != nil:
		return verdict{refusal, ErrOffboarded}
	case refusal.Code == wire.Suspended:
		return verdict{refusal, ErrSuspended}
	case refusal.Code == wire.NoStandby:
		return verdict{refusal, ErrNoStandby}
	case refusal.Code == wire.Denied || refusal.Code == wire.OutOfBounds || refusal.Code == wire.Rationed:
		return refusal
	}
	return nil
}

// unfound says why no hub holds the request, given all their errors, unless it is worth waiting. A circle has so many keepers.
func unfound(errs []error, keepers int, impatient bool) error {
	var silent []error
	for _, err := range errs {
		if v := verdictOf(err); v != nil {
			return v
		} else if !wire.Refused(err, wire.Unproven) {
			silent = append(silent, err)
		}
	}
	switch {
	case len(silent) < keepers:
		return ErrWrongPhrase
	case !impatient:
		return nil
	case len(silent) < len(errs):
		return fmt.Errorf("the hubs that answered know no circle of that user with that owner phrase, but one of these may: %w", errors.Join(silent...))
	}
	return fmt.Errorf("no hub takes the request: %w", errors.Join(silent...))
}

// hopeless says why some keepers will give no share, if they will not. So many have given pieces, to no avail, and the rest have errors or hold the request.
func hopeless(errs []error, given, keepers, needed int, impatient bool) error {
	var last error
	refusing, lacking := 0, 0
	for _, err := range errs {
		switch v := verdictOf(err); {
		case v != nil:
			last, refusing = v, refusing+1
		case wire.Refused(err, wire.Unproven):
			last, refusing = ErrWrongPhrase, refusing+1
		case errors.Is(err, wire.ErrNoRescue):
			last, refusing = err, refusing+1
		case wire.Refused(err, wire.Unreachable):
			lacking++
		}
	}
	switch {
	case keepers-refusing < needed && (impatient || given+len(errs) == keepers): // One that holds the request may have news for the rest.
		return last
	case given == keepers || impatient && (keepers-refusing-lacking < needed || given+refusing+lacking == keepers):
		return ErrNoPieces
	}
	return nil
}
