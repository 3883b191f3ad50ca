package replica

import (
	"bytes"
	"crypto/hpke"
	"crypto/rand"
	"errors"
	"fmt"
	"testing"
	"time"

	"lockbox/internal/base/lane"
	"lockbox/internal/base/must"
	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/folder"
)

// admit has inviter admit a new, empty device.
func (w *world) admit(inviter *node, name string) *node {
	n := w.newNode()
	n.name, n.cfg.Circle = name, inviter.cfg.Circle
	n.cfg.KEM = []hpke.PrivateKey{must.Get(hpke.MLKEM768X25519().GenerateKey())}
	log := inviter.Log()
	log = must.Get(log.Add(must.Get(log.Join(circle.IDOf(n.cfg.Sign), name, n.cfg.KEM[0].PublicKey().Bytes(), inviter.self, w.ownerKey())), n.cfg.Sign, inviter.cfg.Sign, w.owner))
	must.Get(0, inviter.Admit(log.Since(inviter.Log().Heads())))
	must.Get(0, Join(n.cfg.Disk, n.cfg.Tenure, log))
	n.open()
	return n
}

func TestNewDeviceReadsTheSyncedVersionUnderAHalfSentOne(t *testing.T) {
	for _, c := range []struct{ size, others int }{{2, 0}, {2 << 20, 0}, {4 << 10, 100}} {
		for _, checkpoint := range []bool{false, true} {
			t.Run(fmt.Sprint(c, checkpoint), func(t *testing.T) {
				w, n := newWorld(t, "author", "b", "c")
				author, b := n[0], n[1]
				for i := range c.others {
					b.put(fmt.Sprint("other", i), random(10))
				}
				old := random(c.size)
				author.put("f", old)
				w.run(5 * time.Second)
				headerOnly(author, b, "f")
				if checkpoint {
					b.write("g0")
					b.remove("g")
					w.run(time.Second)
					w.checkpoint(b)
				}
				fresh := w.admit(b, "new")
				w.connect(b, fresh)
				w.run(time.Minute)
				fresh.wantFile("f", old)
			})
		}
	}
}

func TestCacheReadsTheSyncedVersionUnderAHalfSentOne(t *testing.T) {
	w, n := newWorld(t, "author", "server", "tablet")
	author, server, tablet := n[0], n[1], n[2]
	tablet.restart(func() { tablet.cfg.CacheSize = 1 << 20 })
	old := random(3 << 20)
	author.put("f", old)
	w.run(2 * time.Second)
	w.connectAll()
	w.run(5 * time.Second)
	headerOnly(author, server, "f")
	w.run(time.Minute)
	server.wantFile("f", old)
	tablet.wantFile("f", old)
	if held := server.Status().Held; held != 1 {
		t.Errorf("status tells of %d saves that are not shown", held)
	}
}

func TestEditOfAFileThatWasAbsentOutlivesItsBase(t *testing.T) {
	w, server, laptop, base, data := absentFile(t)
	laptop.patchOffline(base, data)
	server.put("f", []byte("the server's edit"))
	w.ageHistory()
	w.connectAll()
	w.run(time.Minute)
	if texts := server.texts(); len(texts) != 2 || texts[0] != string(data) && texts[1] != string(data) {
		t.Fatalf("the server has %.20q", texts)
	}
}

func TestRestorePassesOverAVersionThatNeverArrived(t *testing.T) {
	w, n := newWorld(t, "author", "b")
	author, b := n[0], n[1]
	author.write("f0")
	w.run(time.Second)
	w.isolate(author)
	w.connect(author, b).urgentOnly = true
	w.run(time.Second)
	author.write("f" + string(random(3<<20)))
	last := author.write("f2")
	w.run(2 * time.Second)
	author.wantLevel(last, Synced, true)
	w.isolate(author)
	b.evict(author)
	w.run(time.Minute)
	b.wantFile("f", []byte("f2"))
	b.plan(func(p *folder.Plan) error { return p.Restore("f", "") })
	w.run(time.Minute)
	b.wantFile("f", []byte("f0"))
}

