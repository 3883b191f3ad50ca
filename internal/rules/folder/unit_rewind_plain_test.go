package folder

import (
	"slices"
	"testing"
)

// rewindUnits is rewind with stamps.
func (d *device) rewindUnits(at int64) (report []Undone) {
	d.stamping(func(p *Plan) error {
		p.Bound(nil, func(step Undone) { report = append(report, step) })
		return p.RestoreAt("/", at)
	})
	return SortUndone(report)
}

func TestRestoreKeepsAPlainDirectoryThatStoodBesideAUnit(t *testing.T) {
	for name, change := range map[string]func(d *device, spare string){
		"nothing":  func(*device, string) {},
		"edited":   func(d *device, spare string) { d.put(spare+"/thesis", "junk") },
		"deleted":  func(d *device, spare string) { d.remove(spare) },
		"renamed":  func(d *device, spare string) { d.move(spare, "settled") },
		"the unit": func(d *device, _ string) { d.stamping(func(p *Plan) error { return p.Put("work/plan", Write{}) }) },
	} {
		t.Run(name, func(t *testing.T) {
			a, b := pair(t, "f")
			a.put("work/plan", "ours")
			a.mark("work")
			b.put("work/thesis", "theirs")
			meet(a, b)
			a.clock = max(a.clock, b.clock)
			then, want, entries := a.clock, a.listing(), walk(t, a.Tree, "")
			change(a, entries[slices.IndexFunc(entries, func(e Entry) bool { return e.IsDir() && LooksLikeCopy(e.Path) })].Path)
			if report := a.rewindUnits(then); slices.ContainsFunc(report, func(u Undone) bool { return u.Action != Restored && u.Action != Removed }) {
				t.Errorf("the restore lists %v", report)
			}
			meet(a, b)
			a.want(want...)
			b.want(want...)
			if a.rewindUnits(then); !slices.Equal(a.listing(), want) {
				t.Errorf("a second restore leaves %q", a.listing())
			}
		})
	}
}

func TestWhatHasLeftAUnitStaysUntilThatGoesBack(t *testing.T) {
	for _, how := range []string{"restore", "undo"} {
		for _, moved := range []string{"u/report", "u/sub"} {
			t.Run(how+" "+moved, func(t *testing.T) {
				a, b := pair(t, "u/report", "u/sub/report")
				a.mark("u")
				b.pull(a)
				then, want := max(a.clock, b.clock), a.listing()
				b.clock = then + 1
				b.stamping(func(p *Plan) error { return p.Rename(moved, "out", RenameOptions{}) })
				a.pull(b)
				a.clock = b.clock + 1
				goBack := func() (report []Undone) {
					if how == "restore" {
						return a.rewindUnits(then)
					}
					a.stamping(func(p *Plan) error {
						p.Undo(b.id, then+1, func(step Undone) { report = append(report, step) })
						return nil
					})
					return report
				}
				hold, before := a.Hold(a.stat("u").Dir), a.listing()
				if report := goBack(); len(report) != 1 || report[0].Action != Busy || report[0].Path != "u" {
					t.Errorf("it lists %v", report)
				}
				a.want(before...)
				a.LetGo(hold)
				goBack()
				a.want(want...)
			})
		}
	}
}

func TestWhatHasLeftAUnitOverAnotherFileStaysUntilThatGoesBack(t *testing.T) {
	a, _ := pair(t, "other")
	a.put("u/report", "the only copy")
	a.mark("u")
	then, want := a.clock, a.listing()
	a.clock++
	a.stamping(func(p *Plan) error { return p.Rename("u/report", "other", RenameOptions{}) })
	hold, before := a.Hold(a.stat("u").Dir), a.listing()
	if report := a.rewindUnits(then); !slices.Equal(report, []Undone{{Path: "other", Action: Beyond}, {Path: "u", Action: Busy}}) {
		t.Errorf("it lists %v", report)
	}
	a.want(before...)
	a.LetGo(hold)
	a.rewindUnits(then)
	a.want(want...)
}
