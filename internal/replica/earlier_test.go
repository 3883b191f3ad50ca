package replica

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"lockbox/internal/base/lane"
	"lockbox/internal/base/must"
	"lockbox/internal/rules/folder"
)

// wantStandIn requires that a path's content is absent, and that it reads as an earlier version.
func (n *node) wantStandIn(path string, old *folder.Version) {
	n.w.t.Helper()
	e := must.Get(n.archive.tree.Lookup(path))
	if n.Has(e.Version) {
		n.w.t.Fatalf("%s is whole\n%s", path, Describe(n.Replica))
	} else if n.Earlier(&e); e.Content != old.Content {
		n.w.t.Fatalf("%s does not read as its last whole version\n%s", path, Describe(n.Replica))
	}
}

// halfSent has two devices sync some changes, of which the third gets only the headers.
func halfSent(w *world, n []*node, change func()) {
	w.run(time.Second)
	w.between(n[0], n[2]).urgentOnly, w.between(n[1], n[2]).urgentOnly = true, true
	change()
	n[0].write("z0") // This brings the headers along.
	w.run(2 * time.Second)
	w.isolate(n[2])
	w.run(2 * reconnectTime)
}

func TestLastWholeVersionStandsInOnceTheHoldersAreEvicted(t *testing.T) {
	w, n := newWorld(t, "a", "b", "c")
	old := n[0].put("f", random(4<<10)).Versions[0]
	halfSent(w, n, func() { n[0].put("f", random(3<<20)) })
	n[2].evict(n[0])
	n[2].evict(n[1])
	w.run(10 * time.Second)
	n[2].wantStandIn("f", old)
}

func TestNothingStandsInForAVersionThatHasBeenReadUntilThatFails(t *testing.T) {
	w, n := newWorld(t, "a", "b", "c")
	c, old := n[2], n[0].put("f", random(4<<10)).Versions[0]
	halfSent(w, n, func() { n[0].put("f", random(3<<20)) })
	e, lease := must.Get(c.archive.tree.Lookup("f")), c.Lease(lane.Urgent)
	defer lease.Release()
	lease.PinEntry(&e)
	must.Get(c.stock.Take(lane.Urgent, [][]byte{must.Get(n[0].stock.Append(nil, e.Content.ID))})) // as a demand would
	must.Get(lease.Get(e.Content.ID, nil))
	if c.Earlier(&e); e.Content == old.Content {
		t.Fatal("the file has stepped back")
	}
	if err := lease.explain(ErrNotHere); !errors.Is(err, ErrNotHere) {
		t.Fatal(err)
	}
	c.wantStandIn("f", old)
}

func TestLastWholeVersionStandsInHoweverTheFileWasSaved(t *testing.T) {
	for name, save := range map[string]func(a *node){
		"beside a backup": func(a *node) {
			a.put("f.bak", []byte("notes"))
			a.put("f", random(3<<20))
		},
		"moved aside first": func(a *node) {
			a.move("f", "f~")
			a.put("f", random(3<<20))
		},
		"deleted first": func(a *node) {
			a.remove("f")
			a.put("f", random(3<<20))
		},
		"deleted first, twice, and then edited": func(a *node) {
			for range 2 {
				a.remove("f")
				a.w.run(time.Second)
				a.put("f", random(3<<20))
				a.w.run(time.Second)
			}
			a.put("f", random(3<<20))
		},
	} {
		t.Run(name, func(t *testing.T) {
			w, n := newWorld(t, "a", "b", "c")
			c, old := n[2], n[0].put("f", random(4<<10)).Versions[0]
			halfSent(w, n, func() { save(n[0]) })
			c.wantStandIn("f", old)
			c.restart(func() {})
			w.ageHistory()
			c.wantStandIn("f", old)
			w.connectAll()
			if w.run(10 * time.Second); len(c.earlier.Dots()) > 0 {
				t.Errorf("it is still kept\n%s", Describe(c.Replica))
			}
		})
	}
}

