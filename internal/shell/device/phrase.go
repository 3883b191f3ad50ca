package device

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	"lockbox/internal/base/text"
	"lockbox/internal/rules/adoption"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/org"
	"lockbox/internal/shell/signer"
)

// ErrNoProposal reports a new phrase that can no longer be confirmed.
var ErrNoProposal = errors.New("no such phrase is waiting to be confirmed: propose one again")

// ErrUnheard refuses a change of phrase that would be signed on a log which nobody has confirmed.
var ErrUnheard = errors.New("no other member or hub is in reach, and a change of phrase made apart can put a device out of the circle, or leave no phrase that works")

// ErrMayBeOld refuses a record that a member might not be able to read.
var ErrMayBeOld = errors.New("may run Lockbox 0.2.1 or earlier, and would then hear of no further eviction")

// A Proposal is a new owner phrase that has yet to replace the old one.
type Proposal struct {
	// ID confirms it, once its user has the Phrase.
	Phrase, ID string
	// Warning is a sentence, if some member's records may be missing here. Alone says that all may be.
	Warning string
	Alone   bool
}

// ProposePhrase gathers the newest log in reach, and makes a new owner phrase. Nothing
// changes until it is confirmed. Only the latest proposal stands.
func (o *Owner) ProposePhrase(ctx context.Context, old string) (Proposal, error) {
	return o.propose(ctx, old, false)
}

// propose also evicts the standbys, which the old phrase gives. It makes another if there were any, or wantStandby is set.
func (o *Owner) propose(ctx context.Context, old string, wantStandby bool) (Proposal, error) {
	by, err := o.signers.Authority(old, o.d.home.Rand)
	if err != nil {
		return Proposal{}, err
	}
	defer by.Close()
	if _, err := o.signingKey(o.d.Log()); err != nil {
		return Proposal{}, err
	}
	o.gather(ctx)
	heard, log := o.spread(ctx), o.d.Log()
	member, err := o.signingKey(log)
	if err != nil {
		return Proposal{}, err
	}
	before := log
	if log.HasStandby() {
		_, owner, err := o.authority(log, by)
		if err == nil {
			err = o.checkStandbysMayGo(log)
		}
		if err == nil {
			log, err = o.d.home.evictAll(log, log.Standbys(), member, owner, by)
		}
		if err != nil {
			return Proposal{}, err
		}
	}
	drafter, err := o.phraseDrafter(log, by)
	if err != nil {
		return Proposal{}, err
	}
	next, phrase, err := by.Successor()
	if err != nil {
		return Proposal{}, err
	}
	var adopted *adoption.Adoption
	if current := o.d.adopter.current.Load(); current.Stands(log) { // Members take a choice only under the phrase that works.
		if adopted, err = by.Adopt(current.Renewed(o.d.home.Now())); err != nil {
			return Proposal{}, err
		}
	}
	draft, err := drafter(next)
	if err == nil {
		err = o.d.home.sign(draft, member, by)
	}
	if err == nil {
		log, err = log.Add(draft)
	}
	if err != nil {
		return Proposal{}, err
	}
	pending := &pendingPhrase{id: draft.ID(), records: log.Since(before.Heads()), epoch: before.Epoch(), adopted: adopted}
	if wantStandby || before.HasStandby() {
		pending.standby, pending.noStandby = o.draftStandby(ctx, log, next, by)
	}
	o.pending.Store(pending)
	p := Proposal{Phrase: phrase, ID: draft.ID().String()}
	if unheard := o.unheard(heard); len(unheard) > 0 {
		p.Alone = len(heard.Holders) == 0
		p.Warning = "Not in reach: " + strings.Join(unheard, ", ") + ". A device that joined there unknown to this one would be held until it joins again, " +
			"and if the phrase was changed there too, no phrase would work."
	}
	return p, nil
}

