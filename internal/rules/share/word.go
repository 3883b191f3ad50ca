package share

import "lockbox/internal/rules/org"

// A Word is what a keeper that cannot ask the others about evictions would tell them: it has a sound piece of a
// home's share, and knows no reason to keep that back. The home carries it to them.
type Word struct {
	_      struct{} `cbor:",toarray"`
	Hub    org.Key
	Home   Home
	Roster [16]byte // the digest of its list of hubs
	Whole  bool     // it has caught up since it started
	// Nonce is for the other keepers' words to repeat, and Heard has theirs. So no word can be kept for later.
	Nonce Nonce
	Heard []Nonce
}

// A Nonce is good for a moment, at the hub that drew it.
type Nonce [16]byte

func (Word) domain() string     { return "lockbox share word\x00" }
func (w Word) signer() [32]byte { return w.Hub }
