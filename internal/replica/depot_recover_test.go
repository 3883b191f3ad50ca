package replica

import (
	"context"
	"errors"
	"strconv"
	"strings"
	"testing"
	"time"

	"lockbox/internal/base/must"
	"lockbox/internal/rules/folder"
)

func TestRecoveryTakesTheCheckpointThatChangesFollow(t *testing.T) {
	w, n := newTown(t, "laptop")
	laptop, data := n[0], random(5000)
	laptop.cfg.CheckpointAfter, laptop.cfg.Retention.Age = 2, folder.None
	laptop.reboot()
	for range 5 {
		laptop.put("draft", random(100))
	}
	laptop.put("file", data)
	if w.run(time.Minute); len(laptop.checkpoints.ids) == 0 {
		t.Fatal("there is no checkpoint")
	}
	desktop := w.newcomer(laptop, 0)
	if w.shift(desktop, laptop); laptop.Status().Deposited != 2 {
		t.Fatalf("%+v", laptop.Status())
	}
	w.inherit(desktop, laptop)
	desktop.wantFile("file", data)
	w.wantParcels(0)
}

// notesBehindAVideo has a program edit a file that never reaches the depot, and then one that does.
func notesBehindAVideo(t *testing.T) (w *town, laptop, desktop *node) {
	w, n := newTown(t, "laptop", "desktop")
	laptop, desktop = n[0], n[1]
	w.hasty = laptop
	w.together(laptop, desktop, func() { laptop.put("video", []byte("old")); laptop.put("note", []byte("old")) })
	laptop.inOrder = true
	w.visit(laptop, func() { laptop.put("video", random(2<<20)); laptop.put("note", []byte("new")) })
	return w, laptop, desktop
}

func TestRecoveryShowsWholeChangesAndNamesTheRest(t *testing.T) {
	for name, collected := range map[string]bool{"in the depot": false, "collected before the eviction": true} {
		t.Run(name, func(t *testing.T) {
			w, laptop, desktop := notesBehindAVideo(t)
			laptop.inOrder = false
			w.visit(laptop, func() { laptop.put("unrelated", []byte("new")) })
			if collected {
				w.shift(desktop)
			}
			w.remove(desktop, laptop)
			w.visit(desktop, func() {
				if desktop.Status().Left == nil {
					t.Error("nothing counts as left")
				}
				if err := desktop.recover(laptop); !errors.Is(err, ErrLeftIncomplete) || !strings.Contains(err.Error(), "(note, video)") {
					t.Errorf("recovery says %v", err)
				}
			})
			desktop.wantFile("unrelated", []byte("new"))
			desktop.wantFile("note", []byte("old"))
			if desktop.wantFile("video", []byte("old")); desktop.Status().Left == nil {
				t.Error("the note no longer counts as left")
			}
		})
	}
}

func TestRecoveryDeletesNoFileAfterASaveThatNeverArrived(t *testing.T) {
	for name, c := range map[string]struct{ collected, renamed bool }{
		"in the depot":                  {},
		"collected before the eviction": {collected: true},
		"renamed first":                 {renamed: true},
	} {
		t.Run(name, func(t *testing.T) {
			w, laptop, desktop := notesBehindAVideo(t)
			w.visit(laptop, func() {
				path := "note"
				if c.renamed {
					path = "aside"
					laptop.move("note", path)
				}
				laptop.remove(path)
			})
			if c.collected {
				w.shift(desktop)
			}
			w.remove(desktop, laptop)
			w.visit(desktop, func() {
				if err := desktop.recover(laptop); !errors.Is(err, ErrLeftIncomplete) || !strings.Contains(err.Error(), "video") {
					t.Errorf("recovery says %v", err)
				}
			})
			desktop.wantFile("note", []byte("old"))
			w.discard(desktop, laptop)
			w.visit(desktop, func() { must.Get(0, desktop.recover(laptop)) })
			desktop.wantFile("note", []byte("old"))
		})
	}
}

