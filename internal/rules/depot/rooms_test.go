package depot

import (
	"maps"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"lockbox/internal/base/must"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/parcel"
	"lockbox/test/parceltest"
)

const (
	unit      = 10_000
	testQuota = 32 * unit // So an own room has one unit, and the shared one 30, of which 28 may be sealed.
)

func newTightWorld(t testing.TB) (*world, *Memory) {
	w, m := newWorld(t)
	m.SetQuota(testQuota)
	return w, m
}

func ids(members ...*parceltest.Member) (ids []circle.DeviceID) {
	for _, m := range members {
		ids = append(ids, m.ID)
	}
	return ids
}

// offer tries a parcel of a little under so many bytes.
func (c *caller) offer(marks parcel.Marks, bytes int, bases ...parcel.ID) (parcel.ID, parcel.Code) {
	c.w.now = c.w.now.Add(time.Minute)
	chunks := parceltest.Chunks(4, bytes/4-200)
	s := c.Seal(parcel.Contents{Body: []byte("body"), Marks: &marks, Bases: bases}, chunks...)
	return s.ID, c.try(s, append(marks.Chunks(), chunks...)...)
}

func (c *caller) leave(marks parcel.Marks, bytes int, bases ...parcel.ID) parcel.ID {
	c.w.Helper()
	id, code := c.offer(marks, bytes, bases...)
	if code != 0 {
		c.w.Fatal(code)
	}
	return id
}

func (c *caller) isRefused(marks parcel.Marks, bytes int) {
	c.w.Helper()
	if _, code := c.offer(marks, bytes); code != parcel.Full {
		c.w.Fatalf("%d bytes get code %d", bytes, code)
	}
}

// ring leaves a note, and has it collected.
func (w *world) ring(m *Memory, member *parceltest.Member) {
	w.now = w.now.Add(time.Minute)
	id := w.call(m, member).put(member.Seal(parcel.Contents{Label: []byte("note")}))
	for _, other := range w.Members {
		w.call(m, other).release(id, parcel.Stored)
	}
}

// checkRooms compares the running counts with a pass over the book.
func (w *world) checkRooms(b *Book) {
	w.Helper()
	type thing struct {
		*room
		*Place
	}
	best := map[thing]standing{}
	var needs func(*entry, standing)
	needs = func(e *entry, s standing) {
		best[thing{e.room, &e.place}] = best[thing{e.room, &e.place}].and(s)
		for _, c := range e.chunks {
			if c.roomTaken() > 0 {
				best[thing{e.room, &c.place}] = best[thing{e.room, &c.place}].and(s)
			}
		}
		for _, base := range e.bases {
			needs(base, s)
		}
	}
	for _, e := range b.parcels {
		if !e.gone && e.marks.Inventory {
			for _, c := range e.chunks {
				if c.roomTaken() > 0 {
					best[thing{e.room, &c.place}] = best[thing{e.room, &c.place}].and(standing{sealed: true, charged: !e.left() && (!e.marks.Alone || b.log == nil || len(b.log.Members()) == 1)})
				}
			}
		} else if !e.gone && !e.note {
			needs(e, b.callers.standing(e))
		}
	}
	for _, c := range b.chunks {
		if c.users == 0 && (len(c.claims) != 1 || !c.claims[0].loose) {
			w.Fatalf("a loose chunk has the claims %v", c.claims)
		} else if c.users == 0 && c.roomTaken() > 0 {
			best[thing{c.claims[0].room, &c.place}] = c.claims[0].standing
		}
	}
	for _, r := range append(slices.Collect(maps.Values(b.own)), b.shared, b.inventories) {
		want := map[standing]int64{}
		for thing, s := range best {
			if thing.room == r && thing.held() > 0 {
				want[s] += thing.held()
			}
		}
		if !maps.Equal(r.bytes, want) {
			w.Fatalf("a room counts %v, and has %v", r.bytes, want)
		}
	}
}

