package deposit

import (
	"slices"
	"time"

	"lockbox/internal/rules/causal"
)

// DraftTime is how long after its last sealed version a file that is saved often goes as drafts.
const DraftTime = time.Hour

// draftGreeting is for no device, so a reader of 0.3.1 passes over it.
func draftGreeting() (g Greeting) {
	copy(g.To[:], "lockbox draft 1")
	return g
}

// MarkDraft has a label say that its parcel yields. A keeper of 0.3.1 lists no marks, and yet heeds them once it is upgraded.
func (l *Label) MarkDraft() { l.Greetings = append(slices.Clip(l.Greetings), draftGreeting()) }

// heedDraft adds the mark that the depot may have left out. It lapses with the depositor's removal.
func (it *Item) heedDraft() {
	it.Marks.Yields = it.Marks.Yields || !it.Left && slices.Contains(it.Label.Greetings, draftGreeting())
}

// alone reports whether a parcel is this device's, in the shared room, and has one holder.
func (l *Listing) alone(it *Item) bool {
	return it.Depositor == l.self && !it.Marks.Own && len(it.Marks.Has) == 0 && it.Label != nil && len(it.Label.Whole) > 0 &&
		!it.Collected() && !it.Damaged && l.ByMember(it)
}

// Drafts returns this device's drafts that nobody has collected.
func (l *Listing) Drafts() []*Item { return slices.Clone(l.Of(drafts)) }

// DraftUntil returns when a version is next to be sealed, or the zero time if its file's uncollected versions take
// under a sixteenth of the quota. line has it and those, the newest first. It is sealed at once
// if one of the awaited needs that, since nothing later in the line has been.
func (l *Listing) DraftUntil(line []causal.Dot, awaited causal.Set) time.Time {
	var sealed causal.Set
	var size, last int64
	for _, it := range l.Holding(causal.SetOf(line[1:]...)) {
		if !it.Marks.Yields && l.alone(it) {
			size, last = size+it.Size, max(last, it.Label.Time)
			sealed.AddAll(it.Label.Whole)
		}
	}
	if !l.Ranks() || size == 0 || size < l.Quota/16 {
		return time.Time{}
	}
	for _, d := range line {
		if sealed.Has(d) {
			break
		} else if awaited.Has(d) {
			return time.Time{}
		}
	}
	return time.Unix(0, last).Add(DraftTime)
}
