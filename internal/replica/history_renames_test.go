package replica

import (
	"context"
	"maps"
	"slices"
	"testing"
	"time"

	"lockbox/internal/base/lane"
	"lockbox/internal/base/must"
	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/folder"
	"lockbox/internal/rules/parcel"
)

// renameApart has two devices share a file, and one deposit a new name for it.
func renameApart(t *testing.T, size int) (w *town, laptop, desktop *node, data []byte) {
	w, n := newTown(t, "laptop", "desktop")
	laptop, desktop, data = n[0], n[1], random(size)
	w.together(laptop, desktop, func() { desktop.put("f", data) })
	w.loseOnceDeposited(laptop, w.dial(laptop), laptop.move("f", "g"))
	return w, laptop, desktop, data
}

func (n *node) purgeBy(purge func(*Replica, context.Context, causal.Set) (Purged, error)) (p Purged) {
	n.w.run(depotDialTime)
	must.Get(0, n.during(func(ctx context.Context) (err error) {
		p, err = purge(n.Replica, ctx, slices.Clone(n.archive.tree.Past))
		return err
	}))
	return p
}

func TestADepositedRenameKeepsItsContent(t *testing.T) {
	frees := map[string]func(*node){
		"a full disk": func(n *node) { n.removeForRoom("f") },
		"a purge": func(n *node) {
			n.remove("f")
			n.purgeBy((*Replica).Purge)
		},
		"an overwrite and a purge": func(n *node) {
			n.put("f", random(10))
			n.remove("f")
			n.purgeBy((*Replica).Purge)
		},
		"history's limit": func(n *node) {
			n.reboot(func() { n.cfg.Retention = folder.Retention{Age: folder.None, Bytes: folder.None} })
			n.remove("f")
		},
	}
	before := map[string]func(w *town, laptop, desktop *node){
		"offline":                func(*town, *node, *node) {},
		"evicted offline":        func(w *town, laptop, desktop *node) { w.remove(desktop, laptop) },
		"evicted, and restarted": func(w *town, laptop, desktop *node) { w.remove(desktop, laptop); desktop.reboot() },
		"evicted online": func(w *town, laptop, desktop *node) {
			w.remove(desktop, laptop)
			w.dial(desktop)
		},
	}
	for how, free := range frees {
		for when, prepare := range before {
			for name, size := range map[string]int{"small": 50_000, "large": 2 << 20} {
				t.Run(how+", "+when+", "+name, func(t *testing.T) {
					w, laptop, desktop, data := renameApart(t, size)
					prepare(w, laptop, desktop)
					w.run(time.Minute)
					free(desktop)
					w.run(time.Minute)
					desktop.mu.Do(func() { desktop.collector.Demand() })
					w.run(time.Minute)
					w.visit(desktop, func() {
						if desktop.Log().Live(laptop.self) {
							return
						} else if err := desktop.recover(laptop); err != nil {
							t.Fatal(err)
						}
					})
					desktop.wantFile("g", data)
				})
			}
		}
	}
}

// Its one version names nothing in it, so the deleter's history has to say what it had.
func TestADepositedRenameOfADirectoryKeepsItsFiles(t *testing.T) {
	removeAll := func(n *node) { n.plan(func(p *folder.Plan) error { return p.Remove("old", true) }) }
	frees := map[string]func(*node){
		"a full disk": func(n *node) {
			n.mu.Do(func() { n.health.diskError(errNoRoom) })
			removeAll(n)
		},
		"a purge": func(n *node) {
			removeAll(n)
			n.purgeBy((*Replica).Purge)
		},
		"history's limit": func(n *node) {
			n.reboot(func() { n.cfg.Retention = folder.Retention{Age: folder.None, Bytes: folder.None} })
			removeAll(n)
		},
	}
	for how, free := range frees {
		for when, evicted := range map[string]bool{"offline": false, "evicted": true} {
			t.Run(how+", "+when, func(t *testing.T) {
				w, n := newTown(t, "laptop", "desktop")
				laptop, desktop := n[0], n[1]
				files := map[string][]byte{"/scan": random(50_000), "/notes/letter": random(500), "/empty": {}}
				w.together(laptop, desktop, func() {
					for path, data := range files {
						desktop.put("old"+path, data)
					}
				})
				w.loseOnceDeposited(laptop, w.dial(laptop), laptop.move("old", "new"))
				if evicted {
					w.remove(desktop, laptop)
				}
				w.run(time.Minute)
				free(desktop)
				w.run(time.Minute)
				desktop.mu.Do(func() { desktop.collector.Demand() })
				w.run(time.Minute)
				w.dial(desktop)
				w.run(time.Minute)
				if evicted {
					must.Get(0, desktop.recover(laptop))
				}
				w.run(time.Minute)
				for path, data := range files {
					desktop.wantFile("new"+path, data)
				}
			})
		}
	}
}

