package depot

import (
	"slices"
	"testing"
	"time"

	"lockbox/internal/base/must"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/parcel"
	"lockbox/test/parceltest"
)

const day = 24 * time.Hour

// A stockroom is a world whose circle has a standby.
type stockroom struct {
	*world
	m       *Memory
	standby *parceltest.Member
}

func newStockroom(t *testing.T) *stockroom {
	w, m := newWorld(t)
	s := &stockroom{world: w, m: m, standby: w.AddStandby()}
	m.SetLog(w.Log)
	m.SetInventories(DefaultInventories)
	return s
}

// try deposits a parcel of an inventory, which follows base unless that is zero.
func (w *stockroom) try(by *parceltest.Member, base parcel.ID, marks parcel.Marks, chunks ...*parcel.Chunk) (parcel.ID, parcel.Code) {
	marks.Inventory = true
	contents := parcel.Contents{For: []circle.DeviceID{w.standby.ID}, Label: parceltest.Random(50), Marks: &marks}
	if base != (parcel.ID{}) {
		contents.Bases = []parcel.ID{base}
	}
	sealed := by.Seal(contents, chunks...)
	return sealed.ID, w.call(w.m, by).try(sealed, append(marks.Chunks(), chunks...)...)
}

func (w *stockroom) add(by *parceltest.Member, base parcel.ID, marks parcel.Marks, chunks ...*parcel.Chunk) parcel.ID {
	w.Helper()
	id, code := w.try(by, base, marks, chunks...)
	if code != 0 {
		w.Fatal(code)
	}
	return id
}

// complete deposits a whole inventory in one parcel.
func (w *stockroom) complete(by *parceltest.Member, chunks ...*parcel.Chunk) parcel.ID {
	w.Helper()
	return w.add(by, parcel.ID{}, parcel.Marks{Complete: true}, chunks...)
}

// after restarts the depot, lets time pass, and requires that it then holds some parcels.
func (w *stockroom) after(span time.Duration, want ...parcel.ID) {
	w.Helper()
	w.m = w.restart(w.m)
	w.now = w.now.Add(span)
	w.m.Tend()
	w.holds(w.m, want...)
}

func (w *stockroom) rescue() *parceltest.Member {
	machine := w.Rescue(w.standby)
	w.m.SetLog(w.Log)
	return machine
}

// opens returns the parcels that a member is told of by a Take, once the keys have opened each.
func (w *stockroom) opens(by *parceltest.Member, standby circle.DeviceID, keys *parceltest.Member) (ids []parcel.ID) {
	w.Helper()
	c := w.call(w.m, by)
	for _, s := range c.say(&parcel.Take{Standby: standby})[0].(*parcel.Stocked).Parcels {
		d := c.say(&parcel.Get{Parcels: []parcel.ID{s.ID}})[0].(*parcel.Delivery)
		if _, _, err := keys.Open(must.Get(parcel.Parse(d.Data)), d.Slip); err != nil {
			w.Fatal(err)
		}
		ids = append(ids, s.ID)
	}
	return ids
}

func TestOnlyARescuedMachineIsGivenOthersInventories(t *testing.T) {
	w := newStockroom(t)
	first := w.complete(w.a)
	second, other := w.add(w.a, first, parcel.Marks{}), w.complete(w.b)

	a := w.call(w.m, w.a)
	if own := a.last.Inventories.Series; len(a.held) > 0 || !slices.Equal(own, []parcel.Series{{First: first, Last: second, Parcels: 2, Usable: true}}) {
		t.Fatalf("its author is listed %v and %v", a.held, own)
	}
	if got := w.opens(w.a, circle.DeviceID{}, w.a); !slices.Equal(got, []parcel.ID{first, second}) {
		t.Errorf("its author takes %v", got)
	}
	if got := w.opens(w.c, w.standby.ID, w.standby); got != nil {
		t.Errorf("a member that no standby has admitted takes %v", got)
	}
	if d := w.call(w.m, w.c).say(&parcel.Get{Parcels: []parcel.ID{first}})[0].(*parcel.Delivery); len(d.Data) > 0 {
		t.Error("it is given one as a guest")
	}
	machine := w.rescue()
	w.evict(w.a, w.m)
	w.m = w.restart(w.m)
	if got := w.opens(machine, w.standby.ID, w.standby); !slices.Equal(got, []parcel.ID{first, second, other}) {
		t.Errorf("the machine takes %v", got)
	}
	if left := w.m.Summary().Left; left != nil {
		t.Errorf("an inventory counts as left work: %v", left)
	}
}