func TestAnUndeletionAsksForTheLastSaveWhileItsAuthorMayHaveIt(t *testing.T) {
	w, n := newTown(t, "author", "b")
	author, b := n[0], n[1]
	w.visit(author, func() { author.write("f0") })
	w.visit(b)
	last := author.put("f", random(300<<10)).Versions[0]
	author.remove("f")
	w.visit(author)
	w.visit(b)
	report := b.book.Peers[0] // A power cut has kept the author from sending a newer one.
	report.Content = report.Content.Minus(causal.SetOf(last.Dot))
	var admits bool
	wantSize := func(want int64) {
		t.Helper()
		err := b.View(func(tree *folder.Tree) {
			p := tree.At(folder.DirID{}).Plan(b.cfg.Rand, w.now.UnixNano())
			p.Bound(b.Reach, func(step folder.Undone) { admits = admits || step.Action == folder.Beyond })
			if err := p.Restore("f", ""); err != nil {
				t.Error(err)
			} else if got := p.Drafts[0].Content.Size; got != want {
				t.Errorf("it takes a version of %d bytes, want %d", got, want)
			}
		})
		if err != nil {
			t.Fatal(err)
		}
	}
	if wantSize(last.Content.Size); admits {
		t.Error("it calls the last save lost")
	}
	b.evict(author)
	w.run(time.Minute)
	if wantSize(2); !admits {
		t.Error("it does not say that this is not the last save")
	}
}

func TestLastWholeVersionStaysReadableUntilItsSuccessorIsHere(t *testing.T) {
	w, n := newWorld(t, "a", "b", "laptop")
	a, laptop := n[0], n[2]
	laptop.restart(func() { laptop.cfg.Retention = folder.Retention{Age: folder.None, Bytes: folder.None} })
	w.connectAll()
	old, next := a.write("f0").Versions[0], random(3<<20)
	w.run(time.Second)
	w.isolate(laptop)
	d := a.put("f", next).Versions[0].Dot
	w.run(5 * time.Second)
	p := w.connect(a, laptop)
	w.stepUntil(func() bool { return laptop.archive.tree.Shown.Has(d) })
	p.frozen = true
	serves := func(want bool) {
		t.Helper()
		e := must.Get(laptop.archive.tree.Lookup("f"))
		if laptop.Earlier(&e); e.ID == old.ID != want {
			t.Fatalf("the earlier version is served: %v, want %v\n%s", !want, want, Describe(laptop.Replica))
		}
	}
	serves(false)
	w.run(time.Second)
	laptop.kill()
	laptop.open()
	w.run(5 * time.Second)
	serves(true)
	for range 2 {
		laptop.restart(func() {})
		w.now = w.now.Add(2 * upkeepPeriod)
		w.run(5 * time.Second)
		serves(true)
	}
	w.connectAll()
	w.run(time.Minute)
	w.isolate(laptop)
	w.now = w.now.Add(upkeepPeriod)
	w.run(time.Minute)
	serves(false)
	if laptop.wantFile("f", next); laptop.archive.tree.Past.Has(old.Dot) {
		t.Error("the earlier version is kept for good")
	}
}

func TestWaitForAllWaitsUntilACacheShowsTheSave(t *testing.T) {
	w, n := newWorld(t, "a", "b", "cache")
	a, cache := n[0], n[2]
	cache.restart(func() { cache.cfg.CacheSize = 1 << 20 })
	w.connect(a, cache)
	a.write("f0")
	w.run(5 * time.Second)
	receipt := a.put("f", random(3<<20))
	w.stepUntil(func() bool { _, ok := a.Reached(receipt, All); return ok })
	if e := must.Get(cache.archive.tree.Lookup("f")); e.Dot != receipt.Versions[0].Dot {
		t.Fatal("the cache still shows the version before")
	}
}

func TestRenameOfALostSaveNamesTheEarlierBytes(t *testing.T) {
	for _, renamedFirst := range []bool{false, true} {
		w, n := newWorld(t, "a", "b")
		b := n[1]
		b.write("f0")
		w.run(time.Second)
		w.isolate(b)
		b.write("f1")
		if renamedFirst {
			b.move("f", "g")
		}
		w.run(time.Second)
		b.erase("store/chunks")
		if !renamedFirst {
			b.move("f", "g")
		}
		w.connectAll()
		w.run(10 * lossDelay)
		lost, barrier := b.Status().Lost, b.Barrier(Synced)
		w.run(time.Second)
		if b.wantLevel(barrier, Synced, false); lost != 1 || b.Status().Lost > 0 || !errors.Is(barrier.Err(), ErrLost) {
			t.Errorf("status told of %d lost saves, and the first sync gave %v", lost, barrier.Err())
		}
		w.wantEverywhere(n, "f0")
		n[0].wantFile("g", []byte("f0"))
	}
}

