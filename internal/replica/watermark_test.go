package replica

import (
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"lockbox/internal/base/must"
)

func TestMemberThatHasOnlyTheHeaderOfASyncedSaveDoesNotEndTheDoubt(t *testing.T) {
	w, n := newWorld(t, "a", "b", "stale")
	a, b, stale := n[0], n[1], n[2]
	b.put("f", random(1000))
	w.run(time.Second)
	w.isolate(a)
	w.between(b, stale).urgentOnly = true
	data := random(3 << 20)
	save := b.put("f", data).Versions[0]
	b.write("g0") // This brings the header along.
	if w.run(time.Second); !stale.archive.tree.Waiting.Has(save.Dot) {
		t.Fatal("the header has not come")
	}
	w.isolate(stale)
	w.connect(a, b)
	w.run(5 * time.Second)
	a.wantFile("f", data)
	a.erase("store")
	for range 2 {
		w.connect(a, stale)
		w.run(10 * time.Second)
		a.wantDoubt("f")
		a.restart(func() {})
	}
	w.connectAll()
	w.run(5 * time.Second)
	a.wantFile("f", data)
}

func TestWatermarkIsKeptOnAFullDisk(t *testing.T) {
	w, n := newWorld(t, "a", "b", "stale")
	a, reserved := n[0], int64(0)
	reserve := func() int64 { return must.Get(os.Stat(filepath.Join(a.home, "store/reserve"))).Size() }
	a.hook(func(call, name string) error {
		if call == "create" && strings.HasPrefix(name, "synced") && reserved > 0 && reserve() >= reserved {
			return syscall.ENOSPC
		}
		return nil
	})
	w.connectAll()
	a.write("f0")
	w.run(5 * time.Second)
	w.isolate(n[2])
	reserved = reserve()
	a.remove("f")
	w.run(2 * watermarkDelay)
	a.kill()
	reserved = 0
	must.Get(0, os.RemoveAll(a.storeFiles("")[0]))
	a.open()
	w.connect(a, n[2])
	w.run(5 * time.Second)
	a.wantDoubt("f")
}

func TestRefillUsesNoNumberOfALostPack(t *testing.T) {
	for _, part := range []string{"store", "store/chunks"} {
		t.Run(part, func(t *testing.T) {
			w, n := newWorld(t, "a", "b")
			a, data := n[0], random(300<<10)
			a.put("f", data)
			w.run(5 * time.Second)
			lost := a.storeFiles("chunks/*.pack")
			a.erase(part)
			a.restart(func() {})
			w.connectAll()
			w.run(5 * time.Second)
			a.wantFile("f", data)
			for _, name := range lost {
				if _, err := os.Stat(name); err == nil {
					t.Errorf("a backup that is copied over the home would replace %s", name)
				}
			}
		})
	}
}

func TestKillAndDamageDoNotTakeBackASyncedSave(t *testing.T) {
	for writer, name := range []string{"its own", "another's"} {
		t.Run(name, func(t *testing.T) {
			w, n := newWorld(t, "a", "b")
			a, data := n[0], random(300<<10)
			a.put("f", random(300<<10))
			w.run(time.Minute)
			save := n[writer].put("f", data)
			w.run(3 * time.Second)
			a.damage(save)
			a.kill()
			a.open()
			w.run(time.Minute)
			if got, err := a.read("f"); err == nil {
				t.Fatalf("it reads %d bytes\n%s", len(got), Describe(a.Replica))
			}
			a.wantNoStandIn("f")
			w.connectAll()
			w.run(time.Minute)
			a.wantFile("f", data)
		})
	}
}
