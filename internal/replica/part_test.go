package replica

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"lockbox/internal/base/must"
	"lockbox/internal/rules/folder"
)

// putPart saves a file as the mount does while its program has it open.
func (n *node) putPart(path string, data []byte) {
	must.Get(n.tryPutAs(path, data, folder.Write{Part: true}))
}

// hearOnly has a device get another's new headers, and then lose it before any large content has come.
func (w *world) hearOnly(n, from *node) {
	w.connect(n, from).urgentOnly = true
	w.run(5 * time.Second)
	w.isolate(n)
	if len(n.archive.tree.Waiting) == 0 {
		w.fatal("nothing waits")
	}
}

// copyApart leaves b with the first part of a video, and the header of the whole.
func copyApart(t *testing.T, names ...string) (w *world, n []*node, video []byte) {
	w, n = newWorld(t, names...)
	a, b, video := n[0], n[1], random(3<<20)
	a.putPart("video", video[:1<<20])
	w.run(5 * time.Second)
	b.wantFile("video", video[:1<<20]) // It may be a log.
	w.isolate(a)
	w.isolate(b)
	a.putPart("video", video[:2<<20])
	a.put("video", video)
	w.hearOnly(b, a)
	return w, n, video
}

func TestPartIsAllThereIsOnceTheRestIsLost(t *testing.T) {
	_, n, video := copyApart(t, "a", "b")
	n[1].evict(n[0])
	n[1].wantFile("video", video[:1<<20])
}

func TestPartDoesNotStandInForAWholeFileThatIsSyncedElsewhere(t *testing.T) {
	w, n, _ := copyApart(t, "a", "b", "c")
	a, b, c := n[0], n[1], n[2]
	w.connect(a, c)
	w.run(5 * time.Second)
	w.connect(b, c).urgentOnly = true
	w.run(5 * time.Second)
	w.isolate(b)
	w.run(5 * time.Second)
	must.Get(0, b.View(func(tree *folder.Tree) {
		e := must.Get(tree.Lookup("video"))
		if b.Earlier(&e); e.Size() != 3<<20 || b.Has(e.Version) {
			t.Errorf("it gives %d bytes, and has them: %t", e.Size(), b.Has(e.Version))
		}
	}))
}

func TestWholeFileStillStandsInForAnEditThatIsOutOfReach(t *testing.T) {
	w, n := newWorld(t, "a", "b")
	a, b, video := n[0], n[1], random(2<<20)
	a.putPart("video", video[:1<<20])
	a.put("video", video)
	w.run(5 * time.Second)
	w.isolate(b)
	a.put("video", random(2<<20))
	w.hearOnly(b, a)
	b.wantFile("video", video)
}

func TestStartSaysThatAnUpdateHasNoRoom(t *testing.T) {
	w, n := newWorld(t, "a", "tight")
	a, tight, free := n[0], n[1], int64(4<<20)
	a.put("ledger", []byte("old"))
	w.run(5 * time.Second)
	w.isolate(tight)
	a.put("ledger", random(2<<20))
	w.run(5 * time.Second)
	tight.restart(func() { tight.cfg.Disk = tightDisk{tight.cfg.Disk, &free} })
	w.connectAll()
	w.run(5 * time.Second)
	if data, err := tight.read("ledger"); !errors.Is(err, ErrCatchingUp) || !strings.Contains(fmt.Sprint(err), "no room") {
		t.Errorf("reading it gives %d bytes, and %v", len(data), err)
	}
}
