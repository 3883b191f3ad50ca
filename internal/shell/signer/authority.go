// Package signer keeps the owner phrase out of a device's memory, where Go could never erase it.
//
// The device starts a short-lived process, which makes a key pair. A client seals the phrase to
// that, so the device passes on only ciphertext. The process signs the records of one command, and ends.
package signer

import (
	"crypto/ed25519"
	"io"
	"slices"

	"lockbox/internal/rules/adoption"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/org"
	"lockbox/internal/rules/share"
	"lockbox/internal/rules/standby"
)

// An Authority signs for a circle's owner. It is not safe for concurrent use.
type Authority interface {
	// Key returns the owner key that the phrase gives.
	Key() (org.Key, error)
	// Keys is Key for several phrases that were given one after another.
	Keys() ([]org.Key, error)
	// Successor makes a new phrase, and returns it in the form in which the first was given.
	Successor() (key org.Key, phrase string, err error)
	// Adopt signs a choice of hub with the key that was returned last.
	Adopt(adoption.Choice) (*adoption.Adoption, error)
	// Standby derives a standby from a share and the owner key that was returned last. It inherits the key before that one.
	Standby(Order) (Standby, error)
	// SignTicket signs as the last standby.
	SignTicket(share.Ticket) (share.Signed[share.Ticket], error)
	// Sign adds the signatures that a draft needs of the keys that have been returned, the last standby's among them.
	Sign(*circle.Draft) error
	// Close forgets the keys. It may be called again.
	Close()
}

// An Order is what a standby is made from, besides the phrase.
type Order struct {
	Circle      circle.ID
	Share       share.Share
	ChunkSecret [32]byte
}

// A Standby is the public part of one.
type Standby struct {
	ID  circle.DeviceID
	KEM []byte
	// Boxed is its legacy, for its ticket.
	Boxed []byte
}

// plain is an Authority in this process.
type plain struct {
	phrase  string
	rand    io.Reader
	keys    []ed25519.PrivateKey
	standby ed25519.PrivateKey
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

func (p *plain) Standby(o Order) (Standby, error) {
	owner := p.keys[len(p.keys)-1]
	keys, legacy := standby.Derive(owner, o.Circle, o.Share), standby.Legacy{ChunkSecret: o.ChunkSecret}
	if replaced := p.keys[max(0, len(p.keys)-2)]; !replaced.Equal(owner) {
		legacy.Owners = []ed25519.PrivateKey{replaced}
	}
	p.standby = keys.Sign
	return Standby{keys.ID, keys.KEM.PublicKey().Bytes(), keys.Box(legacy)}, nil
}

func (p *plain) SignTicket(t share.Ticket) (share.Signed[share.Ticket], error) {
	return share.Sign(t, p.standby), nil
}

func (p *plain) Sign(draft *circle.Draft) error {
	needless := func(key ed25519.PrivateKey) bool { return key == nil || !draft.Needs(org.KeyOf(key)) }
	return draft.Sign(slices.DeleteFunc(append(slices.Clone(p.keys), p.standby), needless)...)
}

func (p *plain) Close() {
	for _, key := range p.keys {
		clear(key)
	}
	clear(p.standby)
	p.phrase, p.keys, p.standby = "", nil, nil
}