func (w *town) discard(heir, lost *node) (changes int) {
	w.visit(heir, func() {
		must.Get(0, heir.during(func(ctx context.Context) (err error) {
			changes, err = heir.DiscardLeft(ctx, lost.self)
			return err
		}))
	})
	return changes
}

func TestChangesThatAreHeldUpCanBeDiscarded(t *testing.T) {
	w, laptop, desktop := notesBehindAVideo(t)
	w.shift(desktop)
	w.remove(desktop, laptop)
	changes := w.discard(desktop, laptop)
	if desktop.wantFile("note", []byte("old")); changes != 1 || desktop.Status().Left != nil {
		t.Fatalf("%d were discarded, and %v are left", changes, desktop.Status().Left)
	}
}

func TestACacheLetsTheDepotDropNothingThatAThiefHasReplaced(t *testing.T) {
	w, n := newTown(t, "laptop", "cache")
	laptop, cache := n[0], n[1]
	cache.cfg.CacheSize = 1 << 20
	cache.reboot()
	var mine *folder.Version
	w.visit(laptop, func() { mine = laptop.put("f", random(2<<20)).Versions[0] })
	w.visit(laptop, func() { laptop.put("f", []byte("overwritten")) })
	w.shift(cache)
	w.remove(cache, laptop)
	w.visit(cache, func() {
		if err := cache.recover(laptop); !errors.Is(err, ErrLeftIncomplete) || cache.Status().Left == nil {
			t.Fatalf("with no room, recovery says %v", err)
		}
	})
	cache.cfg.CacheSize = 10 << 20
	cache.reboot()
	w.visit(cache, func() { must.Get(0, cache.recover(laptop)) })
	cache.wantWholeInHistory(mine)
	w.wantParcels(0)
}

func TestRecoveryTakesAHeaderWhoseContentAMemberHasDeposited(t *testing.T) {
	w, n := newTown(t, "laptop", "desktop", "third")
	laptop, desktop, third, video := n[0], n[1], n[2], random(2<<20)
	w.depot.SetQuota(1 << 20)
	w.visit(laptop, func() { laptop.put("video", video) })
	w.together(laptop, third, func() {})
	w.depot.SetQuota(1 << 30)
	w.shift(third)
	w.visit(laptop, func() { laptop.put("note", []byte("last")) })
	w.inherit(desktop, laptop)
	desktop.wantFile("video", video)
	desktop.wantFile("note", []byte("last"))
}

// The copy has the bytes of the report. Its own successor never left the laptop.
func TestAReplacedSaveShowsOnceItsBytesHaveComeWithAnother(t *testing.T) {
	w, n := newTown(t, "laptop", "desktop")
	laptop, desktop, data := n[0], n[1], random(3<<20)
	desktop.SetMetered(true)
	laptop.inOrder = true
	report := laptop.put("report", data).Versions[0]
	w.visit(laptop)
	w.together(laptop, desktop, func() {
		laptop.plan(func(p *folder.Plan) error { return p.Put("copy", folder.CopyOf(&report.Meta)) })
		laptop.put("copy", random(3<<20))
	})
	w.remove(desktop, laptop)
	desktop.SetMetered(false)
	w.run(time.Minute)
	w.visit(desktop, func() { _ = desktop.recover(laptop) }) // What it says of the lost save is not the point.
	w.run(time.Minute)
	desktop.wantFile("report", data)
	desktop.wantFile("copy", data)
}

func TestADiscardDropsNoMembersSaveThatFollowsTheDiscarded(t *testing.T) {
	w, n := newTown(t, "author", "carrier", "heir")
	author, carrier, heir, data := n[0], n[1], n[2], random(100_000)
	w.together(author, carrier, func() {
		carrier.put("report", random(10))
		w.run(time.Second)
		author.put("report", data)
	})
	w.visit(carrier)
	w.remove(heir, carrier)
	w.visit(heir, func() {
		err := heir.during(func(ctx context.Context) error {
			_, err := heir.DiscardLeft(ctx, carrier.self)
			return err
		})
		if !errors.Is(err, ErrLeftCarries) {
			t.Errorf("the discard gives %v", err)
		}
		must.Get(0, heir.recover(carrier))
	})
	heir.wantFile("report", data)
}

