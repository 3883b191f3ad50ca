package circle

import (
	"bytes"
	"encoding/hex"
)

// ID names a circle. It is the hash of the circle's first record.
type ID [32]byte

// DeviceID names a device. It is the device's Ed25519 public key.
type DeviceID [32]byte

// Epoch is the digest of a log's heads. Two logs have the same epoch exactly
// when they hold the same records.
type Epoch [32]byte

func (id ID) String() string       { return hex.EncodeToString(id[:]) }
func (id DeviceID) String() string { return hex.EncodeToString(id[:]) }
func (e Epoch) String() string     { return hex.EncodeToString(e[:]) }

// Compare orders ids of any one kind as byte strings.
func Compare[T ~[32]byte](a, b T) int { return bytes.Compare(a[:], b[:]) }
