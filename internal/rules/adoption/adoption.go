// Package adoption says which personal hub a circle uses. Nothing here does I/O or reads a clock.
//
// The choice is signed with the owner phrase, and kept outside the membership log, where a
// record of a new kind would make earlier releases refuse every eviction that follows it.
package adoption

import (
	"bytes"
	"cmp"
	"crypto/ed25519"
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/crypto/cryptobyte"

	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/org"
)

const (
	formatVersion = 1
	domain        = "lockbox adoption\x00"
)

var errMalformed = errors.New("the choice of a hub is malformed, or its signature is wrong")

// A Choice is what the owner signs.
type Choice struct {
	Circle circle.ID
	Serial uint64
	// Hub is zero if the circle is to have none.
	Hub org.Hub
}

// An Adoption is a signed Choice. It is immutable. A nil one stands for a circle that has never chosen.
type Adoption struct {
	Choice
	Owner org.Key

	raw []byte
}

// Next returns a choice that replaces a. Its serial number follows the clock where it can, so
// that of two choices which were made apart, the later wins.
func (a *Adoption) Next(log *circle.Log, hub org.Hub, now time.Time) Choice {
	c := Choice{Circle: log.ID(), Serial: serialAt(now), Hub: hub}
	if a.Stands(log) {
		c.Serial = max(c.Serial, a.Serial+1)
	}
	return c
}

// Renewed returns the same choice for a new phrase to sign. Its serial number is no later than the
// clock's, since whoever had the old phrase may have left no room above it.
func (a *Adoption) Renewed(now time.Time) Choice {
	return Choice{Circle: a.Circle, Serial: min(a.Serial, serialAt(now)), Hub: a.Hub}
}

func serialAt(now time.Time) uint64 { return uint64(max(now.UnixMilli(), 0)) }

// Sign signs c with an owner key.
func (c Choice) Sign(owner ed25519.PrivateKey) (*Adoption, error) {
	key := org.KeyOf(owner)
	body := slices.Concat([]byte{formatVersion}, c.Circle[:], key[:], binary.BigEndian.AppendUint64(nil, c.Serial), c.Hub.Key[:], []byte(c.Hub.Addr))
	return Parse(append(body, ed25519.Sign(owner, append([]byte(domain), body...))...))
}

// Parse decodes an adoption, and verifies it against the owner key that it names.
func Parse(data []byte) (*Adoption, error) {
	if len(data) <= ed25519.SignatureSize || data[0] == 0 {
		return nil, errMalformed
	} else if data[0] > formatVersion {
		return nil, fmt.Errorf("the choice of a hub was %w", org.ErrNewer)
	}
	a, cut := &Adoption{raw: bytes.Clone(data)}, len(data)-ed25519.SignatureSize
	s := cryptobyte.String(data[1:cut])
	ok := s.CopyBytes(a.Circle[:]) && s.CopyBytes(a.Owner[:]) && s.ReadUint64(&a.Serial) && s.CopyBytes(a.Hub.Key[:])
	a.Hub.Addr = string(s)
	if !ok || a.Hub != (org.Hub{}) && CheckAddr(a.Hub.Addr) != nil || !ed25519.Verify(a.Owner[:], append([]byte(domain), data[:cut]...), data[cut:]) {
		return nil, errMalformed
	}
	return a, nil
}

// CheckAddr refuses an address at which no device could dial a hub.
func CheckAddr(addr string) error {
	host, port, _ := net.SplitHostPort(addr) // Both are empty after an error.
	number, err := strconv.ParseUint(port, 10, 16)
	if err != nil || number == 0 || host == "" || strings.ContainsAny(host, " /") || net.ParseIP(host).IsUnspecified() || org.CheckName(addr) != nil {
		return fmt.Errorf("%q is not an address that devices can dial, such as hub.example.com:7400", addr)
	}
	return nil
}

// Marshal returns the signed bytes, which the caller must not change.
func (a *Adoption) Marshal() []byte {
	if a == nil {
		return nil
	}
	return a.raw
}

// Chosen returns the hub, which is zero if there is none.
func (a *Adoption) Chosen() org.Hub {
	if a == nil {
		return org.Hub{}
	}
	return a.Hub
}

// List returns the circle's hub list, or nil if it has no hub.
func (a *Adoption) List() *org.HubList {
	if a.Chosen() == (org.Hub{}) {
		return nil
	}
	return org.Personal(a.Hub)
}

// Stands reports whether a phrase that works in the log has signed a.
func (a *Adoption) Stands(log *circle.Log) bool {
	return a != nil && a.Circle == log.ID() && log.IsOwner(a.Owner)
}

// Replaces reports whether the holder of old should take a in its place. A choice under a
// revoked phrase yields to any that stands, so a thief's serial number cannot outlast the phrase.
func (a *Adoption) Replaces(old *Adoption, log *circle.Log) bool {
	return a.Stands(log) && (!old.Stands(log) || cmp.Or(cmp.Compare(a.Serial, old.Serial), bytes.Compare(a.raw, old.raw)) > 0)
}
