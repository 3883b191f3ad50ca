package folder

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/circle"
)

// run plays one program, as the mount does: "+path" saves, and "-path" deletes.
func (d *device) run(steps ...string) {
	op := uint32(len(d.log) + 1)
	for _, step := range steps {
		d.do(func(p *Plan) error {
			if p.intent.Op = op; step[0] == '+' {
				return p.Put(step[1:], Write{Content: ref("new")})
			}
			return p.Remove(step[1:], false)
		})
	}
}

// stepwise writes the drafts at every pause, as the shortest steps of a Job would.
func (d *device) stepwise(work func(*Plan) error) {
	d.Helper()
	d.do(func(p *Plan) error {
		p.pacer = func() {
			d.commit(p.Drafts)
			p.Drafts, p.revived = nil, nil
		}
		return work(p)
	})
}

func TestRestoredDirectoryIsAsItLastWas(t *testing.T) {
	all := []string{"d/", "d/a=old", "d/b=old", "d/s/", "d/s/c=old"}
	removeAll := []string{"-d/a", "-d/s/c", "-d/s", "-d/b", "-d"}
	for name, c := range map[string]struct {
		play func(d *device)
		want []string
	}{
		"a lock went just before":      {func(d *device) { d.run("+d/lock", "-d/lock"); d.run(removeAll...) }, all},
		"a lock went before a command": {func(d *device) { d.run("+d/lock", "-d/lock"); d.remove("d") }, all},
		"another program ended a merge": {func(d *device) {
			d.run("+d/merge")
			d.run("+d/tmp", "-d/tmp", "-d/merge")
			d.run("-d/a", "-d/b")
		}, all},
		"a lock came and went afterwards": {func(d *device) { d.run("-d/a", "-d/b"); d.run("+d/lock", "-d/lock") }, all},
		"one process for each file": {func(d *device) {
			for _, step := range removeAll {
				d.run(step)
			}
		}, all},
		"a file was deleted on purpose": {func(d *device) { d.run("-d/a"); d.run(removeAll[1:]...) }, slices.Delete(slices.Clone(all), 1, 2)},
		"a file manager deleted one yesterday": {func(d *device) {
			for i, step := range removeAll {
				d.do(func(p *Plan) error { p.intent.Op = 7; return p.Remove(step[1:], false) })
				d.wait(day * time.Duration(btoi(i == 0)))
			}
		}, slices.Delete(slices.Clone(all), 1, 2)},
		"a script replaced one file by another": {
			func(d *device) { d.run("-d/a", "+d/z", "-d/z", "-d/b", "-d/s/c", "-d/s", "-d") },
			[]string{"d/", "d/z=new", "d/b=old", "d/s/", "d/s/c=old"},
		},
		"a script emptied it, and then saved there": {
			func(d *device) { d.run("-d/a", "-d/s/c", "-d/s", "-d/b", "+d/z", "+d/lock", "-d/lock") },
			append(slices.Clone(all), "d/z=new"),
		},
		"a file manager saved there yesterday": {func(d *device) {
			d.do(func(p *Plan) error { p.intent.Op = 1000; return p.Put("d/z", Write{Content: ref("first")}) })
			d.wait(day)
			d.do(func(p *Plan) error { p.intent.Op = 1000; return p.Remove("d/a", false) })
			d.run("+d/z")
		}, append(slices.Clone(all), "d/z=new")},
		"an editor gave up yesterday's lock afterwards": {func(d *device) {
			d.do(func(p *Plan) error { p.intent.Op = 1000; return p.Put("d/lock", Write{Content: ref("held")}) })
			d.wait(day)
			d.run("-d/a")
			d.do(func(p *Plan) error { p.intent.Op = 1000; return p.Remove("d/lock", false) })
		}, all},
		"it was made again": {func(d *device) { d.run(removeAll...); d.mkdir("d") }, all},
	} {
		t.Run(name, func(t *testing.T) {
			a, b := pair(t, "d/a", "d/b", "d/s/c")
			c.play(a)
			meet(a, b)
			b.restore("d", "")
			b.want(c.want...)
		})
	}
}

