package folder

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/circle"
)

// forge makes any version at all, as an altered client can. With no Meta it is a strike.
func (d *device) forge(m Meta, replaces ...causal.Ref) {
	d.receive(d.sign(Draft{Meta: m, Replaces: replaces}))
}

func (d *device) refs(paths ...string) (refs []causal.Ref) {
	for _, path := range paths {
		refs = append(refs, d.stat(path).Version.Ref())
	}
	return refs
}

func TestUndoFindsWhatAThiefHid(t *testing.T) {
	note := Meta{Kind: File, Name: "note", File: FileID{1}}
	for name, attack := range map[string]func(a, thief *device, victims []causal.Ref){
		"a strike": func(_, thief *device, victims []causal.Ref) { thief.forge(Meta{}, victims...) },
		"a stub that a strike replaces": func(_, thief *device, victims []causal.Ref) {
			stub := thief.sign(Draft{Replaces: victims})
			stub.Strike = false
			thief.receive(stub)
			thief.forge(Meta{}, stub.Ref())
		},
		"notes with their ids, which the owner deletes": func(a, thief *device, victims []causal.Ref) {
			for _, victim := range victims {
				m := note
				m.File = thief.Named(victim).object().id
				thief.forge(m, victim)
			}
			meet(a, thief)
			a.remove("note")
		},
		"a note that claims an honest origin": func(_, thief *device, victims []causal.Ref) {
			m := note
			m.SetOrigin(&Origin{Author: newID("A"), Time: 1, Place: Cut{N: 1}, Went: 1, By: Removal{Authors: []circle.DeviceID{newID("A")}}})
			thief.forge(m, victims...)
		},
		"a touch of nothing": func(_, thief *device, victims []causal.Ref) {
			m := note
			m.Role = Touch
			thief.forge(m, victims...)
		},
		"a note that the owner deletes": func(a, thief *device, victims []causal.Ref) {
			thief.forge(note, victims...)
			meet(a, thief)
			a.remove("note")
		},
	} {
		t.Run(name, func(t *testing.T) {
			a, thief := pair(t, "f", "d/g", "edited")
			a.put("edited", "new")
			meet(a, thief)
			since := thief.clock + 1
			attack(a, thief, thief.refs("f", "d", "d/g"))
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

func TestUndoLeavesLaterMovesAndEdits(t *testing.T) {
	a, b := pair(t, "edited", "moved")
	since := b.clock + 1
	b.put("edited", "b")
	b.move("moved", "elsewhere")
	meet(a, b)
	a.move("edited", "renamed")
	a.put("elsewhere", "a")
	a.undo(b, since)
	a.want("renamed=old", "elsewhere=a")
}

func TestUndoSeesThroughANewChain(t *testing.T) {
	a, thief := pair(t, "f")
	thief.put("early", "honest")
	meet(a, thief)
	thief.wait(time.Hour)
	since := thief.clock
	thief.skew, thief.tip = -int64(day), causal.Dot{}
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
	if desktop.sweep(Retention{Bytes: 1}); desktop.Past.Len() > 4 {
		t.Errorf("%d versions kept, for two files and three days", desktop.Past.Len())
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

func TestFileWithTheHighestCountsCanStillBeChanged(t *testing.T) {
	a, _ := pair(t)
	a.forge(Meta{Kind: File, Name: "f", File: FileID{1}, Touches: math.MaxUint32})
	a.forge(Meta{Kind: File, Name: "g", File: FileID{2}, Moves: math.MaxUint32})
	a.chmod("f", 0o600)
	a.move("g", "h")
	if a.want("f=", "h="); a.stat("f").Mode != 0o600 {
		t.Error("the mode stayed as it was")
	}
}

func TestNameWithTooManyHeadsCanBeWritten(t *testing.T) {
	a, _ := pair(t, "f")
	for i := range 5000 {
		a.forge(Meta{Kind: Deleted, Name: "f", File: FileID{1, byte(i), byte(i >> 8)}, Rank: math.MaxInt16})
	}
	a.put("f", "new")
	if made := a.log[len(a.log)-1]; len(made.Replaces) > causal.MaxRefs || textOf(&a.stat("f").Meta) != "new" {
		t.Errorf("the write names %d versions, and left %q", len(made.Replaces), a.listing())
	}
}

// Whatever is signed, devices must agree on a sound view, and undo must bring
// every file back.
func TestRandomHostileVersions(t *testing.T) {
	for seed := range uint64(2000) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			r := rand.New(rand.NewPCG(seed, 0))
			a, thief := pair(t, "f", "g", "d/f", "d/e/g")
			before, since := a.listing(), thief.clock+1
			dirs := []DirID{{1}, {2}, a.stat("d").Dir, a.stat("d/e").Dir}
			files := []FileID{{1}, a.stat("f").File, a.stat("d/f").File}
			victim := func() causal.Ref { return thief.log[r.IntN(len(thief.log))].Ref() }
			for range 1 + r.IntN(8) {
				m := Meta{Kind: []Kind{Stub, File, Dir, Deleted}[r.IntN(4)], Role: Role(r.IntN(3)), Name: string("fgde"[r.IntN(4)])}
				m.Rank, m.Parent = []int16{math.MinInt16, 0, 1, math.MaxInt16}[r.IntN(4)], append(dirs, DirID{})[r.IntN(5)]
				if m.Moves, m.Touches = -r.Uint32N(2), -r.Uint32N(2); m.Kind == Dir {
					m.Dir = dirs[r.IntN(len(dirs))]
				} else if m.File = files[r.IntN(len(files))]; m.Kind == Stub {
					m = Meta{}
				}
				thief.forge(m, []causal.Ref{victim(), victim()}[r.IntN(3):]...)
			}
			b := newDevice(t, "C")
			for _, i := range r.Perm(len(thief.log)) {
				b.receive(thief.log[i])
			}
			a.clock = thief.clock
			meet(a, b)
			// A file that is reported as beyond history stays, and may hold a name.
			beyond := slices.ContainsFunc(a.undo(thief, since), func(u Undone) bool { return u.Action == Beyond })
			after := summary(walk(t, a.Tree, ""), func(e *Entry) string {
				if beyond {
					return cmp.Or(e.ConflictOf, e.Path)
				}
				return e.Path
			})
			if slices.ContainsFunc(before, func(entry string) bool { return !slices.Contains(after, entry) }) {
				t.Fatalf("undo left %q, after\n%s", after, a.story())
			}
		})
	}
}
