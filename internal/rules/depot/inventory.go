package depot

// Inventories have a room of their own, in which nothing is displaced. No receipt ends one, and only
// time does: see inventory_end.go. A member may only take back the parcels that it has marked as spare. journal/inventories.md has the reasons.

import (
	"slices"

	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/content"
	"lockbox/internal/rules/parcel"
)

// A series is one inventory.
type series struct {
	// spares has those of the parcels that yield.
	parcels, spares []*entry
	// last is the latest of them, and complete the earliest that is marked so, or nil.
	first, last, complete *entry
	// names has the parcels' own bytes, and weight counts each chunk as often as it is listed.
	names, weight int64
}

// stock enters a parcel in the series of its base, or begins one.
func (b *Book) stock(e *entry) {
	if e.series != nil {
		return
	} else if len(e.bases) > 0 {
		b.stock(e.bases[0])
		e.series = e.bases[0].series
	} else {
		e.series = &series{first: e, last: e}
		at, _ := slices.BinarySearchFunc(b.series, e, func(s *series, e *entry) int { return inOrder(s.first, e) })
		b.series = slices.Insert(b.series, at, e.series)
	}
	s := e.series
	s.parcels, s.names, s.weight = append(s.parcels, e), s.names+int64(e.place.Size), s.weight+e.stockWeight()
	if e.marks.Yields {
		s.spares = append(s.spares, e)
	}
	if inOrder(e, s.last) > 0 {
		s.last = e
	}
	if e.marks.Complete && (s.complete == nil || e.time < s.complete.time) {
		s.complete = e
	}
}

func (e *entry) stockWeight() int64 { return e.weight() + chunkWeight*int64(len(e.chunks)) }

// withdrawSpare lets a parcel go, if it yields and one of some receipts is its depositor's word for that. It brings no names, and nothing builds on it.
func (b *Book) withdrawSpare(e *entry, receipts []parcel.Receipt) {
	s := e.series
	withdraws := func(r parcel.Receipt) bool {
		return r.Device == e.depositor && r.Verdict == parcel.Discarded && e.take(r)
	}
	if s == nil || !e.yields() || e.users > 0 || e == s.first || e.marks.Complete || !slices.ContainsFunc(receipts, withdraws) {
		return
	}
	isIt := func(other *entry) bool { return other == e }
	s.parcels, s.spares = slices.DeleteFunc(s.parcels, isIt), slices.DeleteFunc(s.spares, isIt)
	s.last, s.names, s.weight = slices.MaxFunc(s.parcels, inOrder), s.names-int64(e.place.Size), s.weight-e.stockWeight()
	e.series = nil
	b.drop(e)
}

// inOrder is the same at each keeper.
func inOrder(x, y *entry) int {
	if x.time != y.time {
		return byTime(x, y)
	}
	return circle.Compare(x.id, y.id)
}

// seriesBy returns a member's, from its present tenure.
func (b *Book) seriesBy(device circle.DeviceID) []*series {
	return slices.DeleteFunc(slices.Clone(b.series), func(s *series) bool { return s.first.depositor != device || s.first.left() })
}

// ordinaryWeight leaves out the inventories and stranded parcels, so that they keep no deposit out.
func (b *Book) ordinaryWeight() int64 {
	weight := b.weight - min(b.stranded.weight, b.maxWeight())
	for _, s := range b.series {
		weight -= s.weight
	}
	return weight
}

// InventoryBytes returns those of their content and names. Other parcels may have the same chunks.
func (b *Book) InventoryBytes() int64 {
	bytes := b.inventories.used()
	for _, s := range b.series {
		bytes += s.names
	}
	return bytes
}

// inventoryQuota lets a circle of one use the shared room too, for which it has no other use.
func (b *Book) inventoryQuota() int64 {
	if b.quota == 0 || b.Inventories == 0 {
		return 0
	} else if len(b.log.Members()) == 1 {
		return b.Inventories + sharedSize(b.quota)
	}
	return b.Inventories
}

// charges reports whether a parcel's chunks count against that quota. A removed device's do not, or a thief could keep
// his successor's out. Nor do those that a member has kept while it was alone, once it has company and so less room.
func (b *Book) charges(e *entry) bool {
	return !e.left() && (!e.marks.Alone || b.log == nil || len(b.log.Members()) == 1)
}

func isCharged(s standing) bool { return s.charged && !s.loose }

func (b *Book) inventoryRoom(quota int64) *parcel.Inventories {
	return &parcel.Inventories{Quota: quota, Room: max(0, quota-b.inventories.sum(isCharged))}
}

// inventoryLimit gives more to what another keeper has already taken.
func (b *Book) inventoryLimit(deposited bool) int64 {
	if deposited {
		return 2*b.inventoryQuota() + DefaultQuota
	}
	return b.inventoryQuota()
}

// roomForKept says why the depot cannot take so many more bytes of an inventory's chunks, or returns zero.
func (b *Book) roomForKept(bytes int64, u *upload) parcel.Code {
	fits := func() bool {
		used := b.inventories.sum(func(s standing) bool { return s.charged })
		return used+bytes <= b.inventoryLimit(u.deposited) && b.ordinaryWeight() <= b.maxWeight()+b.maxWeight()/8
	}
	if !fits() {
		b.dropAbandoned(u, b.inventories)
	}
	if !fits() {
		return parcel.Full
	}
	return 0
}

