package circle

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"strings"
)

// Code returns the eight digits that stand for a request from Log.ForgottenPhrase.
// Whoever asked reads them to an admin. Other members never get the draft, so a
// thief cannot make a request that has the owner's code.
func (d *Draft) Code() string {
	id := d.ID()
	return digits("lockbox request code\x00", id[:])
}

// RescueCode returns the eight digits that stand for a machine which asks to be rescued into a circle.
func RescueCode(id ID, machine DeviceID) string {
	return digits("lockbox rescue code\x00", append(id[:], machine[:]...))
}

func digits(domain string, data []byte) string {
	sum := sha256.Sum256(append([]byte(domain), data...))
	n := binary.BigEndian.Uint64(sum[:])
	return fmt.Sprintf("%04d-%04d", n%10_000, n/10_000%10_000)
}

// HasCode reports whether typed is the request's code, however it is spaced.
func (d *Draft) HasCode(typed string) bool { return SameCode(typed, d.Code()) }

// SameCode reports whether two codes differ only in how they are spaced.
func SameCode(a, b string) bool {
	bare := strings.NewReplacer("-", "", " ", "").Replace
	return bare(a) == bare(b)
}