func TestTheLeastGivesWayFirst(t *testing.T) {
	w, m := newTightWorld(t)
	w.ring(m, w.c)
	w.ring(m, w.b)
	a := w.call(m, w.a)
	forB, forSpare := parcel.Marks{Has: ids(w.c)}, parcel.Marks{Has: ids(w.b)}
	names := a.leave(parcel.Marks{Own: true, Has: ids(w.b)}, unit)
	part, wanted := a.leave(parcel.Marks{Yields: true}, 7*unit), a.leave(forB, 7*unit)
	older, newer := a.leave(forSpare, 7*unit), a.leave(forSpare, 7*unit)
	a.isRefused(forSpare, 7*unit)
	held := []parcel.ID{names, part, wanted, older, newer}
	for _, next := range []parcel.ID{newer, older, wanted, part} {
		w.holds(m, held...)
		m = w.restart(m)
		held = append(slices.DeleteFunc(held, func(id parcel.ID) bool { return id == next }), w.call(m, w.a).leave(parcel.Marks{}, 7*unit))
	}
	a = w.call(m, w.a)
	a.isRefused(parcel.Marks{}, unit)
	held = append(held, a.leave(parcel.Marks{Yields: true}, 2*unit), w.call(m, w.b).leave(parcel.Marks{Own: true}, unit))
	w.holds(m, held...)
}

func TestAKeptCopyGivesWayOnlyToOneCopyWhileItsAskerWaits(t *testing.T) {
	for name, test := range map[string]func(*world, *Memory, parcel.ID) parcel.ID{
		"one copy": func(w *world, m *Memory, _ parcel.ID) parcel.ID {
			return w.call(m, w.a).leave(parcel.Marks{Yields: true}, 20*unit)
		},
		"collected": func(w *world, m *Memory, kept parcel.ID) parcel.ID {
			w.call(m, w.c).release(kept, parcel.Stored)
			return w.call(m, w.a).leave(parcel.Marks{Has: ids(w.c)}, 20*unit)
		},
	} {
		t.Run(name, func(t *testing.T) {
			w, m := newTightWorld(t)
			w.Join(parceltest.NewCircle(1).Members[0].Key)
			m.SetLog(w.Log)
			w.ring(m, w.c)
			w.ring(m, w.b)
			a := w.call(m, w.a)
			kept := a.leave(parcel.Marks{Has: ids(w.b), KeptFor: ids(w.c)}, 15*unit)
			a.isRefused(parcel.Marks{Has: ids(w.c)}, 20*unit)
			w.holds(m, kept)
			w.holds(m, test(w, m, kept))
		})
	}
}

func TestMarksLapseAtARemoval(t *testing.T) {
	w, m := newTightWorld(t)
	b := w.call(m, w.b)
	part, named := b.leave(parcel.Marks{Yields: true}, 10*unit), w.call(m, w.a).leave(parcel.Marks{Has: ids(w.b)}, 10*unit)
	w.evict(w.b, m)
	w.Join(w.b.Key)
	m.SetLog(w.Log)
	for _, m := range []*Memory{m, w.restart(m)} {
		a := w.call(m, w.a)
		if a.held[part].Marks.Yields || a.held[named].Marks.Has != nil {
			t.Errorf("still listed: %+v, %+v", a.held[part].Marks, a.held[named].Marks)
		}
		a.isRefused(parcel.Marks{}, 10*unit)
		a.release(named, parcel.Discarded)
		w.now = w.now.Add(2 * Retention)
		m.Tend()
		w.holds(m, part, named)
	}
}

func TestOnlyCopiesInTheSharedRoomExpire(t *testing.T) {
	w, m := newTightWorld(t)
	a := w.call(m, w.a)
	names, part := a.leave(parcel.Marks{Own: true, Has: ids(w.b)}, unit), a.leave(parcel.Marks{Yields: true}, unit)
	a.leave(parcel.Marks{Has: ids(w.b)}, unit)
	w.now = w.now.Add(Retention + time.Hour)
	m.Tend()
	w.holds(m, names, part)
	w.call(m, w.c).release(names, parcel.Stored) // It does not wait for the member that it names.
	w.holds(m, part)
}

// borrow has a member deposit small saves of four times its room, which a second collects and a third does not.
func borrow(w *world, m *Memory) (saves []parcel.ID) {
	w.ring(m, w.c)
	for range 8 {
		saves = append(saves, w.call(m, w.a).leave(parcel.Marks{Own: true}, unit/2))
		w.call(m, w.b).release(saves[len(saves)-1], parcel.Stored)
	}
	return saves
}

