package deposit

import (
	"cmp"
	"slices"
	"time"

	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/parcel"
)

// An Item is a parcel that a depot has listed.
type Item struct {
	parcel.Entry
	// Label is nil until it has been read.
	Label *Label
	// Heads are those of its depositor's log, as signed. The caller sets them before Read.
	Heads []circle.RecordID
	// Taken says that its body has nothing more for this device, and Garbage that its depositor made it wrongly.
	Taken, Garbage bool
	// DamagedSince is zero unless it is Damaged. See NoteDamage.
	DamagedSince time.Time

	// order counts the parcels up to this one, as they were listed.
	order   int
	classes classes
	// voucher is a device whose receipt for it has been checked.
	voucher circle.DeviceID
	// heard says that its depositor's report has taken what it can from the label.
	heard, unconfirmed bool
	// unlisted says that the depot has taken it from this device, and has yet to count it in its rooms.
	unlisted bool
	// removed has the devices that have been removed since it was sealed. Their slips are void, though they join again.
	removed []circle.DeviceID
	// guest is this device, if it has read the label by a key that it was given.
	guest circle.DeviceID
	// stored says that its label has a row, and recalled is what that has, until it is read.
	stored   bool
	recalled *head
}

// NoteDamage is called whenever the depot has listed the parcel.
func (it *Item) NoteDamage(now time.Time) {
	if !it.Damaged {
		it.DamagedSince = time.Time{}
	} else if it.DamagedSince.IsZero() {
		it.DamagedSince = now
	}
}

// waitsFor reports whether a member can still collect the parcel.
func (it *Item) waitsFor(id circle.DeviceID) bool {
	return !it.Damaged && !it.Garbage && (slices.Contains(it.Slips, id) || id == it.guest) && !slices.Contains(it.removed, id) && it.Verdict(id) != parcel.Refused
}

// Vouched reports whether the label says what the depositor durably had.
func (it *Item) Vouched() bool { return !it.Label.Early || it.voucher == it.Depositor }

// Vouchers returns the depositors on a page who have signed that they have stored their own
// parcels. It passes over those that this device is done with.
func Vouchers(page *parcel.Listing, self circle.DeviceID) map[parcel.ID]circle.DeviceID {
	vouchers := map[parcel.ID]circle.DeviceID{}
	for _, e := range page.Entries {
		i := slices.IndexFunc(e.Receipts, func(r parcel.Receipt) bool { return r.Device == e.Depositor && r.Verdict == parcel.Stored })
		if i >= 0 && e.Verdict(self) != parcel.Stored && e.Receipts[i].Covers(e.ID) {
			vouchers[e.ID] = e.Depositor
		}
	}
	return vouchers
}

// A Cover is what waits in a depot for one member.
type Cover struct {
	Goods
	// Complete has the contents that rest on nothing else.
	Complete causal.Set
	// bases has what the others rest on, and unnamed those whose labels do not say.
	bases, unnamed causal.Set
	// differences has those whose labels do, and own the ones among them that the member itself has deposited.
	differences, own causal.Set
}

// A claimant is the member of a Cover, and says which parcels count.
type claimant struct {
	id circle.DeviceID
	claim
}

type claim int

// These are for For, ComingTo and KeptFor.
const (
	collectable claim = iota
	coming
	kept
)

// A Listing is what a depot has last said that it holds. It is only a cache, and only its labels outlast the run.
// The zero Listing is empty.
type Listing struct {
	Cursor      parcel.Cursor
	Quota, Used int64
	Rooms       *parcel.Rooms
	Partial     bool
	Short       bool

	self    circle.DeviceID
	log     *circle.Log
	members []circle.DeviceID
	byID    map[parcel.ID]*Item
	lists   [classCount]classList
	// sums has those of some blocks, by number.
	sums map[int]*sums
	// last is the order of the newest item, and visits is for Visits.
	last, visits int
	// leaving has the items that may have gone, once the last page is in.
	leaving []*Item
	// parts has the oldest first, and some that have gone.
	parts []*Item
	// sent has this device's own parcels, until the depot speaks of them.
	sent map[parcel.ID]*Item
	// restored is set once the stored labels have been found, and forgotten has those that are to be deleted.
	restored  bool
	forgotten []parcel.ID
	// unlisted has the items that are so.
	unlisted []*Item
	// keys has those that this device has been given, by their parcels.
	keys map[parcel.ID][]parcel.Key
	// covers is worked out on demand.
	covers map[claimant]*Cover
	// contents has what the labels name, and stale says that this may be too much.
	contents causal.Set
	stale    bool
	// judged has the removals since the heads of the last parcel, which most of the next share.
	judged struct {
		log   *circle.Log
		heads []circle.RecordID
		since []circle.DeviceID
	}
}