func TestChangeWaitsForTheLargeSaveThatItFollows(t *testing.T) {
	w, n := newWorld(t, "author", "b")
	author, b := n[0], n[1]
	author.write("d0", "x0")
	w.run(time.Second)
	w.isolate(author)
	w.connect(author, b).urgentOnly = true
	large := random(3 << 20)
	author.put("d", large)
	log, unrelated := author.put("d-wal", []byte("log")), author.write("u0")
	author.remove("x")
	w.run(time.Minute)
	author.wantLevel(unrelated, Synced, true)
	author.wantLevel(log, Synced, false)
	b.restart(b.dropIndex)
	if got := fmt.Sprint(b.texts()); got != "[d0 u0 x0]" {
		t.Fatalf("the peer has %s", got)
	}
	w.wantEverywhere(n, string(large), "log", "u0")
	author.wantLevel(log, Synced, true)
}

func TestSavesThatWereThinnedOfflineHoldUpNothing(t *testing.T) {
	w, n := newWorld(t, "author", "b")
	author := n[0]
	author.restart(func() { author.cfg.Retention = folder.Retention{Age: folder.None, Bytes: folder.None} })
	author.inOrder = true
	for i := range 300 {
		author.write(fmt.Sprint("d", i), fmt.Sprint("j", i))
		author.remove("j")
	}
	last := author.write("j-last")
	if w.run(time.Minute); author.archive.tree.Past.Len() > 0 {
		t.Errorf("%d versions that were never synced are kept whole", author.archive.tree.Past.Len())
	}
	w.wantEverywhere(n, "d299", "j-last")
	author.wantLevel(last, Synced, true)
}

func TestDeletionFollowsAnImportOfAnySize(t *testing.T) {
	w, n := newWorld(t, "author", "b")
	author, b := n[0], n[1]
	author.write("x0")
	w.run(time.Second)
	w.isolate(author)
	const files = 3 * maxFollows
	lease, writes := author.Lease(lane.Bulk), make([]folder.Write, files)
	for i := range writes {
		writes[i].Content, writes[i].Key = must2(w.codec.Write(lease, bytes.NewReader(random(2000))))
	}
	must.Get(author.Change(lane.Bulk, func(t *folder.Tree) ([]folder.Draft, error) {
		plan := t.At(folder.DirID{}).Plan(rand.Reader, w.now.UnixNano())
		for i, write := range writes {
			must.Get(0, plan.Put(fmt.Sprint(i), write))
		}
		return plan.Drafts, nil
	}))
	lease.Release()
	author.restart(func() {})
	author.remove("x")
	w.connect(author, b)
	w.stepUntil(func() bool { _, err := b.archive.tree.Lookup("x"); return err != nil })
	if s := b.Status(); s.Files != files || s.Absent > 0 {
		t.Fatalf("the deletion came with %d files of %d, %d of them absent", s.Files, files, s.Absent)
	}
}

func TestFileIsNeverMissingWhileSavesByRenameArrive(t *testing.T) {
	t.Parallel()
	for seed := range 40 {
		w, n := newWorld(t, "a", "b", "behind")
		behind := n[2]
		n[0].write("f0")
		w.run(time.Second)
		w.isolate(behind)
		for i := range 5 {
			writer := n[(seed/8+i)%2]
			if data := random(20 << (10 * ((seed + i) % 2))); seed>>(i%4)&1 == 0 {
				writer.put("f", data)
			} else {
				writer.put("temp", data)
				writer.move("temp", "f")
			}
			if seed%3 > 0 || i%2 == 0 {
				w.run(time.Second)
			}
		}
		w.connect(n[0], behind).urgentOnly = seed%5 == 0
		w.connect(n[1], behind)
		w.settleChecking(func() {
			if _, err := behind.archive.tree.Lookup("f"); err != nil {
				t.Fatalf("seed %d: %v", seed, err)
			}
		})
	}
}

func TestRenameOfALostNewFileHoldsUpNothing(t *testing.T) {
	w, n := newWorld(t, "a", "b")
	b := n[1]
	w.isolate(b)
	b.inOrder = true
	b.write("f0")
	b.move("f", "g")
	b.put("later", nil)
	w.run(time.Second)
	b.erase("store/chunks")
	w.connectAll()
	w.run(10 * lossDelay)
	w.wantEverywhere(n, "")
}