func TestRestoreGoesBackOneDeletionAtATimeAndRevivesNoLock(t *testing.T) {
	a, _ := pair(t, "d/a", "d/b")
	a.run("+d/lock", "-d/lock")
	a.run("-d/a")
	a.wait(time.Hour)
	a.run("-d/b")
	a.restore("d", "")
	a.want("d/", "d/b=old")
	a.restore("d", "")
	a.want("d/", "d/a=old", "d/b=old")
	a.refusesRestore("d", ErrNoEarlier)
}

func TestRestoreTakesBackAMirrorBeforeAnOlderDeletion(t *testing.T) {
	a, _ := pair(t, "d/a", "d/b", "d/unwanted")
	a.run("-d/unwanted")
	a.wait(time.Hour)
	a.run("+d/note", "-d/a", "-d/b")
	a.restore("d", "")
	a.want("d/", "d/a=old", "d/b=old", "d/note=new")
	a.restore("d", "")
	a.want("d/", "d/a=old", "d/b=old", "d/note=new", "d/unwanted=old")
}

func TestRestoreNamesTheLaterDeletionsThatItPassesOver(t *testing.T) {
	a, _ := pair(t, "d/a", "d/earlier", "d/unwanted")
	a.run("+d/note", "-d/earlier")
	a.wait(time.Hour)
	a.run("-d/unwanted")
	a.wait(time.Hour)
	a.run("+d/lock", "+d/note", "-d/a", "-d/lock")
	a.run("+d/later")
	var report []Undone
	a.do(func(p *Plan) error {
		p.Bound(nil, func(step Undone) { report = append(report, step) })
		return p.Restore("d", "")
	})
	report = slices.DeleteFunc(SortUndone(report), func(step Undone) bool { return step.Action == LeftOut })
	if !slices.Equal(report, []Undone{{Path: "d/a", Action: PassedOver}, {Path: "d/unwanted", Action: Restored}}) {
		t.Errorf("the restore lists %v", report)
	}
}

func TestARestoreThatBringsNothingBackNamesWhatItLeaves(t *testing.T) {
	a, _ := pair(t, "d/photo")
	a.run("+d/note", "-d/photo")
	a.run("+d/later")
	err := a.try(func(p *Plan) error { return p.Restore("d", "") })
	if !errors.Is(err, ErrNoEarlier) || !strings.Contains(err.Error(), "(d/photo)") {
		t.Errorf("the restore gives %v", err)
	}
	a.restore("d/photo", "")
	a.want("d/", "d/later=new", "d/note=new", "d/photo=old")
}

func TestRestorePassesOverAFoldedLog(t *testing.T) {
	a, _ := pair(t, "d/report", "d/app.db-wal")
	database := ref("pages")
	database.Size = 4096
	a.do(func(p *Plan) error { return p.Put("d/app.db", Write{Content: database}) })
	a.remove("d/report")
	a.wait(time.Hour)
	a.do(func(p *Plan) error { // as a fold does
		p.intent.Op = 1
		return errors.Join(p.Put("d/app.db", Write{Content: database}), p.Remove("d/app.db-wal", false))
	})
	a.restore("d", "")
	a.want("d/", "d/app.db=pages", "d/report=old")
}

// It may be that of an encrypted database, with commits that are nowhere else, or no log at all.
func TestRestoreBringsBackALogThatWasNotFolded(t *testing.T) {
	a, _ := pair(t, "d/report", "d/app.db-wal")
	database := ref("pages")
	database.Size = 4096
	a.do(func(p *Plan) error { return p.Put("d/app.db", Write{Content: database}) })
	a.remove("d/report")
	a.wait(time.Hour)
	a.remove("d/app.db-wal")
	a.restore("d", "")
	a.want("d/", "d/app.db=pages", "d/app.db-wal=old")

	a.remove("d/app.db-wal") // as a fold does that has nothing to save
	a.restore("d", "")
	a.want("d/", "d/app.db=pages", "d/report=old")
}

