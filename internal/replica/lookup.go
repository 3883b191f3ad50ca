package replica

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"io/fs"

	"lockbox/internal/base/lane"
	"lockbox/internal/replica/protocol"
	"lockbox/internal/rules/folder"
)

// A device that starts far behind can need minutes to get what it missed. A program
// that wants one path need not wait for that: if every peer has there just what this
// device has, nothing that is still to come changes the answer.

const (
	// farBehind is the number of missed headers above which asking is quicker than waiting.
	farBehind = 64
	// maxLookups bounds the paths that a flow remembers, and maxUnanswered those that are with the peer.
	maxLookups, maxUnanswered = 1 << 16, 16
)

type place struct {
	dir  folder.DirID
	path string
}

// lookups is a flow's part in that.
type lookups struct {
	asked   map[place]uint64 // by number, from 1
	found   map[uint64][32]byte
	due     []protocol.Lookup
	answers []protocol.Found
}

// confirms reports whether the peers that the device is waiting for all have what it has at a place.
func (c *catchUp) confirms(at place) bool {
	r, far := c.r, false
	for f := range r.peers.flows() {
		far = far || f.pulling.Goal.Len() > farBehind
	}
	if !far || r.attic.returning() || len(at.path) > folder.MaxPath {
		return false
	}
	ours, e := describe(r.archive.tree, at)
	if e.Version != nil && r.author.justSaved(e.Version) {
		return true
	}
	agreed := ours != [32]byte{}
	for f := range r.peers.flows() {
		agreed = (f.lookUp(at) == ours || f.silent()) && agreed
	}
	return agreed && !c.awaitsOthers(func(s *Session) bool { return s.flow == nil })
}

// describe returns a digest of what a program would find at a place, or zero if there is no answer.
func describe(t *folder.Tree, at place) ([32]byte, folder.Entry) {
	e, err := t.At(at.dir).Lookup(at.path)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return sha256.Sum256(nil), e
	case err != nil:
		return [32]byte{}, e
	case e.IsDir(): // What is in it is asked about by itself.
		return sha256.Sum256(binary.BigEndian.AppendUint32(e.Dir[:], e.Mode)), e
	}
	return sha256.Sum256(folder.AppendMeta(e.ID[:], &e.Meta)), e
}

// lookUp returns what the peer has at a place, or zero until it has said.
func (f *flow) lookUp(at place) [32]byte {
	l := &f.lookups
	if l.asked[at] == 0 && len(l.asked) < maxLookups && len(l.asked)-len(l.found) < maxUnanswered {
		if l.asked == nil {
			l.asked, l.found = map[place]uint64{}, map[uint64][32]byte{}
		}
		l.asked[at] = uint64(len(l.asked) + 1)
		l.due = append(l.due, protocol.Lookup{Number: l.asked[at], Dir: at.dir, Path: at.path})
		f.wake(lane.Urgent)
	}
	return l.found[l.asked[at]]
}

func (l *lookups) append(frame []byte) []byte {
	for _, lookup := range l.due {
		frame = protocol.AppendLookup(frame, lookup)
	}
	for _, found := range l.answers {
		frame = protocol.AppendFound(frame, found)
	}
	l.due, l.answers = nil, nil
	return frame
}

func (f *flow) takeLookups(d *protocol.Data) error {
	l := &f.lookups
	if len(l.answers)+len(d.Lookups) > maxUnanswered {
		return errors.New("the peer looks up too much at once")
	}
	for _, lookup := range d.Lookups {
		found := protocol.Found{Number: lookup.Number}
		if f.r.catchUp.Filled {
			found.Digest, _ = describe(f.r.archive.tree, place{lookup.Dir, lookup.Path})
		}
		l.answers = append(l.answers, found)
		f.wake(lane.Urgent)
	}
	for _, found := range d.Found {
		if found.Number > 0 && found.Number <= uint64(len(l.asked)) {
			l.found[found.Number] = found.Digest
		}
	}
	return nil
}
