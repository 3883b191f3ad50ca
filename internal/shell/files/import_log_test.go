package files_test

import (
	"slices"
	"strings"
	"testing"

	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/folder"
	"lockbox/internal/shell/files"
)

func TestImportedDatabaseWaitsForTheContentOfItsLog(t *testing.T) {
	n := start(t, nil)
	check(t, start(t, n).device.Close()) // Nothing is synced.
	n.put("db", "old")
	n.put("db-wal", "old log")
	res := n.must(n.Import(t.Context(), func(yield func(files.Item, error) bool) {
		_ = yield(files.Item{Path: "db", Kind: folder.File, Body: strings.NewReader("new"), HadLog: true}, nil) &&
			yield(files.Item{Path: "db-wal", Kind: folder.File, Body: strings.NewReader("new log")}, nil)
	}))
	if n.want("db-wal=new log", "db=new"); res.Files != 2 || n.unfollowed("db-wal", "db") != nil {
		t.Errorf("%d files are saved, or the log does not follow", res.Files)
	}
	check(t, n.Replica().View(func(tree *folder.Tree) {
		db, _ := tree.Lookup("db")
		log, _ := tree.Lookup("db-wal")
		if !slices.ContainsFunc(db.Version.Needs, func(d causal.Dot) bool { return tree.Get(d).Content == log.Content }) {
			t.Error("the database follows nothing that has the log's content")
		}
	}))
}
