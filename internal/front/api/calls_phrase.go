package api

import (
	"context"
	"errors"
	"net/http"

	"lockbox/internal/shell/signer"
)

// StartSigner returns a key to which one phrase can be sealed. Calls take that in place of the phrase.
func (c *Client) StartSigner(ctx context.Context) ([]byte, error) {
	return post[[]byte](ctx, c, "signer", struct{}{})
}

// sealPhrase seals a phrase to a new signer of the device's, so that the device itself never has it.
func (c *Client) sealPhrase(ctx context.Context, phrase string) (string, func(string) (string, error), error) {
	asItIs := func(answer string) (string, error) { return answer, nil }
	if signer.IsSealed(phrase) {
		return phrase, asItIs, nil
	}
	key, err := c.StartSigner(ctx)
	if failure, ok := errors.AsType[*Error](err); ok && failure.status == http.StatusNotFound {
		// An upgrade leaves the earlier release running, which has no signer and must still evict.
		return phrase, asItIs, nil
	} else if err != nil {
		return "", nil, err
	}
	return signer.Seal(phrase, key)
}

// newPhrase makes a request whose answer has a new phrase, and opens that.
func (c *Client) newPhrase(ctx context.Context, old string, request func(sealed string) phraseRequest) (MembershipChange, error) {
	sealed, open, err := c.sealPhrase(ctx, old)
	if err != nil {
		return MembershipChange{}, err
	}
	change, err := post[MembershipChange](ctx, c, "phrase", request(sealed))
	if err == nil {
		change.Phrase, err = open(change.Phrase)
	}
	return change, err
}
