package share

import (
	"github.com/cloudflare/circl/group"

	"lockbox/internal/rules/org"
)

// Part returns what the holder of a split piece gives towards a third keeper's. Its partner
// does likewise, with the same secret, which masks each part and cancels in their Sum. So the
// third keeper learns only its own piece, and the other two learn nothing.
func (p Piece) Part(holder, partner, third org.Key, secret []byte) [32]byte {
	at := func(hub org.Key) group.Scalar { return hashToScalar("hub", hub[:]) }
	weight, span := at(third), at(holder)
	weight.Sub(weight, at(partner))
	span.Sub(span, at(partner))
	part := decodeScalar(p.Value)
	part.Mul(part, weight)
	part.Add(part, hashToScalar("mask", secret))
	// The two holders' spans are each other's negatives, and so are their masks.
	return encodeScalar(part.Mul(part, span.Inv(span)))
}

// Sum returns the piece that two parts make.
func Sum(a, b [32]byte) Piece {
	sum := decodeScalar(a)
	return Piece{Value: encodeScalar(sum.Add(sum, decodeScalar(b)))}
}
