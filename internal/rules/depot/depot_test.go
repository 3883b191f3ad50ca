package depot

import (
	"bytes"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"lockbox/internal/base/must"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/content"
	"lockbox/internal/rules/parcel"
	"lockbox/test/parceltest"
)

func TestAParcelWaitsForEachMember(t *testing.T) {
	w, m := newWorld(t)
	chunks := parceltest.Chunks(parcel.MaxIDs+1, 32)
	id := w.call(m, w.a).put(w.a.Seal(parcel.Contents{Body: []byte("body")}, chunks...), chunks...)
	for _, member := range []*parceltest.Member{w.b, w.c} {
		m = w.restart(m)
		c := w.call(m, member)
		got := c.say(&parcel.Get{Parcels: []parcel.ID{id}, Chunks: []content.ChunkID{chunks[7].ID}})
		d := got[0].(*parcel.Delivery)
		if _, body, err := c.Open(must.Get(parcel.Parse(d.Data)), d.Slip); string(body) != "body" || !reflect.DeepEqual(got[1], chunks[7]) {
			t.Fatalf("collected %q, %v", body, err)
		}
		c.release(id, parcel.Stored)
	}
	if w.holds(m); len(m.blobs) > 0 {
		t.Fatalf("%d things are still stored", len(m.blobs))
	}
}

func TestARemovalEndsConversationsAndErasesSlips(t *testing.T) {
	w, m := newWorld(t)
	s := w.a.Save()
	a, thief := w.call(m, w.a), w.call(m, w.b)
	a.put(s)
	thief.conn.Push(thief.codec.Append(nil, &parcel.Get{Parcels: []parcel.ID{s.ID}}))
	w.Evict(w.b)
	evicted, again := w.restart(m), w.restart(m)
	m.SetLog(w.Log)
	for _, c := range []*caller{a, thief} {
		if got := c.say(); len(got) != 1 || codeOf(got) != parcel.Stale || !c.conn.Over() {
			t.Fatalf("after a removal the depot says %v", got)
		}
	}
	evicted.SetLog(w.Log)
	if c, got := w.greet(evicted, w.b, &parcel.Hello{Epoch: w.Log.Epoch()}); codeOf(got) != parcel.Denied || c.entries > 0 {
		t.Fatalf("a removed device gets %v", got)
	}
	if code := w.call(m, w.a).try(s); code != parcel.Bad {
		t.Fatalf("a parcel of the old epoch gets %v", code)
	}
	// A hub may hear of an eviction and the device's return at once.
	back := w.Join(w.b.Key)
	again.SetLog(w.Log)
	if d := w.call(again, back).say(&parcel.Get{Parcels: []parcel.ID{s.ID}})[0].(*parcel.Delivery); len(d.Data) > 0 {
		t.Fatal("a slip has outlived its tenure")
	}
	for _, m := range []*Memory{m, evicted, again} {
		for _, slip := range s.Slips {
			for _, part := range [][]byte{slip.Wrap[12:], slip.Capsule[:32], slip.Capsule[1104:]} {
				if bytes.Contains(m.pages.Slips, part) != (slip.To != w.b.ID) || bytes.Contains(m.pages.Records, part) {
					t.Fatal("the stored slips are not exactly the members'")
				}
			}
		}
		w.holds(m, s.ID)
	}
}

func TestOnlyWhatTwoMembersHaveIsDropped(t *testing.T) {
	for name, press := range map[string]func(*world, *Memory){
		"time": func(w *world, m *Memory) { w.now = w.now.Add(Retention + time.Hour); m.Tend() },
		"quota": func(w *world, m *Memory) {
			m.SetQuota(m.Summary().Bytes)
			chunks := parceltest.Chunks(100, 100)
			if code := w.call(m, w.a).try(w.a.Save(chunks...), chunks...); code != parcel.Full {
				w.Fatalf("a full depot says %v", code)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			w, m := newWorld(t)
			lost := w.Join(parceltest.NewCircle(1).Members[0].Key)
			m.SetLog(w.Log)
			a, b, l := w.call(m, w.a), w.call(m, w.b), w.call(m, lost)
			alone, stored, skimmed, refused, storedByLost, left := a.save(), a.save(), a.save(), a.save(), a.save(), l.save()
			b.release(stored, parcel.Stored)
			b.release(skimmed, parcel.Skimmed)
			b.release(refused, parcel.Refused)
			b.release(left, parcel.Stored)
			l.release(storedByLost, parcel.Stored)
			w.evict(lost, m)
			w.now = w.now.Add(Retention - time.Hour)
			m.Tend()
			w.holds(m, alone, stored, skimmed, refused, storedByLost, left)
			press(w, m)
			w.holds(m, alone, skimmed, refused, storedByLost, left)
		})
	}
}

