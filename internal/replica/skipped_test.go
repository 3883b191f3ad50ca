package replica

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"lockbox/internal/base/must"
)

const rewrittenFiles = 200

// rewriteAndCheckpoint leaves a past version of every file under a checkpoint, and the newest
// of all its versions is a past one too.
func (n *node) rewriteAndCheckpoint() {
	for _, text := range []string{"first", "second"} {
		for i := range rewrittenFiles {
			n.put(fmt.Sprint("f", i), []byte(text))
		}
	}
	n.put("gone", []byte("text"))
	n.remove("gone")
	n.w.run(time.Second)
	n.w.checkpoint(n)
}

// A checkpoint lists only what is current, and its taker reports all the headers under it.
func TestAllHistoryComesThoughThePullWithACheckpointIsCut(t *testing.T) {
	for name, cut := range map[string]func(*node){
		"link": func(n *node) { n.w.isolate(n) },
		"stop": func(n *node) { n.restart(func() {}) },
		"kill": func(n *node) { n.kill(); n.open() },
	} {
		for _, after := range []int{0, 1, rewrittenFiles + 1} {
			for _, isNew := range []bool{true, false} {
				t.Run(fmt.Sprint(name, " ", after, isNew), func(t *testing.T) {
					w, n := newWorld(t, "author", "signer", "behind")
					author, behind := n[0], n[2]
					behind.restart(func() {})
					if author.rewriteAndCheckpoint(); isNew {
						behind = w.admit(author, "new")
					}
					w.connect(behind, author)
					w.stepUntil(func() bool { return len(behind.checkpoints.ids) > 0 && behind.archive.kept().Len() >= after })
					cut(behind)
					w.connect(behind, author)
					w.run(10 * time.Second)
					ours, theirs := behind.archive.tree, author.archive.tree
					if !slices.Equal(ours.Past, theirs.Past) || !behind.book.Content.Includes(ours.Past) || ours.Past.Len() <= rewrittenFiles {
						t.Fatalf("it has %d of %d past versions", ours.Past.Len(), theirs.Past.Len())
					}
					for v := range theirs.Each(theirs.Past) {
						if got := ours.Get(v.Dot).ReplacedBy(); got != v.ReplacedBy() {
							t.Fatalf("%s was replaced by %v, not %v", v.Name, v.ReplacedBy(), got)
						}
					}
					if !behind.catchUp.whole {
						t.Error("it goes on asking:", Describe(behind.Replica))
					}
				})
			}
		}
	}
}

func TestHistoryThatHasBeenLetGoIsNotAskedForAgain(t *testing.T) {
	w, n := newWorld(t, "author")
	author := n[0]
	author.rewriteAndCheckpoint()
	joiner := w.admit(author, "new")
	w.connectAll()
	joiner.mu.Do(func() { joiner.historian.purged.AddAll(joiner.archive.tree.Past) })
	joiner.alarms[Upkeep].Soon()
	for _, meddle := range []func(){func() {}, func() {
		for _, name := range must.Get(filepath.Glob(filepath.Join(joiner.home, "store/*/table*"))) {
			must.Get(0, os.Remove(name))
		}
	}} {
		w.run(time.Minute)
		joiner.restart(meddle)
		w.connectAll()
		if w.run(10 * time.Second); len(joiner.archive.tree.Past) > 0 {
			t.Fatalf("it has %d past versions", joiner.archive.tree.Past.Len())
		}
	}
}
