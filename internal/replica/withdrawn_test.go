package replica

import (
	"testing"
	"time"
)

// A device gives up a chain whose envelope it cannot get, and a member later brings all of it.
func TestWithdrawnSaveComesBack(t *testing.T) {
	for _, c := range []struct {
		name             string
		checkpoint, kill bool
	}{
		{"as a header", false, false}, {"under a checkpoint", true, false},
		{"as a header, before a kill", false, true}, {"under a checkpoint, before a kill", true, true},
	} {
		t.Run(c.name, func(t *testing.T) {
			w, n := newWorld(t, "author", "b", "c")
			author, b, other := n[0], n[1], n[2]
			w.isolate(author)
			w.isolate(other)
			data := random(3 << 20)
			d := author.put("f", data).Versions[0].Dot
			w.connect(author, b).urgentOnly = true
			w.run(time.Second)
			w.isolate(author)
			b.mu.Do(func() { b.archive.retract(b.archive.log.Floor(d.Chain)) })
			w.connect(b, other)
			if w.run(10 * lossDelay); !b.archive.tree.Replaced(d) {
				t.Fatal("the save has not been withdrawn")
			}
			if w.isolate(b); c.checkpoint {
				w.connect(author, other)
				author.write("g0")
				author.remove("g")
				w.run(time.Second)
				w.checkpoint(author)
			}
			b.restart(func() {})
			if w.connectAll(); c.kill {
				b.kill()
				b.open()
				w.connectAll()
			}
			w.run(10 * lossDelay)
			b.wantFile("f", data)
		})
	}
}