func TestACacheKeepsAParcelUntilTwoHaveIt(t *testing.T) {
	w, m := newWorld(t)
	id := w.call(m, w.a).save()
	w.call(m, w.b).release(id, parcel.Skimmed)
	w.call(m, w.c).release(id, parcel.Skimmed)
	w.holds(m, id)
	w.call(m, w.c).release(id, parcel.Stored)
	w.holds(m)
}

func TestLeftWorkStaysUntilItIsDiscarded(t *testing.T) {
	w, m := newWorld(t)
	id := w.call(m, w.a).save()
	w.call(m, w.b).release(id, parcel.Discarded)
	w.call(m, w.a).put(w.a.Seal(parcel.Contents{Label: []byte("note")}))
	w.evict(w.a, m)
	b := w.call(m, w.b)
	if left := m.Summary().Left; !b.held[id].Left || len(left) != 1 || left[0].Device != w.a.ID || left[0].Parcels != 1 {
		t.Fatalf("left: %+v", left)
	}
	b.release(id, parcel.Discarded)
	w.holds(m)
}

func TestNotesReplaceEachOther(t *testing.T) {
	w, m := newWorld(t)
	m.SetQuota(1)
	a := w.call(m, w.a)
	note := func(to ...circle.DeviceID) parcel.ID {
		w.now = w.now.Add(-time.Second)
		return a.put(a.Seal(parcel.Contents{For: to, Label: []byte("report")}))
	}
	both := note(w.b.ID, w.c.ID)
	behind := w.restart(m)
	note(w.b.ID)
	toB := note(w.b.ID)
	w.holds(m, both, toB)
	toC := note(w.c.ID)
	fresh := w.depot()
	for _, pair := range [][2]*Memory{{m, behind}, {fresh, m}, {fresh, behind}, {behind, m}} {
		pair[0].CollectFrom(pair[1], false)
		w.holds(pair[0], toB, toC)
	}
}

func TestBasesKeepTheirChunks(t *testing.T) {
	w, m := newWorld(t)
	a, chunks := w.call(m, w.a), parceltest.Chunks(2, 100)
	base := a.save(chunks[0])
	edit := a.put(a.Seal(parcel.Contents{Body: []byte("edit"), Bases: []parcel.ID{base}}, chunks[1]), chunks[1])
	releaseAll := func(m *Memory, id parcel.ID) {
		w.call(m, w.b).release(id, parcel.Stored)
		w.call(m, w.c).release(id, parcel.Refused)
	}
	releaseAll(m, base)
	other := w.depot()
	if other.CollectFrom(m, false) != parcel.TooLarge || other.CollectFrom(m, true) != 0 {
		t.Fatal("a base is not left to the bulk lane")
	}
	for _, m := range []*Memory{m, other} {
		w.holds(m, edit)
		if got := w.call(m, w.b).say(&parcel.Get{Chunks: []content.ChunkID{chunks[0].ID}}); !reflect.DeepEqual(got[0], chunks[0]) {
			t.Fatal("a base's chunk has gone")
		}
		releaseAll(m, edit)
		if code := w.call(m, w.a).try(a.Seal(parcel.Contents{Bases: []parcel.ID{base}})); code != parcel.Missing || len(m.blobs) > 0 {
			t.Fatalf("building on what has gone gives %v, with %d stored", code, len(m.blobs))
		}
	}
}

func TestLooseChunksResumeAndExpire(t *testing.T) {
	w, m := newWorld(t)
	chunks := parceltest.Chunks(2, 100)
	a := w.call(m, w.a)
	a.say(chunks[0], chunks[1])
	for range 2 {
		w.now = w.now.Add(LooseTime - time.Hour)
		m.Tend()
		a.say(&parcel.Ask{Chunks: []content.ChunkID{chunks[0].ID}})
	}
	got := w.call(w.restart(m), w.a).say(a.Save(chunks...).Frames()...)[0].(*parcel.Refusal)
	if got.Code != parcel.Missing || !slices.Equal(got.Chunks, []content.ChunkID{chunks[1].ID}) {
		t.Fatalf("%+v", *got)
	}
}

