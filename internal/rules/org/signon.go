package org

import "crypto/sha256"

// Serving is the notice that Admin's home serves sign-on.
const Serving NoticeKind = 28

// Named is the notice that each of Users is a name of the person for whom its key stands, in a directory.
const Named NoticeKind = 32

// An Account stands for a person at an identity provider, whatever their name. Zero is nobody's.
type Account [16]byte

// AccountOf returns the account of a token's issuer and subject.
func AccountOf(issuer, subject string) Account {
	sum := sha256.Sum256([]byte("lockbox account\x00" + issuer + "\x00" + subject))
	return Account(sum[:])
}
