package replica

import (
	"bytes"
	"crypto/hpke"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"testing"
	"time"

	"lockbox/internal/base/lane"
	"lockbox/internal/base/must"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/folder"
	"lockbox/internal/storage/sidecar"
)

// absentFile returns a circle whose laptop has no room for the server's file f.
func absentFile(t *testing.T) (w *world, server, laptop *node, base *folder.Version, data []byte) {
	w, n := newWorld(t, "server", "laptop")
	server, laptop = n[0], n[1]
	free := int64(8 << 20)
	laptop.restart(func() { laptop.cfg.Disk = tightDisk{laptop.cfg.Disk, &free} })
	w.connectAll()
	data = random(5 << 20)
	base = server.put("f", data).Versions[0]
	if w.run(10 * time.Second); laptop.Status().Absent != 1 {
		t.Fatal("the file fits")
	}
	return w, server, laptop, base, data
}

// patchOffline fetches f, edits a part of it, and goes offline before it saves.
func (n *node) patchOffline(base *folder.Version, data []byte) {
	w, lease := n.w, n.Lease(lane.Urgent)
	defer lease.Release()
	must.Get(0, n.fetch("f"))
	copy(data[2<<20:], random(100))
	editor := w.codec.NewEditor(impatient{lease, w}, base.Content)
	defer editor.Close()
	must.Get(editor.WriteAt(data[2<<20:][:100], 2<<20))
	ref, key, err := editor.Commit()
	must.Get(0, err)
	w.isolate(n)
	receipt := n.plan(func(p *folder.Plan) error { return p.Put("f", folder.Write{Content: ref, Key: key}) })
	w.stepUntil(func() bool { _, saved := n.Reached(receipt, Saved); return saved })
}

func TestEvictionWarnsOfAnAbsentFileUntilAnEditHasFetchedIt(t *testing.T) {
	_, server, laptop, base, data := absentFile(t)
	if count, paths := laptop.OnlyOn(server.self); count != 1 || !slices.Equal(paths, []string{"f"}) {
		t.Fatalf("%d versions and %q are only on the server, want f", count, paths)
	}
	laptop.patchOffline(base, data)
	if count, paths := laptop.OnlyOn(server.self); count != 0 {
		t.Fatalf("after the edit, %d versions and %q are only on the server", count, paths)
	}
	laptop.wantFile("f", data)
}

func TestUnsyncedChangeToAnAbsentFileIsStillOwedAfterARestart(t *testing.T) {
	for _, renamed := range []bool{false, true} {
		t.Run(fmt.Sprint("renamed ", renamed), func(t *testing.T) {
			w, _, laptop, base, data := absentFile(t)
			if renamed {
				w.isolate(laptop)
				laptop.move("f", "g")
			} else {
				laptop.patchOffline(base, data)
			}
			laptop.restart(func() {})
			w.run(5 * time.Second)
			if s := laptop.Status(); s.UnsyncedChanges != 1 {
				t.Errorf("%d changes are unsynced, want 1", s.UnsyncedChanges)
			}
			laptop.wantLevel(laptop.Barrier(Synced), Synced, false)
			laptop.wantLevel(laptop.Barrier(Saved), Saved, true)
		})
	}
}

func TestSavedEditOfAnAbsentFileSurvivesAKill(t *testing.T) {
	w, server, laptop, base, data := absentFile(t)
	old := bytes.Clone(data)
	laptop.patchOffline(base, data)
	laptop.kill()
	laptop.open()
	w.run(5 * time.Second)
	w.connect(server, laptop).urgentOnly = true
	w.run(5 * time.Second)
	if got, err := laptop.read("f"); !bytes.Equal(got, data) {
		t.Fatalf("read %v, and the bytes from before the edit: %v", err, bytes.Equal(got, old))
	}
}

// staleCircle returns a circle whose last two devices have missed a checkpoint. It has
// replaced f and deleted g.
func staleCircle(t *testing.T) (w *world, a, away, stale *node) {
	w, n := newWorld(t, "a", "b", "away", "stale")
	a, away, stale = n[0], n[2], n[3]
	a.write("f0", "g0")
	w.run(time.Second)
	w.isolate(away)
	w.isolate(stale)
	a.write("f1", "f2")
	a.remove("g")
	w.ageHistory()
	w.checkpoint(a)
	return w, a, away, stale
}

func TestHalfTakenCheckpointAndAStalePeerDoNotBlockCommands(t *testing.T) {
	w, a, away, stale := staleCircle(t)
	w.connect(a, away)
	w.stepUntil(func() bool { return away.catchUp.Partial })
	w.isolate(away)
	away.restart(func() {})
	w.connect(away, stale)
	w.run(time.Minute)
	if err := away.readyNow(); err != nil {
		t.Fatalf("commands still wait: %v", err)
	}
	barrier := away.Barrier(Synced)
	w.run(time.Minute)
	away.wantLevel(barrier, Synced, true)
	w.wantEverywhere(w.nodes, "f2")
}

func TestCheckpointTakesEffectThoughItsSenderIsLostBeforeTheEndOfThePull(t *testing.T) {
	w, a, away, _ := staleCircle(t)
	for i := range 4 * maxItems {
		a.put(fmt.Sprint("later", i), nil)
	}
	w.run(time.Second)
	p := w.connect(a, away)
	w.stepUntil(func() bool { return away.events[CheckpointAdopted] > 0 && !away.catchUp.Partial })
	p.frozen = true
	w.run(time.Second)
	w.isolate(away)
	w.run(time.Minute)
	if _, err := away.read("g"); !errors.Is(err, fs.ErrNotExist) {
		t.Fatalf("reading the deleted file gave %v, and %d versions are doomed", err, away.archive.doomed().Len())
	}
}