func TestBulkLeavesRoomForSmallSaves(t *testing.T) {
	w, m := newWorld(t)
	m.SetQuota(100_000)
	bulk, _ := w.greet(m, w.a, &parcel.Hello{Epoch: w.Log.Epoch(), Bulk: true})
	chunks := parceltest.Chunks(200, 1000)
	if code := bulk.try(w.a.Save(chunks...), chunks...); code != parcel.Full || bulk.resets > 0 {
		t.Fatalf("%v, after %d listings", code, bulk.resets)
	}
	w.call(m, w.a).save(parceltest.Chunks(1, 3000)...)
	if m.SetQuota(0); w.call(m, w.a).try(w.a.Save()) != parcel.Off {
		t.Fatal("a depot that is off does not say so")
	}
}

func TestBadInputIsRefused(t *testing.T) {
	w, m := newWorld(t)
	changed := func(change func(*parcel.Sealed)) *parcel.Sealed {
		s := w.a.Save()
		change(s)
		return s
	}
	a := w.call(m, w.a)
	for name, s := range map[string]*parcel.Sealed{
		"another member's": w.b.Save(),
		"another circle's": parceltest.NewCircle(1).Join(w.a.Key).Save(),
		"a slip short":     changed(func(s *parcel.Sealed) { s.Slips = s.Slips[1:] }),
		"a false slip":     changed(func(s *parcel.Sealed) { s.Slips[0].Wrap[0]++ }),
		"a false list":     changed(func(s *parcel.Sealed) { s.Chunks = []content.ChunkID{{1}} }),
		"a false id":       changed(func(s *parcel.Sealed) { s.ID[0]++ }),
		"no body":          changed(func(s *parcel.Sealed) { s.Data = parcel.Head(s.Data) }),
	} {
		if code := a.try(s); code != parcel.Bad {
			t.Errorf("%s: %v", name, code)
		}
	}
	if code := a.try(changed(func(s *parcel.Sealed) { s.Data = append(s.Data, make([]byte, parcel.MaxBody)...) })); code != parcel.TooLarge {
		t.Errorf("a long body: %v", code)
	}
	id := a.save()
	for _, member := range []*parceltest.Member{w.b, w.c} {
		forged := parcel.NewRelease(w.a.Key, id, parcel.Stored)
		forged.Receipt.Device = member.ID
		a.say(forged)
	}
	w.holds(m, id)
	flood := slices.Repeat([]parcel.Frame{&parcel.Get{Chunks: make([]content.ChunkID, parcel.MaxIDs)}}, 17)
	for _, frames := range [][]parcel.Frame{{&parcel.Chunk{Data: []byte("x")}}, {&parcel.Held{}}, flood} {
		if code := codeOf(w.call(m, w.a).say(frames...)); code != parcel.Broken {
			t.Errorf("%T: %v", frames[0], code)
		}
	}
}

func TestWakingCostsWhatChanged(t *testing.T) {
	w, m := newWorld(t)
	a := w.call(m, w.a)
	for range pageEntries + 1 {
		a.save()
	}
	backup := w.restart(m)
	a.save()
	b := w.call(m, w.b)
	if len(b.held) != pageEntries+2 {
		t.Fatalf("%d are listed", len(b.held))
	}
	m = w.restart(m)
	for _, m := range []*Memory{m, backup, backup} {
		w.call(m, w.a).save()
	}
	hello := &parcel.Hello{Epoch: w.Log.Epoch(), Cursor: b.cursor}
	if c, _ := w.greet(m, w.b, hello); c.resets > 0 || c.entries != 1 {
		t.Errorf("one change cost %d entries", c.entries)
	}
	for _, m := range []*Memory{backup, w.depot()} {
		if c, _ := w.greet(m, w.b, hello); c.resets != 1 {
			t.Error("a depot that has lost something does not say so")
		}
	}
}

