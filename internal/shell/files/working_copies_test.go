package files_test

import (
	"testing"

	"lockbox/internal/rules/ignore"
)

func TestLogGoesWhereItsDatabaseIs(t *testing.T) {
	a, b := pair(t, "")
	a.put("synced.db", "1")
	a.put(ignore.FileName, "*.db\n")
	for _, name := range []string{"own.db-journal", "own.db", "own.db-wal", "own.db-wal.unmatched-1a2b3c4d", "synced.db-wal"} {
		a.put(name, "1")
	}
	a.unignore("")
	agree(a, b)
	b.shows("synced.db=1", "synced.db-wal=1")
	a.reports("", "synced.db")
}

func TestNewFileAtANameThatASyncedOneHasLeftFollowsTheRules(t *testing.T) {
	a, b := pair(t, "")
	p := a.program()
	for _, name := range []string{"a", "b", "c"} {
		a.put(name, "sample")
	}
	p.mv("a", "a.bak")
	a.put(ignore.FileName, "a\nb\nc\nown\n")
	p.mv("b", "b.example")
	p.mv("c", "example")
	p.put("a", "secret")
	p.put("b", "secret")
	p.put("own", "secret")
	p.mv("own", "c")
	agree(a, b)
	b.shows("a.bak=sample", "b.example=sample", "example=sample")
}
