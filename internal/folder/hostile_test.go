package folder

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"
	"unique"
)

// forge makes a version with any place and Replaces, as an altered client can.
func (d *device) forge(place Place, m Meta, replaces ...Place) {
	d.seq++
	d.clock++
	h := Header{Author: unique.Make(d.id), Seq: d.seq, Time: d.clock, Place: place, Replaces: replaces}
	_, _ = d.rand.Read(h.ID[:])
	d.receive(Version{Header: h, Meta: m})
}

func (d *device) places(paths ...string) (places []Place) {
	for _, path := range paths {
		places = append(places, d.stat(path).Place)
	}
	return places
}

func TestUndoFindsWhatAThiefHid(t *testing.T) {
	note, own := Meta{Kind: File, Name: "note"}, Place{LineID{1}, 1}
	for name, attack := range map[string]func(a, thief *device, victims []Place){
		"a version that replaces itself": func(_, thief *device, victims []Place) {
			thief.forge(own, note, append(victims, own)...)
		},
		"a version at a replaced place": func(_, thief *device, victims []Place) {
			thief.forge(Place{thief.stat("edited").Place.Line, 1}, note, victims...)
		},
		"notes at their places, which the owner deletes": func(a, thief *device, victims []Place) {
			for _, place := range victims {
				thief.forge(place, note)
			}
			meet(a, thief)
			a.remove("note")
		},
		"notes further along their lines, which the owner deletes": func(a, thief *device, victims []Place) {
			for _, place := range victims {
				thief.forge(Place{place.Line, secondStretch}, note)
			}
			meet(a, thief)
			a.remove("note")
		},
		"a stub that waits for the next edit": func(_, thief *device, victims []Place) {
			thief.forge(thief.stat("edited").Place, Meta{}, victims...)
		},
		"a note that the owner deletes": func(a, thief *device, victims []Place) {
			thief.forge(own, note, victims...)
			meet(a, thief)
			a.remove("note")
		},
	} {
		t.Run(name, func(t *testing.T) {
			a, thief := pair(t, "f", "d/g", "edited")
			a.put("edited", "new")
			meet(a, thief)
			since := thief.clock + 1
			attack(a, thief, thief.places("f", "d", "d/g"))
			meet(a, thief)
			a.want("edited=new")
			a.undo(thief, since)
			a.want("f=old", "d/", "d/g=old", "edited=new")

			a.move("f", "moved")
			a.undo(thief, since)
			a.want("moved=old", "d/", "d/g=old", "edited=new")
		})
	}
}

func TestUndoLeavesWhatWasMovedOrEditedSince(t *testing.T) {
	a, b := pair(t, "edited", "moved")
	since := b.clock + 1
	b.put("edited", "b")
	b.move("moved", "elsewhere")
	meet(a, b)
	a.move("edited", "renamed")
	a.put("elsewhere", "a")
	a.undo(b, since)
	a.want("renamed=b", "elsewhere=a")
}

func TestUndoSeesThroughReusedNumbers(t *testing.T) {
	a, thief := pair(t, "f")
	thief.put("early", "honest")
	meet(a, thief)
	thief.wait(time.Hour)
	since := thief.clock
	thief.skew, thief.seq = -int64(day), 0
	thief.put("f", "junk")
	meet(a, thief)
	a.undo(thief, since)
	a.want("f=old", "early=honest")
}

func TestThiefCannotFlushWhatTheStolenDeviceWrote(t *testing.T) {
	laptop, desktop := pair(t, "deleted", "overwritten")
	laptop.wait(settleTime)
	since := laptop.clock
	laptop.remove("deleted")
	for i := range 48 {
		laptop.put("overwritten", fmt.Sprint(i))
		meet(desktop, laptop)
		laptop.wait(settleTime)
	}
	if desktop.sweep(Retention{Bytes: 1}); desktop.Past() > 4 {
		t.Errorf("%d versions kept, for two files and three days", desktop.Past())
	}
	for _, path := range []string{"deleted", "overwritten"} {
		history, _ := desktop.At(DirID{}).History(path)
		if textOf(&history[len(history)-1].Meta) != "old" {
			t.Fatalf("%s has lost what it was", path)
		}
	}
	desktop.undo(laptop, since)
	desktop.want("deleted=old", "overwritten=old")
}

func TestNameWithTooManyHeadsCanBeWritten(t *testing.T) {
	a, _ := pair(t, "f")
	for i := range 5000 {
		a.forge(Place{LineID{1, byte(i), byte(i >> 8)}, 1}, Meta{Kind: Deleted, Name: "f", Rank: math.MaxInt16})
	}
	a.put("f", "new")
	if made := a.log[len(a.log)-1]; len(made.Replaces) > maxReplaced || textOf(&a.stat("f").Meta) != "new" {
		t.Errorf("the write names %d places, and left %q", len(made.Replaces), a.listing())
	}
}

// Whatever is signed, devices must agree on a sound view, and undo must bring
// every file back.
func TestRandomHostileVersions(t *testing.T) {
	for seed := range uint64(2000) {
		r := rand.New(rand.NewPCG(seed, 0))
		a, thief := pair(t, "f", "g", "d/f", "d/e/g")
		before, since := a.listing(), thief.clock+1
		lines, dirs := []LineID{{1}, {2}, {3}}, []DirID{{1}, {2}, a.stat("d").Dir, a.stat("d/e").Dir}
		for _, v := range a.log {
			lines = append(lines, v.Place.Line)
		}
		place := func() Place {
			return Place{lines[r.IntN(len(lines))], []uint32{1, 2, 3, secondStretch, math.MaxUint32}[r.IntN(5)]}
		}
		for range 1 + r.IntN(8) {
			m := Meta{Kind: []Kind{Stub, File, Dir, Deleted, DeletedDir}[r.IntN(5)], Name: string("fgde"[r.IntN(4)])}
			m.Rank, m.Parent = []int16{math.MinInt16, 0, 1, math.MaxInt16}[r.IntN(4)], append(dirs, DirID{})[r.IntN(5)]
			if m.Kind.ofDir() {
				m.Dir = dirs[r.IntN(len(dirs))]
			} else if m.Kind == Stub {
				m = Meta{}
			}
			thief.forge(place(), m, []Place{place(), place()}[r.IntN(3):]...)
		}
		b := newDevice(t, "C")
		for _, i := range r.Perm(len(thief.log)) {
			b.receive(thief.log[i])
		}
		a.clock = thief.clock
		meet(a, b)
		// A file that is reported as beyond history stays, and may hold a name.
		beyond := slices.ContainsFunc(a.undo(thief, since), func(u Undone) bool { return u.Action == Beyond })
		after := describe(walk(t, a.Tree, ""), func(e *Entry) string {
			if beyond {
				return cmp.Or(e.ConflictOf, e.Path)
			}
			return e.Path
		})
		if slices.ContainsFunc(before, func(entry string) bool { return !slices.Contains(after, entry) }) {
			t.Fatalf("seed %d: undo left %q", seed, after)
		}
	}
}
