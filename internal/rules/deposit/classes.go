package deposit

import (
	"cmp"
	"slices"

	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/parcel"
)

// A member that is away for a month has tens of thousands of parcels waiting, and nearly all of them need nothing
// more from their depositor. So a Listing keeps a list of each class of the few that do. journal/listing-classes.md has the reasons.

// A Class is the parcels that pass one of the tests in classesOf.
type Class uint8

const (
	every Class = iota
	// Notes bring only their depositors' reports.
	Notes
	// Unread parcels have no label yet.
	Unread
	// Damaged ones are listed as that.
	Damaged
	// Left ones are not ByMember.
	Left
	// Unjudged ones are garbage, or bring something from another device, and this one has yet to store them.
	Unjudged
	// Stored ones have such a receipt, other than this device's for its own.
	Stored
	// Resting ones have content that needs other chunks.
	Resting
	// Checkpoints have one, or a proposal.
	Checkpoints
	drafts
	smallCopies
	bulkyCopies
	keptCopies
	// slipless ones are not addressed to every member, and keyring ones have keys for such a member.
	slipless
	keyring
	unsaved
	classCount
)

// classes has a bit for each Class.
type classes uint16

func (c classes) has(class Class) bool { return c&(1<<class) != 0 }

func (l *Listing) classesOf(it *Item) (found classes) {
	if l.byID[it.ID] != it {
		return 0
	}
	label, own := cmp.Or(it.Label, new(Label)), it.Depositor == l.self
	stored := func(r parcel.Receipt) bool { return r.Verdict == parcel.Stored && (!own || r.Device != l.self) }
	for class, is := range [classCount]bool{
		every:       true,
		Notes:       it.Note,
		Unread:      it.Label == nil,
		Damaged:     it.Damaged,
		Left:        !l.ByMember(it),
		Unjudged:    it.Verdict(l.self) < parcel.Stored && (it.Garbage || it.Label != nil && !own || it.Guest()),
		Stored:      slices.ContainsFunc(it.Receipts, stored),
		Resting:     len(label.Partial) > 0,
		Checkpoints: label.Checkpoint != causal.ID{},
		drafts:      it.Marks.Yields && l.alone(it),
		smallCopies: l.isCopy(it) && !it.bulky(),
		bulkyCopies: l.isCopy(it) && it.bulky(),
		keptCopies:  len(it.Marks.KeptFor) > 0,
		slipless:    slices.ContainsFunc(l.members, func(id circle.DeviceID) bool { return !slices.Contains(it.Slips, id) }),
		keyring:     label.Keys != nil,
		unsaved:     !it.stored && it.Label != nil && !it.Note && !it.Garbage,
	} {
		if is {
			found |= 1 << class
		}
	}
	return found
}

// A classList has a class's items, the oldest first, but for so many changes that have yet to be tidied up.
type classList struct {
	items   []*Item
	changes int
}

// classify is called whenever a parcel or the log has changed.
func (l *Listing) classify(it *Item) {
	was := it.classes
	it.classes = l.classesOf(it)
	for class := range classCount {
		list := &l.lists[class]
		switch {
		case was.has(class) == it.classes.has(class):
		case was.has(class):
			list.changes++
		default:
			if n := len(list.items); n > 0 && list.items[n-1].order >= it.order {
				list.changes++
			}
			list.items = append(list.items, it)
		}
		if list.changes > len(list.items)/2 {
			list.tidy(class)
		}
	}
}

// tidy makes a new list, since a caller may be going through the old one.
func (c *classList) tidy(class Class) {
	var items []*Item
	for _, it := range c.items {
		if it.classes.has(class) {
			items = append(items, it)
		}
	}
	*c = classList{items: InOrder(items)}
}

// InOrder sorts some of a listing's parcels, the oldest first, and drops any that it has twice.
func InOrder(items []*Item) []*Item {
	slices.SortFunc(items, func(a, b *Item) int { return cmp.Compare(a.order, b.order) })
	return slices.Compact(items)
}

// Of returns the parcels of a class, the oldest first. The caller must not change the list.
func (l *Listing) Of(class Class) []*Item {
	list := &l.lists[class]
	if list.changes > 0 {
		list.tidy(class)
	}
	l.visits += len(list.items)
	return slices.Clip(list.items)
}

// Items returns all the parcels, the oldest first. Nothing that runs for each save may go through them.
func (l *Listing) Items() []*Item { return l.Of(every) }

// Len counts those.
func (l *Listing) Len() int { return len(l.byID) }

// Visits counts the parcels that have been gone through, so that a test can bound that work.
func (l *Listing) Visits() int { return l.visits }

// Newest returns the last of some parcels with a sound label that passes a test, or nil.
func Newest(items []*Item, test func(*Item) bool) *Item {
	for _, it := range slices.Backward(items) {
		if it.Label != nil && !it.Gone && !it.Damaged && !it.Garbage && test(it) {
			return it
		}
	}
	return nil
}
