package circle

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"slices"

	"lockbox/internal/rules/org"
)

// Errors that the builders of records return.
var (
	ErrWrongPhrase = errors.New("that is not this circle's current owner phrase")
	ErrNotMember   = errors.New("this device is not a member of the circle")
	ErrFull        = fmt.Errorf("the circle has its limit of %d devices: remove one first", MaxMembers)
	ErrLogFull     = fmt.Errorf("the circle's log has its limit of %d joins and evictions signed by today's members: remove the member that signed most (`lockbox log` shows it), or start afresh with `lockbox init --new-circle`", MaxSponsored)
)

// New founds a circle. The enrolment is nil outside an organisation.
func New(key ed25519.PrivateKey, name string, kem []byte, owner ed25519.PrivateKey, enrolment *org.Enrolment) (*Log, error) {
	return NewAt(0, key, name, kem, owner, enrolment)
}

// NewAt is New with a time for the record, in Unix seconds.
func NewAt(time int64, key ed25519.PrivateKey, name string, kem []byte, owner ed25519.PrivateKey, enrolment *org.Enrolment) (*Log, error) {
	var user *org.Cert
	keys := []ed25519.PrivateKey{key, owner}
	if enrolment != nil {
		user, keys = enrolment.Cert, append(keys, enrolment.Key)
	}
	d, err := Founder{IDOf(key), org.KeyOf(owner), name, kem}.Draft(time, user)
	if err != nil {
		return nil, err
	}
	return Empty(ID(d.ID())).Add(d, keys...)
}

// Add signs a draft with the keys that it still lacks, and returns the log
// with that record in it.
func (l *Log) Add(d *Draft, keys ...ed25519.PrivateKey) (*Log, error) {
	if err := d.Sign(keys...); err != nil {
		return l, err
	}
	return l.Merge([][]byte{d.Marshal()})
}

// Join drafts a record for the newcomer, the sponsor and the owner key to sign.
func (l *Log) Join(id DeviceID, name string, kem []byte, sponsor DeviceID, owner org.Key) (*Draft, error) {
	taken := len(l.members)
	if !l.Serves(sponsor) { // A standby keeps a place for the device that it admits.
		taken += len(l.Standbys())
	}
	if err := l.room(id, taken); err != nil {
		return nil, err
	}
	return l.draft(Body{Kind: Join, Subject: id, Name: name, KEM: kem, Member: sponsor, Owner: owner})
}

// JoinByRescue is Join for a standby's newcomer, which is about to evict so many members. It has some room
// that no other join may use, since its user has no device on which to make any.
func (l *Log) JoinByRescue(id DeviceID, name string, kem []byte, standby DeviceID, owner org.Key, going int) (*Draft, error) {
	if len(l.members)-going >= MaxMembers {
		return nil, ErrFull
	} else if !l.HasRoomForRescue() {
		return nil, ErrLogFull
	}
	return l.draft(Body{Kind: Join, Subject: id, Name: name, KEM: kem, Member: standby, Owner: owner})
}

// HasRoomForRescue reports whether JoinByRescue would let a machine take a lost one's place.
func (l *Log) HasRoomForRescue() bool {
	return l.Len() < MaxRescued || l.graph().whole().standingRecords() < MaxRescued
}

// RoomFor says why a device may not join, if it may not. A sponsor that went past
// these limits would sign records that other members decline as a flood.
func (l *Log) RoomFor(id DeviceID) error { return l.room(id, len(l.members)+len(l.Standbys())) }

func (l *Log) room(id DeviceID, taken int) error {
	switch {
	case taken >= MaxMembers && !l.Live(id):
		return ErrFull
	case l.Len() >= MaxSponsored && l.graph().whole().standingRecords() >= MaxSponsored:
		return ErrLogFull
	}
	return nil
}

// Leave drafts a record for the device itself to sign.
func (l *Log) Leave(id DeviceID) (*Draft, error) {
	if !l.Live(id) {
		return nil, ErrNotMember
	}
	return l.draft(Body{Kind: Leave, Subject: id})
}

// Evict drafts a record for a member and the owner key to sign.
func (l *Log) Evict(target, member DeviceID, owner org.Key) (*Draft, error) {
	return l.draft(Body{Kind: Evict, Subject: target, Member: member, Owner: owner})
}

// AdminEvict drafts a record for an admin to sign.
func (l *Log) AdminEvict(target DeviceID, admin *org.Cert) (*Draft, error) {
	return l.draft(Body{Kind: Evict, Subject: target, Cert: admin})
}

// Phrase drafts a change of owner key, which both keys and a member sign.
func (l *Log) Phrase(next org.Key, member DeviceID, old org.Key) (*Draft, error) {
	return l.draft(Body{Kind: Phrase, Subject: DeviceID(next), Member: member, Owner: old})
}

// ForgottenPhrase drafts a request for the new owner key and a member to sign.
// Any admin can complete it with Draft.Approve.
func (l *Log) ForgottenPhrase(next org.Key, member DeviceID) (*Draft, error) {
	if l.Enrolment() == nil {
		return nil, errors.New("this circle has no organisation whose admin could approve a new phrase")
	}
	return l.draft(Body{Kind: Phrase, Subject: DeviceID(next), Member: member})
}

// draft puts a body on the log's heads, unless the log would refuse it there.
func (l *Log) draft(b Body) (*Draft, error) {
	switch {
	case l.Len() == 0 || b.hasMember() && !l.Live(b.Member) && (b.Kind != Join || !l.Serves(b.Member)):
		return nil, ErrNotMember
	case b.hasOwner() && !l.IsOwner(b.Owner):
		return nil, ErrWrongPhrase
	}
	g := l.graph()
	b.Circle, b.Parents = l.id, slices.Clone(l.heads)
	if len(b.Parents) > MaxParents {
		b.Parents = g.fewerParents(&b)
	}
	if err := b.checkDraft(); err != nil {
		return nil, err
	}
	if err := g.add(&Record{Body: b}); err != nil {
		return nil, fmt.Errorf("cannot make that %v record: %w", b.Kind, err)
	}
	return &Draft{Body: b}, nil
}

// fewerParents chooses parents when a flood has left too many heads to cite:
// what the record needs to be valid and take effect, and then as much of the
// log as fits, in order of arrival. That covers the history before the flood,
// and an eviction voids whatever its target signed in the rest.
func (g *graph) fewerParents(b *Body) []RecordID {
	f := g.whole()
	var needed []int
	for _, grants := range [][]int{f.standing(device(b.Member)), f.standing(ownerKey(b.Owner)), f.standing(device(b.Subject)), f.grants[device(b.Subject)]} {
		if len(grants) > 0 {
			needed = append(needed, grants[0])
		}
	}
	if b.Kind == Join {
		removals := f.removals[b.Subject]
		needed = append(needed, removals[:min(len(removals), MaxParents/2)]...)
	}
	var heads []int
	for i, n := range g.nodes {
		next := append(slices.DeleteFunc(slices.Clone(heads), func(h int) bool { return slices.Contains(n.parents, h) }), i)
		if len(next)+len(needed) > MaxParents {
			break
		}
		heads = next
	}
	var parents []RecordID
	for _, i := range append(heads, needed...) {
		parents = append(parents, g.nodes[i].ID)
	}
	slices.SortFunc(parents, Compare)
	return slices.Compact(parents)
}
