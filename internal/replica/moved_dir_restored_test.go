package replica

import (
	"errors"
	"os"
	"testing"
	"time"

	"lockbox/internal/base/must"
	"lockbox/internal/rules/folder"
)

// The mover's disk is put back to before its edit. It refills the directory, and then hears of that edit.
func TestARefillGivesWayToItsAuthorsForgottenEdit(t *testing.T) {
	for _, deleted := range []bool{false, true} {
		w, n := newWorld(t, "mover", "witness", "deleter")
		mover, witness, deleter := n[0], n[1], n[2]
		mover.put("old/report", []byte("first"))
		w.run(time.Second)
		w.isolate(deleter)
		deleter.plan(func(p *folder.Plan) error { return p.Remove("old", true) })
		mover.move("old", "new")
		w.run(time.Second)
		backup := t.TempDir()
		mover.restart(func() { must.Get(0, os.CopyFS(backup, os.DirFS(mover.home))) })
		w.connect(mover, witness)
		w.run(5 * time.Second)
		mover.put("new/report", []byte("second"))
		if w.run(time.Second); deleted {
			witness.remove("new/report")
			w.run(time.Second)
		}
		mover.restart(func() { must.Get(0, errors.Join(os.RemoveAll(mover.home), os.CopyFS(mover.home, os.DirFS(backup)))) })
		w.connect(mover, deleter)
		w.run(time.Minute)
		deleter.wantFile("new/report", []byte("first"))
		w.connectAll()
		w.run(time.Minute)
		for _, d := range n {
			if files := d.archive.tree.Files.Len(); deleted && files > 0 || !deleted && files != 1 {
				t.Errorf("deleted %t: %s has %d files", deleted, d.name, files)
			} else if !deleted {
				d.wantFile("new/report", []byte("second"))
			}
		}
	}
}

// An edit outlives the directory's deletion. When the deleter then deletes that too, it is no part of the first.
func TestARefillLeavesWhatTheDeleterDeletedAfterTheDirectory(t *testing.T) {
	w, n := newWorld(t, "mover", "editor", "deleter")
	mover, editor, deleter := n[0], n[1], n[2]
	mover.put("old/report", []byte("first"))
	mover.put("old/other", []byte("other"))
	w.run(time.Second)
	w.isolate(mover)
	w.isolate(editor)
	mover.move("old", "new")
	editor.put("old/report", []byte("second"))
	deleter.plan(func(p *folder.Plan) error { return p.Remove("old", true) })
	w.connect(editor, deleter)
	w.run(5 * time.Second)
	deleter.remove("old/report")
	w.run(time.Second)
	w.connectAll()
	w.run(time.Minute)
	for _, d := range n {
		if d.wantFile("new/other", []byte("other")); d.archive.tree.Files.Len() != 1 {
			t.Errorf("%s has %d files", d.name, d.archive.tree.Files.Len())
		}
	}
}

// The restore takes back the whole sweep, as a refill would. But a user has asked for it.
func TestTheMoverLeavesWhatAUserHasRestored(t *testing.T) {
	w, n := newWorld(t, "mover", "deleter")
	mover, deleter := n[0], n[1]
	mover.put("old/report", []byte("first"))
	mover.put("old/other", []byte("other"))
	w.run(time.Minute)
	deleter.remove("old/report")
	w.run(time.Second)
	w.isolate(mover)
	mover.move("old", "new")
	deleter.plan(func(p *folder.Plan) error { return p.Remove("old", true) })
	deleter.plan(func(p *folder.Plan) error { return p.Restore("old", "") })
	deleter.wantFile("old/report", []byte("first"))
	w.connectAll()
	w.run(time.Minute)
	for _, d := range n {
		d.wantFile("new/report", []byte("first"))
	}
}
