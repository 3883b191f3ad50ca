package replica

import (
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"runtime"
	"testing"
	"time"

	"lockbox/internal/base/must"
	"lockbox/internal/rules/folder"
	"lockbox/internal/rules/upkeep"
)

func (n *node) plan(fill func(*folder.Plan) error) *Receipt {
	return must.Get(n.ChangeInOrder(1, func(t *folder.Tree) ([]folder.Draft, error) {
		plan := t.At(folder.DirID{}).Plan(rand.Reader, n.w.now.UnixNano())
		err := fill(plan)
		return plan.Drafts, err
	}))
}

func (n *node) move(from, to string) *Receipt {
	return n.plan(func(p *folder.Plan) error { return p.Rename(from, to, folder.RenameOptions{}) })
}

func (n *node) remove(path string) {
	n.plan(func(p *folder.Plan) error { return p.Remove(path, false) })
}

func (n *node) wantNames(want int) {
	n.w.t.Helper()
	if entries := must.Get(n.archive.tree.List("")); len(entries) != want {
		n.w.t.Fatalf("the folder has %d names, want %d", len(entries), want)
	}
}

// editors save data as f, for the i'th time.
var editors = map[string]func(n *node, i int, data []byte){
	"in place": func(n *node, _ int, data []byte) { n.put("f", data) },
	"rename over it": func(n *node, i int, data []byte) {
		n.put(fmt.Sprint("temp", i), data)
		n.move(fmt.Sprint("temp", i), "f")
	},
	"move it aside": func(n *node, _ int, data []byte) {
		n.move("f", "f~")
		n.put("f", data)
		n.remove("f~")
	},
}

// autosave makes a save each 10 s, and lets history be thinned.
func autosave(n *node, saves int, save func(*node, int, []byte)) {
	for i := range saves {
		n.w.now = n.w.now.Add(10 * time.Second)
		save(n, i, fmt.Append(nil, i))
		n.w.settle()
	}
	for range 2 {
		n.w.now = n.w.now.Add(upkeepPeriod)
		n.w.settle()
	}
}

// checkpointNow has a checkpoint made, however few headers it lets the devices forget.
func (n *node) checkpointNow() {
	n.checkpoints.Wanted = true
	n.alarms[Reconcile].Soon()
	n.w.run(10 * time.Second)
}

// outliveHistory lets all history expire, and then has a device propose a checkpoint.
func (w *world) outliveHistory(proposer *node) {
	w.now = w.now.Add(folder.DefaultAge + upkeepPeriod)
	w.run(2 * upkeep.QuietTime)
	proposer.checkpointNow()
}

// wantAtMost bounds the versions that the device keeps, bare headers included.
func (n *node) wantAtMost(versions int) {
	n.w.t.Helper()
	if got := n.archive.kept().Len(); got > versions {
		n.w.t.Errorf("%s keeps %d versions, %d of them bare headers, and not at most %d", n.name, got, n.archive.tree.Stubs.Len(), versions)
	}
}

func TestAutosaveLeavesLittleBehind(t *testing.T) {
	t.Parallel()
	const saves = 600
	for name, save := range editors {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w, nodes := newWorld(t, "laptop", "desktop", "away")
			a, b, away := nodes[0], nodes[1], nodes[2]
			a.inOrder = true
			a.put("f", []byte("old"))
			save(a, -1, []byte("older"))
			w.settle()
			w.isolate(away)
			autosave(a, saves, save)
			w.connectAll()
			a.checkpointNow()
			for _, restart := range []bool{false, true} {
				for _, n := range nodes {
					if restart {
						n.restart(func() {})
						w.connectAll()
						w.now = w.now.Add(upkeepPeriod)
						w.settle()
					}
					n.wantFile("f", fmt.Append(nil, saves-1))
					n.wantNames(1)
					// Any of the laptop's saves may be its owner's last, so the others guard them.
					// One that was moved aside is a version under each name, and a deletion.
					n.wantAtMost(saves/5 + btoi(n != a)*saves*(1+2*btoi(name == "move it aside")))
				}
			}
			b.wantLevel(b.Barrier(Saved), Saved, true)
			w.outliveHistory(a)
			for _, n := range nodes {
				n.wantAtMost(1)
			}
		})
	}
}

func TestOldTemporaryFileStaysGone(t *testing.T) {
	t.Parallel()
	w, nodes := newWorld(t, "laptop", "desktop", "away")
	a, b, away := nodes[0], nodes[1], nodes[2]
	a.inOrder = true
	a.put("f", []byte("old"))
	a.put("left behind", []byte("temporary"))
	w.settle()
	// The rename is acknowledged, and the device then goes back to a backup.
	backup := t.TempDir()
	if err := os.CopyFS(backup, os.DirFS(away.home)); err != nil {
		t.Fatal(err)
	}
	link := a.move("left behind", "f").Versions[0]
	w.settle()
	autosave(a, 300, editors["rename over it"])
	away.restart(func() {
		if err := errors.Join(os.RemoveAll(away.home), os.CopyFS(away.home, os.DirFS(backup))); err != nil {
			t.Fatal(err)
		}
	})
	w.now = w.now.Add(folder.DefaultAge)
	a.checkpoints.Wanted = true
	w.connect(a, b)
	if w.run(10 * time.Second); b.archive.tree.Get(link.Dot) != nil {
		t.Fatal("the first rename is still kept")
	}
	w.connect(b, away)
	w.run(time.Second)
	away.wantFile("f", []byte("299"))
	away.wantNames(1)
}

// BenchmarkAutosave reports what a lone device keeps of 20,000 saves.
func BenchmarkAutosave(b *testing.B) {
	heap := func() float64 {
		var m runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&m)
		return float64(m.HeapAlloc)
	}
	for name, save := range editors {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				_, nodes := newWorld(b, "laptop")
				n, before := nodes[0], heap()
				n.inOrder = true
				n.put("f", nil)
				autosave(n, 20_000, save)
				b.ReportMetric(float64(n.archive.kept().Len()), "versions")
				b.ReportMetric(float64(n.archive.shelf.Size())/1e3, "index-kB")
				b.ReportMetric((heap()-before)/1e3, "heap-kB")
			}
		})
	}
}