func TestConflictCopyThatIsSavedOverStandsIn(t *testing.T) {
	w, n := newWorld(t, "a", "b", "c")
	n[0].put("f", random(1000))
	w.run(time.Second)
	w.isolate(n[1])
	n[0].put("f", random(1000))
	n[1].put("f", random(1000))
	w.connectAll()
	w.run(5 * time.Second)
	entries := must.Get(n[2].archive.tree.List(""))
	side := entries[slices.IndexFunc(entries, func(e folder.Entry) bool { return e.ConflictOf != "" })]
	halfSent(w, n, func() { n[0].put(side.Path, random(3<<20)) })
	n[2].wantStandIn(side.Path, side.Version)
}

func TestNothingStandsInForAnotherFileOrBesideALog(t *testing.T) {
	for name, save := range map[string]func(a *node){
		"deleted long before": func(a *node) {
			a.remove("f")
			a.w.now = a.w.now.Add(time.Hour)
		},
		"beside a log": func(a *node) { a.put("f-wal", []byte("log")) },
	} {
		w, n := newWorld(t, "a", "b", "c")
		old := n[0].put("f", random(4<<10)).Versions[0]
		halfSent(w, n, func() {
			save(n[0])
			n[0].put("f", random(3<<20))
		})
		e := must.Get(n[2].archive.tree.Lookup("f"))
		if n[2].Earlier(&e); e.Content == old.Content {
			t.Errorf("%s: f reads as it did", name)
		}
	}
}

func TestPinFollowsAFileThatWasMovedAndSavedAnewMeanwhile(t *testing.T) {
	w, n := newWorld(t, "a", "b", "cache")
	a, cache := n[0], n[2]
	cache.restart(func() { cache.cfg.CacheSize = 1 })
	w.connectAll()
	first := a.put("draft", random(4<<10)).Versions[0]
	w.run(time.Second)
	must.Get(0, cache.Pins().Add("draft", first.Object()))
	w.isolate(cache)
	a.move("draft", "final")
	a.remove("final")
	last := a.put("final", random(4<<10)).Versions[0]
	w.run(time.Second)
	w.connectAll()
	if w.run(10 * time.Second); !cache.pins.Covers(last) || !cache.Has(last) {
		t.Errorf("the pin is lost\n%s", Describe(cache.Replica))
	}
}

func TestConflictCopyDoesNotReadAsTheFileBeforeIt(t *testing.T) {
	w, n := newWorld(t, "a", "b", "c")
	c, old := n[2], n[0].put("f", random(4<<10)).Versions[0]
	halfSent(w, n, func() {
		n[0].remove("f")
		n[0].put("f", random(3<<20))
	})
	c.wantStandIn("f", old)
	c.plan(func(p *folder.Plan) error {
		p.Showing(c.Earlier)
		return p.Remove("f", false)
	})
	w.run(time.Second)
	entries := must.Get(c.archive.tree.List(""))
	side := entries[slices.IndexFunc(entries, func(e folder.Entry) bool { return e.ConflictOf != "" })]
	if c.Earlier(&side); side.Content == old.Content {
		t.Errorf("%s reads as what was deleted", side.Path)
	}
}

// wantNoStandIn requires that a path's content is absent, and that it reads as no earlier version.
func (n *node) wantNoStandIn(path string) {
	n.w.t.Helper()
	e := must.Get(n.archive.tree.Lookup(path))
	current := e.Content
	if n.Has(e.Version) {
		n.w.t.Fatalf("%s is whole\n%s", path, Describe(n.Replica))
	} else if n.Earlier(&e); e.Content != current {
		n.w.t.Fatalf("%s has gone back to an earlier version\n%s", path, Describe(n.Replica))
	}
}

func TestRestoredDiskServesNothingOlderThanItHasServed(t *testing.T) {
	for name, c := range map[string]struct {
		part   string
		writer int
	}{"store": {"store", 1}, "home": {"", 0}} {
		t.Run(name, func(t *testing.T) {
			w, n := newWorld(t, "a", "b", "c")
			a, writer := n[0], n[c.writer]
			writer.put("f", random(4<<10))
			w.run(time.Second)
			part, backup := filepath.Join(a.home, c.part), t.TempDir()
			a.restart(func() { must.Get(0, os.CopyFS(backup, os.DirFS(part))) })
			w.connectAll()
			halfSent(w, n, func() {
				writer.put("f", random(3<<20))
				writer.write("y0")
			})
			a.restart(func() { must.Get(0, errors.Join(os.RemoveAll(part), os.CopyFS(part, os.DirFS(backup)))) })
			for range 2 {
				w.connect(a, n[2])
				w.run(time.Minute)
				a.wantNoStandIn("f")
				a.restart(a.dropIndex)
			}
		})
	}
}