// Begin is called as a conversation starts, and whenever the log has changed.
func (l *Listing) Begin(self circle.DeviceID, log *circle.Log) {
	if l.byID == nil {
		l.byID = map[parcel.ID]*Item{}
	}
	l.self, l.log, l.sent, l.unlisted, l.covers = self, log, map[parcel.ID]*Item{}, nil, nil
	l.members, l.sums = nil, map[int]*sums{}
	for _, m := range log.Members() {
		l.members = append(l.members, m.ID)
	}
	for _, it := range l.Items() {
		l.judge(it)
		l.classify(it)
	}
}

// ByMember reports whether a parcel's depositor is a member, and has not been removed since it sealed that.
// A key that joins again does not vouch for what a thief has left under it.
func (l *Listing) ByMember(it *Item) bool {
	return !slices.Contains(it.removed, it.Depositor) && l.log.Live(it.Depositor)
}

func (l *Listing) judge(it *Item) {
	if it.Heads == nil {
		return
	} else if j := &l.judged; j.log != l.log || !slices.Equal(j.heads, it.Heads) {
		j.log, j.heads, j.since = l.log, it.Heads, l.log.RemovedSince(it.Heads)
	}
	it.removed = l.judged.since
}

// Apply takes one page, and returns the items that are new or have changed, and those that have gone.
func (l *Listing) Apply(page *parcel.Listing) (changed, gone []*Item) {
	if l.Quota, l.Used, l.Partial, l.Short = page.Quota, page.Used, page.Partial, page.Short; page.Reset {
		l.Cursor, l.leaving = parcel.Cursor{}, slices.Clone(l.Items())
		for _, it := range l.leaving {
			it.unconfirmed = true
		}
	}
	slices.SortStableFunc(page.Entries, func(a, b parcel.Entry) int { return cmp.Compare(a.Time, b.Time) })
	for _, e := range page.Entries {
		if it := l.put(e); !e.Gone {
			changed = append(changed, it)
		} else {
			l.leaving = append(l.leaving, it)
		}
	}
	if page.More {
		return changed, nil
	}
	for _, it := range InOrder(l.leaving) {
		if it.Gone || it.unconfirmed {
			l.drop(it)
			gone = append(gone, it)
		}
	}
	l.Rooms, l.unlisted = page.Rooms, slices.DeleteFunc(l.unlisted, func(it *Item) bool { return !it.unlisted || it.Gone })
	l.Cursor, l.leaving = page.Cursor, nil
	return changed, gone
}

func (l *Listing) drop(it *Item) {
	it.Gone = true
	delete(l.byID, it.ID)
	l.forget(it)
	l.review(it)
	if !it.Note {
		l.covers, l.stale = nil, true
	}
}

// review is called whenever an item has changed.
func (l *Listing) review(it *Item) {
	delete(l.sums, it.block())
	l.classify(it)
}

func (l *Listing) put(e parcel.Entry) *Item {
	it := l.byID[e.ID]
	if it == nil {
		it = cmp.Or(l.sent[e.ID], new(Item))
		delete(l.sent, e.ID)
		l.last++
		l.byID[e.ID], it.order = it, l.last
		l.notePart(it)
	}
	was := *it
	it.Entry, it.unconfirmed, it.unlisted = e, false, false
	if it.Label != nil {
		it.Depositor, it.Note = was.Depositor, it.Label.Report != nil // Its signature has said so.
		it.heedDraft()
	}
	if slices.ContainsFunc(was.Slips, func(id circle.DeviceID) bool { return was.waitsFor(id) && !it.waitsFor(id) }) || l.reliable(&was) && !l.reliable(it) {
		l.covers = nil
	}
	l.count(it)
	return it
}

// Read takes a parcel's label, or nil if the parcel has proved to be garbage.
func (l *Listing) Read(it *Item, label *Label) {
	if label == nil {
		it.Garbage, l.covers = true, nil
		l.forget(it)
		l.review(it)
		return
	}
	it.Label, it.Note = label, label.Report != nil
	it.heedDraft()
	if len(l.keys[it.ID]) > 0 && !slices.Contains(it.Slips, l.self) {
		it.guest = l.self
	}
	l.notePart(it)
	l.judge(it)
	l.count(it)
}

// Sent is called with a parcel that this device is about to deposit.
func (l *Listing) Sent(sealed *parcel.Sealed, label *Label, marks parcel.Marks) {
	it := &Item{Entry: parcel.Entry{ID: sealed.ID, Depositor: l.self, Time: label.Time, Marks: marks}, Label: label, Heads: l.log.Heads(), Taken: true}
	for _, slip := range sealed.Slips {
		it.Slips = append(it.Slips, slip.To)
	}
	l.sent[it.ID] = it
}

