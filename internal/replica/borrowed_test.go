package replica

import (
	"fmt"
	"testing"
	"time"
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