func TestDirectoryThatTwoDevicesDeletedComesBackWhole(t *testing.T) {
	a, b := pair(t, "d/a", "d/b")
	a.run("-d/a")
	b.run("-d/b", "-d/a", "-d")
	meet(a, b)
	a.restore("d", "")
	a.want("d/", "d/a=old", "d/b=old")
}

func TestRestoreGivesNoSideThatAnUndoRemoved(t *testing.T) {
	a, b := pair(t, "f")
	since := b.clock + 1
	a.put("f", "mine")
	b.wait(time.Second)
	b.put("f", "thief")
	meet(a, b)
	a.undo(b, since)
	a.remove("f")
	a.restore("f", "")
	a.want("f=mine")
}

func TestUndoingTwoDevicesWorksInEitherOrderAndAnywhere(t *testing.T) {
	for _, edits := range []string{"LD", "DL", "LDL", "LDLD", "LLDD"} {
		for _, order := range []string{"LD", "DL"} {
			for _, where := range []string{"SS", "ST"} {
				all := map[rune]*device{'L': newDevice(t, "L"), 'D': newDevice(t, "D"), 'S': newDevice(t, "S"), 'T': newDevice(t, "T")}
				sync := func() { meet(all['L'], all['D'], all['S'], all['T']) }
				all['L'].put("f", "old")
				sync()
				since := all['L'].clock + 1
				for i, who := range edits {
					all[who].put("f", fmt.Sprint(i))
					all[who].put("made", fmt.Sprint(i))
					sync()
				}
				for i, who := range order {
					all[rune(where[i])].undo(all[who], since)
					sync()
				}
				if got := all['S'].listing(); !slices.Equal(got, []string{"f=old"}) {
					t.Errorf("edits by %s, undos of %s on %s: %q", edits, order, where, got)
				}
			}
		}
	}
}

func (d *device) undoUnder(terms UndoTerms, who *device, since int64) (report []Undone) {
	d.do(func(p *Plan) error {
		p.Under(terms)
		p.Undo(who.id, since, func(u Undone) { report = append(report, u) })
		return nil
	})
	return SortUndone(report)
}

func TestSecondUndoOnADeviceThatIsUndone(t *testing.T) {
	l, d := pair(t, "f")
	since := l.clock + 1
	l.put("f", "L")
	meet(l, d)
	d.put("f", "D")
	meet(l, d)
	l.undoUnder(UndoTerms{Self: l.id}, d, since)
	l.undoUnder(UndoTerms{Self: l.id}, l, since)
	l.want("f=old")
}

func TestUndoTakesNoSideThatAnEarlierUndoHadToLeave(t *testing.T) {
	a, b := pair(t, "f")
	since, old := a.clock+1, a.stat("f").Dot
	a.put("f", "A")
	b.put("f", "B")
	b.Expire(b.Get(old))
	b.undoUnder(UndoTerms{Self: b.id}, b, since)
	b.want("f=B")
	meet(a, b)
	a.undoUnder(UndoTerms{Self: a.id}, a, since)
	if all := a.listing(); !slices.ContainsFunc(all, func(f string) bool { return strings.HasSuffix(f, "=B") }) {
		t.Errorf("it leaves %q", all)
	}
}

func TestSecondUndoAfterOneThatLeftNoRecord(t *testing.T) {
	l, d := pair(t, "f")
	s, since := newDevice(t, "S"), l.clock+1
	l.put("f", "L")
	meet(l, d)
	d.put("f", "D")
	meet(l, d, s)
	s.undo(d, since)
	s.undoUnder(UndoTerms{Evicted: func(circle.DeviceID) bool { return true }}, l, since)
	s.want("f=old")
}

