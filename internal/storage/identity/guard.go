package identity

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"io"

	"github.com/fxamacker/cbor/v2"

	"lockbox/internal/rules/org"
	"lockbox/internal/rules/share"
)

// guardedVersion starts the content of a file whose keys also need a share.
const guardedVersion = 2

// Guarded is all that the local secret opens of a home under the hub policy. As
// an error, it says that the share is needed.
type Guarded struct {
	_      struct{} `cbor:",toarray"`
	Ticket share.Signed[share.Ticket]
	Asker  ed25519.PrivateKey
	Box    []byte // the keys, under the share
}

func (*Guarded) Error() string { return "this home needs its share from the organisation's hubs" }

// Home says whose keys these are.
func (g *Guarded) Home() share.Home {
	t, _ := g.Ticket.Peek() // parseGuarded has checked it.
	return t.Home
}

// Fits reports whether a share opens the keys. It decrypts them to find out.
func (g *Guarded) Fits(s share.Share) bool {
	plain, err := s.Open(g.Box)
	clear(plain)
	return err == nil
}

// Open returns the keys, which Save then guards again.
func (g *Guarded) Open(s share.Share) (*Keys, error) {
	plain, err := s.Open(g.Box)
	if err != nil {
		return nil, err
	}
	defer clear(plain)
	k, err := parseKeys(plain)
	if err == nil {
		k.Ticket = g.Ticket
	}
	return k, err
}

func parseGuarded(body []byte) error {
	g := &Guarded{}
	if cbor.Unmarshal(body, g) != nil || len(g.Asker) != ed25519.PrivateKeySize {
		return errMalformed
	}
	if _, err := g.Ticket.Peek(); err != nil {
		return errMalformed
	}
	return g
}

// Share returns the device's share. It follows from the keys that it protects,
// so no crash can leave the home and the hubs with different ones.
func (k *Keys) Share() share.Share { return share.Derive(k.LocalKey("share " + k.Circle.String())) }

// Asker returns the key with which the device asks for its share, of any generation.
func (k *Keys) Asker() ed25519.PrivateKey {
	return ed25519.NewKeyFromSeed(k.LastingKey("asker " + k.Circle.String()))
}

// Guard draws a new Own, and signs the ticket that makes Save guard the keys under a
// policy. The caller first puts in OldKEM the keys that open what is stored.
func (k *Keys) Guard(rand io.Reader, generation share.Generation, policy *org.Notice) error {
	fresh, err := Generate(rand, "")
	if err != nil {
		return err
	}
	k.Own, k.Generation = fresh.KEM, generation
	return k.SignTicket(policy)
}

// SignTicket replaces the ticket with one that follows a policy.
func (k *Keys) SignTicket(policy *org.Notice) error {
	home := share.HomeOf(k.Circle, k.ID)
	escrow, err := k.Share().Escrow(home, policy.Escrow)
	if err == nil {
		k.Ticket = share.Sign(share.Ticket{Home: home, Asker: org.KeyOf(k.Asker()), Escrow: escrow, Policy: policy.Time, Generation: k.Generation}, k.Sign)
	}
	return err
}

func (k *Keys) guard(plain []byte) ([]byte, error) {
	body, err := cbor.Marshal(Guarded{Ticket: k.Ticket, Asker: k.Asker(), Box: k.Share().Seal(plain)})
	return append([]byte{guardedVersion}, body...), err
}

// Export returns what lets another process open the file that a secret last
// opened. It is not the passphrase, and opens no other home.
func Export(with Secret) []byte {
	s := with.state()
	s.mu.Lock()
	defer s.mu.Unlock()
	return append(bytes.Clone(s.header), s.key...)
}

// Import reverses Export.
func Import(data []byte) (Secret, error) {
	if _, _, err := parseHeader(data); err != nil || len(data) != headerSize+keySize {
		return nil, errors.New("that is not the key of a home")
	}
	return &secret{source: fixed{}, header: bytes.Clone(data[:headerSize]), key: bytes.Clone(data[headerSize:])}, nil
}
