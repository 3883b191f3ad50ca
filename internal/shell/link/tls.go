package link

import (
	"bytes"
	"cmp"
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"math/big"
	"net"
	"slices"
	"strings"
	"sync"
	"time"

	"lockbox/internal/base/pace"
)

// The protocols, by their ALPN names. The number is the protocol's version.
const (
	ProtoSync   = "lockbox-sync/1"
	ProtoSpare  = "lockbox-spare/1" // ProtoSync, with a greeting that may come much later
	ProtoStripe = "lockbox-stripe/2"
	ProtoInvite = "lockbox-invite/1"
	ProtoHub    = "lockbox-hub/6"
	// ProtoDepot is a conversation of ProtoHub's with a depot, over QUIC.
	ProtoDepot = "lockbox-depot/5"
	// ProtoHub5 lacks the times at which hubs first held joins.
	ProtoHub5 = "lockbox-hub/5"
	// ProtoHub4 also lacks the list of outdated members.
	ProtoHub4 = "lockbox-hub/4"
	// ProtoHub3 also lacks leases, standing orders and the proofs for unlocking.
	ProtoHub3 = "lockbox-hub/3"
	// ProtoHub2 also lacks the count of ignored files.
	ProtoHub2 = "lockbox-hub/2"
	// ProtoHub1 stays, since a device that has not been upgraded must still hear of an eviction.
	ProtoHub1 = "lockbox-hub/1"
)

// webProtos are offered too, so that a web server shows what it is. Its refusal
// would look like that of another version of Lockbox.
var webProtos = []string{"h2", "http/1.1"}

// ErrNotLockbox means that some other program answered.
var ErrNotLockbox = errors.New("what answers there is not Lockbox; check the address, and that no proxy or firewall intercepts TLS on the way")

// ErrProtocol means that the two ends share no protocol and version.
var ErrProtocol = errors.New("the other end speaks another protocol or version; check the address, and upgrade the older Lockbox")

// handshakeTimeout bounds a handshake whose context has no earlier deadline.
const handshakeTimeout = 10 * time.Second

// Client runs the dialling side of the handshake on raw, and returns the key
// that the other end proved it holds. The caller decides what that key may do.
// On an error raw is closed. ctx covers the handshake only.
func Client(ctx context.Context, raw net.Conn, key ed25519.PrivateKey, proto string) (*tls.Conn, [32]byte, error) {
	return ClientOf(ctx, raw, key, "", proto)
}

// ClientOf is Client for a server with a public name, which is sent in the
// clear so that a firewall can allow it. The server picks one of protos.
func ClientOf(ctx context.Context, raw net.Conn, key ed25519.PrivateKey, host string, protos ...string) (*tls.Conn, [32]byte, error) {
	return client(ctx, raw, config(key, protos...), host, nil)
}

// client heeds Hold, unless held is nil.
func client(ctx context.Context, raw net.Conn, cfg *tls.Config, host string, held func()) (*tls.Conn, [32]byte, error) {
	ctx, renew, cancel := pace.WithPatience(ctx, handshakeTimeout)
	defer cancel()
	if held != nil {
		raw = &heldConn{raw, func() { renew(HoldPatience); held() }}
	}
	cfg.ServerName, cfg.NextProtos = host, slices.Concat(cfg.NextProtos, webProtos)
	c, peer, err := handshake(ctx, tls.Client(&socket{Conn: raw}, cfg))
	if _, plain := errors.AsType[tls.RecordHeaderError](err); plain {
		err = fmt.Errorf("%w: it does not speak TLS", ErrNotLockbox)
	} else if alert, ok := errors.AsType[*net.OpError](err); ok && alert.Op == "remote error" {
		// Every Lockbox takes our TLS settings, and crypto/tls has no type for an alert.
		err = fmt.Errorf("%w: it refused the handshake (%w)", ErrNotLockbox, alert.Err)
	}
	return c, peer, err
}

