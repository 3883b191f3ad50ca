package circle

import (
	"slices"

	"lockbox/internal/rules/org"
)

// A change of phrase that crosses another, or its device's eviction, is void and still revokes.
// That leaves no owner, since either side may be a thief's. Whoever has all the phrases was both sides.

// byRivals is the kind under which a phrase record with Rivals is encoded. Releases up to
// 0.2.1 refuse it, and so all that follows it.
const byRivals Kind = 6

const maxRivals = 16

// rivals returns the owner keys that can together set a new one, ascending, or nil if none can.
// An enrolled circle has its admins for that, and hubs that may be old.
func (f *fold) rivals() (keys []org.Key) {
	if f.nodes[0].Cert != nil {
		return nil
	}
	var sound, void []int
	for _, p := range f.phrases {
		switch {
		case !f.in.has(p):
		case f.voiders(p) != nil:
			void = append(void, p)
		case f.standing(ownerKey(org.Key(f.nodes[p].Subject))) != nil:
			return nil
		default:
			sound = append(sound, p)
		}
	}
	settled := f.closure(sound)
	for _, p := range slices.DeleteFunc(void, settled.has) {
		n := f.nodes[p]
		keys = append(append(keys, org.Key(n.Subject)), n.Rivals...)
		if n.hasOwner() {
			keys = append(keys, n.Owner)
		}
	}
	return sortedKeys(keys)
}

func sortedKeys(keys []org.Key) []org.Key {
	return slices.Compact(slices.SortedFunc(slices.Values(keys), Compare))
}

// unproved returns a change of phrase that a record by rivals did not know of, if there is one.
func (f *fold) unproved(grant int) []int {
	for _, p := range f.phrases {
		if f.in.has(p) && f.concurrent(p, grant) {
			return []int{p}
		}
	}
	return nil
}

// Rivals counts the phrases that RivalPhrase needs. It is zero if that cannot be used.
func (l *Log) Rivals() int {
	if l.Len() == 0 || l.HasOwner() {
		return 0
	}
	if count := len(l.graph().whole().rivals()); count <= maxRivals {
		return count
	}
	return 0
}

// RivalPhrase drafts a change of owner key for a circle that has none, which the new key, a member
// and all the rivals sign. The caller must know that no member runs 0.2.1 or earlier. No unknown
// device can be a member, since a join outside this log is void.
func (l *Log) RivalPhrase(next org.Key, member DeviceID, rivals []org.Key) (*Draft, error) {
	if rivals = sortedKeys(rivals); len(rivals) == 0 || len(rivals) != l.Rivals() {
		return nil, ErrWrongPhrase
	}
	return l.draft(Body{Kind: Phrase, Subject: DeviceID(next), Member: member, Rivals: rivals})
}

// HasRivalPhrase reports whether the log has a record from RivalPhrase.
func (l *Log) HasRivalPhrase() bool {
	return slices.ContainsFunc(l.nodes, func(n *node) bool { return n.Rivals != nil })
}
