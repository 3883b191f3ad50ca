package replica

import (
	"fmt"
	"testing"
	"time"
)

// A checkpoint lists only what is current, and its taker reports all the headers under it.
func TestNewcomerGetsAllHistoryThoughItsFirstPullIsCut(t *testing.T) {
	const files = 1500
	for name, cut := range map[string]func(*node){
		"the link": func(n *node) { n.w.isolate(n) },
		"a stop":   func(n *node) { n.restart(func() {}) },
		"a kill":   func(n *node) { n.kill(); n.open() },
	} {
		for _, after := range []int{0, 1, files + 1} {
			t.Run(fmt.Sprint(name, after), func(t *testing.T) {
				w, n := newWorld(t, "founder")
				founder := n[0]
				for _, text := range []string{"first", "second"} {
					for i := range files {
						founder.put(fmt.Sprint("f", i), []byte(text))
					}
				}
				founder.put("gone", []byte("text"))
				founder.remove("gone")
				w.run(time.Second)
				w.checkpoint(founder)
				joiner := w.admit(founder, "new")
				w.connect(joiner, founder)
				w.stepUntil(func() bool { return len(joiner.checkpoints.ids) > 0 && joiner.archive.kept().Len() >= after })
				t.Log(joiner.archive.kept().Len())
				cut(joiner)
				w.connectAll()
				w.run(time.Minute)
				if got, want := joiner.archive.tree.Past.Len(), founder.archive.tree.Past.Len(); got != want || want < files {
					t.Errorf("it has %d of %d past versions", got, want)
				}
			})
		}
	}
}
