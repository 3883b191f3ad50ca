package replica

import (
	"testing"
	"time"
)

// The first undo leaves the file alone, so only its record says that the first device's bytes are not wanted.
func TestAnUndoIsRememberedBeyondACheckpoint(t *testing.T) {
	for _, on := range []string{"a rebuilt index", "a device that was away"} {
		t.Run(on, func(t *testing.T) {
			w, n := newWorld(t, "a", "away", "first", "second")
			a, away, first, second := n[0], n[1], n[2], n[3]
			a.put("f", []byte("honest"))
			w.run(time.Second)
			since := w.now
			for _, thief := range []*node{first, second} {
				thief.put("f", []byte(thief.name))
				w.run(time.Second)
			}
			w.isolate(away)
			a.undo(first, since)
			a.put("other", nil)
			a.remove("other")
			w.run(time.Second)
			w.checkpoint(a)
			if len(a.archive.log.Checkpoints()) == 0 {
				t.Fatal("there is no checkpoint")
			}
			if on == "a rebuilt index" {
				a.evict(first) // That rewrites the segments, without what is forgotten.
				w.run(time.Minute)
				a.restart(a.dropIndex)
			} else {
				a = away
			}
			w.connectAll()
			w.run(5 * time.Second)
			a.undo(second, since)
			w.run(time.Second)
			a.wantFile("f", []byte("honest"))
			a.wantSync(nil)
			a.wantVerifyToPass()
		})
	}
}
