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
	sum := sha256.Sum256(append([]byte("lockbox request code\x00"), id[:]...))
	n := binary.BigEndian.Uint64(sum[:])
	return fmt.Sprintf("%04d-%04d", n%10_000, n/10_000%10_000)
}

// HasCode reports whether typed is the request's code, however it is spaced.
func (d *Draft) HasCode(typed string) bool {
	bare := strings.NewReplacer("-", "", " ", "").Replace
	return bare(typed) == bare(d.Code())
}
