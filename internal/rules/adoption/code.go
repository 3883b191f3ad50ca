package adoption

import (
	"encoding/base32"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"slices"
	"strings"

	"golang.org/x/crypto/cryptobyte"

	"lockbox/internal/rules/org"
)

const codePrefix = "lockboxhub1"

var codeEncoding = base32.NewEncoding("abcdefghijklmnopqrstuvwxyz234567").WithPadding(base32.NoPadding)

var errMistyped = errors.New("that is not a whole hub code: copy all that `lockbox hub --personal` printed")

// A Secret lets the first circle that shows it have a hub.
type Secret [16]byte

// A Code is what a person carries from a hub to a member.
type Code struct {
	Hub    org.Hub
	Secret Secret
}

// String returns the code as one word of letters and digits.
func (c Code) String() string {
	b := slices.Concat(c.Secret[:], c.Hub.Key[:], []byte(c.Hub.Addr))
	return codePrefix + codeEncoding.EncodeToString(binary.BigEndian.AppendUint32(b, crc32.ChecksumIEEE(b)))
}

// ParseCode reads a code. Case and white space do not matter.
func ParseCode(text string) (Code, error) {
	text = strings.ToLower(strings.Join(strings.Fields(text), ""))
	b, err := codeEncoding.DecodeString(strings.TrimPrefix(text, codePrefix))
	var c Code
	s := cryptobyte.String(b[:max(len(b)-crc32.Size, 0)])
	ok := err == nil && s.CopyBytes(c.Secret[:]) && s.CopyBytes(c.Hub.Key[:])
	if c.Hub.Addr = string(s); !ok || c.String() != text || CheckAddr(c.Hub.Addr) != nil {
		return Code{}, errMistyped
	}
	return c, nil
}