func TestSmallCopiesStayWhileTheSharedRoomCanSpareTheirBytes(t *testing.T) {
	w, m := newTightWorld(t)
	saves := borrow(w, m)
	m.Tend()
	m = w.restart(m)
	w.holds(m, saves...)

	a := w.call(m, w.a)
	if a.last.Rooms.Own != unit || a.last.Rooms.Sealed != 28*unit {
		t.Fatalf("the loan takes from what is offered: %+v", a.last.Rooms)
	}
	file := a.leave(parcel.Marks{}, 20*unit)
	w.holds(m, append(saves, file)...)
	part := a.leave(parcel.Marks{Yields: true}, 10*unit)
	w.holds(m, saves[0], saves[1], file, part)
	w.holds(m, saves[0], file, part, a.leave(parcel.Marks{Own: true}, unit/2))
}

func TestALoanEndsForAMemberThatIsLongAway(t *testing.T) {
	w, m := newTightWorld(t)
	saves := borrow(w, m)
	w.now = w.now.Add(Retention + time.Hour)
	m.Tend()
	w.holds(m, saves[:2]...)
}

func TestALoanThatARemovalSealsTakesFromTheSharedRoom(t *testing.T) {
	w, m := newTightWorld(t)
	saves := borrow(w, m)
	w.evict(w.b, m)
	a := w.call(m, w.a)
	a.isRefused(parcel.Marks{}, 27*unit)
	w.holds(m, append(saves, a.leave(parcel.Marks{}, 25*unit))...)
}

func TestABaseIsWorthWhatBuildsOnIt(t *testing.T) {
	w, m := newTightWorld(t)
	a := w.call(m, w.a)
	base := a.leave(parcel.Marks{Has: ids(w.b)}, 20*unit)
	edit := a.leave(parcel.Marks{Own: true}, unit/2, base)
	if own := a.last.Rooms.Own; own < unit/2 {
		t.Fatalf("the base leaves its own room %d bytes", own)
	}
	a.isRefused(parcel.Marks{}, 20*unit)
	w.holds(m, base, edit)
	w.call(m, w.b).release(edit, parcel.Stored)
	w.holds(m, a.leave(parcel.Marks{}, 20*unit))
}

func TestSealingADraftDoesNotDisplaceItsChunks(t *testing.T) {
	w, m := newTightWorld(t)
	a, draft := w.call(m, w.a), parcel.Marks{Yields: true}
	a.leave(draft, 10*unit)
	chunks := parceltest.Chunks(20, (int(a.last.Rooms.Yielding)-500)/20)
	a.put(a.Seal(parcel.Contents{Body: []byte("draft"), Marks: &draft}, chunks...), append(draft.Chunks(), chunks...)...)
	a.put(a.Seal(parcel.Contents{Body: parceltest.Random(1000), Marks: &parcel.Marks{}}, chunks...))
	w.restart(m)
}

func TestLooseChunksCannotBeMovedToAnotherRoom(t *testing.T) {
	w, m := newTightWorld(t)
	a := w.call(m, w.a)
	for range 100 {
		chunks := parceltest.Chunks(1, unit)
		a.say(parcel.Marks{Own: true}.Chunks()[0], chunks[0], parcel.Marks{}.Chunks()[0], chunks[0])
		a.try(a.Seal(parcel.Contents{Marks: &parcel.Marks{}}, append(chunks, parceltest.Chunks(1, unit)...)...))
	}
	if held := m.Summary().Bytes; held > testQuota {
		t.Fatalf("it holds %d bytes", held)
	}
}

func TestADepositorWithdrawsOnlyWhatCouldGiveWay(t *testing.T) {
	w, m := newTightWorld(t)
	a, b, other := w.call(m, w.a), w.call(m, w.b), w.depot()
	alone, part, stored := a.leave(parcel.Marks{}, unit), a.leave(parcel.Marks{Yields: true}, unit), a.leave(parcel.Marks{Own: true}, unit)
	named := a.leave(parcel.Marks{Has: ids(w.b)}, unit)
	other.CollectFrom(m, false)
	for _, id := range []parcel.ID{alone, part, stored, named} {
		b.release(id, parcel.Discarded)
	}
	a.release(stored, parcel.Discarded)
	b.release(stored, parcel.Stored)
	w.holds(m, alone, part, stored, named)
	for _, id := range []parcel.ID{alone, part, stored, named} {
		a.release(id, parcel.Discarded)
	}
	w.holds(m, alone)
	m = w.restart(m)
	m.CollectFrom(other, true)
	other.CollectFrom(m, true)
	w.holds(m, alone)
	w.holds(other, alone)
}