// roomForInventory is makeRoom for one of their parcels. Names are counted by member, and have room
// whatever content is kept: each member has an eighth of the depot's quota for them.
func (b *Book) roomForInventory(e *entry, a *arrival) parcel.Code {
	limit := b.inventoryLimit(a.deposited)
	if limit == 0 {
		return parcel.Off
	}
	names, weight, own := int64(len(a.Data)), chunkWeight*int64(len(a.Chunks)), b.seriesBy(e.depositor)
	for _, s := range own {
		names, weight = names+s.names, weight+s.weight
	}
	mostNames, mostWeight := max(b.quota/8, b.Inventories), 2*b.maxWeight()
	if a.deposited {
		mostNames, mostWeight = 2*mostNames+DefaultQuota, 2*mostWeight+2*weightFor(DefaultQuota)
	} else if slices.ContainsFunc(a.Chunks, func(id content.ChunkID) bool { return !b.marks.has(id) }) {
		mostWeight -= mostWeight / 8
		if b.outweighs(a) {
			return parcel.Full
		}
	}
	var more int64
	for _, id := range a.Chunks {
		if c := b.chunks[id]; c != nil && !isCharged(c.claims.in(b.inventories)) {
			more += c.roomTaken()
		}
	}
	switch {
	case names > mostNames, weight > mostWeight, len(a.Bases) == 0 && b.hasMostSeries(own) && !a.deposited:
		return parcel.Full
	case !b.inventoryRoom(limit).Takes(more):
		return parcel.Full
	}
	return 0
}

// fewChunks is the most that a parcel may list, with its marks, and use the weight that is reserved for a few small files.
const fewChunks = 32

// outweighs reports whether a parcel's series has no weight left for its content. Each series has its own, so that a fresh one can list all that its predecessor does.
func (b *Book) outweighs(a *arrival) bool {
	weight, most := chunkWeight*int64(len(a.Chunks)), b.maxWeight()/2
	if len(a.Chunks) <= fewChunks {
		most += most / 8
	}
	for _, id := range a.Bases {
		if base := b.parcels[id]; base != nil && base.series != nil {
			weight += base.series.weight
		}
	}
	return weight > most
}

// hasMostSeries reports whether a member may begin no other. Those that a fault or a new standby has ended count for little,
// since only a later one lets them go.
func (b *Book) hasMostSeries(own []*series) bool {
	usable := slices.DeleteFunc(slices.Clone(own), func(s *series) bool { return !b.isUsable(s) })
	return len(usable) >= parcel.MaxSeries || len(own) >= 16*parcel.MaxSeries
}

func (b *Book) isUsable(s *series) bool {
	return !s.last.damaged && !slices.ContainsFunc(s.spares, func(e *entry) bool { return e.damaged }) &&
		!slices.ContainsFunc(b.log.Serving(), func(d circle.Device) bool { return s.last.slipOf(d.ID) == nil })
}

// wellLinked reports whether an inventory's parcel builds on its own series alone, and any other on no inventory.
func (b *Book) wellLinked(e *entry, a *arrival) bool {
	for _, id := range a.Bases {
		base := b.parcels[id]
		switch {
		case base == nil || base.cleared:
		case base.marks.Inventory != e.marks.Inventory:
			return false
		case e.marks.Inventory && (base.depositor != e.depositor || base.left() != e.left()):
			return false
		}
	}
	return !e.marks.Inventory || len(a.Bases) <= 1
}

// wellAddressed reports whether a parcel is for standbys only if it is an inventory's, and then for nobody else.
func (b *Book) wellAddressed(e *entry) bool {
	for i := range e.holders {
		if id := e.holders[i].Device; id != e.depositor && b.isStandby(id) != e.marks.Inventory {
			return false
		}
	}
	return !e.marks.Inventory || len(e.holders) > 1
}

func (b *Book) isStandby(id circle.DeviceID) bool {
	d, _ := b.log.Device(id)
	return d.Standby
}

// isRescued reports whether a standby has admitted a device.
func (b *Book) isRescued(id circle.DeviceID) bool {
	d, _ := b.log.Device(id)
	return b.isStandby(d.Sponsor)
}

// ownInventories returns what a member is told, which is nothing in a circle with no use for any.
func (b *Book) ownInventories(device circle.DeviceID) *parcel.Inventories {
	if len(b.log.Serving()) == 0 || b.Inventories == 0 && len(b.series) == 0 {
		return nil
	}
	in, own := b.inventoryRoom(b.inventoryQuota()), b.seriesBy(device)
	for _, s := range own[max(0, len(own)-parcel.MaxIDs):] {
		in.Series = append(in.Series, parcel.Series{First: s.first.id, Last: s.last.id, Parcels: uint64(len(s.parcels)), Usable: b.isUsable(s)})
	}
	return in
}

// slipOf returns a recipient if the depot has its slip, and otherwise nil.
func (e *entry) slipOf(device circle.DeviceID) *holder {
	if h := e.holder(device); h != nil && h.capsule != nil {
		return h
	}
	return nil
}

// takeStock answers a Take.
func (c *Conversation) takeStock(b *Book, f *parcel.Take) {
	c.standby = f.Standby
	page := new(parcel.Stocked)
	for _, s := range b.series {
		for _, e := range slices.SortedFunc(slices.Values(s.parcels), inOrder) {
			if c.opener(b, e) == nil {
				continue
			} else if len(page.Parcels) == parcel.MaxIDs {
				page.More = true
				c.reply(page)
				page = new(parcel.Stocked)
			}
			page.Parcels = append(page.Parcels, parcel.Stock{ID: e.id, First: s.first.id, Depositor: e.depositor, Time: e.time})
		}
	}
	c.reply(page)
}

// opener returns the recipient whose slip the caller is given with a parcel, or nil.
func (c *Conversation) opener(b *Book, e *entry) *holder {
	switch {
	case !e.marks.Inventory || c.standby == circle.DeviceID{}:
		return e.slipOf(c.device)
	case b.isStandby(c.standby) && b.isRescued(c.device):
		return e.slipOf(c.standby)
	}
	return nil
}
