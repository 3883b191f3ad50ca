package envelope

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
	"sync"

	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/folder"
)

// Versions that are made together share a signature on the root of a hash tree
// of their ids. Each carries its own path to the root, so it can be checked,
// kept and passed on without the others.
const (
	maxDepth  = 4
	batchSize = 1 << maxDepth
)

var errBadSignature = errors.New("the version is not signed by its author")

type digest = [sha256.Size]byte

// Sign sets the Proof of each envelope. ids[i] is the id of envelopes[i].
func Sign(key ed25519.PrivateKey, ids []folder.VersionID, envelopes []Envelope) {
	// The caller holds a lock, and a signature takes longer than starting a goroutine.
	var others sync.WaitGroup
	defer others.Wait()
	for at := 0; at < len(ids); at += batchSize {
		if end := at + batchSize; end < len(ids) {
			others.Go(func() { signBatch(key, ids[at:end], envelopes[at:end]) })
		} else {
			signBatch(key, ids[at:], envelopes[at:])
		}
	}
}

func signBatch(key ed25519.PrivateKey, ids []folder.VersionID, envelopes []Envelope) {
	level := make([]digest, len(ids))
	for i, id := range ids {
		level[i] = id
		envelopes[i].Proof = make([]byte, ed25519.SignatureSize, ed25519.SignatureSize+maxDepth*sha256.Size)
	}
	for depth := 0; len(level) > 1; depth++ {
		for i := range envelopes {
			if sibling := i>>depth ^ 1; sibling < len(level) {
				envelopes[i].Proof = append(envelopes[i].Proof, level[sibling][:]...)
			}
		}
		for i := 0; i < len(level); i += 2 {
			if i+1 < len(level) {
				level[i] = parent(level[i], level[i+1])
			}
			level[i/2] = level[i]
		}
		level = level[:(len(level)+1)/2]
	}
	signature := ed25519.Sign(key, signedRoot(level[0]))
	for i := range envelopes {
		copy(envelopes[i].Proof, signature)
	}
}

// parent orders its children, so a path needs no left or right. Its label
// keeps an inner node from passing for a version's id.
func parent(a, b digest) digest {
	if bytes.Compare(a[:], b[:]) > 0 {
		a, b = b, a
	}
	buf := append(make([]byte, 0, 96), "lockbox batch node 1\x00"...)
	return sha256.Sum256(append(append(buf, a[:]...), b[:]...))
}

func signedRoot(root digest) []byte { return append([]byte("lockbox batch 1\x00"), root[:]...) }

// Verifier checks signatures, and remembers the last good one, which the rest
// of a batch shares. It is not safe for concurrent use.
type Verifier struct {
	last signedBatch
}

type signedBatch struct {
	author    circle.DeviceID
	root      digest
	signature [ed25519.SignatureSize]byte
}

// Verify checks that h, which ReadHeader gave for e, is signed by its author.
func (v *Verifier) Verify(e Envelope, h *causal.Header) error {
	extra := len(e.Proof) - ed25519.SignatureSize
	if extra < 0 || extra%sha256.Size != 0 || extra > maxDepth*sha256.Size {
		return errBadSignature
	}
	b := signedBatch{author: h.Author, root: h.ID, signature: [ed25519.SignatureSize]byte(e.Proof)}
	for path := e.Proof[ed25519.SignatureSize:]; len(path) > 0; path = path[sha256.Size:] {
		b.root = parent(b.root, digest(path))
	}
	if b != v.last && !ed25519.Verify(b.author[:], signedRoot(b.root), b.signature[:]) {
		return errBadSignature
	}
	v.last = b
	return nil
}
