package folder

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
)

// inSteps does work as a Job, calls between after each step but the last, and returns the
// most rows that a step has taken to plan and to write.
func (d *device) inSteps(work func(*Plan) error, between func()) (most int) {
	d.Helper()
	job := d.At(DirID{}).Plan(d.rand, d.clock).InSteps(work)
	defer job.Stop()
	for {
		var step Plan
		began := d.rows.Touched()
		done, err := job.Step(&step)
		if err != nil {
			d.Fatal(err)
		}
		d.commit(step.Drafts)
		if most = max(most, d.rows.Touched()-began); done {
			return most
		}
		between()
	}
}

func (d *device) putMany(n int, path func(int) string, text string) {
	d.do(func(p *Plan) (err error) {
		for i := 0; i < n && err == nil; i++ {
			err = p.Put(path(i), Write{Content: ref(text)})
		}
		return err
	})
}

func TestRemovalOfALargeTreeLetsOtherChangesThrough(t *testing.T) {
	const perDir = 300
	d := newDevice(t, "a")
	d.putMany(3*perDir+3, func(i int) string { return fmt.Sprintf("top/%d/f%d", i/perDir, i) }, "old")
	changed := false
	d.inSteps(func(p *Plan) error { return p.Remove("top", true) }, func() {
		if _, err := d.Lookup("top/1/f300"); err != nil && !changed { // The walk has finished top/0, and is in top/1.
			d.put("top/0/f0", "edited")
			d.put("elsewhere", "new")
			d.move("top/0", "top/2/again")
			d.move("top/3", "rescued")
			d.move("top/1/f599", "top/2/twice")
			d.remove("rescued/f900")
			changed = true
		}
	})
	d.want("elsewhere=new", "rescued/", "rescued/f901=old", "rescued/f902=old", "top/", "top/2/", "top/2/again/", "top/2/again/f0=edited")
}

func TestLongWorkGoesInShortSteps(t *testing.T) {
	t.Parallel()
	const n = 3000
	for shape, path := range map[string]func(int) string{
		"one directory":    func(i int) string { return fmt.Sprint("t/f", i) },
		"many directories": func(i int) string { return fmt.Sprintf("t/%d/f", i) },
	} {
		t.Run(shape, func(t *testing.T) {
			t.Parallel()
			a, b := pair(t)
			a.putMany(n, path, "a")
			a.link(path(0), "t/link")
			b.putMany(n, path, "b")
			meet(a, b)
			before := a.listing()
			short := func(d *device, what string, work func(*Plan) error) {
				t.Helper()
				if most := d.inSteps(work, func() {}); most > 4*StepRows {
					t.Errorf("a step of %s took %d rows", what, most)
				}
			}
			counted := func(what string, least int, each func(p *Plan, emit func(Entry)) error) {
				t.Helper()
				found := 0
				if short(a, what, func(p *Plan) error { return each(p, func(Entry) { found++ }) }); found < least {
					t.Errorf("%s found %d", what, found)
				}
			}
			counted("listing", n, func(p *Plan, emit func(Entry)) error { return p.EachEntry("t", emit) })
			counted("listing conflicts", n, func(p *Plan, emit func(Entry)) error { p.EachConflictCopy(emit); return nil })
			for what, back := range map[string]func(p *Plan, since int64) error{
				"restoring": func(p *Plan, _ int64) error { return p.Restore("t", "") },
				"undoing":   func(p *Plan, since int64) error { p.Undo(b.id, since, func(Undone) {}); return nil },
			} {
				since := b.clock + 1
				short(b, "removing", func(p *Plan) error { return p.Remove("t", true) })
				meet(a, b)
				a.want()
				counted("listing deletions", n, func(p *Plan, emit func(Entry)) error { return p.EachGone("t", emit) })
				short(a, "finding history", func(p *Plan) error { _, err := p.PastUnder("t"); return err })
				short(a, what, func(p *Plan) error { return back(p, since) })
				if meet(a, b); !slices.Equal(a.listing(), before) {
					t.Fatalf("%s left %q, want %q", what, a.listing()[:6], before[:6])
				}
			}
		})
	}
}

func TestStoppedJobGoesNoFurther(t *testing.T) {
	d := newDevice(t, "a")
	d.putMany(StepRows, func(i int) string { return fmt.Sprint("f", i) }, "old")
	job := d.At(DirID{}).Plan(nil, 0).InSteps(func(p *Plan) error { return p.EachEntry("", func(Entry) {}) })
	done, _ := job.Step(new(Plan))
	touched := d.rows.Touched()
	if job.Stop(); done || d.rows.Touched() != touched {
		t.Errorf("done is %v, and stopping read %d rows", done, d.rows.Touched()-touched)
	}
}

func TestFolderIsCountedAfreshWhileItChanges(t *testing.T) {
	t.Parallel()
	const n = 1500
	a, b := pair(t)
	a.putMany(n, func(i int) string { return fmt.Sprintf("a/%d/f%d", i%3, i) }, "a")
	b.putMany(n, func(i int) string { return fmt.Sprintf("b/%d/f%d", i%3, i+n/2) }, "b")
	meet(a, b)
	a.move("a", "merged")
	b.move("b", "merged")
	began := a.rows.Touched()
	if a.pull(b); a.rows.Touched()-began > 2*StepRows || a.Settled() {
		t.Fatalf("merging took %d rows at once", a.rows.Touched()-began)
	}
	a.Tree = reloaded(a.Tree)
	rng := rand.New(rand.NewPCG(1, 1))
	for step := 0; !a.Settled(); step++ { // Each change takes a step of the count too.
		path := fmt.Sprintf("merged/%d/f%d", rng.IntN(4), rng.IntN(2*n))
		if _, err := a.Lookup(path); err == nil && step%2 == 0 {
			a.remove(path)
		} else {
			a.putOver(path, "new", &Entry{})
		}
	}
	all := slices.DeleteFunc(walk(t, a.Tree, ""), func(e Entry) bool { return e.IsDir() })
	if files, copies := a.Count(); files != len(all) || copies != len(a.ConflictCopies()) || copies < n/3 {
		t.Errorf("counted %d files and %d copies, want %d and %d", files, copies, len(all), len(a.ConflictCopies()))
	}
	a.check()
}