func TestAWithdrawalThatOneKeeperMissedLapsesWithTheSecondCopy(t *testing.T) {
	w, m := newTightWorld(t)
	a, other := w.call(m, w.a), w.depot()
	id := a.leave(parcel.Marks{Has: ids(w.b)}, unit)
	other.CollectFrom(m, false)
	a.release(id, parcel.Discarded)
	w.evict(w.b, m, other)
	other.CollectFrom(m, false)
	m.CollectFrom(other, false)
	w.holds(m, id)
	w.holds(other, id)
}

func TestAKeeperDoesNotFetchBackWhatHasGivenWay(t *testing.T) {
	w, m := newTightWorld(t)
	a, other := w.call(m, w.a), w.depot()
	other.SetQuota(testQuota)
	a.leave(parcel.Marks{Yields: true}, 14*unit)
	a.leave(parcel.Marks{Has: ids(w.b)}, 14*unit)
	other.CollectFrom(m, true)
	file := a.leave(parcel.Marks{}, 25*unit)
	m = w.restart(m)
	for _, pair := range [][2]*Memory{{m, other}, {other, m}} {
		if code := pair[0].CollectFrom(pair[1], true); code != 0 {
			t.Fatal(code)
		}
		w.holds(pair[0], file)
	}
}

func TestAGuestIsACopyUntilItIsRemoved(t *testing.T) {
	w, m := newTightWorld(t)
	id := w.call(m, w.a).leave(parcel.Marks{}, 20*unit)
	key := must.Get(w.a.Opener.Key(must.Get(parcel.Parse(m.Parcels()[0].Data)), m.book.parcels[id].holder(w.a.ID).slip()))
	newcomer := w.Join(parceltest.NewCircle(1).Members[0].Key)
	w.evict(w.b, m)
	guest := w.call(m, newcomer)
	d := guest.say(&parcel.Get{Parcels: []parcel.ID{id}})[0].(*parcel.Delivery)
	if _, body, err := must.Get(parcel.Parse(d.Data)).Open(key); string(body) != "body" || d.Slip.Capsule != nil {
		t.Fatalf("a guest gets %q, %v", body, err)
	}
	guest.say(parcel.NewRelease(w.b.Key, id, parcel.Stored), parcel.NewRelease(newcomer.Key, id, parcel.Skimmed))
	if got := guest.held[id].Receipts; got != nil {
		t.Fatalf("taken: %v", got)
	}
	guest.release(id, parcel.Stored)
	other := w.depot()
	other.SetQuota(testQuota)
	other.CollectFrom(w.restart(m), true)
	for _, m := range []*Memory{w.restart(m), w.restart(other)} {
		w.holds(m, w.call(m, w.a).leave(parcel.Marks{}, 20*unit))
	}
	w.evict(newcomer, m)
	if slices.ContainsFunc(m.Holders(), func(t Tenure) bool { return t.Device == newcomer.ID }) {
		t.Error("a removed guest is still on the disk")
	}
	w.Join(newcomer.Key)
	for _, m := range []*Memory{m, w.restart(other)} {
		m.SetLog(w.Log)
		w.call(m, w.a).isRefused(parcel.Marks{}, 20*unit)
		w.holds(m, id)
	}
}

func TestALastCallOutlivesItsNote(t *testing.T) {
	w, m := newTightWorld(t)
	w.ring(m, w.b)
	called := w.now.UnixNano()
	for range 2 * minGone {
		w.ring(m, w.c)
	}
	w.now = w.now.Add(2 * Retention)
	m.Tend()
	rooms := w.call(w.restart(m), w.a).last.Rooms
	if !slices.ContainsFunc(rooms.For, func(r parcel.CopyRoom) bool { return r.Device == w.b.ID && r.Called == called }) {
		t.Fatalf("%+v", rooms.For)
	}
}

func TestAMemberOfProtocol4IsToldOfRoomThatWouldGiveWay(t *testing.T) {
	w, m := newTightWorld(t)
	a := w.call(m, w.a)
	a.leave(parcel.Marks{Has: ids(w.b)}, 20*unit)
	a.leave(parcel.Marks{}, 5*unit)
	old := &caller{Member: w.c, w: w, conn: m.Connect(w.c.ID), held: map[parcel.ID]parcel.Entry{}}
	old.conn.party.(*Conversation).Before5 = true
	old.say(&parcel.Hello{Epoch: w.Log.Epoch()})
	if used := old.last.Used; used > 5*unit || used < 4*unit || old.last.Rooms != nil {
		t.Fatalf("it is told %+v", old.last)
	}
	old.save(parceltest.Chunks(26, unit)...)
}

