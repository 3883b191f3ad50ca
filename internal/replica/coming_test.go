package replica

import (
	"context"
	"testing"
	"time"

	"lockbox/internal/rules/folder"
)

// waitsFor begins to look a name up, or to read its file, and reports whether that has to wait.
func (n *node) waitsFor(path string, toRead bool) bool {
	impatient, cancel := context.WithCancel(n.w.t.Context())
	cancel()
	return n.AwaitName(impatient, folder.DirID{}, path, toRead) != nil
}

// editOnItsWay has a running device hear of an edit of f whose content the link holds back.
func editOnItsWay(t *testing.T, metered bool) (w *world, reader, author *node, edit []byte) {
	w, n := newWorld(t, "reader", "author")
	reader, author, edit = n[0], n[1], random(3<<20)
	author.put("f", []byte("old"))
	author.put("other", []byte("old"))
	w.run(time.Minute)
	reader.SetMetered(metered)
	w.isolate(reader)
	author.put("f", edit)
	w.connect(reader, author).urgentOnly = true
	w.run(time.Second)
	return w, reader, author, edit
}

func TestOnlyItsReaderWaitsForAnEditThatARunningDeviceHearsOf(t *testing.T) {
	for _, metered := range []bool{false, true} {
		w, reader, author, edit := editOnItsWay(t, metered)
		if !reader.waitsFor("f", true) || reader.waitsFor("f", false) || reader.waitsFor("other", true) {
			t.Errorf("metered %v: the wrong calls wait", metered)
		}
		w.between(reader, author).urgentOnly = false
		if w.run(time.Second); reader.waitsFor("f", true) {
			t.Errorf("metered %v: the reader still waits", metered)
		}
		reader.wantFile("f", edit)
	}
}

func TestAReaderStopsWaitingWhenTheEditsSourceGoes(t *testing.T) {
	w, reader, _, _ := editOnItsWay(t, false)
	reader.waitsFor("f", true)
	if w.isolate(reader); reader.waitsFor("f", true) {
		t.Error("the reader still waits")
	}
	reader.wantFile("f", []byte("old"))
}

func TestALaterEditDoesNotCallOffWhatAReaderWaitsFor(t *testing.T) {
	w, reader, author, edit := editOnItsWay(t, true)
	reader.waitsFor("f", true)
	later := author.put("f", random(4<<20)).Versions[0]
	w.run(time.Second)
	reader.mu.Do(func() { // A fetch that stops for only a moment lets its reader go.
		awaited := later.Replaces[0].Dot
		if reader.wants.consider(reader.archive.tree.Get(later.Dot), nil); !reader.wants.coming().Has(awaited) {
			t.Error("the later edit has stopped the fetch")
		}
	})
	w.between(reader, author).urgentOnly = false
	w.run(time.Second)
	reader.wantFile("f", edit)
}

func TestNoReaderWaitsForASaveThatIsCrossingItsLink(t *testing.T) {
	w, n := newWorld(t, "reader", "author")
	reader, author := n[0], n[1]
	author.put("f", []byte("old"))
	w.run(time.Minute)
	w.between(reader, author).urgentOnly = true
	author.put("f", random(3<<20))
	if w.run(time.Second); reader.waitsFor("f", true) {
		t.Error("the reader waits")
	}
	w.isolate(reader)
	w.connect(reader, author).urgentOnly = true
	if w.run(time.Second); !reader.waitsFor("f", true) {
		t.Error("after a break, the reader does not wait")
	}
}
