package org

import (
	"bytes"
	"crypto/ed25519"
	"fmt"
	"slices"

	"golang.org/x/crypto/cryptobyte"
)

const hubListDomain = "lockbox hub list\x00"

// Limits on a hub list.
const (
	MaxHubs    = 255
	MaxRevoked = 1024
)

// Hub is where a hub listens and the key that it proves there.
type Hub struct {
	Addr string `cbor:"1,keyasint"`
	Key  Key    `cbor:"2,keyasint"`
	// Site is shared by hubs that may be lost together. It may be empty, and may change: compare hubs with Is.
	Site string `cbor:"-"`
}

// A HubList is the root key's current word on who serves the organisation.
// Being listed is a hub's certificate, so dropping a hub also revokes it. A
// list replaces any with a lower serial number. Once signed it is immutable.
type HubList struct {
	Root    Key    // the first root key, by which the organisation is known
	Org     string // the organisation's name
	Serial  uint64
	Hubs    []Hub
	Revoked []Key // admins from whom hubs take nothing new, and the labels that carry the hubs' sites

	Rotations []Rotation // from Root to the current root key
	RotatedAt int64      // Unix seconds; later than every policy of an earlier root key
	Admins    []CertID   // after a rotation, the admins who are not revoked

	raw []byte
}

// Sign returns a signed copy of l, with Root set. It takes the organisation's root keys, the first first.
func (l HubList) Sign(roots ...ed25519.PrivateKey) (*HubList, error) {
	if err := l.labelSites(); err != nil {
		return nil, err
	}
	slots := l.slots()
	if len(l.Hubs) > MaxHubs || len(slots) > MaxRevoked {
		return nil, fmt.Errorf("a hub list holds at most %d hubs, and %d revoked admins and hubs with a site; after a rotation the other admins count too, and each root key thrice", MaxHubs, MaxRevoked)
	}
	if err := CheckName(l.Org); err != nil {
		return nil, fmt.Errorf("organisation: %w", err)
	}
	l.Root = KeyOf(roots[0])
	var b cryptobyte.Builder
	b.AddUint8(formatVersion)
	b.AddBytes(l.Root[:])
	b.AddUint64(l.Serial)
	addName(&b, l.Org)
	b.AddUint8(uint8(len(l.Hubs)))
	for _, h := range l.Hubs {
		if err := CheckName(h.Addr); err != nil {
			return nil, fmt.Errorf("hub address: %w", err)
		}
		addName(&b, h.Addr)
		b.AddBytes(h.Key[:])
	}
	b.AddUint16(uint16(len(slots)))
	for _, k := range slots {
		b.AddBytes(k[:])
	}
	return ParseHubList(l.signAsRoot(roots, hubListDomain, b.BytesOrPanic()))
}

// Marshal returns the signed bytes, which the caller must not change.
func (l *HubList) Marshal() []byte { return l.raw }

// ParseHubList decodes a hub list and verifies it.
func ParseHubList(data []byte) (*HubList, error) {
	l := &HubList{raw: bytes.Clone(data)}
	err := l.decode(data)
	if err == nil {
		err = l.verifyAsRoot(hubListDomain, data)
	}
	if err == nil {
		err = l.verifyRotations()
	}
	if err != nil {
		return nil, fmt.Errorf("hub list: %w", err)
	}
	return l, nil
}

func (l *HubList) decode(s cryptobyte.String) error {
	if err := readVersion(&s); err != nil {
		return err
	}
	var hubs uint8
	if !s.CopyBytes(l.Root[:]) || !s.ReadUint64(&l.Serial) || !readName(&s, &l.Org) ||
		!s.ReadUint8(&hubs) {
		return errMalformed
	}
	l.Hubs = make([]Hub, hubs)
	for i := range l.Hubs {
		if !readName(&s, &l.Hubs[i].Addr) || !s.CopyBytes(l.Hubs[i].Key[:]) {
			return errMalformed
		}
	}
	var revoked uint16
	if !s.ReadUint16(&revoked) || revoked > MaxRevoked || len(s) != int(revoked)*len(Key{})+ed25519.SignatureSize {
		return errMalformed
	}
	keys := make([]Key, revoked)
	for i := range keys {
		s.CopyBytes(keys[i][:])
	}
	return l.readSlots(keys)
}

// Replaces reports whether l is a later list of the same organisation. A later root key's
// is so whatever its serial, which a thief of the earlier key could have used up.
func (l *HubList) Replaces(old *HubList) bool {
	return l.Descends(old) && (l.Serial > old.Serial || len(l.Rotations) > len(old.Rotations))
}

// Successor returns the signed list in data if it replaces l, and otherwise nil.
func (l *HubList) Successor(data []byte) *HubList {
	if bytes.Equal(data, l.Marshal()) {
		return nil
	}
	if list, err := ParseHubList(data); err == nil && list.Replaces(l) {
		return list
	}
	return nil
}

// IsHub reports whether key belongs to a listed hub.
func (l *HubList) IsHub(key Key) bool {
	return slices.ContainsFunc(l.Hubs, func(h Hub) bool { return h.Key == key })
}

// IsAdmin reports whether a verified certificate names an admin of this
// organisation, in any role, who has not been revoked.
func (l *HubList) IsAdmin(c *Cert) bool {
	return l.Appointed(c) && !slices.Contains(l.Revoked, c.Key)
}
