package replica

import (
	"testing"

	"lockbox/internal/replica/pull"
	"lockbox/internal/rules/causal"
)

// The news that a peer has replaced a checkpoint may be held up behind its answers.
func TestCheckpointThatAPeerDoesNotSendIsNotAskedForInALoop(t *testing.T) {
	w, nodes := newWorld(t, "laptop", "desktop")
	laptop, link := nodes[0], w.pipes[0]
	laptop.mu.Do(func() {
		for f := range laptop.peers.flows() {
			f.pulling.Checkpoints = []causal.ID{{1}}
		}
		laptop.puller.hasten()
	})
	before := link.bytes
	w.settle()
	once := link.bytes - before
	if w.run(3 * pull.PushGrace); once == 0 || link.bytes-before <= once || link.bytes-before > 4*once {
		t.Errorf("one pull took %d bytes, and those of %v took %d", once, 3*pull.PushGrace, link.bytes-before)
	}
}