// Server is the accepting side of Client. The protocol that the client chose
// is in the connection's ConnectionState().NegotiatedProtocol.
func Server(ctx context.Context, raw net.Conn, key ed25519.PrivateKey, protos ...string) (*tls.Conn, [32]byte, error) {
	if slices.Contains(protos, ProtoSync) {
		raw = &socket{Conn: raw}
	}
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	return handshake(ctx, tls.Server(raw, config(key, protos...)))
}

func handshake(ctx context.Context, c *tls.Conn) (*tls.Conn, [32]byte, error) {
	if err := c.HandshakeContext(ctx); err != nil {
		if _ = c.NetConn().Close(); errors.Is(err, context.Canceled) {
			err = cmp.Or(context.Cause(ctx), err)
		}
		return nil, [32]byte{}, fmt.Errorf("TLS handshake: %w", explain(err))
	}
	return c, peerKey(c.ConnectionState()), nil
}

// explain names an ALPN mismatch, for which crypto/tls has no error value.
func explain(err error) error {
	if strings.Contains(err.Error(), "application protocol") {
		return ErrProtocol
	}
	return err
}

func peerKey(s tls.ConnectionState) [32]byte {
	return [32]byte(s.PeerCertificates[0].PublicKey.(ed25519.PublicKey))
}

// config trusts no authority and reads no clock: a certificate is only the
// carrier of a key, and TLS itself checks that the peer holds that key.
func config(key ed25519.PrivateKey, protos ...string) *tls.Config {
	return &tls.Config{
		MinVersion:                  tls.VersionTLS13,
		CurvePreferences:            []tls.CurveID{tls.X25519MLKEM768},
		NextProtos:                  protos,
		ClientAuth:                  tls.RequireAnyClientCert,
		InsecureSkipVerify:          true, //nolint:gosec // VerifyConnection and the caller check the key
		SessionTicketsDisabled:      true,
		DynamicRecordSizingDisabled: true,
		GetCertificate:              func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return certificate(key) },
		GetClientCertificate:        func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return certificate(key) },
		VerifyConnection: func(s tls.ConnectionState) error {
			if certs := s.PeerCertificates; len(certs) > 0 && (slices.Contains(webProtos, s.NegotiatedProtocol) || len(certs[0].Issuer.Names) > 0) {
				return fmt.Errorf("%w: it has a web certificate for %q, issued by %q", ErrNotLockbox, certs[0].DNSNames, certs[0].Issuer.String())
			}
			if !slices.Contains(protos, s.NegotiatedProtocol) {
				return ErrProtocol
			}
			if s.CurveID != tls.X25519MLKEM768 && !s.DidResume {
				return errClassical
			}
			if len(s.PeerCertificates) != 1 {
				return errors.New("the peer must show exactly one certificate")
			}
			if _, ok := s.PeerCertificates[0].PublicKey.(ed25519.PublicKey); !ok {
				return errors.New("the peer's key is not Ed25519")
			}
			return nil
		},
	}
}

// certificate names nothing but the key. No peer checks its signature, and
// making one would add a fifth to a handshake, so the key goes into a blank.
func certificate(key ed25519.PrivateKey) (*tls.Certificate, error) {
	blank, err := blankCertificate()
	if err != nil {
		return nil, fmt.Errorf("make certificate: %w", err)
	}
	der := bytes.Replace(blank, blankKey, key.Public().(ed25519.PublicKey), 1)
	return &tls.Certificate{Certificate: [][]byte{der}, PrivateKey: key}, nil
}

var blankKey = ed25519.PublicKey(bytes.Repeat([]byte{'k'}, ed25519.PublicKeySize))

var blankCertificate = sync.OnceValues(func() ([]byte, error) {
	// crypto/tls resumes no session whose certificate has expired.
	template := &x509.Certificate{SerialNumber: big.NewInt(1), NotAfter: time.Date(9999, 12, 31, 23, 59, 59, 0, time.UTC)}
	return x509.CreateCertificate(nil, template, template, blankKey, ed25519.NewKeyFromSeed(blankKey))
})