func TestOnlyItsAuthorWithdrawsOnlyASpare(t *testing.T) {
	w := newStockroom(t)
	laptop, other := w.Members[0], w.Members[1]
	chunk := func() *parcel.Chunk { return parceltest.Chunks(1, 1000)[0] }
	first := w.complete(laptop, chunk())
	spare, builtOn := w.add(laptop, first, parcel.Marks{Yields: true}, chunk()), w.add(laptop, first, parcel.Marks{Yields: true}, chunk())
	last := w.add(laptop, builtOn, parcel.Marks{}, chunk())
	withdraw := func(by *parceltest.Member) {
		for _, id := range []parcel.ID{last, builtOn, spare, first} {
			w.call(w.m, by).release(id, parcel.Discarded)
		}
	}
	withdraw(other)
	w.after(0, first, spare, builtOn, last)
	second := w.depot()
	second.SetInventories(DefaultInventories)
	second.CollectFrom(w.m, true)
	before := w.m.book.InventoryBytes()
	withdraw(laptop)
	if freed := before - w.m.book.InventoryBytes(); freed < 1000 {
		t.Errorf("it has freed %d bytes", freed)
	}
	w.m.CollectFrom(second, true)
	second.CollectFrom(w.m, true)
	w.holds(second, first, builtOn, last)
	w.after(0, first, builtOn, last)
}

func TestAFreshSeriesListsAsManyFilesAsItsPredecessor(t *testing.T) {
	w := newStockroom(t)
	w.m.SetQuota(1 << 30)
	laptop := w.Members[0]
	var batches [][]*parcel.Chunk
	for last, code := w.complete(laptop), parcel.Code(0); code == 0; {
		batch := parceltest.Chunks(2000, 20)
		id, refusal := w.try(laptop, last, parcel.Marks{}, batch...)
		if code = refusal; code == 0 {
			last, batches = id, append(batches, batch)
		} else {
			w.add(laptop, last, parcel.Marks{}, batch[0]) // A few files still fit.
		}
	}
	last := w.complete(laptop)
	for _, batch := range batches {
		last = w.add(laptop, last, parcel.Marks{}, batch...)
	}
}

func TestOrdinaryParcelsKeepNoInventoryOut(t *testing.T) {
	w := newStockroom(t)
	w.m.SetQuota(1 << 30)
	laptop := w.Members[0]
	for w.m.book.ordinaryWeight() < w.m.book.maxWeight()*5/8 {
		w.call(w.m, laptop).save(parceltest.Chunks(2000, 20)...)
	}
	w.complete(laptop, parceltest.Chunks(10, 20)...)
}

func TestNoReceiptOrFloodEndsAnInventory(t *testing.T) {
	w := newStockroom(t)
	w.m.SetQuota(100_000)
	id := w.complete(w.a, parceltest.Chunks(4, 50_000)...)
	w.call(w.m, w.a).release(id, parcel.Discarded)
	w.call(w.m, w.c).release(id, parcel.Stored)
	w.evict(w.a, w.m)
	b := w.call(w.m, w.b)
	b.release(id, parcel.Discarded)
	saved := b.save(parceltest.Chunks(1, 80_000)...)
	w.after(365*day, id, saved)
}

func TestAnInventoryGoesAWeekAfterItsAuthorsNext(t *testing.T) {
	w := newStockroom(t)
	old, others := w.complete(w.a), w.complete(w.b)
	abandoned := w.add(w.a, parcel.ID{}, parcel.Marks{})
	fresh := w.add(w.a, parcel.ID{}, parcel.Marks{})
	w.after(20*day, old, others, abandoned, fresh)
	end := w.add(w.a, fresh, parcel.Marks{Complete: true})
	w.after(6*day, old, others, fresh, end)
	w.after(2*day, others, fresh, end)
}

func TestARemovedDevicesInventoryWaitsForItsTaker(t *testing.T) {
	w := newStockroom(t)
	before, lost := w.complete(w.b), w.complete(w.a)
	thiefs := w.complete(w.a)
	w.evict(w.a, w.m)
	w.after(40*day, before, lost, thiefs) // No member has completed one since.

	machine := w.rescue()
	since := w.complete(w.b)
	w.after(40*day, lost, thiefs, since)
	fetching := w.add(machine, parcel.ID{}, parcel.Marks{Complete: true, Fetching: true})
	w.after(40*day, lost, thiefs, since, fetching)
	done := w.add(machine, fetching, parcel.Marks{})
	w.after(0, since, fetching, done)
}

func TestAnInventoryOutlastsItsStandbyByAMonth(t *testing.T) {
	w := newStockroom(t)
	id := w.complete(w.a)
	w.after(100*day, id)
	w.evict(w.standby, w.m)
	w.after(29*day, id)
	if !slices.ContainsFunc(w.m.Holders(), func(t Tenure) bool { return t.Device == w.standby.ID }) {
		t.Error("the standby's slips have been erased")
	}
	w.after(2 * day)
}

