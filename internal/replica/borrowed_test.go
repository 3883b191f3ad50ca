package replica

import (
	"fmt"
	"testing"
	"time"

	"lockbox/internal/rules/folder"
)

func TestRenameIsNotProvenByTheOneDeviceThatHasItsContent(t *testing.T) {
	for _, to := range []string{"f", "u"} {
		for _, members := range []int{2, 3} {
			t.Run(fmt.Sprint("to ", to, " among ", members), func(t *testing.T) {
				w, n := newWorld(t, []string{"author", "b", "c"}[:members]...)
				author, b := n[0], n[1]
				b.write("f0")
				w.run(time.Second)
				headerOnly(author, b, "t")
				for _, peer := range n[1:] {
					w.connect(author, peer).urgentOnly = true
				}
				w.run(time.Second)
				b.move("t", to)
				w.run(time.Second)
				w.isolate(author)
				b.evict(author)
				w.wantEverywhere(n[1:], "f0")
			})
		}
	}
}

func TestLostSaveThatAnEditorSetsAsideIsGivenUp(t *testing.T) {
	w, n := newWorld(t, "author", "b")
	author, b := n[0], n[1]
	headerOnly(author, b, "f")
	b.move("f", "f~")
	b.write("f1")
	b.evict(author)
	w.wantEverywhere(n[1:], "f1")
}

func TestRestorePassesOverASaveThatWasGivenUp(t *testing.T) {
	for _, c := range []struct {
		lost, restored string
		want           []string
	}{{"f", "f", []string{"f0"}}, {"t", "", []string{"f1", "g0"}}} {
		t.Run(c.lost, func(t *testing.T) {
			w, n := newWorld(t, "author", "b")
			author, b := n[0], n[1]
			b.write("f0", "f1")
			if c.restored == "" {
				b.write("g0")
				b.remove("g")
			}
			w.run(time.Second)
			headerOnly(author, b, c.lost)
			b.evict(author)
			w.run(10 * lossDelay)
			b.plan(func(p *folder.Plan) error { return p.Restore(c.restored, "") })
			w.wantEverywhere(n[1:], c.want...)
		})
	}
}
