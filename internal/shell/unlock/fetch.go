// Package unlock is a device's side of the hub unlock policy: it fetches the
// share from the keepers, deposits it with them, and tells them of a lock.
// It also leaves a standby's share with them, and gets it back for a rescue.
// None of that needs a running device.
package unlock

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"lockbox/internal/base/pace"
	"lockbox/internal/rules/keepers"
	"lockbox/internal/rules/org"
	"lockbox/internal/rules/share"
	"lockbox/internal/shell/hub/wire"
	"lockbox/internal/shell/link"
)

const (
	// hedge is how long two keepers have before the next hub is asked too.
	hedge = 300 * time.Millisecond
	// reach is how many hubs are asked at most. Those after the keepers may have
	// kept the circle before hubs were added.
	reach      = 3 * keepers.Count
	roundTime  = 6 * time.Second
	useUpTime  = time.Second
	roundPause = 500 * time.Millisecond
	// carryRounds is twice what two keepers need to hear each other by way of the home, since a nonce may end meanwhile.
	carryRounds = 4
)

// Hubs reaches one home's keepers. It is safe for concurrent use.
type Hubs struct {
	Network link.Network
	Home    share.Home
	// List returns the newest list, and Learn is given any that a hub sends.
	List  func() *org.HubList
	Learn func([]byte)
}

// A Request is what a locked home asks with.
type Request struct {
	Asker   ed25519.PrivateKey
	Spell   share.Spell
	Offline time.Duration
	Noted   bool   // as in wire.Unlock
	Version string // of this program
	Plea    wire.Plea
	Fits    func(share.Share) bool
	// Owner, if set, gives the owner key. It is called only if a restored share needs that.
	Owner func() (ed25519.PrivateKey, error)
	// Patience is how long to go on starting new rounds.
	Patience time.Duration
}

// A Refusal reports that the hubs did not give a home its share.
type Refusal struct {
	Home     share.Home
	Removed  bool      // a hub says that the device is not a member
	unproven []org.Key // the hubs that want the owner's consent
	noPhrase error
	lost     bool // a keeper has no piece
	reasons  map[string]error
}

// Suspended reports whether a keeper says that the device's user is suspended.
func (r *Refusal) Suspended() bool { return r.reason(wire.Suspended) != nil }

// reason returns a keeper's refusal with a code, or nil.
func (r *Refusal) reason(code wire.Code) *wire.Refusal {
	for _, err := range r.reasons {
		if refusal, ok := errors.AsType[*wire.Refusal](err); ok && refusal.Code == code {
			return refusal
		}
	}
	return nil
}

// Barred reports whether the hubs mean the home to stay locked, even if it has an allowance.
func (r *Refusal) Barred() bool { return r.Removed || r.Suspended() }

func (r *Refusal) Error() string {
	if r.Removed {
		return "this device has been removed from its circle, so the hubs do not unlock it: if that was a mistake, ask an admin for `lockbox admin release`"
	}
	if r.Suspended() {
		return wire.WhySuspended
	}
	if ruled := r.reason(wire.OutOfBounds); ruled != nil {
		return ruled.Error()
	}
	advice := "connect to the network and try again"
	if r.lost {
		advice = "if this lasts, ask an admin to run `lockbox admin restore-shares`"
	}
	if r.noPhrase != nil {
		advice = r.noPhrase.Error()
	} else if r.unproven != nil {
		advice = "run `lockbox unlock`, and give the owner phrase"
	}
	var reasons []string
	for _, addr := range slices.Sorted(maps.Keys(r.reasons)) {
		reasons = append(reasons, r.reasons[addr].Error())
	}
	if reasons == nil {
		reasons = []string{"their pieces are of an earlier share"}
	}
	return fmt.Sprintf("this home needs its share from the organisation's hubs, and too few gave it: %s (%s)", advice, strings.Join(reasons, "; "))
}

// A fetch gathers pieces over several rounds.
type fetch struct {
	Hubs
	Request
	pieces    map[org.Key]share.Piece
	words     map[org.Key]share.Signed[share.Word] // the latest from each keeper
	once      bool
	consent   share.Signed[share.Consent]
	consentTo []org.Key
	misfit    bool // enough pieces have come, and gave no share that fits
	refusal   Refusal
}

