package org

import (
	"crypto/ed25519"
	"encoding/pem"
	"errors"
	"fmt"
	"io"
	"time"

	"golang.org/x/crypto/cryptobyte"
)

const (
	enrolmentLabel = "LOCKBOX ENROLMENT"
	expiresHeader  = "Expires"
	afterHeader    = "After"
	unlockHeader   = "Unlock"
)

// An Enrolment lets its holder found a circle in one user's name. Key signs
// the first record and only Cert goes into the log, so reading a log does not
// let anyone enrol as its user.
type Enrolment struct {
	Cert *Cert // Cert.Name is the user, and Cert.Root the organisation
	Key  ed25519.PrivateKey
	Hubs *HubList
	// Expires is zero for never. It is not signed, and only spares the holder from
	// founding a circle that the hubs would refuse: they go by a notice.
	Expires time.Time
	// Guarded says that the hub policy was on, so that a home which reaches no hub is not
	// made without a share. It is not signed either.
	Guarded bool
	// After is when the user's earlier enrolments were ended, or zero. A founding is dated no earlier,
	// whatever the clocks say, or a hub that has lost this enrolment would take it for one of those.
	After time.Time
}

// Enrol makes an enrolment on the authority of an admin's certificate and key.
func Enrol(rand io.Reader, admin *Cert, adminKey ed25519.PrivateKey, user string, hubs *HubList) (*Enrolment, error) {
	seed := make([]byte, ed25519.SeedSize)
	if _, err := io.ReadFull(rand, seed); err != nil {
		return nil, fmt.Errorf("making an enrolment key: %w", err)
	}
	key := ed25519.NewKeyFromSeed(seed)
	cert, err := issue(adminKey, &Cert{Role: User, Name: user, Key: KeyOf(key), Root: admin.Root, Issuer: admin})
	if err != nil {
		return nil, err
	}
	return &Enrolment{Cert: cert, Key: key, Hubs: hubs}, nil
}

// Marshal returns the enrolment file. It is PEM text, so it survives e-mail.
func (e *Enrolment) Marshal() []byte {
	var b cryptobyte.Builder
	b.AddUint8(formatVersion)
	b.AddBytes(e.Key.Seed())
	addNested(&b, e.Cert.Marshal())
	b.AddBytes(e.Hubs.Marshal())
	block := &pem.Block{Type: enrolmentLabel, Bytes: b.BytesOrPanic(), Headers: map[string]string{}}
	if !e.Expires.IsZero() {
		block.Headers[expiresHeader] = e.Expires.UTC().Format(time.RFC3339)
	}
	if !e.After.IsZero() {
		block.Headers[afterHeader] = e.After.UTC().Format(time.RFC3339)
	}
	if e.Guarded {
		block.Headers[unlockHeader] = UnlockHub
	}
	return pem.EncodeToMemory(block)
}

// ParseEnrolment reads an enrolment file and verifies it.
func ParseEnrolment(data []byte) (*Enrolment, error) {
	block, _ := pem.Decode(data)
	if block == nil || block.Type != enrolmentLabel {
		return nil, errors.New("not an enrolment file: ask an admin for the file from `lockbox admin enrol`")
	}
	e, err := decodeEnrolment(block.Bytes)
	if expires, dated := block.Headers[expiresHeader]; dated && err == nil {
		e.Expires, err = time.Parse(time.RFC3339, expires)
	}
	if after, dated := block.Headers[afterHeader]; dated && err == nil {
		e.After, err = time.Parse(time.RFC3339, after)
	}
	if err != nil {
		return nil, fmt.Errorf("enrolment: %w", err)
	}
	e.Guarded = block.Headers[unlockHeader] == UnlockHub
	return e, nil
}

func decodeEnrolment(s cryptobyte.String) (e *Enrolment, err error) {
	if err := readVersion(&s); err != nil {
		return nil, err
	}
	var seed []byte
	var cert cryptobyte.String
	if !s.ReadBytes(&seed, ed25519.SeedSize) || !s.ReadUint16LengthPrefixed(&cert) {
		return nil, errMalformed
	}
	e = &Enrolment{Key: ed25519.NewKeyFromSeed(seed)}
	if e.Cert, err = ParseCert(cert); err != nil {
		return nil, err
	}
	if e.Hubs, err = ParseHubList(s); err != nil {
		return nil, err
	}
	if e.Cert.Role != User || e.Cert.Key != KeyOf(e.Key) || e.Cert.Root != e.Hubs.Root {
		return nil, errors.New("its key, certificate and hub list do not belong together")
	}
	return e, nil
}
