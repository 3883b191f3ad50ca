package replica

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"lockbox/internal/base/lane"
	"lockbox/internal/base/must"
	"lockbox/internal/rules/content"
	"lockbox/internal/rules/folder"
)

// carry writes what an upgrade would for some files, in a run of its own.
func (n *node) carry(files int, of content.Ref) {
	drafts := make([]folder.Draft, files)
	for i := range drafts {
		id := [16]byte{1, byte(i), byte(i >> 8)}
		drafts[i].Meta = folder.Meta{Kind: folder.File, File: id, Name: fmt.Sprint("f", i), Content: of}
		drafts[i].SetOrigin(&folder.Origin{ID: folder.VersionID{1, id[1], id[2]}, Time: 1, Place: folder.Cut{Line: id, N: 1}})
	}
	must.Get(n.Change(lane.Bulk, func(*folder.Tree) ([]folder.Draft, error) { return asFirm(drafts), nil }))
	n.w.run(time.Second)
	n.restart(func() {})
}

func TestNoFileVanishesWhileTwinsMerge(t *testing.T) {
	const files = 200
	w, n := newWorld(t, "a", "b", "c")
	source := n[0].put("source", random(100)).Versions[0].Content
	w.run(time.Second)
	for _, n := range n {
		w.isolate(n)
	}
	for _, n := range n {
		n.carry(files, source)
	}
	for i, a := range n {
		w.connect(a, n[(i+1)%len(n)])
	}
	for end := w.now.Add(10 * time.Second); w.now.Before(end); {
		if !w.step() {
			w.now = w.now.Add(50 * time.Millisecond)
		}
		for _, n := range n {
			if shown, _ := n.archive.tree.Count(); shown != files+1 {
				t.Fatalf("%s shows %d files of %d", n.name, shown, files+1)
			}
		}
	}
	for _, n := range n {
		if got := n.archive.tree.Files.Len(); got != files+1 {
			t.Errorf("%s has %d versions of %d files", n.name, got, files+1)
		}
	}
}

func TestLateTwinGoesThoughItsFileWasEditedBesideAnOlderCarrier(t *testing.T) {
	w, n := newWorld(t, "behind", "b", "late")
	behind, b, late := n[0], n[1], n[2]
	for _, n := range n {
		w.isolate(n)
	}
	carrier := func(on *node, name string, place uint32, data []byte) folder.Draft {
		d := folder.Draft{Meta: folder.Meta{Kind: folder.File, File: [16]byte{name[0], byte(place)}, Name: name}}
		d.Content, d.Key = must2(w.codec.Write(on.Lease(lane.Urgent), bytes.NewReader(data)))
		line := [16]byte{name[0]}
		d.SetOrigin(&folder.Origin{ID: folder.VersionID{name[0], byte(place)}, Time: int64(place), Place: folder.Cut{Line: line, N: place}})
		if place > 1 {
			d.Cuts = []folder.Cut{{Line: line, N: place - 1}}
		}
		return d
	}
	upgrade := func(n *node, drafts ...folder.Draft) {
		must.Get(n.Change(lane.Bulk, func(*folder.Tree) ([]folder.Draft, error) { return drafts, nil }))
		w.run(time.Second)
	}
	large := "g" + string(random(3<<20))
	upgrade(behind, carrier(behind, "f", 1, []byte("f1")))
	upgrade(b, carrier(b, "f", 2, []byte("f2")), carrier(b, "g", 1, []byte(large)))
	upgrade(late, carrier(late, "f", 2, []byte("f2")))
	w.connect(behind, b)
	w.stepUntil(func() bool { data, _ := behind.read("f"); return string(data) == "f2" })
	if _, conflicts := behind.archive.tree.Count(); conflicts != 1 {
		t.Fatal("the cut of the older carrier has not waited for the large file")
	}
	behind.write("f3")
	w.run(5 * time.Second)
	w.wantEverywhere(n, "f3", large)
}
