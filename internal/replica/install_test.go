package replica

import (
	"os"
	"testing"
	"time"

	"lockbox/internal/base/disk"
	"lockbox/internal/base/must"
)

func TestPowerCutJustAfterACheckpointKeepsTheFile(t *testing.T) {
	w, n := newWorld(t, "a", "b", "c")
	a, c := n[0], n[2]
	durable := map[string]int64{}
	c.hook(func(call, name string) error {
		if info, err := os.Stat(c.home + "/" + name); call == "sync" && err == nil {
			durable[c.home+"/"+name] = info.Size()
		}
		return nil
	})
	w.connectAll()
	a.write("f0")
	w.run(time.Second)
	c.stalled = true // It takes what comes, and its commits are slow.
	a.write("f1", "g0")
	a.remove("g")
	w.run(time.Second)
	a.checkpointNow()
	w.settle()
	k := a.archive.log.Checkpoints()[0]
	if !c.checkpoints.keep(k, func() bool { return true }) {
		t.Fatal("the checkpoint was refused")
	}
	c.kill()
	for _, name := range c.storeFiles("index-*/*.seg") {
		must.Get(0, os.Truncate(name, durable[name]))
	}
	c.open()
	c.stalled = false
	w.run(10 * time.Second)
	if got, err := c.read("f"); err != nil {
		t.Errorf("read %q and %v", got, err)
	}
}

func TestLastWholeVersionOutlivesTheIndex(t *testing.T) {
	for _, checkpoint := range []bool{false, true} {
		w, n := newWorld(t, "a", "b", "c")
		a, c := n[0], n[2]
		old := a.put("f", random(3<<20)).Versions[0]
		w.run(time.Second)
		w.between(a, c).urgentOnly, w.between(n[1], c).urgentOnly = true, true
		a.put("f", random(3<<20))
		a.write("g0")
		a.remove("g")
		w.run(time.Second)
		if checkpoint {
			a.checkpointNow()
			w.run(time.Second)
			c.checkpoints.keep(a.archive.log.Checkpoints()[0], func() bool { return true })
			w.run(time.Second)
		}
		c.restart(c.dropIndex)
		w.run(10 * time.Second)
		e := must.Get(c.archive.tree.Lookup("f"))
		if c.Earlier(&e); e.ID != old.ID {
			t.Errorf("with a checkpoint %v: the whole version is not served", checkpoint)
		}
	}
}

// What a checkpoint brings counts as a copy as soon as it shows, so no restart may stage it again.
func TestInstallOutlivesASnapshotThatWasTakenDuringIt(t *testing.T) {
	w, n := newWorld(t, "a", "b", "away")
	a, away := n[0], n[2]
	a.write("f0")
	w.run(time.Second)
	w.isolate(away)
	a.write("f1")
	a.write("f2", "g0")
	a.remove("g")
	w.run(time.Second)
	w.checkpoint(a)
	away.checkpoints.keep(a.archive.log.Checkpoints()[0], func() bool { return true })
	if must.Get(0, away.snapshots.save(true)); !away.archive.staging() {
		t.Fatal("the checkpoint is not staged")
	}

	killed := t.TempDir()
	away.Replica.cfg.Tap = func(e Event) {
		if e.Kind == VersionShown && e.Version.Name == "f" {
			must.Get(0, os.CopyFS(killed, os.DirFS(away.home)))
		}
	}
	w.connect(a, away)
	w.run(time.Second)
	away.wantFile("f", []byte("f2"))
	away.kill()
	away.cfg.Disk = disk.Dir(killed)
	away.open()
	away.wantFile("f", []byte("f2"))
}

// An edit does not name among its needs the version that it replaces, but follows all that this did.
func TestAnEditOfADeadVersionWaitsForTheCheckpoint(t *testing.T) {
	w, n := newWorld(t, "author", "b", "c", "away")
	author, b, away := n[0], n[1], n[3]
	author.inOrder = true
	author.write("f0", "g0", "x0")
	w.run(time.Second)
	w.isolate(away)
	first := author.write("f1").Versions[0]
	author.write("g1")
	w.run(time.Second)
	w.isolate(author)
	last := author.write("g2").Versions[0]
	b.write("g3")
	b.remove("x")
	w.run(time.Second)
	w.checkpoint(b)
	w.connect(author, b)
	w.run(time.Second)

	w.unreconciled = true
	w.connect(b, away)
	w.run(time.Second)
	if tree := away.archive.tree; !tree.Waiting.Has(first.Dot) || !tree.Waiting.Has(last.Dot) {
		t.Fatalf("the first save waits: %v; the last: %v", tree.Waiting.Has(first.Dot), tree.Waiting.Has(last.Dot))
	}
	w.unreconciled = false
	w.run(time.Second)
	w.wantEverywhere([]*node{b, away}, "f1", "g2", "g3")
}