func TestKillAfterACheckpointDoesNotMakeADeviceWhole(t *testing.T) {
	w, n := newWorld(t, "a", "b", "away", "stale")
	a, away, stale := n[0], n[2], n[3]
	w.isolate(away)
	a.write("f0", "g0")
	w.run(time.Second)
	w.isolate(stale)
	a.write("f1", "f2")
	a.remove("g")
	w.ageHistory()
	w.checkpoint(a)
	w.connect(a, away)
	w.stepUntil(func() bool { return away.catchUp.Partial })
	away.kill()
	away.open()
	w.connect(away, stale)
	w.run(time.Minute)
	w.wantEverywhere(n, "f2")
}

func TestRefillIsNotEndedByAPeerFromBeforeItsCheckpoint(t *testing.T) {
	w, a, empty, stale := staleCircle(t)
	empty.erase("store")
	w.connect(a, empty)
	w.stepUntil(func() bool { return empty.catchUp.Partial })
	w.isolate(empty)
	w.connect(empty, stale)
	w.run(time.Minute)
	if _, err := empty.read("f"); !errors.Is(err, ErrCatchingUp) {
		t.Fatalf("reading a file that has always been there gave %v", err)
	}
	w.wantEverywhere(w.nodes, "f2")
}

func TestEditOfAnAbsentFileReturnsWithAnAuthorThatJoinsAgain(t *testing.T) {
	w, b, author, base, data := absentFile(t)
	author.patchOffline(base, data)
	b.evict(author)
	w.run(time.Second)
	author.joinAgain(b)
	w.connectAll()
	w.run(time.Minute)
	for _, e := range must.Get(b.archive.tree.List("")) {
		if got, _ := b.read(e.Path); bytes.Equal(got, data) {
			return
		}
	}
	t.Fatalf("the edit is gone; attics %v", author.attic.dirs)
}

// joinAgain starts a new tenure for an evicted device.
func (n *node) joinAgain(inviter *node) {
	w := n.w
	n.restart(func() {
		n.cfg.Sign, n.cfg.Tenure = newKey(), [8]byte{n.cfg.Tenure[0] + 1}
		n.cfg.KEM = append([]hpke.PrivateKey{must.Get(hpke.MLKEM768X25519().GenerateKey())}, n.cfg.KEM...)
		log := inviter.Log()
		log = must.Get(log.Add(must.Get(log.Join(circle.IDOf(n.cfg.Sign), "again", n.cfg.KEM[0].PublicKey().Bytes(), inviter.self, w.ownerKey())), n.cfg.Sign, inviter.cfg.Sign, w.owner))
		must.Get(0, inviter.Admit(log.Since(inviter.Log().Heads())))
		must.Get(0, sidecar.WriteLog(n.cfg.Disk, log))
	})
}

func TestHalfSentEditOfAnAbsentFileReturnsWithAnAuthorThatJoinsAgain(t *testing.T) {
	for _, givenUp := range []bool{false, true} {
		t.Run(fmt.Sprint("given up ", givenUp), func(t *testing.T) {
			w, b, author, base, data := absentFile(t)
			author.patchOffline(base, data)
			copy(data, random(3<<20)) // too much to go along with the header
			author.put("f", data)
			w.connect(author, b).urgentOnly = true
			w.stepUntil(func() bool { return len(b.archive.tree.Waiting) > 0 })
			w.isolate(author)
			b.evict(author)
			if givenUp {
				w.run(10 * lossDelay)
			}
			author.joinAgain(b)
			w.connectAll()
			w.run(time.Minute)
			if !slices.Contains(b.texts(), string(data)) {
				t.Fatal("the edit is gone")
			}
		})
	}
}

func TestEditOfAnAbsentFileIsNotGivenUpWhileItsAuthorCannotReachTheRest(t *testing.T) {
	w, n := newWorld(t, "server", "second", "laptop", "tablet")
	server, laptop, tablet := n[0], n[2], n[3]
	for _, small := range n[2:] {
		small.restart(func() { small.cfg.CacheSize = 1 << 20 })
	}
	data := random(5 << 20)
	base := server.put("f", data).Versions[0]
	w.run(time.Second)
	w.connectAll()
	w.run(10 * time.Second)
	if laptop.Status().Absent != 1 || tablet.Status().Absent != 1 {
		t.Fatal("the file is here")
	}
	laptop.patchOffline(base, data)
	w.connect(laptop, tablet)
	w.run(time.Minute)
	w.connectAll()
	w.run(time.Minute)
	if got, err := server.read("f"); !bytes.Equal(got, data) {
		t.Fatalf("the edit is gone: %v", err)
	}
}

func TestRenameByAnEvictedDeviceReturnsWithIt(t *testing.T) {
	w, n := newWorld(t, "a", "b")
	a, b := n[0], n[1]
	b.write("t0", "u0")
	b.move("u", "v")
	w.run(time.Second)
	w.isolate(b)
	b.move("t", "f")
	w.run(time.Second)
	a.move("v", "w")
	a.evict(b)
	b.joinAgain(a)
	w.wantEverywhere(n, "t0", "t0", "u0")
	a.wantFile("f", []byte("t0"))
}