func TestRebuiltIndexServesNothingInPlaceOfADamagedVersion(t *testing.T) {
	for writer, name := range []string{"its own", "another's"} {
		t.Run(name, func(t *testing.T) {
			w, n := newWorld(t, "a", "b")
			a := n[0]
			n[writer].put("f", random(300<<10))
			w.run(time.Second)
			a.restart(func() {})
			w.connectAll()
			save := n[writer].put("f", random(300<<10))
			w.run(time.Second)
			w.isolate(a)
			a.damage(save)
			a.scrub()
			a.restart(a.dropIndex)
			w.run(time.Minute)
			a.scrub()
			w.run(time.Minute)
			a.wantNoStandIn("f")
		})
	}
}

func TestVersionThatIsRepairedAfterItWasReplacedStandsIn(t *testing.T) {
	w, n := newWorld(t, "a", "b", "c", "damaged", "headers")
	writer, damaged, headers := n[0], n[3], n[4]
	writer.put("f", random(4<<10))
	w.run(time.Second)
	damaged.restart(func() {})
	w.connectAll()
	w.run(time.Second)
	for _, other := range n[:4] {
		w.between(other, headers).urgentOnly = true
	}
	second := writer.put("f", random(3<<20))
	writer.write("x0")
	w.run(2 * time.Second)
	w.isolate(damaged)
	damaged.damage(second)
	damaged.kill()
	halfSent(w, n, func() { writer.put("f", random(3<<20)) })
	w.isolate(headers)
	damaged.open()
	w.connect(damaged, headers)
	w.run(5 * time.Second)
	damaged.wantNoStandIn("f")
	w.connect(damaged, n[2]) // It has the second version, and not the third.
	w.run(time.Minute)
	damaged.wantStandIn("f", second.Versions[0])
}

func TestRestoredStoreServesNothingOlderUnderALaterSave(t *testing.T) {
	for name, c := range map[string]struct {
		writer           int
		anew, checkpoint bool
	}{
		"its own":            {},
		"another's":          {writer: 1},
		"deleted first":      {anew: true},
		"under a checkpoint": {checkpoint: true},
	} {
		t.Run(name, func(t *testing.T) {
			w, n := newWorld(t, "a", "b", "c", "headers")
			a, b, headers := n[0], n[1], n[3]
			a.put("f", random(4<<10))
			w.run(time.Second)
			part, backup := filepath.Join(a.home, "store"), t.TempDir()
			a.restart(func() { must.Get(0, os.CopyFS(backup, os.DirFS(part))) })
			w.connectAll()
			w.run(time.Second)
			for _, other := range n[:3] {
				w.between(other, headers).urgentOnly = true
			}
			if c.anew {
				a.remove("f")
			}
			n[c.writer].put("f", random(3<<20))
			n[c.writer].write("x0")
			w.run(5 * time.Second)
			w.isolate(a)
			b.put("f", random(3<<20))
			b.write("y0")
			if w.run(5 * time.Second); c.checkpoint {
				for _, member := range n[1:] {
					member.expireAll()
				}
				w.checkpoint(b)
			}
			w.isolate(headers)
			a.restart(func() { must.Get(0, errors.Join(os.RemoveAll(part), os.CopyFS(part, os.DirFS(backup)))) })
			w.connect(a, headers)
			w.run(time.Minute)
			a.wantNoStandIn("f")
		})
	}
}

