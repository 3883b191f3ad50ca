// Package lookup asks peers what they have at one path. A device that starts far behind can
// need minutes to get what it missed. A program that wants one path need not wait for that: if
// every peer has there just what this device has, nothing that is still to come changes the answer.
package lookup

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"io/fs"
	"strings"

	"lockbox/internal/base/compact"
	"lockbox/internal/replica/protocol"
	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/folder"
)

// maxLookups bounds the paths that a flow remembers, and maxUnanswered those that are with the peer.
const maxLookups, maxUnanswered = 1 << 16, 16

// A Place is a path that starts at a directory.
type Place struct {
	Dir  folder.DirID
	Path string
}

// listing ends the Path of a Place that stands for a directory's entries. No name has it.
const listing = "\x00"

// Listing returns the place that stands for all the entries of a directory.
func (at Place) Listing() Place { return Place{at.Dir, at.Path + listing} }

// maxListed bounds the entries that one answer sums up.
const maxListed = 512

// Uncompared is the digest of any directory that has more.
var Uncompared = [32]byte{1}

// Describe returns a digest of what a program would find at a place, or zero if there is no answer.
func Describe(t *folder.Tree, at Place) ([32]byte, folder.Entry) {
	if path, ok := strings.CutSuffix(at.Path, listing); ok {
		return describeAll(t.At(at.Dir), path), folder.Entry{}
	}
	e, err := t.At(at.Dir).Lookup(at.Path)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return sha256.Sum256(nil), e
	case err != nil:
		return [32]byte{}, e
	}
	return digest(&e), e
}

func digest(e *folder.Entry) [32]byte {
	if e.IsDir() { // What is in it is asked about by itself.
		return sha256.Sum256(binary.BigEndian.AppendUint32(e.Dir[:], e.Mode))
	}
	return sha256.Sum256(folder.AppendMeta(e.ID[:], &e.Meta))
}

func describeAll(view folder.View, path string) [32]byte {
	entries, ok := view.ListFew(path, maxListed)
	if !ok {
		return Uncompared
	}
	var b []byte
	for i := range entries {
		sum := digest(&entries[i])
		b = append(compact.AppendBytes(b, entries[i].Path), sum[:]...)
	}
	return sha256.Sum256(b)
}

// A Peer is one flow's part in that.
type Peer struct {
	asked   map[Place]uint64 // by number, from 1
	count   int
	found   map[uint64][32]byte
	settled map[Place]bool
	due     []protocol.Lookup
	answers []protocol.Found
}

// Ask reports whether it has queued a question, which it does once for each place.
func (p *Peer) Ask(at Place) bool {
	if p.asked[at] > 0 || p.count >= maxLookups || p.count-len(p.found) >= maxUnanswered {
		return false
	} else if p.asked == nil {
		p.asked, p.found = map[Place]uint64{}, map[uint64][32]byte{}
	}
	p.count++
	p.asked[at] = uint64(p.count)
	p.due = append(p.due, protocol.Lookup{Number: p.asked[at], Dir: at.Dir, Path: at.Path})
	return true
}

// Found returns what the peer has at a place, or zero until it has said.
func (p *Peer) Found(at Place) [32]byte { return p.found[p.asked[at]] }

// Awaits reports whether an answer about a place may yet come.
func (p *Peer) Awaits(at Place) bool {
	_, answered := p.found[p.asked[at]]
	return !answered && (p.asked[at] > 0 || p.count < maxLookups)
}

// Forget has a listing asked about again, unless the flow has few questions left.
func (p *Peer) Forget(at Place) {
	if strings.HasSuffix(at.Path, listing) && p.count < maxLookups/2 {
		delete(p.asked, at)
	}
}

// Settle notes that the peer has no news of a place. That holds whatever this device does there later.
func (p *Peer) Settle(at Place) {
	if p.settled == nil {
		p.settled = map[Place]bool{}
	}
	if len(p.settled) < maxLookups {
		p.settled[at] = true
	}
}

// Settled reports whether Settle has been called with a place.
func (p *Peer) Settled(at Place) bool { return p.settled[at] }

// Append appends the questions and answers that are due.
func (p *Peer) Append(frame []byte) []byte {
	for _, lookup := range p.due {
		frame = protocol.AppendLookup(frame, lookup)
	}
	for _, found := range p.answers {
		frame = protocol.AppendFound(frame, found)
	}
	p.due, p.answers = nil, nil
	return frame
}

// Take takes a frame's answers, and queues one for each of its questions. A tree that is not
// filled has no answer, and a withheld entry is not there.
func (p *Peer) Take(d *protocol.Data, tree *folder.Tree, filled bool, withheld causal.Set) error {
	if len(p.answers)+len(d.Lookups) > maxUnanswered {
		return errors.New("the peer looks up too much at once")
	}
	for _, lookup := range d.Lookups {
		found := protocol.Found{Number: lookup.Number}
		if filled {
			var e folder.Entry
			found.Digest, e = Describe(tree, Place{lookup.Dir, lookup.Path})
			if e.Version != nil && withheld.Has(e.Dot) {
				found.Digest = sha256.Sum256(nil)
			}
		}
		p.answers = append(p.answers, found)
	}
	for _, found := range d.Found {
		if found.Number > 0 && found.Number <= uint64(p.count) {
			p.found[found.Number] = found.Digest
		}
	}
	return nil
}
