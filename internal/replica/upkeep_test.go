package replica

import (
	"testing"
	"time"

	"lockbox/internal/lane"
)

func TestFullDiskFreesADeletedFileOnlyOnceTheDeletionIsDurable(t *testing.T) {
	w, nodes := newWorld(t, "full", "peer")
	n := nodes[0]
	n.put("file", random(1<<20))
	w.run(time.Second)
	n.remove("file")
	n.locked(n.noteFull)
	n.locked(n.thinHistory)
	if n.upkeep.garbage != 0 {
		t.Fatal("the file was given up while a power cut could still undo its deletion")
	}

	n.due[Upkeep] = false
	n.commit(lane.Urgent)
	if !n.due[Upkeep] {
		t.Fatal("the commit did not call for upkeep")
	}
	n.Do(Upkeep)
	if past := n.catalog.tree.Past(); past != 0 {
		t.Fatalf("%d replaced versions are still kept", past)
	}
}
