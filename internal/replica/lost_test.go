package replica

import (
	"errors"
	"os"
	"testing"
	"time"

	"lockbox/internal/must"
)

// headerOnly has author save a large file, of which to gets the header and no content.
// It leaves author cut off from all.
func headerOnly(author, to *node, name string) (text string) {
	w := author.w
	w.isolate(author)
	w.connect(author, to).urgentOnly = true
	w.run(time.Second)
	text = name + string(random(3<<20))
	author.write(text)
	w.run(time.Second)
	w.isolate(author)
	return text
}

// giveUpNow does what a device does that believes an eviction which later proves void.
func (n *node) giveUpNow() {
	n.mu.Do(func() {
		n.losses.suspects = n.losses.doubtful()
		must.Get(0, n.losses.giveUp(true, true))
	})
}

func TestLostRenameBringsBackItsTarget(t *testing.T) {
	w, n := newWorld(t, "author", "b")
	author, b := n[0], n[1]
	b.write("f0")
	w.run(time.Second)
	headerOnly(author, b, "t")
	b.move("t", "f")
	w.run(time.Second)
	b.evict(author)
	w.wantEverywhere(n[1:], "f0")
}

func TestSaveThatWasGivenUpReturnsWithItsAuthor(t *testing.T) {
	w, n := newWorld(t, "author", "b")
	author, b := n[0], n[1]
	author.write("f0")
	w.run(time.Second)
	large := headerOnly(author, b, "f")
	b.giveUpNow()
	b.wantFile("f", []byte("f0"))
	w.wantEverywhere(n, large)
	b.wantNames(1)
}

func TestEarlierVersionReturnsFromTheOnlyDeviceThatHasIt(t *testing.T) {
	w, n := newWorld(t, "author", "b", "c")
	author, b, c := n[0], n[1], n[2]
	w.isolate(b)
	first := "f" + string(random(3<<20))
	author.write(first)
	w.run(time.Second)
	w.isolate(c)
	headerOnly(author, b, "f")
	b.evict(author)
	b.giveUpNow()
	b.wantNames(0)
	w.wantEverywhere([]*node{b, c}, first)
}

func TestRefilledDeviceDoesNotServeTheVersionBeforeASyncedOne(t *testing.T) {
	w, n := newWorld(t, "author", "b", "c")
	author, b, c := n[0], n[1], n[2]
	author.write("f0")
	w.run(time.Second)
	// b is part of the way through a refill.
	b.restart(func() { must.Get(0, os.Remove(b.storeFiles("index-*/filled")[0])) })
	large := "f" + string(random(3<<20))
	receipt := author.write(large)
	w.run(time.Second)
	author.wantLevel(receipt, Synced, true)
	// The author no longer knows of a second copy.
	c.erase("store")
	w.connect(author, c).urgentOnly = true
	w.run(time.Second)
	w.connect(author, b)
	w.stepUntil(func() bool { return b.catchUp.filled })
	w.isolate(b)
	for range 2 {
		w.run(time.Second)
		if got, err := b.read("f"); string(got) == "f0" || err != nil && !errors.Is(err, ErrNotHere) && !errors.Is(err, ErrCatchingUp) {
			t.Fatalf("read %.2q and %v", got, err)
		}
		b.restart(b.dropIndex)
	}
	w.isolate(c)
	w.wantEverywhere(n, large)
}

func TestFileSurvivesACheckpointWhoseVersionsAreLost(t *testing.T) {
	w, n := newWorld(t, "a", "b", "away")
	a, b, away := n[0], n[1], n[2]
	a.write("f0")
	w.run(time.Second)
	w.isolate(away)
	a.write("f1")
	a.write("f2", "g0")
	a.remove("g")
	w.run(time.Second)
	w.checkpoint(a)
	w.connect(a, away)
	w.stepUntil(func() bool { return away.catchUp.partial })
	w.isolate(away)
	a.erase("store")
	b.erase("store")
	w.wantEverywhere(n, "f0")
}