func TestADiscardGoesAheadOnceWhatAMembersSaveFollowsIsKnownToBeLost(t *testing.T) {
	w, n := newTown(t, "author", "carrier", "heir")
	author, carrier, heir := n[0], n[1], n[2]
	restoreAuthor, restoreHeir := author.backUp(), heir.backUp()
	for _, n := range n {
		w.isolate(n)
		n.ExpectDepot(true)
	}
	w.together(author, heir, func() { author.put("report", random(10)) })
	w.together(carrier, heir, func() {})
	w.together(author, carrier, func() { author.put("report", random(20)) })
	w.visit(carrier)
	restoreAuthor()
	restoreHeir()
	author.ExpectDepot(true)
	heir.ExpectDepot(true)
	w.remove(heir, carrier)
	discard := func() (err error) {
		w.visit(heir, func() {
			err = heir.during(func(ctx context.Context) error {
				_, err := heir.DiscardLeft(ctx, carrier.self)
				return err
			})
		})
		return err
	}
	if err := discard(); !errors.Is(err, ErrLeftCarries) {
		t.Fatalf("while the author may have the rest, the discard gives %v", err)
	}
	w.together(author, heir, func() {})
	w.visit(author)
	if err := discard(); err != nil || len(heir.Status().Left) > 0 {
		t.Errorf("the discard gives %v, and leaves %v", err, heir.Status().Left)
	}
}

// A purge has left the laptop only the header of a version whose content it had deposited, and the successor is elsewhere.
func TestRecoveryEndsThoughAVersionHasComeAsABareHeader(t *testing.T) {
	w, n := newTown(t, "laptop", "desktop", "spare")
	laptop, desktop, spare := n[0], n[1], n[2]
	laptop.cfg.MergeAt = 4
	laptop.reboot()
	w.visit(laptop, func() { laptop.put("film", random(2<<20)) })
	w.visit(desktop)
	l := w.dial(desktop)
	w.together(laptop, desktop, func() { laptop.put("film", random(2<<20)) })
	w.run(time.Minute)
	l.hangUp()
	w.saveApart(laptop, 8, func(i int) { laptop.put(strconv.Itoa(i), random(10)) })
	w.visit(desktop)
	laptop.purgeBy((*Replica).ForcePurge)
	w.shift(laptop)
	w.remove(spare, laptop)
	w.remove(spare, desktop)
	w.visit(spare, func() {
		if err := spare.recover(laptop); !errors.Is(err, ErrLeftIncomplete) {
			t.Fatal(err)
		}
	})
}

func TestRecoverySaysWhenTheDepotMissesTheWork(t *testing.T) {
	w, n := newTown(t, "laptop", "desktop")
	laptop, desktop, data := n[0], n[1], random(50_000)
	w.visit(laptop, func() { laptop.put("thesis", data) })
	w.remove(desktop, laptop)
	sound := w.depot.Copy(2)
	w.depot.Lose(func([]byte) bool { return true })
	w.dial(desktop)
	w.run(time.Second)
	if s := desktop.Status(); len(s.Left) != 1 || !s.Depot.Failing {
		t.Errorf("it has left %v, and the depot is %+v", s.Left, s.Depot)
	}
	if err := desktop.recover(laptop); !errors.Is(err, ErrLeftDamaged) {
		t.Fatal(err)
	}
	w.depot.CollectFrom(sound, true)
	w.run(time.Second)
	must.Get(0, desktop.recover(laptop))
	desktop.wantFile("thesis", data)
}