// Fetch returns the share, and whether the root key allowed it to a removed
// device. The error is a *Refusal, unless ctx has ended.
func (h Hubs) Fetch(ctx context.Context, r Request) (s share.Share, once bool, err error) {
	f := &fetch{Hubs: h, Request: r, pieces: map[org.Key]share.Piece{}, words: map[org.Key]share.Signed[share.Word]{}, refusal: Refusal{Home: h.Home, reasons: map[string]error{}}}
	for deadline, carried := time.Now().Add(r.Patience), 0; ; {
		list := h.List()
		if s, ok := f.round(ctx, list); ok {
			if f.once {
				f.useUp(ctx, list)
			}
			return s, f.once, nil
		}
		if ctx.Err() != nil && f.refusal.Barred() { // A silent hub must not drown the others' word.
			return s, false, &f.refusal
		} else if ctx.Err() != nil {
			return s, false, ctx.Err()
		}
		again := f.getConsent() || h.List().Replaces(list)
		// They are of an earlier share. Only a plea tells the keepers, and so the root key, of this one.
		if len(f.pieces) >= share.Needed(list) && !f.once {
			clear(f.pieces)
			again, f.misfit = again || !f.misfit, true
		}
		if len(f.words) >= share.Needed(list) && carried < carryRounds && !f.refusal.Barred() {
			again, carried = true, carried+1
		}
		if again {
			continue
		}
		if f.refusal.Barred() || f.refusal.reason(wire.OutOfBounds) != nil || f.refusal.noPhrase != nil || time.Now().After(deadline) {
			return s, false, &f.refusal
		}
		pace.Sleep(ctx, pace.Jitter(roundPause))
	}
}

// getConsent reports whether the owner's consent is now at hand for a hub that has not had it.
func (f *fetch) getConsent() bool {
	if f.Owner == nil || f.refusal.Removed || len(f.refusal.unproven) == len(f.consentTo) {
		return false
	}
	if f.consent == nil {
		owner, err := f.Owner()
		if err != nil {
			f.refusal.noPhrase = err
			return false
		}
		f.consent = share.Sign(share.Consent{Owner: org.KeyOf(owner), Home: f.Home, Spell: f.Spell.Name()}, owner)
		clear(owner)
	}
	f.consentTo = slices.Clone(f.refusal.unproven)
	return true
}

// useUp takes the rest of a release's pieces, so that none is left for a second unlock.
func (f *fetch) useUp(ctx context.Context, list *org.HubList) {
	ctx, cancel := context.WithTimeout(ctx, useUpTime)
	defer cancel()
	for _, hub := range keepers.Of(list, f.Home.Circle) {
		if _, has := f.pieces[hub.Key]; !has {
			if c, _, err := f.open(ctx, list, hub, nil); err == nil {
				c.Close()
			}
		}
	}
}

type answer struct {
	hub     org.Hub
	release *wire.Release
	err     error
}

