package org

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"fmt"

	"golang.org/x/crypto/cryptobyte"
)

const certDomain = "lockbox certificate\x00"

// A Cert binds a key to a name and a role. It is immutable.
type Cert struct {
	Role   Role
	Name   string
	Key    Key
	Root   Key
	Issuer *Cert // the admin who enrolled a user; nil for an admin
	// Expires is when hubs stop serving the key unless it is renewed, or 0. What it has signed stays valid.
	Expires int64

	raw []byte
}

// CertifyAdmin makes key an admin of the root's organisation.
func CertifyAdmin(root ed25519.PrivateKey, name string, key Key) (*Cert, error) {
	return issue(root, &Cert{Role: Admin, Name: name, Key: key, Root: KeyOf(root)})
}

// Appoint makes key an auditor, a helpdesk or an admin, until some time.
func Appoint(root ed25519.PrivateKey, name string, key Key, role Role, expires int64) (*Cert, error) {
	return issue(root, &Cert{Role: role, Name: name, Key: key, Root: KeyOf(root), Expires: expires})
}

func issue(signer ed25519.PrivateKey, c *Cert) (*Cert, error) {
	role, name := c.signedAs()
	if err := CheckName(c.Name); err != nil {
		return nil, err
	} else if over := len(name) - MaxName; over > 0 {
		return nil, fmt.Errorf("with that role a name has at most %d bytes", len(c.Name)-over)
	}
	var b cryptobyte.Builder
	b.AddUint8(formatVersion)
	b.AddUint8(uint8(role))
	b.AddBytes(c.Root[:])
	b.AddBytes(c.Key[:])
	addName(&b, name)
	addNested(&b, c.Issuer.Marshal())
	return ParseCert(sign(signer, certDomain, b.BytesOrPanic()))
}

// Marshal returns the signed bytes, which the caller must not change. A nil
// certificate has none.
func (c *Cert) Marshal() []byte {
	if c == nil {
		return nil
	}
	return c.raw
}

// ParseCert decodes a certificate and verifies it.
func ParseCert(data []byte) (*Cert, error) {
	c, err := DecodeCert(bytes.Clone(data))
	if err != nil {
		return nil, err
	}
	if err := c.Verify(); err != nil {
		return nil, err
	}
	return c, nil
}

// DecodeCert decodes a certificate without checking signatures. It keeps data.
func DecodeCert(data []byte) (*Cert, error) {
	c, issuer, err := decodeLink(data)
	if err == nil && c.Role == User {
		c.Issuer, issuer, err = decodeLink(issuer)
		if err == nil && (c.Issuer.Role != Admin || c.Issuer.Root != c.Root) {
			err = errors.New("not issued by an admin of its organisation")
		}
	}
	if err == nil && len(issuer) > 0 {
		err = errors.New("only the root key certifies admins")
	}
	if err != nil {
		return nil, fmt.Errorf("certificate: %w", err)
	}
	return c, nil
}

// decodeLink decodes one certificate and leaves its issuer's as bytes.
func decodeLink(data []byte) (c *Cert, issuer cryptobyte.String, err error) {
	s := cryptobyte.String(data)
	if err := readVersion(&s); err != nil {
		return nil, nil, err
	}
	c = &Cert{raw: data}
	ok := s.ReadUint8((*uint8)(&c.Role)) && s.CopyBytes(c.Root[:]) && s.CopyBytes(c.Key[:]) &&
		readName(&s, &c.Name) && s.ReadUint16LengthPrefixed(&issuer) && len(s) == ed25519.SignatureSize
	if !ok || c.Role < Admin || c.Role > Auditor {
		return nil, nil, errMalformed
	}
	c.readTag()
	return c, issuer, nil
}

// Verify checks the chain of signatures from c.Root to c.
func (c *Cert) Verify() error {
	signer := c.Root
	if c.Issuer != nil {
		if err := c.Issuer.Verify(); err != nil {
			return err
		}
		signer = c.Issuer.Key
	}
	if err := verify(signer, certDomain, c.raw); err != nil {
		return fmt.Errorf("certificate of %q: %w", c.Name, err)
	}
	return nil
}
