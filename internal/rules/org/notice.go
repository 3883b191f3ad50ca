package org

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"

	"github.com/fxamacker/cbor/v2"
)

const noticeDomain = "lockbox notice\x00"

// MaxNotice is the most bytes that a notice has.
const MaxNotice = 1 << 20

// NoticeKind is what a notice announces.
type NoticeKind uint8

// The first two kinds only carry what the root key has signed already.
const (
	Certified  NoticeKind = 1 + iota // Admin is an admin
	Listed                           // List has been a hub list
	Relisted                         // the root key made List, with Added and without Retired
	Enrolled                         // Admin enrolled Users, until Expires
	Ended                            // Admin ended enrolments of User
	Offboarded                       // the same, as User has left
	Ruled                            // the root key set the unlock policy: hub if there is an Escrow, else local
	Released                         // the root key let a removed device of User, which is the one in Keys, unlock once
	Sized                            // the root key set DepotSize
)

// Vouched says that Admin takes the hubs' circles for the whole fleet, though they lost their records at Lost.
const Vouched NoticeKind = 40

// A Statement is what a notice says. Its kind settles which fields count.
type Statement struct {
	Kind NoticeKind `cbor:"1,keyasint"`
	Time int64      `cbor:"2,keyasint,omitempty"` // Unix seconds, by the signer's clock

	Added   []Hub `cbor:"5,keyasint,omitempty"`
	Retired []Key `cbor:"6,keyasint,omitempty"`
	// Unreached are those of Retired that did not answer, and so may keep their pieces of unlock shares.
	Unreached []Key  `cbor:"61,keyasint,omitempty"`
	Salt      []byte `cbor:"7,keyasint,omitempty"` // with the root key, it gives the added hubs' keys

	Users   []Enrollee `cbor:"8,keyasint,omitempty"`
	Expires int64      `cbor:"9,keyasint,omitempty"` // 0 for never

	Accounts []Account `cbor:"39,keyasint,omitempty"` // of Users, if they signed on

	User    string     `cbor:"10,keyasint,omitempty"`
	Keys    []Key      `cbor:"11,keyasint,omitempty"`
	Earlier bool       `cbor:"12,keyasint,omitempty"` // besides Keys, all that are not known to be dated Time or later
	Kept    [][32]byte `cbor:"13,keyasint,omitempty"` // circles that keep working

	Turns []Turn `cbor:"43,keyasint,omitempty"`

	Lost int64 `cbor:"59,keyasint,omitempty"` // Unix seconds, by the hubs' clocks

	Escrow []byte `cbor:"20,keyasint,omitempty"` // the key to which devices seal their shares

	Request NoticeID `cbor:"30,keyasint,omitzero"`

	DepotSize int64 `cbor:"21,keyasint,omitempty"` // the bytes that each circle may hold at a depot

	Rotation bool       `cbor:"49,keyasint,omitempty"` // the list is the first by its root key
	Upheld   []NoticeID `cbor:"50,keyasint,omitempty"` // then, the notices of earlier root keys that stand

	Bounds *Bounds `cbor:"55,keyasint,omitempty"`

	Total int `cbor:"62,keyasint,omitempty"` // as Closed says
}

// An Enrollee is a user, and the key of one enrolment.
type Enrollee struct {
	_    struct{} `cbor:",toarray"`
	Name string
	Key  Key
}

// NoticeID is the digest of a notice.
type NoticeID [16]byte

// A Notice is a signed statement about the organisation as a whole, which no
// circle's log could hold. It is immutable.
type Notice struct {
	Statement
	ID    NoticeID
	Admin *Cert    // nil if there is a list
	List  *HubList // nil if there is an admin

	raw []byte
}

type noticeBody struct {
	Statement
	Admin []byte `cbor:"3,keyasint,omitempty"`
	List  []byte `cbor:"4,keyasint,omitempty"`
	// Countersignature must be encoded last.
	Countersignature []byte `cbor:"51,keyasint,omitempty"`
}

func (b noticeBody) encode() []byte {
	data, _ := cbor.Marshal(b) // Its types all encode.
	return append([]byte{formatVersion}, data...)
}

// CertNotice returns the notice that carries an admin's certificate.
func CertNotice(admin *Cert) []byte {
	return noticeBody{Statement: Statement{Kind: Certified}, Admin: admin.Marshal()}.encode()
}

// ListNotice returns the notice that carries a hub list.
func ListNotice(list *HubList) []byte {
	return noticeBody{Statement: Statement{Kind: Listed}, List: list.Marshal()}.encode()
}

