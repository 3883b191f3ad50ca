package parcel

import (
	"encoding/binary"
	"fmt"

	"lockbox/internal/base/compact"
	"lockbox/internal/rules/circle"
)

// An Offer tells another keeper, unasked, what has changed in a circle. It saves a visit.
type Offer struct {
	Number uint64 // for the answer
	Circle circle.ID
	Epoch  circle.Epoch
	// Since is where its listing starts, and zero if that has everything.
	Since Cursor
	// Frames are a Listing, and then perhaps one parcel as a visit would get it. They share a Codec of their own.
	Frames [][]byte
}

// Append appends the offer's bytes to b.
func (o *Offer) Append(b []byte) []byte {
	b = appendID(appendID(binary.AppendUvarint(b, o.Number), o.Circle), o.Epoch)
	return compact.AppendList(appendCursor(b, o.Since), o.Frames, compact.AppendBytes)
}

// ParseOffer decodes one, whose Frames alias b.
func ParseOffer(b []byte) (*Offer, error) {
	r := compact.NewReader(b)
	o := &Offer{r.Uvarint(), readID[circle.ID](r), readID[circle.Epoch](r), readCursor(r), readUpTo(r, MaxIDs, (*compact.Reader).Bytes)}
	if r.Finish() != nil {
		return nil, fmt.Errorf("a keeper's offer: %w", compact.ErrMalformed)
	}
	return o, nil
}

// An Answer to an Offer says that the keeper durably has all that the other had by then, or else needs a visit.
type Answer struct {
	Number uint64
	Level  bool
}

// AppendAnswers appends their bytes to b.
func AppendAnswers(b []byte, answers []Answer) []byte {
	return compact.AppendList(b, answers, func(b []byte, a Answer) []byte {
		return compact.AppendFlags(binary.AppendUvarint(b, a.Number), a.Level)
	})
}

// ParseAnswers decodes up to MaxIDs of them.
func ParseAnswers(b []byte) ([]Answer, error) {
	r := compact.NewReader(b)
	answers := readUpTo(r, MaxIDs, func(r *compact.Reader) Answer {
		a := Answer{Number: r.Uvarint()}
		r.Flags(&a.Level)
		return a
	})
	if r.Finish() != nil {
		return nil, fmt.Errorf("a keeper's answers: %w", compact.ErrMalformed)
	}
	return answers, nil
}
