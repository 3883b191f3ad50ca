package mount_test

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"lockbox/internal/front/api"
)

func TestWorksWithNoPeer(t *testing.T) {
	a, b := pair(t)
	a.write("old", "old")
	sync(a, b)
	b.Pause() // anything that waited for B would never return
	a.sh(`ls -l; df .; cat old; printf new > new; sync new .; mv old older`)
	a.Stop()
	a.up()
	a.expectFiles(".", "old", "new")
	if a.Status().Unsynced == 0 {
		t.Error("status does not say that a file is only here")
	}
	b.Resume()
	a.world.Settle(a.Node, b.Node)
	b.expect("new", "new")
}

func TestComesBackAfterAKill(t *testing.T) {
	a, b := serialPair(t) // another test's child would close a copy of the descriptor, and so save
	b.Stop()
	a.write("unfinished", "whole")
	synced, unfinished := a.open("synced", os.O_CREATE|os.O_WRONLY), a.open("unfinished", os.O_WRONLY|os.O_TRUNC)
	_, err := unfinished.WriteString("half")
	must(t, err)
	_, err = synced.WriteString("durable")
	must(t, errors.Join(err, synced.Sync()))
	a.kill()
	a.up() // with the dead mount still in use
	a.expect("synced", "durable")
	a.expect("unfinished", "whole")
}

func TestStopSavesOpenFiles(t *testing.T) {
	a, _ := serialPair(t) // as above
	f := a.open("f", os.O_CREATE|os.O_RDWR)
	_, err := f.WriteString("never closed")
	must(t, err)
	a.Stop()
	if a.mounted() {
		t.Fatal("the mount outlived its daemon")
	}
	a.up()
	a.expect("f", "never closed")
}

func TestEvictionUnmounts(t *testing.T) {
	a, b := pair(t)
	a.write("f", "secret")
	sync(a, b)
	b.expect("f", "secret")
	f := b.open("f", os.O_RDWR)
	a.Run("evict", b.Name, "--yes")
	a.world.Eventually("B has unmounted and refuses reads", func() error {
		if _, err := f.ReadAt(make([]byte, 6), 0); err == nil || b.mounted() {
			return errors.New("it has not")
		}
		return nil
	})
	if _, err := f.WriteString("more"); err == nil {
		t.Error("a write was accepted")
	}
	if state := b.Status().State; state != "evicted" {
		t.Errorf("B's state is %s", state)
	}
	b.Stop()
	b.up()
	if b.mounted() || b.Status().State != "evicted" {
		t.Error("after a restart B is mounted, or does not know of its eviction")
	}
}

func TestRefusesToHideFiles(t *testing.T) {
	a, b := pair(t)
	b.Stop()
	if info, err := os.Stat(b.dir); err != nil || info.Mode().Perm() != 0o500 {
		t.Errorf("the bare directory takes writes: %v, %v", info.Mode(), err)
	}
	must(t, os.Chmod(b.dir, 0o700))
	b.write("precious", "plain")
	b.up()
	a.Put("f", "synced all the same")
	sync(a, b)
	if b.expectFiles(".", "plain"); !strings.Contains(b.Log(), "not empty") || !strings.Contains(fmt.Sprint(b.Status().Problems), "not mounted") {
		t.Error("the log or status does not say why there is no mount")
	}
	must(t, os.Remove(b.path("precious")))
	b.Await("has mounted", func(s api.Status) bool { return len(s.Problems) == 0 })
	b.expectFiles(".", "synced all the same")
	b.Stop()
	if r := b.Try(nil, "up", "--no-lan", "--listen", b.Addr, "--mount", filepath.Join(b.Home, "inside")); r.Status != 1 || !strings.Contains(r.Stderr, "choose") {
		t.Errorf("mounting inside the home gave %+v", r)
	}
	if r := b.Try(nil, "up", "--no-lan", "--listen", b.Addr, "--mount", a.dir); r.Status != 1 || !strings.Contains(r.Stderr, "already") {
		t.Errorf("mounting over a live mount gave %+v", r)
	}
}

func TestNoPlaintextOnDisk(t *testing.T) {
	a, b := pair(t)
	const marker = "plaintext-marker"
	f := a.open(marker, os.O_CREATE|os.O_RDWR)
	for page := range int64(3000) { // scattered, and more than stays in memory
		_, err := f.WriteAt([]byte(marker), page*3*4096)
		must(t, err)
	}
	scan := func() {
		for _, home := range []string{a.Home, b.Home} {
			must(t, filepath.WalkDir(home, func(path string, d fs.DirEntry, err error) error {
				if err == nil && d.Type().IsRegular() {
					if stored, _ := os.ReadFile(path); bytes.Contains(stored, []byte(marker)) {
						t.Errorf("%s holds plaintext", path)
					}
				}
				return nil // the store's files come and go
			}))
		}
	}
	scan()
	must(t, f.Close())
	sync(a, b)
	scan()
	if n := strings.Count(b.read(marker), marker); n != 3000 || strings.Contains(a.Log()+b.Log(), marker) {
		t.Errorf("B has %d markers, or a log has the name", n)
	}
}

func TestRootKeepsItsModeAndTime(t *testing.T) {
	a, _ := pair(t)
	state := func() string { return a.sh(`stat -c '%a %y' "$1"`, a.dir) }
	a.sh(`chmod 751 "$1" && touch -d 2001-02-03 "$1"`, a.dir)
	set := state()
	a.kill()
	if a.up(); state() != set {
		t.Errorf("after a kill the root has %q, want %q", state(), set)
	}
	a.write("f", "moves the time")
	a.Stop()
	a.up()
	moved := state()
	a.Stop()
	if a.up(); state() != moved || moved == set || moved[:3] != "751" {
		t.Errorf("the root had %q, then %q, and now has %q", set, moved, state())
	}
}
