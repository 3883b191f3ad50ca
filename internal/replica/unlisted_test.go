package replica

import (
	"context"
	"testing"
	"time"

	"lockbox/internal/rules/folder"
)

func (n *node) waitsToList(path string) bool {
	impatient, cancel := context.WithCancel(n.w.t.Context())
	cancel()
	return n.ReadyAt(impatient, folder.DirID{}, path, folder.Entries) != nil
}

// startBehindAFilm has a device start, and hear of some changes that follow a film which the link holds back.
func startBehindAFilm(t *testing.T, changes func(author *node)) (w *world, reader, author *node) {
	w, n := newWorld(t, "reader", "author")
	reader, author = n[0], n[1]
	for _, name := range []string{"docs/note", "docs/gone", "other/f"} {
		author.put(name, []byte("old"))
	}
	w.run(time.Minute)
	w.isolate(reader)
	author.inOrder = true
	author.put("docs/film", random(3<<20))
	changes(author)
	reader.restart(func() {})
	w.connect(reader, author).urgentOnly = true
	w.run(2 * time.Second)
	return w, reader, author
}

func TestAStartGivesNothingOldOfASmallSaveThatFollowsAFilm(t *testing.T) {
	w, reader, author := startBehindAFilm(t, func(author *node) { author.put("docs/note", []byte("new")) })
	for range 2 {
		if !reader.waitsFor("docs/note", false) || reader.waitsFor("other/f", true) || reader.waitsToList("docs") {
			t.Errorf("the wrong calls wait\n%s", Describe(reader.Replica))
		}
		reader.restart(func() {})
		w.connect(reader, author).urgentOnly = true
		w.run(2 * time.Second)
	}
	w.between(reader, author).urgentOnly = false
	w.run(time.Second)
	reader.wantFile("docs/note", []byte("new"))
}

func TestAStartDeniesNoNameThatIsOnItsWay(t *testing.T) {
	for _, arrives := range []bool{true, false} {
		w, reader, author := startBehindAFilm(t, func(author *node) { author.put("docs/film.idx", []byte("new")) })
		if _, err := reader.archive.tree.Lookup("docs/film.idx"); err == nil {
			t.Fatal("the name does not wait")
		}
		if !reader.waitsFor("docs/film.idx", false) || !reader.waitsToList("docs") || reader.waitsFor("docs/none", false) || reader.waitsToList("other") {
			t.Errorf("the wrong calls wait\n%s", Describe(reader.Replica))
		}
		if arrives {
			w.between(reader, author).urgentOnly = false
			w.run(time.Second)
			reader.wantFile("docs/film.idx", []byte("new"))
		} else {
			w.isolate(reader)
		}
		if reader.waitsFor("docs/film.idx", false) || reader.waitsToList("docs") {
			t.Errorf("arrives %v: a call still waits", arrives)
		}
	}
}