func TestRefilledStoreKeepsItsLastWholeVersionUnderLaterSaves(t *testing.T) {
	for name, saves := range map[string]int{"many saves": 70, "a checkpoint": 3} {
		t.Run(name, func(t *testing.T) {
			w, n := newWorld(t, "a", "b", "c", "headers")
			a, b, headers := n[0], n[1], n[3]
			backup, part := t.TempDir(), filepath.Join(a.home, "store")
			a.restart(func() { must.Get(0, os.CopyFS(backup, os.DirFS(part))) })
			w.connectAll()
			old := b.put("f", random(4<<10)).Versions[0]
			w.run(5 * time.Second)
			a.restart(func() { must.Get(0, errors.Join(os.RemoveAll(part), os.CopyFS(part, os.DirFS(backup)))) })
			w.connectAll()
			w.run(time.Minute)
			a.restart(func() {})
			w.between(b, headers).urgentOnly, w.between(n[2], headers).urgentOnly = true, true
			for range saves - 1 {
				b.put("f", random(4<<10))
				w.run(time.Second)
			}
			b.put("f", random(3<<20))
			b.write("y0")
			if w.run(5 * time.Second); name == "a checkpoint" {
				for _, member := range n[1:] {
					member.expireAll()
				}
				w.checkpoint(b)
			}
			w.isolate(headers)
			w.connect(a, headers)
			w.run(time.Minute)
			a.wantStandIn("f", old)
		})
	}
}

func TestNothingStandsInBesideALaterSaveOfTheSameProgram(t *testing.T) {
	for name, c := range map[string]struct {
		before, sameProgram, standsIn bool
		ending                        string
	}{
		"later":              {sameProgram: true},
		"a backup":           {sameProgram: true, standsIn: true, ending: ".bak"},
		"earlier":            {before: true, sameProgram: true, standsIn: true},
		"by another program": {standsIn: true},
	} {
		w, n := newWorld(t, "a", "b", "c")
		a, old := n[0], n[0].put("data", random(4<<10)).Versions[0]
		saveManifest := func() {
			a.inOrder = c.sameProgram
			a.put("manifest"+c.ending, []byte("new"))
			w.run(time.Millisecond)
		}
		halfSent(w, n, func() {
			if c.before {
				saveManifest()
			}
			a.inOrder = true
			a.put("data", random(3<<20))
			if w.run(time.Millisecond); !c.before {
				saveManifest()
			}
			a.inOrder = false
		})
		if manifest := must.Get(n[2].archive.tree.Lookup("manifest" + c.ending)); !n[2].Has(manifest.Version) {
			t.Fatalf("%s: the manifest has not come", name)
		}
		e := must.Get(n[2].archive.tree.Lookup("data"))
		if n[2].Earlier(&e); (e.Content == old.Content) != c.standsIn {
			t.Errorf("%s: the old data stands in: %t", name, !c.standsIn)
		}
	}
}

func TestOpeningAStandInAsksTheDepotForTheCurrentVersion(t *testing.T) {
	w, n := newTown(t, "a", "b", "metered")
	c, edited := n[2], random(3<<20)
	w.connectAll()
	old := n[0].put("f", random(200<<10)).Versions[0]
	w.run(time.Second)
	c.SetMetered(true)
	w.connectAll()
	n[0].put("f", edited)
	w.run(5 * time.Second)
	for _, each := range n {
		w.isolate(each)
	}
	w.visit(c)
	w.sit(n[0])
	w.visit(c, func() {
		c.wantStandIn("f", old)
		lease := c.Lease(lane.Urgent)
		defer lease.Release()
		must.Get(0, c.View(func(tree *folder.Tree) {
			e := must.Get(tree.Lookup("f"))
			c.Earlier(&e)
			lease.PinEntry(&e)
		}))
	})
	w.sit(n[0])
	w.visit(c, func() { c.wantFile("f", edited) })
}

func TestNothingStandsInThatAnotherSideHasReplacedHere(t *testing.T) {
	w, n := newWorld(t, "a", "b", "c")
	c, old := n[2], n[0].put("f", random(4<<10)).Versions[0]
	halfSent(w, n, func() {
		c.put("f", []byte("saved here"))
		w.now = w.now.Add(time.Millisecond)
		n[0].put("f", random(3<<20))
	})
	e := must.Get(c.archive.tree.Lookup("f"))
	if c.Has(e.Version) {
		t.Fatalf("the absent side has not taken the name\n%s", Describe(c.Replica))
	}
	if c.Earlier(&e); e.Content == old.Content {
		t.Error("the name has stepped back behind this device's own edit")
	}
}
