package replica

import (
	"testing"
	"time"

	"lockbox/internal/rules/folder"
)

func TestAFileThatOnlyAMoveKeptStaysUntilItsSuccessorIsWhole(t *testing.T) {
	w, n := newWorld(t, "a", "b", "c")
	c := n[2]
	c.restart(func() { c.cfg.Retention.Age = folder.None })
	w.connectAll()
	old := c.put("f", random(4<<10)).Versions[0]
	w.run(time.Second)
	c.move("f", "g")
	n[1].remove("f")
	w.run(time.Minute)
	halfSent(w, n, func() { n[0].put("g", random(3<<20)) })
	w.run(time.Hour)
	c.wantStandIn("g", old)
}