// Whatever is deposited, collected, withdrawn or lost: what is offered is taken, and no parcel with one copy goes.
func TestTheRoomThatIsOfferedIsGiven(t *testing.T) {
	for seed := range uint64(8) {
		w, m := newTightWorld(t)
		rng, pool, alone := rand.New(rand.NewPCG(seed, 1)), parceltest.Chunks(200, unit/4), map[parcel.ID]bool{}
		for range 300 {
			w.now = w.now.Add(time.Minute)
			at := rng.IntN(3)
			c, held := w.call(m, w.Members[at]), m.Parcels()
			switch step := rng.IntN(10); {
			case step < 5:
				marks := parcel.Marks{Own: rng.IntN(3) == 0, Yields: rng.IntN(3) == 0}
				if rng.IntN(2) == 0 {
					marks.Has, marks.KeptFor = ids(w.Members[(at+1)%3]), ids(w.Members[(at+2)%3])[:rng.IntN(2)]
				}
				contents, chunks := parcel.Contents{Body: []byte("x"), Marks: &marks}, pool[rng.IntN(150):][:rng.IntN(1+rng.IntN(50))]
				if len(held) > 0 && rng.IntN(4) == 0 {
					contents.Bases = []parcel.ID{held[rng.IntN(len(held))].ID}
				}
				s := c.Seal(contents, chunks...)
				fits := int64(len(s.Data)+len(chunks)*unit/4) <= c.last.Rooms.Of(marks, ids(w.Members...))
				code := c.try(s, append(marks.Chunks(), chunks...)...)
				if code == parcel.Missing { // It has displaced a parcel with chunks in common.
					code = c.try(s, chunks...)
				}
				if fits && code != 0 && contents.Bases == nil {
					t.Fatalf("seed %d: %+v was offered room, and gets: %v", seed, marks, code)
				}
				alone[s.ID] = code == 0 && !marks.Yields && marks.Has == nil
			case step < 8 && len(held) > 0:
				id, verdict := held[rng.IntN(len(held))].ID, []parcel.Verdict{parcel.Stored, parcel.Stored, parcel.Discarded}[rng.IntN(3)]
				alone[id] = alone[id] && (verdict != parcel.Stored || c.held[id].Depositor == c.ID)
				c.release(id, verdict)
			case step == 8:
				w.ring(m, c.Member)
			default:
				rooms := c.last.Rooms
				m = w.restart(m)
				if again := w.call(m, c.Member).last.Rooms; !reflect.DeepEqual(again, rooms) {
					t.Fatalf("seed %d: after a restart %+v is %+v", seed, rooms, again)
				}
			}
			w.checkRooms(m.book)
			for id, kept := range alone {
				if kept && m.book.parcels[id].gone {
					t.Fatalf("seed %d: a parcel with one copy has gone", seed)
				}
			}
			if listed := m.book.shared.sum(func(s standing) bool { return !s.loose }); listed+m.book.lent(testQuota, func(s standing) bool { return !s.loose }) > 30*unit {
				t.Fatalf("seed %d: the shared room has %d bytes", seed, listed)
			}
		}
		m.Lose(func([]byte) bool { return rng.IntN(2) == 0 })
		w.restart(m)
	}
}

// BenchmarkSmallDeposit has a spare that collects nothing, so the book grows or its room is full.
func BenchmarkSmallDeposit(b *testing.B) {
	for name, test := range map[string]struct{ parcels, quota int }{"empty": {0, DefaultQuota}, "20000": {20_000, DefaultQuota}, "20000 in a full room": {20_000, 32 * 20_000 * 4000}} {
		b.Run(name, func(b *testing.B) {
			w, m := newWorld(b)
			m.SetQuota(int64(test.quota))
			a, other := w.call(m, w.a), w.call(m, w.b)
			save := func() {
				b.StopTimer()
				s := a.NewMarkedSave(parcel.Marks{Own: true}, 1, 4000)
				release := parcel.NewRelease(w.b.Key, s.ID, parcel.Stored)
				b.StartTimer()
				a.put(s.Sealed, s.Content...)
				other.say(release)
			}
			for range test.parcels {
				save()
			}
			b.ResetTimer()
			for range b.N {
				save()
			}
		})
	}
}
