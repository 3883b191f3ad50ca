package replica

import "testing"

// A program may have put a file's bytes into the save that does not fit.
func TestWhatTakesBytesAwayDoesNotPassASlowSave(t *testing.T) {
	for name, destroy := range map[string]func(*node){
		"a deletion":         func(n *node) { n.remove("in/source") },
		"a rename over it":   func(n *node) { n.move("in/other", "in/source") },
		"an edit, to a half": func(n *node) { n.put("in/source", random(5000)) },
	} {
		t.Run(name, func(t *testing.T) {
			w, n := newTown(t, "laptop", "desktop")
			laptop, desktop, source := n[0], n[1], random(10_000)
			w.depot.SetQuota(1 << 20)
			w.together(laptop, desktop, func() {
				for _, name := range []string{"archive", "note", "in/other"} {
					laptop.put(name, []byte("old"))
				}
				laptop.put("in/source", source)
			})
			laptop.inOrder = true
			w.visit(laptop, func() { laptop.put("archive", random(4<<20)) }, func() { laptop.put("note", []byte("new")) }, func() { destroy(laptop) })
			w.visit(desktop)
			desktop.wantFile("note", []byte("new"))
			desktop.wantFile("archive", []byte("old"))
			desktop.wantFile("in/source", source)
		})
	}
}
