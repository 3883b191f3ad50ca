package eventlog

import (
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"hash/crc32"
)

// ErrCursor is wrapped by the refusal of a cursor.
var ErrCursor = errors.New("wrong cursor")

var (
	errMalformed = fmt.Errorf("%w: give the whole cursor of the last event that you have, as it was printed", ErrCursor)
	errForeign   = fmt.Errorf("%w: it is another admin home's, or this home has been restored since; read without one, and skip the ids that you have", ErrCursor)
)

// A Cursor is a place in one log. The zero Cursor is the start of any.
type Cursor struct {
	_      struct{} `cbor:",toarray"`
	Log    uint32
	Number uint64 // of the last entry read
	Nonce  uint32 // that entry's, since a home that is restored uses numbers again
}

func (c Cursor) String() string {
	order := binary.BigEndian
	b := order.AppendUint32(order.AppendUint64(order.AppendUint32(nil, c.Log), c.Number), c.Nonce)
	return hex.EncodeToString(order.AppendUint32(b, crc32.ChecksumIEEE(b)))
}

// ParseCursor reverses String. The empty string is the start.
func ParseCursor(s string) (c Cursor, err error) {
	if b, _ := hex.DecodeString(s); len(b) >= 16 {
		c = Cursor{Log: binary.BigEndian.Uint32(b), Number: binary.BigEndian.Uint64(b[4:]), Nonce: binary.BigEndian.Uint32(b[12:])}
	}
	if s != "" && s != c.String() {
		return Cursor{}, errMalformed
	}
	return c, nil
}
