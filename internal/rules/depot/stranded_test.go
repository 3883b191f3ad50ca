package depot

import (
	"testing"

	"lockbox/internal/rules/content"
	"lockbox/internal/rules/parcel"
	"lockbox/test/parceltest"
)

// gives reports whether a depot has all of some chunks for a member.
func (w *world) gives(m *Memory, to *parceltest.Member, chunks []*parcel.Chunk) bool {
	for _, chunk := range chunks {
		if got := w.call(m, to).say(&parcel.Get{Chunks: []content.ChunkID{chunk.ID}})[0].(*parcel.Chunk); len(got.Data) == 0 {
			return false
		}
	}
	return true
}

// loseAll evicts the first three members for a rescued machine, in one order or the other.
func (w *stockroom) loseAll(depositorFirst bool) *parceltest.Member {
	machine, lost := w.rescue(), []*parceltest.Member{w.c, w.b, w.a}
	if depositorFirst {
		lost = []*parceltest.Member{w.a, w.b, w.c}
	}
	for _, m := range lost {
		w.evict(m, w.m)
	}
	return machine
}

func TestAStrandedParcelNeitherGivesWayNorTakesTheQuota(t *testing.T) {
	for _, depositorFirst := range []bool{true, false} {
		w := newStockroom(t)
		w.m.SetQuota(testQuota)
		w.complete(w.a)
		film := parceltest.Chunks(20, unit)
		w.call(w.m, w.a).save(film...)
		machine := w.loseAll(depositorFirst)
		w.Join(parceltest.NewCircle(1).Members[0].Key)
		w.m.SetLog(w.Log)
		w.m = w.restart(w.m)
		w.call(w.m, machine).leave(parcel.Marks{}, 27*unit)
		if !w.gives(w.m, machine, film) {
			t.Fatal("the rescued machine's own save has displaced the film")
		}
	}
}

func TestKeepersPassOnAStrandedParcelWithItsBase(t *testing.T) {
	w := newStockroom(t)
	w.complete(w.a)
	film, edit := parceltest.Chunks(3, unit), parceltest.Chunks(1, unit)
	a := w.call(w.m, w.a)
	base := a.save(film...)
	a.put(a.Seal(parcel.Contents{Body: []byte("edit"), Bases: []parcel.ID{base}}, edit...), edit...)
	machine := w.loseAll(true)

	emptied := w.depot()
	if code := emptied.CollectFrom(w.restart(w.m), true); code != 0 {
		t.Fatal(code)
	}
	w.now = w.now.Add(20 * day)
	emptied.Tend()
	if !w.gives(w.restart(emptied), machine, append(film, edit...)) {
		t.Fatal("a keeper that has refilled lacks the film")
	}
	for _, tenure := range emptied.Holders() {
		if tenure.Device != w.standby.ID {
			t.Errorf("it has a slip for %v", tenure.Device)
		}
	}
}

func TestAStrandedParcelStaysAsLongAsARescueCouldNameIt(t *testing.T) {
	w := newStockroom(t)
	lost, film := w.complete(w.a), parceltest.Chunks(2, unit)
	w.call(w.m, w.a).save(film...)
	w.evict(w.b, w.m)
	w.evict(w.c, w.m)
	w.after(40*day, lost) // Its depositor may be lost too.
	machine := w.rescue()
	w.evict(w.a, w.m)
	fetching := w.add(machine, parcel.ID{}, parcel.Marks{Fetching: true})
	w.after(40*day, lost, fetching)
	if !w.gives(w.m, machine, film) {
		t.Fatal("the film has gone while the machine is fetching")
	}
	done := w.add(machine, fetching, parcel.Marks{Complete: true})
	w.after(8*day, fetching, done)
	if w.gives(w.m, machine, film) || w.m.book.stranded != (load{}) {
		t.Fatal("the film outlasts the inventory")
	}
}

func TestAStrandedParcelGoesOnceItsDepositorHasShownUp(t *testing.T) {
	w := newStockroom(t)
	first, film := w.complete(w.a), parceltest.Chunks(2, unit)
	w.call(w.m, w.a).save(film...)
	w.evict(w.b, w.m)
	w.evict(w.c, w.m)
	w.now = w.now.Add(day)
	second := w.add(w.a, first, parcel.Marks{})
	w.after(7*day, first, second)
	if w.gives(w.m, w.a, film) {
		t.Fatal("the film stays")
	}
}

func TestNothingIsStrandedWithoutAStandby(t *testing.T) {
	w, m := newWorld(t)
	w.call(m, w.a).save(parceltest.Chunks(2, unit)...)
	w.evict(w.b, m)
	w.evict(w.c, m)
	if held := m.Summary(); held.Bytes > 0 {
		t.Fatalf("the depot holds %+v", held)
	}
}
