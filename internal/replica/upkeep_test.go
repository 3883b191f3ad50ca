package replica

import (
	"strings"
	"testing"
	"time"

	"lockbox/internal/rules/folder"
)

func TestFullDiskFreesADeletedFileOnlyOnceTheDeletionIsDurable(t *testing.T) {
	w, nodes := newWorld(t, "full", "peer")
	n, freed, synced := nodes[0], false, false
	n.put("file", random(1<<20))
	n.hook(func(call, name string) error {
		synced = synced || call == "sync" && strings.HasSuffix(name, ".seg")
		if call == "remove" && strings.HasSuffix(name, ".pack") {
			if freed = true; !synced {
				t.Error("the file was given up while a power cut could still undo its deletion")
			}
		}
		return nil
	})
	w.connectAll()
	n.mu.Do(n.space.NoteFull)
	n.remove("file")
	synced = false
	n.Do(Upkeep)
	w.run(time.Second)
	if past := n.archive.tree.Past.Len(); past != 0 || !freed {
		t.Fatalf("%d replaced versions are still kept; freed: %v", past, freed)
	}
}

func TestKillAfterACollectionLeavesNoDamage(t *testing.T) {
	for name, letGo := range map[string]func(*node){
		"purge": func(n *node) {
			n.historian.purged.AddAll(n.archive.tree.Past)
			n.collector.Demand()
		},
		"expiry": func(n *node) {
			n.Replica.cfg.Retention.Age = folder.None
			n.historian.thin()
			n.collector.Urge()
		},
	} {
		t.Run(name, func(t *testing.T) {
			w, nodes := newWorld(t, "a")
			n, kept := nodes[0], random(1<<10)
			n.put("file", random(1<<20))
			n.put("file", kept)
			w.run(time.Second)
			n.restart(func() {})
			w.run(time.Second)
			n.mu.Do(func() { letGo(n) })
			if n.Do(Upkeep); n.store.Chunks.Inventory().Size() > 1<<19 {
				t.Fatal("nothing was freed")
			}
			n.kill()
			n.open()
			if past, damaged := n.archive.tree.Past.Len(), n.wants.damaged.Len(); past+damaged > 0 {
				t.Fatalf("%d past versions are back, and %d count as damaged", past, damaged)
			}
			n.wantFile("file", kept)
		})
	}
}

// In a quiet folder the last change is long ago, and history must not age from then.
func TestHistoryAgesFromTheDeletion(t *testing.T) {
	w, n := newWorld(t, "a", "thief")
	a, thief := n[0], n[1]
	a.put("victim", []byte("precious"))
	w.run(time.Second)
	w.now = w.now.Add(2 * folder.DefaultAge)
	w.isolate(thief)
	w.now = w.now.Add(-2 * folder.DefaultAge)
	thief.remove("victim")
	w.now = w.now.Add(2 * folder.DefaultAge)
	w.connectAll()
	a.evict(thief)
	for _, step := range []struct {
		wait time.Duration
		kept bool
	}{{0, true}, {folder.DefaultAge / 2, true}, {folder.DefaultAge * 2 / 3, false}} {
		w.now = w.now.Add(step.wait)
		w.run(time.Second)
		a.restart(func() {})
		w.run(time.Second)
		if history, _ := a.archive.tree.At(folder.DirID{}).History("victim"); (len(history) > 0) != step.kept {
			t.Fatalf("%v later, history has %d versions", step.wait, len(history))
		}
	}
}
