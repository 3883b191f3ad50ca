package wire

import (
	"crypto/cipher"
	"crypto/ecdh"
	"crypto/ed25519"
	"crypto/hpke"
	"crypto/rand"
	"crypto/sha512"
	"errors"
	"slices"

	"filippo.io/edwards25519"
	"github.com/fxamacker/cbor/v2"
	"golang.org/x/crypto/chacha20poly1305"

	"lockbox/internal/base/must"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/org"
)

// A query asks a hub for a circle's newest log in one datagram, which saves the two
// round trips of TCP and TLS. It is sealed to the hub's key under a key that is used
// once. So nobody on the path can tell whose it is, and a reply that opens was made by
// that hub after the query was.

const (
	// QuerySize is that of every query and reply, so a forged sender gains nothing.
	QuerySize   = 1100
	queryDomain = "lockbox hub query 1"
	// maxQueryHeads is far more than a log has unless it has just been forked many ways.
	maxQueryHeads = 8
	encSize       = 32
)

var errBadQuery = errors.New("not a query for this hub")

// A QueryID tells the query that a reply belongs to.
type QueryID [8]byte

// QueryIDOf returns the id of a query or a reply.
func QueryIDOf(datagram []byte) (id QueryID) {
	copy(id[:], datagram)
	return id
}

// A Query is what a device asks.
type Query struct {
	_         struct{} `cbor:",toarray"`
	Circle    circle.ID
	Device    circle.DeviceID
	Heads     []circle.RecordID
	Signature [ed25519.SignatureSize]byte
}

// A Reply is a hub's answer to a member's Query.
type Reply struct {
	_ struct{} `cbor:",toarray"`
	// Checked says that the hub has asked the circle's keepers since the query came.
	Checked bool
	Heads   []circle.RecordID
	// Records are those that the device lacks, or none if they do not fit.
	Records [][]byte
	// Online has the members that are connected to a hub, or is nil if they do not fit.
	Online []circle.DeviceID
}

// An Exchange is the secret that one query and its reply share.
type Exchange struct {
	id   QueryID
	aead cipher.AEAD
}

type exporter interface {
	Export(context string, length int) ([]byte, error)
}

func newExchange(enc []byte, e exporter) *Exchange {
	return &Exchange{QueryIDOf(enc), must.Get(chacha20poly1305.NewX(must.Get(e.Export("reply", chacha20poly1305.KeySize))))}
}

func querySigned(enc []byte, hub org.Key, id circle.ID) []byte {
	return slices.Concat([]byte(queryDomain+"\x00"), enc, hub[:], id[:])
}

// SealQuery returns a device's query to one hub.
func SealQuery(key ed25519.PrivateKey, hub org.Key, id circle.ID, heads []circle.RecordID) ([]byte, *Exchange, error) {
	point, err := new(edwards25519.Point).SetBytes(hub[:])
	if err != nil {
		return nil, nil, err
	}
	to := must.Get(hpke.DHKEM(ecdh.X25519()).NewPublicKey(point.BytesMontgomery()))
	enc, sender, err := hpke.NewSender(to, hpke.HKDFSHA256(), hpke.ChaCha20Poly1305(), []byte(queryDomain))
	if err != nil {
		return nil, nil, err
	}
	q := Query{Circle: id, Device: circle.IDOf(key), Heads: heads[:min(len(heads), maxQueryHeads)]}
	copy(q.Signature[:], ed25519.Sign(key, querySigned(enc, hub, id)))
	plain := make([]byte, QuerySize-encSize-chacha20poly1305.Overhead)
	copy(plain, must.Get(cbor.Marshal(q)))
	return append(enc, must.Get(sender.Seal(nil, plain))...), newExchange(enc, sender), nil
}

// A QueryKey opens the queries to one hub.
type QueryKey struct {
	hub     org.Key
	private hpke.PrivateKey
}

// NewQueryKey returns the X25519 form of a hub's key.
func NewQueryKey(hub ed25519.PrivateKey) QueryKey {
	scalar := sha512.Sum512(hub.Seed())
	return QueryKey{org.KeyOf(hub), must.Get(hpke.NewDHKEMPrivateKey(must.Get(ecdh.X25519().NewPrivateKey(scalar[:32]))))}
}

// Open returns a query that the device it names has signed.
func (k QueryKey) Open(datagram []byte) (*Query, *Exchange, error) {
	if len(datagram) != QuerySize {
		return nil, nil, errBadQuery
	}
	enc, q := datagram[:encSize:encSize], new(Query)
	recipient, err := hpke.NewRecipient(enc, k.private, hpke.HKDFSHA256(), hpke.ChaCha20Poly1305(), []byte(queryDomain))
	if err != nil {
		return nil, nil, errBadQuery
	}
	plain, err := recipient.Open(nil, datagram[encSize:])
	if err == nil {
		_, err = cbor.UnmarshalFirst(plain, q)
	}
	if err != nil || !ed25519.Verify(q.Device[:], querySigned(enc, k.hub, q.Circle), q.Signature[:]) {
		return nil, nil, errBadQuery
	}
	return q, newExchange(enc, recipient), nil
}

// SealReply returns the datagram for r, or nil if even its heads do not fit. Its
// nonce is random, since a query that is replayed is answered again.
func (e *Exchange) SealReply(r Reply) []byte {
	plain := make([]byte, QuerySize-len(e.id)-e.aead.NonceSize()-e.aead.Overhead())
	for _, try := range []Reply{r, {Checked: r.Checked, Heads: r.Heads, Online: r.Online}, {Checked: r.Checked, Heads: r.Heads}} {
		if body := must.Get(cbor.Marshal(try)); len(body) <= len(plain) {
			copy(plain, body)
			nonce := make([]byte, e.aead.NonceSize())
			_, _ = rand.Read(nonce) // It never fails.
			return e.aead.Seal(slices.Concat(e.id[:], nonce), nonce, plain, nil)
		}
	}
	return nil
}

// OpenReply returns the hub's reply, or nil if the datagram is anything else.
func (e *Exchange) OpenReply(datagram []byte) *Reply {
	if len(datagram) != QuerySize {
		return nil
	}
	sealed, r := datagram[len(e.id):], new(Reply)
	plain, err := e.aead.Open(nil, sealed[:e.aead.NonceSize()], sealed[e.aead.NonceSize():], nil)
	if err == nil {
		_, err = cbor.UnmarshalFirst(plain, r)
	}
	if err != nil {
		return nil
	}
	return r
}