func TestWaitToSaveWhatNobodyHasEnds(t *testing.T) {
	w, n := newWorld(t, "a", "b")
	saved := n[0].write("f0")
	w.run(time.Minute)
	w.isolate(n[0])
	n[0].erase("store/chunks")
	n[1].erase("store/chunks")
	w.connectAll()
	w.run(time.Minute)
	unchanged := n[1].ReceiptFor(saved.Versions...)
	if n[1].wantLevel(unchanged, Saved, false); !errors.Is(unchanged.Err(), ErrLost) {
		t.Errorf("the wait goes on: %v", unchanged.Err())
	}
}

func TestFileIsNeverMissingWhileACheckpointArrives(t *testing.T) {
	t.Parallel()
	for _, history := range []bool{true, false} {
		w, n := newWorld(t, "a", "b", "behind")
		behind := n[2]
		for _, writer := range n[:2] {
			if !history {
				writer.restart(func() { writer.cfg.Retention = folder.Retention{Age: folder.None, Bytes: folder.None} })
			}
		}
		w.connectAll()
		first := n[0].write("f0", "g0").Versions[0]
		w.run(time.Second)
		w.isolate(behind)
		for i := range 4 {
			n[i%2].write(fmt.Sprint("f", i+1))
			w.run(time.Second)
			for j := range 200 {
				n[0].put(fmt.Sprint("other", i, j), nil)
			}
		}
		n[0].remove("g")
		w.run(time.Second)
		w.checkpoint(n[0])
		w.connect(n[0], behind)
		for end := w.now.Add(5 * time.Second); w.now.Before(end); w.now = w.now.Add(50 * time.Millisecond) {
			w.settleChecking(func() {
				if _, err := behind.archive.tree.Lookup("f"); err != nil {
					t.Fatalf("with history %v: %v", history, err)
				}
			})
		}
		w.run(time.Second)
		behind.wantFile("f", []byte("f4"))
		if files := behind.Status().Files; files != 801 {
			t.Errorf("there are %d files", files)
		}
		if old := behind.archive.tree.Get(first.Dot); history && old.ReplacedBy().Seq == 0 {
			t.Error("history does not say what replaced the first version")
		}
	}
}

func TestCheckpointShowsNoSaveAheadOfTheOneThatItFollows(t *testing.T) {
	w, n := newWorld(t, "author", "b", "behind")
	author, b, behind := n[0], n[1], n[2]
	b.restart(func() { b.cfg.Retention = folder.Retention{Age: folder.None, Bytes: folder.None} })
	w.connectAll()
	author.write("d0")
	w.run(time.Second)
	w.isolate(author)
	w.isolate(behind)
	w.connect(author, behind).urgentOnly = true
	w.run(time.Second)
	author.inOrder = true
	author.put("d-wal", random(3<<20))
	ref := author.write("r0").Versions[0]
	w.run(time.Second)
	if _, err := behind.archive.tree.Lookup("d-wal"); err == nil || !behind.archive.tree.Waiting.Has(ref.Dot) {
		t.Fatal("the two saves are not waiting")
	}
	w.isolate(behind)
	w.connect(author, b)
	w.run(5 * time.Second)
	for i := range 200 {
		b.put(fmt.Sprint("other", i), random(4<<10))
	}
	b.put("d-wal", []byte("again"))
	w.run(time.Second)
	w.ageHistory()
	w.checkpoint(b)
	w.connect(b, behind)
	w.stepUntil(func() bool { return behind.archive.tree.Shown.Has(ref.Dot) })
	if _, err := behind.archive.tree.Lookup("d-wal"); err != nil {
		t.Fatal(err)
	}
	w.run(time.Second)
	behind.wantFile("d-wal", []byte("again"))
}

func TestRefillLastsUntilAStagedCheckpointTakesEffect(t *testing.T) {
	w, n := newWorld(t, "a", "b", "refilling")
	a, refilling := n[0], n[2]
	a.write("g0")
	w.run(time.Second)
	w.isolate(refilling)
	refilling.mu.Do(refilling.catchUp.noteRollback)
	a.remove("g")
	a.write("f0")
	w.run(time.Second)
	w.checkpoint(a)
	w.unreconciled = true
	w.connect(a, refilling)
	w.run(5 * time.Second)
	if _, err := refilling.read("f"); !errors.Is(err, ErrCatchingUp) {
		t.Fatalf("reading a file that is staged: %v", err)
	}
	w.unreconciled = false
	w.run(time.Second)
	refilling.wantFile("f", []byte("f0"))
}