func TestKeepersMendEachOther(t *testing.T) {
	w, m := newWorld(t)
	chunks := parceltest.Chunks(25, 100_000)
	a, other := w.call(m, w.a), w.depot()
	large, small := a.save(chunks...), a.save()
	if code := other.CollectFrom(m, false); code != parcel.TooLarge {
		t.Fatal(code)
	}
	w.holds(other, small)
	other.CollectFrom(m, true)
	m.Lose(func(data []byte) bool { return bytes.Equal(data, chunks[3].Data) })
	if a.say(); !a.held[large].Damaged || a.held[small].Damaged {
		t.Fatal("the depot does not say what it has lost")
	}
	m.Lose(func([]byte) bool { return true })
	m = w.restart(m)
	other.CollectFrom(m, true)
	m.CollectFrom(other, true)
	if a = w.call(m, w.a); a.held[large].Damaged || m.Summary().Bytes != other.Summary().Bytes {
		t.Fatal("the loss was not made good")
	}
	w.evict(w.b, m)
	if m.CollectFrom(other, true) != parcel.Stale || other.CollectFrom(m, true) != parcel.Stale {
		t.Fatal("keepers talk across epochs")
	}
}

// Whatever happens at two keepers, a parcel is held exactly while a member waits for it.
func TestKeepersAgreeWithAPlainModel(t *testing.T) {
	for seed := range uint64(4) {
		w, first := newWorld(t)
		rng, keepers := rand.New(rand.NewPCG(seed, 0)), []*Memory{first, w.depot()}
		pool, waiting := parceltest.Chunks(20, 50), map[parcel.ID]map[*parceltest.Member]bool{}
		watcher := w.call(first, w.a)
		for range 150 {
			k, member := rng.IntN(2), w.Members[rng.IntN(3)]
			c := w.call(keepers[k], member)
			switch rng.IntN(6) {
			case 0, 1:
				contents, chunks := parcel.Contents{Body: []byte("x")}, pool[rng.IntN(18):][:2]
				if held := keepers[k].Parcels(); len(held) > 0 {
					contents.Bases = []parcel.ID{held[rng.IntN(len(held))].ID}
				}
				id := c.put(c.Seal(contents, chunks...), chunks...)
				waiting[id] = map[*parceltest.Member]bool{w.a: true, w.b: true, w.c: true}
				delete(waiting[id], member)
			case 2, 3:
				for _, s := range keepers[k].Parcels() {
					c.release(s.ID, parcel.Stored)
					delete(waiting[s.ID], member)
				}
			case 4:
				keepers[k].CollectFrom(keepers[1-k], rng.IntN(2) == 0)
			case 5:
				w.now = w.now.Add(time.Hour)
				keepers[k].Tend()
				keepers[1] = w.restart(keepers[1])
			}
		}
		var want []parcel.ID
		for id, members := range waiting {
			if len(members) > 0 {
				want = append(want, id)
			}
		}
		for k, m := range keepers {
			if code := m.CollectFrom(keepers[1-k], true); code != 0 {
				t.Fatal(code)
			}
			w.holds(m, want...)
		}
		if watcher.say(); !reflect.DeepEqual(watcher.held, w.call(first, w.a).held) {
			t.Fatal("the changes that were listed do not add up to a full listing")
		}
	}
}

func FuzzLoad(f *testing.F) {
	w, m := newWorld(f)
	a := w.call(m, w.a)
	base := a.save(parceltest.Chunks(2, 32)...)
	a.put(a.Seal(parcel.Contents{Bases: []parcel.ID{base}}))
	w.call(m, w.b).release(base, parcel.Stored)
	f.Add(m.pages.Records, m.pages.Slips)
	marked := a.leave(parcel.Marks{Own: true, Has: ids(w.b)}, unit, base)
	guest := w.Join(parceltest.NewCircle(1).Members[0].Key)
	m.SetLog(w.Log)
	w.call(m, guest).release(marked, parcel.Stored)
	f.Add(m.pages.Records, m.pages.Slips)
	f.Fuzz(func(t *testing.T, records, slips []byte) {
		b, err := Load(1, Pages{records, slips})
		if err != nil {
			return
		}
		b.Follow(w.Log, 1, w.now.Add(2*Retention))
		b.room(1, false, &upload{said: &parcel.Entry{Depositor: w.a.ID}, deposited: true})
		b.rooms(w.a.ID)
		b.Tend()
		b.Snapshot()
		slips = slices.Clone(slips)
		if Erase(slips, Holders(slips)); !cell(slips).blank() {
			t.Fatal("erasing every holder leaves something")
		}
	})
}
