package protocol

import (
	"encoding/binary"

	"lockbox/internal/base/compact"
	"lockbox/internal/rules/copies"
)

// A Greeting is what two members need of each other to share a depot.
type Greeting struct {
	// Nonce is for the receiver to quote in its parcels, once the two have parted.
	Nonce copies.Nonce
	Time  int64
	// Deposits says that the sender will deposit the receiver's versions for the members that are away.
	Deposits bool
}

// AppendGreeting appends a Greeting.
func AppendGreeting(b []byte, g *Greeting) []byte {
	return message(b, typeGreeting, func(b []byte) []byte {
		return compact.AppendFlags(binary.AppendVarint(append(b, g.Nonce[:]...), g.Time), g.Deposits)
	})
}

func readGreeting(r *compact.Reader) *Greeting {
	g := &Greeting{Nonce: copies.Nonce(r.Fixed(len(copies.Nonce{}))), Time: r.Varint()}
	r.Flags(&g.Deposits)
	return g
}