// Answered is called when the depot has taken or refused such a parcel. Its size stands until the depot lists it.
func (l *Listing) Answered(id parcel.ID, size int64, held bool) {
	if it := l.sent[id]; it != nil && held {
		it.Size, l.Used = size, l.Used+size
		l.put(it.Entry)
		it.unlisted, l.unlisted = true, append(l.unlisted, it)
	}
	delete(l.sent, id)
}

// Has reports whether the depot has listed a parcel, or has answered that it holds it.
func (l *Listing) Has(id parcel.ID) bool { return l.byID[id] != nil }

// Item returns such a parcel, or nil.
func (l *Listing) Item(id parcel.ID) *Item { return l.byID[id] }

// Contents returns the versions of which some parcel has content, whoever can collect it. The caller must not change it.
func (l *Listing) Contents() causal.Set {
	if l.stale {
		l.contents, l.stale = nil, false
		for _, s := range l.blocks() {
			l.contents.AddAll(s.contents)
		}
	}
	return l.contents
}

func (it *Item) contents() causal.Set {
	if it.Label == nil || it.Gone {
		return nil
	}
	return it.Label.Contents()
}

// Vouch takes one of the results of Vouchers.
func (l *Listing) Vouch(id parcel.ID, voucher circle.DeviceID) {
	if it := l.byID[id]; it != nil {
		it.voucher = voucher
		l.count(it)
	}
}

// Heard is called once a parcel's label has no more to add to its depositor's report.
func (l *Listing) Heard(it *Item) {
	it.heard = true
	delete(l.sums, it.block())
	delete(l.covers, claimant{it.Depositor, coming})
	delete(l.covers, claimant{it.Depositor, kept})
}

func (l *Listing) count(it *Item) {
	l.review(it)
	l.contents.AddAll(it.contents())
	for who, c := range l.covers {
		l.add(c, who, it)
	}
}

func (l *Listing) add(c *Cover, who claimant, it *Item) {
	if l.brings(who, it) {
		c.Add(it.Label.Goods())
		c.Complete.AddAll(it.Label.Whole.Minus(it.Label.Partial))
		if bases := it.Label.Bases(); len(bases) > 0 {
			c.bases.AddAll(bases)
			c.differences.AddAll(it.Label.Partial.Minus(bases))
			if who.id == it.Depositor {
				c.own.AddAll(it.Label.Whole)
			}
		} else {
			c.unnamed.AddAll(it.Label.Partial)
		}
	} else if l.brings(claimant{id: who.id}, it) {
		c.Add(Goods{Checkpoints: it.Label.Goods().Checkpoints}) // None is early, and only a note reports one.
	}
}

// brings reports whether a parcel's versions belong in a member's Cover.
func (l *Listing) brings(who claimant, it *Item) bool {
	if it.Label == nil || it.Gone || !it.waitsFor(who.id) || !l.ByMember(it) {
		return false
	}
	return who.claim == collectable || (who.id != it.Depositor || !it.heard && it.Vouched()) && (who.claim == coming || l.reliable(it))
}

// reliable reports whether the depot keeps a parcel until two members have it. It does not keep one that
// yields. Nor does this device rely on a copy of its own making: that is as good as the report which it went by.
func (l *Listing) reliable(it *Item) bool {
	return !it.Marks.Yields && (it.Depositor != l.self || len(it.Marks.Has) == 0)
}

// For returns what a member can collect now: what it has a slip for, from a depositor that is still a
// member. The caller must not change it.
func (l *Listing) For(id circle.DeviceID) *Cover { return l.cover(claimant{id: id}) }

// ComingTo returns the part of that which need not be deposited for it again. A depot keeps no parcel for its
// depositor. So that one counts only as its word that it has the goods, until its report can say.
func (l *Listing) ComingTo(id circle.DeviceID) *Cover { return l.cover(claimant{id, coming}) }

// KeptFor returns the part of that on which a deposit may rest.
func (l *Listing) KeptFor(id circle.DeviceID) *Cover { return l.cover(claimant{id, kept}) }

func (l *Listing) cover(who claimant) *Cover {
	if l.covers == nil {
		l.covers = map[claimant]*Cover{}
	}
	if l.covers[who] == nil {
		l.covers[who] = l.sumCover(who)
	}
	return l.covers[who]
}

// Collected reports whether a member other than its depositor has stored the parcel.
func (it *Item) Collected() bool {
	return slices.ContainsFunc(it.Receipts, func(r parcel.Receipt) bool { return r.Verdict == parcel.Stored && r.Device != it.Depositor })
}