func TestThiefsUndoIsOneMoreChange(t *testing.T) {
	a, thief := pair(t, "f")
	early := a.clock + 1
	a.put("f", "work")
	since := stolen(a, thief)
	thief.undo(a, early)
	meet(a, thief)
	a.undoUnder(UndoTerms{Self: a.id}, thief, since)
	a.want("f=work")

	c := newDevice(t, "C") // Nor does it count when a third device is undone.
	since = stolen(a, c)
	c.put("f", "junk")
	meet(a, c)
	a.undo(c, since)
	a.want("f=work")
}

func TestUndoLeavesANewFileThatAnotherDeviceHasChanged(t *testing.T) {
	a, thief := pair(t)
	since := stolen(a, thief)
	thief.put("d/mode", "new")
	thief.put("name", "new")
	meet(a, thief)
	a.chmod("d/mode", 0o700)
	a.move("name", "renamed")
	if report := a.undo(thief, since); report != nil {
		t.Errorf("it lists %v", report)
	}
	a.want("d/", "d/mode=new", "renamed=new")
}

func TestUndoListsAFileWhereAnotherDeviceHasMovedIt(t *testing.T) {
	a, thief := pair(t, "f")
	since := stolen(a, thief)
	thief.mkdir("d")
	meet(a, thief)
	thief.put("f", "junk")
	a.move("f", "d/f")
	meet(a, thief)
	if report := a.undo(thief, since); !slices.Equal(report, []Undone{{"d/f", Restored, ""}}) {
		t.Errorf("it lists %v", report)
	}
	a.want("d/", "d/f=old")
}

func TestUndoDeletesNothingWithoutApproval(t *testing.T) {
	a, thief := pair(t, "f")
	since := stolen(a, thief)
	thief.remove("f")
	thief.put("f", "junk")
	thief.put("d/note", "pay")
	meet(a, thief)
	report := a.undoUnder(UndoTerms{MayRemove: func(causal.Dot) bool { return false }}, thief, since)
	if want := []Undone{{"d/note", Unapproved, ""}, {"f", Restored, ""}, {"f", Unapproved, ""}}; !slices.Equal(report, want) {
		t.Errorf("it lists %v", report)
	}
	a.want("d/", "d/note=pay", "f=old", "f~B=junk")
	a.undo(thief, since)
	a.want("f=old")
}

// scribble makes a random change, mostly under d.
func (d *device) scribble(rng *rand.Rand) {
	pick := func() string {
		if all := walk(d, d.Tree, ""); rng.IntN(3) > 0 {
			if e := all[rng.IntN(len(all))]; e.IsDir() && (e.Path == "d" || rng.IntN(2) == 0) {
				return e.Path + "/" + string('a'+rune(rng.IntN(3)))
			} else if e.Path != "d" {
				return e.Path
			}
		}
		return []string{"d/a", "d/b", "d/c/a", "x"}[rng.IntN(4)]
	}
	_ = d.try(func(p *Plan) error { // Many make no sense.
		switch op := rng.IntN(10); {
		case op < 4:
			return p.Put(pick(), Write{Content: ref(fmt.Sprint(nameOf(d.id), len(d.log)))})
		case op < 5:
			return p.Mkdir(pick(), Attrs{}, false)
		case op < 8:
			return p.Rename(pick(), pick(), RenameOptions{})
		case op < 9:
			return p.SetAttrs(pick(), Attrs{Mode: new(rng.Uint32N(8))})
		}
		return p.Remove(pick(), true)
	})
}

// state has the mode and bytes of each path, with all the sides of a conflict under their file's name.
func (d *device) state(dir string) map[string]string {
	sides := map[string][]string{}
	for _, e := range walk(d, d.Tree, dir) {
		path := e.Path
		if e.ConflictOf != "" {
			path = e.ConflictOf
		}
		sides[path] = append(sides[path], fmt.Sprintf("%o %s", e.Mode, textOf(&e.Meta)))
	}
	state := map[string]string{}
	for path, all := range sides {
		slices.Sort(all)
		state[path] = strings.Join(all, ", ")
	}
	return state
}

