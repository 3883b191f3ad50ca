package replica

import (
	"testing"
	"time"

	"lockbox/internal/base/lane"
	"lockbox/internal/base/must"
	"lockbox/internal/rules/content"
	"lockbox/internal/rules/folder"
	"lockbox/internal/rules/upkeep"
)

// largeGarbage is the size of a file that is worth a collection by itself.
const largeGarbage = upkeep.MinGarbage * 3 / 2

// expireAll ends the history of a device, and does not collect.
func (n *node) expireAll() { n.mu.Do(func() { n.historian.letGo(n.archive.tree.Past) }) }

func (n *node) wantPacksUnder(size int64) {
	n.w.t.Helper()
	if got := n.store.Chunks.Inventory().Size(); got >= size {
		n.w.t.Fatalf("%s has %d bytes of packs, want under %d", n.name, got, size)
	}
}

func TestWhatIsReadOrComesDuringACollectionIsFreedByTheNext(t *testing.T) {
	for name, meddle := range map[string]func(*node, content.ChunkID, []byte){
		"a peer reads it": func(n *node, id content.ChunkID, _ []byte) { _, _ = n.stock.Append(nil, id) },
		"it comes again":  func(n *node, _ content.ChunkID, b []byte) { must.Get(n.stock.Take(lane.Bulk, [][]byte{b})) },
	} {
		t.Run(name, func(t *testing.T) {
			w, nodes := newWorld(t, "a")
			n, armed, chunks := nodes[0], false, map[content.ChunkID][]byte{}
			n.hook(func(call, _ string) error {
				if armed && call == "create" { // The index is saved before the sweep.
					armed = false
					for id, sealed := range chunks {
						meddle(n, id, sealed)
					}
				}
				return nil
			})
			file := n.put("file", random(largeGarbage)).Versions[0].Content
			n.stock.Walker(func(ref content.Ref) {
				if len(chunks) < 200 {
					chunks[ref.ID] = must.Get(n.stock.Append(nil, ref.ID))
				}
			}).Whole(file)
			n.remove("file")
			w.run(2 * upkeep.QuietTime)
			n.expireAll()
			armed = true
			if n.Do(Upkeep); n.store.Chunks.Inventory().Size() < largeGarbage/4 {
				t.Fatal("the first collection has spared nothing")
			}
			n.due[Upkeep].Store(true)
			w.run(2 * upkeep.QuietTime)
			n.wantPacksUnder(1 << 20)
		})
	}
}

func TestAFileThatWasOpenWhenItExpiredIsFreedOnceItIsClosed(t *testing.T) {
	w, nodes := newWorld(t, "a")
	n := nodes[0]
	n.put("file", random(largeGarbage))
	open, e := n.Lease(lane.Urgent), must.Get(n.archive.tree.At(folder.DirID{}).Lookup("file"))
	open.PinEntry(&e)
	n.remove("file")
	w.run(time.Second)
	n.expireAll()
	if w.run(3 * upkeep.QuietTime); !n.stock.Walker(nil).Whole(e.Content) {
		t.Fatal("an open file has been freed")
	}
	open.Release()
	w.run(time.Second)
	n.wantPacksUnder(1 << 20)
}
