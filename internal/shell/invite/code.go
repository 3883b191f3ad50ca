// Package invite admits a device to a circle.
//
// A member, the sponsor, opens an invite at its Desk and shows a Code. The
// newcomer finds the sponsor, checks its key against the code, and proves that
// it knows the code's secret in a way that holds for this TLS connection alone.
// Then both sign a join record. docs/formats/identity.md specifies the bytes.
package invite

import (
	"crypto/sha256"
	"encoding/base32"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"net/netip"
	"slices"
	"strings"

	"lockbox/internal/rules/circle"
)

const (
	codeName   = "lockbox"
	codePrefix = codeName + "1"
	// maxAddrs bounds the sponsor's addresses in a code, and the hubs'.
	maxAddrs = 6
)

// The first byte of an address in a code.
const (
	addrIsHub  = 1 << iota
	addrPacked // an IP address and port in binary, where otherwise it is text
)

var codeEncoding = base32.NewEncoding("abcdefghijklmnopqrstuvwxyz234567").WithPadding(base32.NoPadding)

var errMistyped = errors.New("that is not a whole invite code: copy all that `lockbox invite` printed")

// A Code is what a person carries from the sponsor to the newcomer.
type Code struct {
	secret  [16]byte
	circle  fingerprint
	sponsor fingerprint
	// Addrs reach the sponsor directly, and Hubs relay to it.
	Addrs, Hubs []string
}

// A fingerprint stands for an id or key. Matching one takes a second preimage,
// so 128 bits are enough.
type fingerprint [16]byte

func fingerprintOf(label string, b []byte) fingerprint {
	sum := sha256.Sum256(append([]byte("lockbox/1 invite "+label+"\x00"), b...))
	return fingerprint(sum[:])
}

// For reports whether the code invites to that circle.
func (c Code) For(id circle.ID) bool { return c.circle == fingerprintOf("circle", id[:]) }

func (c Code) from(id circle.DeviceID) bool { return c.sponsor == fingerprintOf("sponsor", id[:]) }

// Ticket names the invite to a hub, which cannot learn the secret from it.
func (c Code) Ticket() [16]byte { return fingerprintOf("ticket", c.secret[:]) }

// String returns the code as one word of letters and digits.
func (c Code) String() string {
	b := slices.Concat(c.secret[:], c.circle[:], c.sponsor[:])
	for flags, addrs := range [][]string{0: c.Addrs, addrIsHub: c.Hubs} {
		for _, addr := range addrs[:min(len(addrs), maxAddrs)] {
			b = appendAddr(b, byte(flags), addr)
		}
	}
	return codePrefix + codeEncoding.EncodeToString(binary.BigEndian.AppendUint32(b, crc32.ChecksumIEEE(b)))
}

func appendAddr(b []byte, flags byte, addr string) []byte {
	value := []byte(addr)
	if ip, err := netip.ParseAddrPort(addr); err == nil && ip.Addr().Zone() == "" {
		flags, value = flags|addrPacked, binary.BigEndian.AppendUint16(ip.Addr().AsSlice(), ip.Port())
	}
	if len(value) > 255 {
		return b // no host name is that long
	}
	return append(append(b, flags, byte(len(value))), value...)
}

// ParseCode reads a code. Case and white space do not matter, since codes get
// wrapped and retyped on their way.
func ParseCode(text string) (Code, error) {
	text = strings.ToLower(strings.Join(strings.Fields(text), ""))
	body, ok := strings.CutPrefix(text, codePrefix)
	if rest, named := strings.CutPrefix(text, codeName); !ok && named && rest >= "2" && rest < ":" {
		return Code{}, errors.New("the invite code is from a newer Lockbox: upgrade this one")
	}
	const fixed = 3 * 16
	b, err := codeEncoding.DecodeString(body)
	end := len(b) - crc32.Size
	if !ok || err != nil || end < fixed || crc32.ChecksumIEEE(b[:end]) != binary.BigEndian.Uint32(b[end:]) {
		return Code{}, errMistyped
	}
	c := Code{secret: [16]byte(b), circle: fingerprint(b[16:]), sponsor: fingerprint(b[32:])}
	for b = b[fixed:end]; len(b) >= 2 && len(b) >= 2+int(b[1]); b = b[2+int(b[1]):] {
		flags, value := b[0], b[2:2+int(b[1])]
		addr := string(value)
		if n := len(value) - 2; flags&addrPacked != 0 && n > 0 {
			ip, _ := netip.AddrFromSlice(value[:n])
			addr = netip.AddrPortFrom(ip, binary.BigEndian.Uint16(value[n:])).String()
		}
		if flags&addrIsHub != 0 {
			c.Hubs = append(c.Hubs, addr)
		} else {
			c.Addrs = append(c.Addrs, addr)
		}
	}
	// Leftover bytes, unknown flags, bad addresses and too many all show here.
	if c.String() != text {
		return Code{}, errMistyped
	}
	return c, nil
}