// SignAsAdmin returns a notice by an admin.
func (s Statement) SignAsAdmin(admin *Cert, key ed25519.PrivateKey) []byte {
	return sign(key, noticeDomain, noticeBody{Statement: s, Admin: admin.Marshal()}.encode())
}

// SignAsRoot returns a notice by the root key, which goes with a list. It takes the
// organisation's root keys, the first first.
func (s Statement) SignAsRoot(list *HubList, roots ...ed25519.PrivateKey) []byte {
	body := noticeBody{Statement: s, List: list.Marshal()}
	if list.Rotated() {
		body.Countersignature = make([]byte, ed25519.SignatureSize)
	}
	return list.signAsRoot(roots, noticeDomain, body.encode())
}

// IDOfNotice returns the id that some bytes have as a notice.
func IDOfNotice(data []byte) NoticeID {
	sum := sha256.Sum256(data)
	return NoticeID(sum[:])
}

// ParseNotice decodes a notice and verifies it. One of a kind that is not known
// here is valid if it is signed, so that it can be passed on.
func ParseNotice(data []byte) (*Notice, error) {
	n, err := DecodeNotice(bytes.Clone(data))
	if err != nil {
		return nil, err
	}
	if n.Admin != nil {
		err = n.Admin.Verify()
	}
	switch {
	case err != nil || n.Kind <= Listed:
	case n.Admin != nil:
		err = verify(n.Admin.Key, noticeDomain, data)
	default:
		err = n.List.verifyAsRoot(noticeDomain, data)
	}
	if err != nil {
		return nil, fmt.Errorf("notice: %w", err)
	}
	return n, nil
}

// DecodeNotice is ParseNotice for this machine's own disk. It keeps data.
func DecodeNotice(data []byte) (*Notice, error) {
	if len(data) == 0 || len(data) > MaxNotice || data[0] != formatVersion {
		return nil, fmt.Errorf("notice: %w", errMalformed)
	}
	var body noticeBody
	signature, err := cbor.UnmarshalFirst(data[1:], &body)
	n := &Notice{Statement: body.Statement, ID: IDOfNotice(data), raw: data}
	switch {
	case err != nil:
	case body.Admin == nil:
		n.List, err = ParseHubList(body.List)
	default:
		n.Admin, err = DecodeCert(body.Admin)
	}
	if err != nil || !n.wellFormed(signature) {
		return nil, fmt.Errorf("notice: %w", errors.Join(errMalformed, err))
	}
	return n, nil
}

func (n *Notice) wellFormed(signature []byte) bool {
	byAdmin, signed := n.Admin != nil && n.Admin.Role == Admin, len(signature) == ed25519.SignatureSize
	switch n.Kind {
	case Certified:
		return n.Admin != nil && n.Admin.Role.Covers(Auditor) && bytes.Equal(n.raw, CertNotice(n.Admin))
	case Listed:
		return n.List != nil && bytes.Equal(n.raw, ListNotice(n.List))
	case Released, Closed:
		return signed && n.List != nil && len(n.Keys) == 1
	case Bounded:
		return signed && n.List != nil && n.Bounds != nil && n.Bounds.Check() == nil
	case Sized, Rescuing:
		return signed && n.List != nil && n.DepotSize >= 0
	case Allotted:
		return signed && byAdmin && CheckName(n.User) == nil && n.DepotSize >= 0 && n.DepotSize <= 1<<62
	case Relisted, Ruled:
		return signed && n.List != nil
	case Enrolled, Named:
		return signed && byAdmin && !slices.ContainsFunc(n.Users, func(u Enrollee) bool { return CheckName(u.Name) != nil })
	case Renewed, Requested, Approved, Refused:
		return signed && n.wellFormedForRoles()
	case Suspended, Reinstated:
		return signed && byAdmin && wellFormedTurns(n.Turns)
	case Ended, Offboarded:
		return signed && byAdmin && CheckName(n.User) == nil
	}
	return n.Kind > Sized && signed && (byAdmin || n.List != nil)
}

// Rotates reports whether the notice announces a rotation of the root key.
func (n *Notice) Rotates() bool { return n.Kind == Relisted && n.Rotation }

// Root returns the first root key of the notice's organisation.
func (n *Notice) Root() Key {
	if n.Admin != nil {
		return n.Admin.Root
	}
	return n.List.Root
}

// Marshal returns the notice's bytes, which the caller must not change.
func (n *Notice) Marshal() []byte { return n.raw }