func TestOffboardingDropsTheInventories(t *testing.T) {
	w := newStockroom(t)
	w.complete(w.a, parceltest.Chunks(1, 1000)...)
	w.m.book.Closed = true
	w.m.Tend()
	if held := w.m.Summary(); held.Bytes > 0 {
		t.Errorf("the depot holds %+v", held)
	}
}

func TestOnlyMembersInventoriesTakeTheQuota(t *testing.T) {
	w := newStockroom(t)
	w.m.SetInventories(100_000)
	flood, note := parceltest.Chunks(2, 43_000), parceltest.Chunks(1, 1000)
	thiefs := w.complete(w.a, flood...)
	own := w.complete(w.b, flood[0]) // A chunk counts once.
	if _, code := w.try(w.b, own, parcel.Marks{}, parceltest.Chunks(1, 2000)...); code != parcel.Full {
		t.Fatalf("a large file in the reserve is answered with %v", code)
	}
	w.now = w.now.Add(time.Minute)
	for range 14 {
		thiefs = w.add(w.a, thiefs, parcel.Marks{}, parceltest.Chunks(1, 1000)...)
	}
	if _, code := w.try(w.b, own, parcel.Marks{}, note...); code == 0 {
		t.Fatal("a full room has taken more")
	}
	w.call(w.m, w.b).save(note...)
	if _, code := w.try(w.b, own, parcel.Marks{}, note...); code != parcel.Full {
		t.Fatalf("a chunk of another room is answered with %v", code)
	}
	own = w.add(w.b, own, parcel.Marks{}) // Names always fit.
	w.evict(w.a, w.m)
	w.add(w.b, own, parcel.Marks{}, note...)
	w.restart(w.m)
}

func TestWhatWasKeptAloneLeavesRoomForCompany(t *testing.T) {
	w := newStockroom(t)
	w.m.SetInventories(100_000)
	if _, code := w.try(w.a, parcel.ID{}, parcel.Marks{Alone: true}); code != parcel.Bad {
		t.Fatalf("a member among others is answered with %v", code)
	}
	w.evict(w.b, w.m)
	w.evict(w.c, w.m)
	id := w.add(w.a, parcel.ID{}, parcel.Marks{Alone: true}, parceltest.Chunks(5, 50_000)...)
	w.rescue()
	w.m = w.restart(w.m)
	w.add(w.a, id, parcel.Marks{}, parceltest.Chunks(1, 50_000)...)
	if room := w.call(w.m, w.a).last.Inventories.Room; room != 50_000 {
		t.Errorf("the room is %d", room)
	}
}

func TestInventoriesAreKeptApartFromOtherParcels(t *testing.T) {
	w := newStockroom(t)
	a := w.call(w.m, w.a)
	saved, others := a.save(), w.complete(w.b)
	for name, base := range map[string]parcel.ID{"a save": saved, "another's inventory": others} {
		if _, code := w.try(w.a, base, parcel.Marks{}); code != parcel.Bad {
			t.Errorf("one that builds on %s is answered with %v", name, code)
		}
	}
	if code := a.try(w.a.Seal(parcel.Contents{Bases: []parcel.ID{others}})); code != parcel.Bad {
		t.Errorf("a save that builds on one is answered with %v", code)
	}
	for range parcel.MaxSeries {
		w.complete(w.a)
	}
	if _, code := w.try(w.a, parcel.ID{}, parcel.Marks{}); code != parcel.Full {
		t.Errorf("one too many is answered with %v", code)
	}
}

func TestKeepersPassOnInventoriesWithTheirTimes(t *testing.T) {
	w := newStockroom(t)
	first := w.complete(w.a, parceltest.Chunks(2, 1000)...)
	w.now = w.now.Add(time.Hour)
	second := w.add(w.a, first, parcel.Marks{})
	machine := w.rescue()
	w.evict(w.a, w.m)
	take := &parcel.Take{Standby: w.standby.ID}
	want := w.call(w.m, machine).say(take)[0].(*parcel.Stocked).Parcels

	w.now = w.now.Add(day)
	other := w.depot()
	if code := other.CollectFrom(w.m, true); code != 0 {
		t.Fatal(code)
	}
	w.m = other
	if got := w.call(w.m, machine).say(take)[0].(*parcel.Stocked).Parcels; !slices.Equal(got, want) {
		t.Errorf("the other keeper has %v, want %v", got, want)
	}
	w.opens(machine, w.standby.ID, w.standby)
	w.after(0, first, second)
}
