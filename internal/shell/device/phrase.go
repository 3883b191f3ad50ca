package device

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io"
	"time"

	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/org"
)

// ErrNoProposal reports a new phrase that can no longer be confirmed.
var ErrNoProposal = errors.New("no such phrase is waiting to be confirmed: propose one again")

// ProposePhrase returns a new owner phrase, and the id with which to confirm it once
// its user has it. Until then nothing changes. Only the latest proposal stands.
func (o *Owner) ProposePhrase(old string) (phrase, id string, err error) {
	log := o.d.Log()
	member, owner, err := o.authority(log, old)
	if err != nil {
		return "", "", err
	}
	defer clear(owner)
	phrase, next, err := newOwner(o.d.home.Rand)
	if err != nil {
		return "", "", err
	}
	defer clear(next)
	draft, err := log.Phrase(org.KeyOf(next), o.d.id, org.KeyOf(owner))
	if err == nil {
		err = o.sign(draft, next, member, owner)
	}
	if err != nil {
		return "", "", err
	}
	o.proposal.Store(&proposal{draft, log.Epoch()})
	return phrase, draft.ID().String(), nil
}

// A proposal is a signed change of phrase, and the log that it follows.
type proposal struct {
	draft *circle.Draft
	epoch circle.Epoch
}

// ConfirmPhrase revokes the owner phrase in favour of a proposed one. It refuses if
// the log has grown since, because a record beside a change of phrase can be void.
func (o *Owner) ConfirmPhrase(ctx context.Context, id string) (Change, error) {
	p := o.proposal.Load()
	if p == nil || p.draft.ID().String() != id || p.epoch != o.d.Log().Epoch() || !o.proposal.CompareAndSwap(p, nil) {
		return Change{}, ErrNoProposal
	}
	if err := o.d.replica.Merge([][]byte{p.draft.Marshal()}); err != nil {
		return Change{}, err
	}
	return o.spread(ctx), nil
}

// ForgotPhrase leaves a request with a hub, and returns the phrase that will be
// the owner's once an admin approves it, and the code that they need for that.
func (o *Owner) ForgotPhrase(ctx context.Context) (phrase, code string, err error) {
	log := o.d.Log()
	member, err := o.signingKey(log)
	if err != nil {
		return "", "", err
	}
	client := o.d.Hub()
	if client == nil {
		return "", "", errors.New("this circle has no admin to ask: stop the device and run `lockbox init --new-circle`, which keeps its files, then invite the others")
	}
	phrase, next, err := newOwner(o.d.home.Rand)
	if err != nil {
		return "", "", err
	}
	defer clear(next)
	draft, err := log.ForgottenPhrase(org.KeyOf(next), o.d.id)
	if err != nil {
		return "", "", err
	}
	if err := o.sign(draft, next, member); err != nil {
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