func TestAPurgeFreesWhatARemovedDeviceHadOnceItIsKnownToHaveLeftNothing(t *testing.T) {
	w, laptop, desktop, _ := editApart(t)
	w.remove(desktop, laptop)
	desktop.remove("f")
	l := w.dial(desktop)
	l.short = true
	if p := desktop.purgeBy((*Replica).Purge); p.ForOthers != 1 || !desktop.MayLackLeftWork() {
		t.Fatalf("beside a silent keeper: %+v", p)
	}
	l.hangUp()
	desktop.reboot()
	w.visit(desktop)
	desktop.reboot()
	if p := desktop.purgeBy((*Replica).Purge); p.Spared != 0 || desktop.MayLackLeftWork() {
		t.Fatalf("%+v", p)
	}
	desktop.wantRoomFreed()
}

func TestAForcedPurgeFreesWhatAnAbsentMemberLists(t *testing.T) {
	_, _, desktop, _ := editApart(t)
	desktop.remove("f")
	if p := desktop.purgeBy((*Replica).Purge); p.ForOthers != 1 {
		t.Fatalf("%+v", p)
	} else if p := desktop.purgeBy((*Replica).ForcePurge); p.Spared != 0 {
		t.Fatalf("%+v", p)
	}
	desktop.wantRoomFreed()
}

// The rename comes later, and so has to bring the bytes.
func TestARenameOfWhatHasBeenPurgedIsDepositedWithItsBytes(t *testing.T) {
	for name, online := range map[string]bool{"offline": false, "before it has read the deletion": true} {
		t.Run(name, func(t *testing.T) {
			w, n := newTown(t, "laptop", "desktop")
			laptop, desktop, data := n[0], n[1], random(2<<20)
			w.together(laptop, desktop, func() { desktop.put("f", data) })
			l := w.dial(laptop)
			w.run(time.Second)
			if l.frozen[0], l.frozen[1] = true, true; !online {
				l.hangUp()
			}
			save := laptop.move("f", "g")
			w.freeBase(desktop)
			desktop.wantRoomFreed()
			if clear(l.frozen[:]); !online {
				l = w.dial(laptop)
			}
			w.loseOnceDeposited(laptop, l, save)
			w.visit(desktop)
			desktop.wantFile("g", data)
		})
	}
}

func TestAKilledDeviceKeepsWhatItHadJustShared(t *testing.T) {
	w, n := newTown(t, "laptop", "desktop")
	laptop, desktop, data := n[0], n[1], random(2<<20)
	w.together(laptop, desktop, func() { desktop.put("f", data) })
	desktop.kill()
	desktop.open()
	desktop.ExpectDepot(true)
	w.loseOnceDeposited(laptop, w.dial(laptop), laptop.move("f", "g"))
	desktop.remove("f")
	desktop.purgeBy((*Replica).Purge)
	w.visit(desktop)
	desktop.wantFile("g", data)
}

// The laptop's side is its one change, and the files that both sides began with.
func TestADepositedChangeToAUnitOutlastsTheHistoryOfItsState(t *testing.T) {
	w, n := townWithRepository(t, "laptop", "desktop", "server")
	laptop, desktop, common, ours := n[0], n[1], random(20_000), random(20_000)
	w.together(laptop, desktop, func() { desktop.put(".git/common", common) })
	w.loseOnceDeposited(laptop, w.dial(laptop), laptop.put(".git/ours", ours))
	desktop.reboot(func() { desktop.cfg.Retention = folder.Retention{Age: folder.None, Bytes: folder.None} })
	w.together(desktop, n[2], func() { desktop.put(".git/common", random(20_000)) })
	w.run(time.Hour)
	desktop.purgeBy((*Replica).Purge)
	w.inherit(desktop, laptop)
	w.together(desktop, n[2], func() { w.run(2 * lossDelay) })
	w.shift(desktop)
	for side := range desktop.sides() {
		if data, _ := desktop.read(side + "/ours"); slices.Equal(data, ours) {
			desktop.wantFile(side+"/common", common)
			return
		}
	}
	t.Fatalf("the side is not among %v", slices.Collect(maps.Keys(desktop.sides())))
}

// The desktop's keeper has only just been cut off from the laptop's, and does not call that silent yet.
func TestAUnitsPastIsFreedOnlyOnceEveryKeeperHasAnswered(t *testing.T) {
	w, n := townWithRepository(t, "laptop", "desktop")
	desktop := n[1]
	w.together(n[0], desktop, func() { desktop.put(".git/large", random(2<<20)) })
	desktop.reboot(func() { desktop.cfg.Retention = folder.Retention{Age: folder.None, Bytes: folder.None} })
	l := w.dial(desktop)
	l.session.IsOneOfSeveral()
	l.session.TakesPolls()
	w.run(time.Second)
	desktop.remove(".git/large")
	for _, silent := range []bool{true, false} {
		w.run(time.Minute)
		if len(desktop.archive.tree.Past) == 0 {
			t.Fatal("it has gone")
		}
		desktop.mu.Do(desktop.historian.reviewBases)
		w.run(time.Minute)
		must.Get(0, l.session.Receive(lane.Urgent, new(parcel.Codec).Append(nil, &parcel.Polled{Number: l.session.pollSent, Short: silent})))
	}
	w.run(time.Minute)
	desktop.wantRoomFreed()
}
