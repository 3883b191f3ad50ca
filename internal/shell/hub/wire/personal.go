package wire

import (
	"lockbox/internal/rules/adoption"
	"lockbox/internal/rules/circle"
)

// Claim is the hello that gives a personal hub to a circle. Done means that this is durable.
type Claim struct {
	_      struct{} `cbor:",toarray"`
	Circle circle.ID
	Secret adoption.Secret
}

// Adopted passes on a circle's signed choice of a personal hub. Members say it to each other.
// As a member's hello it is answered with the newest that the hub has, once that is durable.
type Adopted struct {
	_        struct{} `cbor:",toarray"`
	Adoption []byte
}