// round asks two hubs at once, and the next whenever one fails or is slow.
func (f *fetch) round(ctx context.Context, list *org.HubList) (share.Share, bool) {
	var asking sync.WaitGroup
	defer asking.Wait()
	ctx, cancel := context.WithTimeout(ctx, roundTime)
	defer cancel()
	queue := keepers.Rank(list, f.Home.Circle)
	kept := slices.Clone(keepers.First(queue))
	queue = slices.DeleteFunc(queue[:min(len(queue), reach)], func(h org.Hub) bool { _, has := f.pieces[h.Key]; return has })
	answers, running := make(chan answer, len(queue)), 0
	words := slices.Collect(maps.Values(f.words))
	askNext := func() {
		if len(queue) > 0 {
			hub := queue[0]
			queue, running = queue[1:], running+1
			asking.Go(func() { answers <- f.ask(ctx, list, hub, words) })
		}
	}
	askNext()
	askNext()
	// Under load a hedge only adds to it, so each waits twice as long as the last.
	for wait, slow := hedge, time.After(hedge); running > 0; {
		select {
		case <-slow:
			askNext()
			wait *= 2
			slow = time.After(wait)
		case a := <-answers:
			if running--; a.err != nil {
				f.refusal.Removed = f.refusal.Removed || a.release != nil && a.release.Removed
				if wire.Refused(a.err, wire.Unproven) && !slices.Contains(f.refusal.unproven, a.hub.Key) {
					f.refusal.unproven = append(f.refusal.unproven, a.hub.Key)
				}
				if slices.Contains(kept, a.hub) {
					f.refusal.reasons[a.hub.Addr] = a.err
					if refusal, _ := errors.AsType[*wire.Refusal](a.err); refusal != nil && refusal.Word != nil {
						f.words[a.hub.Key] = refusal.Word // It has its piece.
					} else if a.release != nil {
						f.refusal.lost = true
					}
				}
				askNext()
				continue
			}
			delete(f.refusal.reasons, a.hub.Addr)
			f.pieces[a.hub.Key], f.once = *a.release.Piece, f.once || a.release.Once
			if s, ok := share.Combine(f.pieces, f.Fits); ok {
				return s, true
			}
			f.refusal.lost = f.refusal.lost || len(f.pieces) >= share.Needed(list) // One is of an earlier share.
			if running == 0 {
				askNext()
			}
		}
	}
	return share.Share{}, false
}

func (f *fetch) open(ctx context.Context, list *org.HubList, hub org.Hub, words []share.Signed[share.Word]) (*wire.Conn, *wire.Release, error) {
	hello := &wire.Unlock{Hubs: wire.ListDigest(list), Home: f.Home, Spell: f.Spell, Offline: uint32((f.Offline + time.Second - 1) / time.Second)}
	hello.Noted, hello.Version, hello.Words = f.Noted, f.Version, words
	if slices.Contains(f.consentTo, hub.Key) {
		hello.Consent = f.consent
	}
	return wire.Open[wire.Release](ctx, f.Network, f.Asker, hub, nil, hello, f.Learn)
}

func (f *fetch) ask(ctx context.Context, list *org.HubList, hub org.Hub, words []share.Signed[share.Word]) answer {
	c, release, err := f.open(ctx, list, hub, words)
	if err != nil {
		return answer{hub: hub, err: err}
	}
	defer c.Close()
	if release.Piece != nil && f.misfit {
		// The hub hangs up once it has heard, unless it still has the piece of this home's generation.
		if displaced, err := wire.Greet[wire.Release](ctx, c, &f.Plea, nil); err == nil && displaced.Piece != nil {
			release = displaced
		}
	} else if release.Piece == nil {
		if _, err = wire.Greet[wire.Done](ctx, c, &f.Plea, nil); err == nil {
			err = wire.ErrUnexpected
		}
		err = fmt.Errorf("hub %s: %w", hub.Addr, err)
	}
	return answer{hub, release, err}
}

// tell sends each of some hubs a hello, and returns those that did not answer Done.
func (h Hubs) tell(ctx context.Context, key ed25519.PrivateKey, hubs []org.Hub, hello func(org.Hub) wire.Message) (failed []org.Hub, err error) {
	errs := h.tellEach(ctx, key, hubs, hello)
	for i, hub := range hubs {
		if errs[i] != nil {
			failed = append(failed, hub)
		}
	}
	return failed, errors.Join(errs...)
}

// tellEach is tell, with each hub's error.
func (h Hubs) tellEach(ctx context.Context, key ed25519.PrivateKey, hubs []org.Hub, hello func(org.Hub) wire.Message) []error {
	ctx, cancel := context.WithTimeout(ctx, roundTime)
	defer cancel()
	errs := make([]error, len(hubs))
	var calls sync.WaitGroup
	for i, hub := range hubs {
		calls.Go(func() {
			var c *wire.Conn
			if c, _, errs[i] = wire.Open[wire.Done](ctx, h.Network, key, hub, nil, hello(hub), h.Learn); errs[i] == nil {
				c.Close()
			}
		})
	}
	calls.Wait()
	return errs
}
