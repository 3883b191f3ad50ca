package wire

import (
	"lockbox/internal/circle"
	"lockbox/internal/hub/dossier"
)

// Peer is a hub's hello to another, which answers Done.
type Peer struct {
	_    struct{} `cbor:",toarray"`
	Hubs []byte
}

// Push passes on what a device or an admin has just told the sender.
type Push struct {
	_      struct{} `cbor:",toarray"`
	Update dossier.Update
}

// Presence says that a device has come to the sender, moved or gone.
type Presence struct {
	_            struct{} `cbor:",toarray"`
	Circle       circle.ID
	Introduction Introduction
}

// Compare is a call that gives the digest of all the caller's bucket digests.
type Compare struct {
	_    struct{} `cbor:",toarray"`
	Root dossier.Digest
}

// Sums answers Compare. An empty bucket's digest is zero.
type Sums struct {
	_       struct{}         `cbor:",toarray"`
	Buckets []dossier.Digest // none if the roots are equal
	Ready   bool             // the hub has refilled, from one that said this or from every other
}

// Pull is a call for the dossiers of one bucket that differ from the caller's.
type Pull struct {
	_      struct{} `cbor:",toarray"`
	Bucket uint16
	After  circle.ID // only circles with a greater id
	Have   []Have
}