// phraseDrafter returns what drafts a change of phrase: on the owner's word, or if changes
// have crossed and left no owner, on that of all their phrases.
func (o *Owner) phraseDrafter(log *circle.Log, by signer.Authority) (func(next org.Key) (*circle.Draft, error), error) {
	needed := log.Rivals()
	if needed == 0 {
		_, owner, err := o.authority(log, by)
		return func(next org.Key) (*circle.Draft, error) { return log.Phrase(next, o.d.id, owner) }, err
	}
	known := o.d.observe(o.d.standing())
	for _, m := range log.Members() {
		if m.ID != o.d.id && !known[m.ID.String()].Upgraded {
			return nil, fmt.Errorf("%s %w", text.Safe(log.Label(m.ID)), ErrMayBeOld)
		}
	}
	rivals, err := by.Keys()
	return func(next org.Key) (*circle.Draft, error) {
		draft, err := log.RivalPhrase(next, o.d.id, rivals)
		if errors.Is(err, circle.ErrWrongPhrase) {
			err = fmt.Errorf("%w: give the last one that worked and each that was made since, %d in all, on one line", err, needed)
		}
		return draft, err
	}, err
}

// A pendingPhrase is a signed change of phrase, and the log that it follows.
type pendingPhrase struct {
	id circle.RecordID
	// records has the evictions of the standbys, and then the change.
	records [][]byte
	epoch   circle.Epoch
	// adopted is the choice of a personal hub, signed again with the new phrase, or nil.
	adopted *adoption.Adoption
	// standby is the new phrase's, unless it is to have none, or noStandby says why it cannot.
	standby   *newStandby
	noStandby error
}

// ConfirmPhrase revokes the owner phrase in favour of a proposed one. It refuses if
// the log has grown since, because a record beside a change of phrase can be void.
func (o *Owner) ConfirmPhrase(ctx context.Context, id string) (Change, error) {
	p := o.pending.Load()
	if p == nil || p.id.String() != id || p.epoch != o.d.Log().Epoch() || !o.pending.CompareAndSwap(p, nil) {
		return Change{}, ErrNoProposal
	}
	defer p.standby.forget()
	if err := o.d.replica.Merge(p.records); err != nil {
		return Change{}, err
	}
	o.d.adopter.hear(p.adopted.Marshal())
	if p.standby != nil { // The old phrase must not have to wait for the hubs.
		if p.noStandby = p.standby.reserve(ctx, o.d.Log()); p.noStandby == nil {
			p.noStandby = o.d.replica.Merge(p.standby.join)
		}
	}
	change := o.spread(ctx)
	change.NoStandby = p.noStandby
	return change, nil
}

// ForgotPhrase leaves a request with a hub, and returns the phrase that will be
// the owner's once an admin approves it, and the code that they need for that.
// given is empty, or an empty phrase that is sealed, in which case the new one is too.
func (o *Owner) ForgotPhrase(ctx context.Context, given string) (phrase, code string, err error) {
	by, err := o.signers.Authority(given, o.d.home.Rand)
	if err != nil {
		return "", "", err
	}
	defer by.Close()
	log := o.d.Log()
	member, err := o.signingKey(log)
	if err != nil {
		return "", "", err
	}
	client := o.d.Hub()
	if client == nil || log.Enrolment() == nil {
		return "", "", errors.New("this circle has no admin to ask: stop the device and run `lockbox init --new-circle`, which keeps its files, then invite the others")
	}
	next, phrase, err := by.Successor()
	if err != nil {
		return "", "", err
	}
	draft, err := log.ForgottenPhrase(next, o.d.id)
	if err != nil {
		return "", "", err
	}
	if err := o.d.home.sign(draft, member, by); err != nil {
		return "", "", err
	}
	ctx, cancel := context.WithTimeout(ctx, 10*time.Second)
	defer cancel()
	if err := client.RequestPhrase(ctx, draft.Marshal()); err != nil {
		return "", "", fmt.Errorf("no hub took the request (`lockbox doctor` says why): %w", err)
	}
	return phrase, draft.Code(), nil
}

func newOwner(rand io.Reader) (phrase string, key ed25519.PrivateKey, err error) {
	if phrase, err = circle.NewPhrase(rand); err == nil {
		key, err = circle.OwnerKey(phrase)
	}
	return phrase, key, err
}
