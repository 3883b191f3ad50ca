// Package signon is a laptop's side of enrolling through OpenID Connect, and the messages
// that it exchanges with its organisation's server. docs/formats/sign-on.md specifies them.
package signon

import (
	"crypto/sha256"
	"encoding/base64"
	"errors"
	"fmt"
	"net"
	"net/url"
	"slices"

	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/org"
)

// The server's paths. The first takes a GET, the second a POST of a Grant, and the others a POST of a Request.
const (
	TermsPath   = "/sign-on"
	TokensPath  = "/sign-on/tokens"
	OfferPath   = "/sign-on/offer"
	FoundPath   = "/sign-on/found"
	RetractPath = "/sign-on/retract"
)

// Terms say where an organisation's people sign on.
type Terms struct {
	Root     []byte `json:"root"`
	Issuer   string `json:"issuer"`
	ClientID string `json:"client_id"`
	Port     uint16 `json:"port"` // of the redirect, or 0 for any
	// Redeems says that the provider wants a client secret, so the server, which has that, redeems the code.
	Redeems bool `json:"redeems,omitempty"`
}

// A Grant is what the provider gives tokens for.
type Grant struct {
	Code     string `json:"code"`
	Verifier string `json:"verifier"`
	Port     uint16 `json:"port"` // of the redirect
}

// Tokens are a provider's word for a person.
type Tokens struct {
	ID     string `json:"token"`
	Access string `json:"access,omitempty"` // for the claims that only UserInfo gives
}

// A Request has an ID token, and the public keys to which it is bound.
type Request struct {
	Tokens
	Device []byte `json:"device"`
	Owner  []byte `json:"owner"`
	KEM    []byte `json:"kem"`
	Name   string `json:"name"`
	Record []byte `json:"record,omitempty"` // the signed offer, or a retraction
}

// An Answer has an offer, or the record that has become of it.
type Answer struct {
	Record  []byte `json:"record,omitempty"`
	Hubs    []byte `json:"hubs,omitempty"`
	Guarded bool   `json:"guarded,omitempty"`
}

// A Refusal is the body of any other answer.
type Refusal struct {
	Code    string `json:"code"`
	Message string `json:"error"`
}

func (r *Refusal) Error() string { return r.Message }

// NewRequest is the reverse of Founder.
func NewRequest(tokens Tokens, f circle.Founder, record []byte) Request {
	return Request{Tokens: tokens, Device: f.Device[:], Owner: f.Owner[:], KEM: f.KEM, Name: f.Name, Record: record}
}

// Founder checks the sizes of a request's keys.
func (r Request) Founder() (f circle.Founder, err error) {
	if len(r.Device) != len(f.Device) || len(r.Owner) != len(f.Owner) || len(r.KEM) != circle.KEMSize {
		return f, errors.New("a key is missing, or has the wrong length")
	}
	return circle.Founder{Device: circle.DeviceID(r.Device), Owner: org.Key(r.Owner), Name: r.Name, KEM: r.KEM}, org.CheckName(r.Name)
}

// Nonce binds a token to one organisation and one founder, so that it is of no use to anyone who sees it.
func Nonce(root org.Key, f circle.Founder) string {
	sum := sha256.Sum256(slices.Concat([]byte("lockbox sign-on 1\x00"), root[:], f.Device[:], f.Owner[:], f.KEM, []byte(f.Name)))
	return base64.RawURLEncoding.EncodeToString(sum[:])
}

// CheckURL refuses a provider's address unless it is HTTPS, or HTTP on this machine.
func CheckURL(address string) error {
	u, err := url.Parse(address)
	if err == nil && (u.Scheme == "https" && u.Host != "" || u.Scheme == "http" && net.ParseIP(u.Hostname()).IsLoopback()) {
		return nil
	}
	return fmt.Errorf("the provider's address %q does not start with https://", address)
}
