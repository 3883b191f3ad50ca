package deposit

import (
	"slices"

	"lockbox/internal/base/compact"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/parcel"
)

// A depot drops nothing that fewer than two members have, and a newcomer has no slip for what was sealed
// before it joined. So it is given those parcels' keys. It reads their signed labels, and signs as a guest.

// MaxKeys bounds the keys in one label.
const MaxKeys = 1024

// A Key opens one parcel.
type Key struct {
	ID  parcel.ID
	Key parcel.Key
}

func appendKey(b []byte, k Key) []byte { return appendID(appendID(b, k.ID), k.Key) }

func readKeys(r *compact.Reader) []Key {
	keys := compact.ReadList(r, func(r *compact.Reader) Key { return Key{readID[parcel.ID](r), readID[parcel.Key](r)} })
	if len(keys) == 0 || len(keys) > MaxKeys {
		r.Fail()
	}
	return keys
}

// holders counts today's members that have a parcel, as the depot does.
func (l *Listing) holders(it *Item) (n int) {
	for _, m := range l.log.Members() {
		if m.ID == it.Depositor && !it.Left || it.Verdict(m.ID) == parcel.Stored || slices.Contains(it.Marks.Has, m.ID) {
			n++
		}
	}
	return n
}

// needsGuest reports whether a member's receipt would help the depot to let go of a parcel that it has no slip for.
func (l *Listing) needsGuest(it *Item, id circle.DeviceID) bool {
	return !it.Note && !it.Gone && !it.Garbage && !it.Damaged && !slices.Contains(it.Slips, id) && !slices.Contains(it.removed, id) &&
		it.Verdict(id) == 0 && l.holders(it) < 2
}

// KeysDue returns the parcels whose keys this device has, and has not left for a member that needs them.
func (l *Listing) KeysDue(to circle.DeviceID, m *Member) (due []*Item) {
	for _, it := range l.Of(slipless) {
		if label := it.Label; m.TakesKeys && label != nil && !label.Proposal && label.Keys == nil && (label.Part == nil || m.TakesParts) &&
			slices.Contains(it.Slips, l.self) && l.needsGuest(it, to) {
			due = append(due, it)
		}
	}
	if len(due) == 0 {
		return nil
	}
	left := map[parcel.ID]bool{}
	for _, it := range l.Of(keyring) {
		if it.Depositor == l.self && it.waitsFor(to) {
			for _, k := range it.Label.Keys {
				left[k.ID] = true
			}
		}
	}
	return slices.DeleteFunc(due, func(it *Item) bool { return left[it.ID] })
}

// TakeKeys is called with a label for this device. It returns the parcels that it may now be able to read.
func (l *Listing) TakeKeys(label *Label) (items []*Item) {
	for _, k := range label.Keys {
		if l.keys == nil {
			l.keys = map[parcel.ID][]parcel.Key{}
		}
		if !slices.Contains(l.keys[k.ID], k.Key) {
			l.keys[k.ID] = append(l.keys[k.ID], k.Key)
		}
		if it := l.byID[k.ID]; it != nil && it.Label == nil && !it.Note {
			items = append(items, it)
		}
	}
	return items
}

// Keys returns those that this device has been given for a parcel. All but one are a thief's.
func (l *Listing) Keys(id parcel.ID) []parcel.Key { return l.keys[id] }

// Guest reports whether this device has read the parcel by such a key.
func (it *Item) Guest() bool { return it.guest != circle.DeviceID{} }

// Spent reports whether this device has no more use for a label's keys.
func (l *Listing) Spent(label *Label) bool {
	return !l.Partial && !slices.ContainsFunc(label.Keys, func(k Key) bool { return l.byID[k.ID] != nil && l.needsGuest(l.byID[k.ID], l.self) })
}