func TestRestoreGivesAStateThatExisted(t *testing.T) {
	for seed := range uint64(150) {
		rng := rand.New(rand.NewPCG(seed, 0))
		a, b := pair(t, "d/a", "d/c/a")
		var times []int64
		var states []map[string]string
		for range 6 {
			for range 5 {
				[]*device{a, b}[rng.IntN(2)].scribble(rng)
			}
			a.put(fmt.Sprint("d/", len(times)), "log")
			meet(a, b)
			times, states = append(times, a.clock), append(states, a.state("d"))
		}
		do := []func(func(*Plan) error){a.do, a.stepwise}[seed%2]
		b.remove("d")
		meet(a, b)
		do(func(p *Plan) error { return p.Restore("d", "") })
		if meet(a, b); !maps.Equal(a.state("d"), states[5]) {
			t.Errorf("seed %d: restored\n%q, want\n%q", seed, a.state("d"), states[5])
		}
		for _, i := range rng.Perm(len(times))[:3] {
			do(func(p *Plan) error { return p.RestoreAt("d", times[i]) })
			if meet(a, b); !maps.Equal(a.state("d"), states[i]) {
				t.Errorf("seed %d: at time %d\n%q, want\n%q", seed, i, a.state("d"), states[i])
			}
		}
	}
}

func TestRestoreAtATimeKeepsAFileThatHistoryHasLost(t *testing.T) {
	a, _ := pair(t, "d/f", "d/g")
	at, old := a.clock, a.stat("d/f").Dot
	a.put("d/f", "new")
	a.put("d/g", "new")
	a.put("d/made", "new")
	a.Expire(a.Get(old))
	var report []Undone
	a.do(func(p *Plan) error {
		p.Bound(nil, func(u Undone) { report = append(report, u) })
		return p.RestoreAt("d", at)
	})
	if want := []Undone{{"d/f", Beyond, ""}, {"d/g", Restored, ""}, {"d/made", Removed, ""}}; !slices.Equal(SortUndone(report), want) {
		t.Errorf("it lists %v", report)
	}
	a.want("d/", "d/f=new", "d/g=old")
}

func TestUndoDoesWhatItListed(t *testing.T) {
	t.Parallel()
	for seed := range uint64(500) {
		rng := rand.New(rand.NewPCG(seed, 0))
		a, thief := pair(t, "d/a", "d/b", "d/c/a")
		since := stolen(a, thief)
		for range 12 {
			[]*device{a, thief, thief}[rng.IntN(3)].scribble(rng)
			if rng.IntN(2) == 0 {
				meet(a, thief)
			}
		}
		meet(a, thief)
		before, listing := walk(t, a.Tree, ""), a.listing()
		var listed, done []Undone
		a.At(DirID{}).Plan(nil, 0).Undo(thief.id, since, func(u Undone) { listed = append(listed, u) })
		a.stepwise(func(p *Plan) error {
			p.Undo(thief.id, since, func(u Undone) { done = append(done, u) })
			return nil
		})
		meet(a, thief)
		listed, done = SortUndone(listed), SortUndone(done)
		if !slices.Equal(listed, done) {
			t.Errorf("seed %d: listed\n%v, did\n%v", seed, listed, done)
		} else if err := CheckReport(listed, before, walk(t, a.Tree, "")); err != nil {
			t.Errorf("seed %d: %v\nlisted %v\nbefore %q\nafter  %q", seed, err, listed, listing, a.listing())
		}
	}
}

func TestDeviceThatNeverShowedAFileRestoresItOnlyUnderItsLastName(t *testing.T) {
	a, away := pair(t, "d/a")
	a.put("d/f.lock", "new")
	a.move("d/f.lock", "d/f")
	a.remove("d")
	for _, v := range a.log {
		if !away.has[v.ID] {
			away.has[v.ID] = true
			away.Add(&v, v.Strike) // The content has not come.
		}
	}
	away.restore("d", "")
	away.want("d/", "d/a=old", "d/f=new")
}
