// Package signer keeps the owner phrase out of a device's memory, where Go could never erase it.
//
// The device starts a short-lived process, which makes a key pair. A client seals the phrase to
// that, so the device passes on only ciphertext. The process signs one record and ends.
package signer

import (
	"crypto/ed25519"
	"io"

	"lockbox/internal/rules/adoption"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/org"
)

// An Authority signs one record for a circle's owner. It is not safe for concurrent use.
type Authority interface {
	// Key returns the owner key that the phrase gives.
	Key() (org.Key, error)
	// Keys is Key for several phrases that were given one after another.
	Keys() ([]org.Key, error)
	// Successor makes a new phrase, and returns it in the form in which the first was given.
	Successor() (key org.Key, phrase string, err error)
	// Adopt signs a choice of hub with the key that was returned last. It must come before Sign.
	Adopt(adoption.Choice) (*adoption.Adoption, error)
	// Sign adds the signatures of the keys that Key, Keys and Successor have returned.
	Sign(*circle.Draft) error
	// Close forgets the keys. It may be called again.
	Close()
}

// plain is an Authority in this process.
type plain struct {
	phrase string
	rand   io.Reader
	keys   []ed25519.PrivateKey
}

// Plain returns an Authority for a phrase that this process has already seen.
func Plain(phrase string, rand io.Reader) Authority { return &plain{phrase: phrase, rand: rand} }

func (p *plain) Key() (org.Key, error) { return p.take(p.phrase) }

func (p *plain) Keys() (keys []org.Key, _ error) {
	for _, phrase := range circle.SplitPhrases(p.phrase) {
		key, err := p.take(phrase)
		if err != nil {
			return nil, err
		}
		keys = append(keys, key)
	}
	return keys, nil
}

func (p *plain) Successor() (key org.Key, phrase string, err error) {
	if phrase, err = circle.NewPhrase(p.rand); err == nil {
		key, err = p.take(phrase)
	}
	return key, phrase, err
}

func (p *plain) take(phrase string) (org.Key, error) {
	key, err := circle.OwnerKey(phrase)
	if err != nil {
		return org.Key{}, err
	}
	p.keys = append(p.keys, key)
	return org.KeyOf(key), nil
}

func (p *plain) Adopt(c adoption.Choice) (*adoption.Adoption, error) {
	return c.Sign(p.keys[len(p.keys)-1])
}

func (p *plain) Sign(draft *circle.Draft) error { return draft.Sign(p.keys...) }

func (p *plain) Close() {
	for _, key := range p.keys {
		clear(key)
	}
	p.phrase, p.keys = "", nil
}
