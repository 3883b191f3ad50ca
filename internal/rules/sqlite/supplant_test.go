package sqlite_test

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"lockbox/internal/rules/sqlite"
)

const backedUp = `pragma page_size=512; create table t(x); create index i on t(x); create table w(k primary key) without rowid; create table n(x);
	insert into t values(1), (zeroblob(3000)), (3); insert into w values(1), (2); insert into n values(1), (2), (3); delete from n where x = 1;
.backup old
`

func everything(_, _ int64) bool { return true }

func readDatabase(t testing.TB, dir string) []byte {
	db, err := os.ReadFile(filepath.Join(dir, "db"))
	check(t, err)
	return db
}

func TestOnlyACopyOfOtherRowsSupplants(t *testing.T) {
	for _, c := range []struct {
		first, then string
		want        bool
	}{
		{"insert into t values(4)", ".restore old", true},
		{"delete from t where x = 1", ".restore old", true},
		{"update w set k = 3 where k = 2", ".restore old", true},
		{"update t set x = cast(zeroblob(2999) || 'x' as blob) where length(x) > 1", ".restore old", true},
		{"create view v as select 1", ".restore old", true},
		{"", ".restore old", false},
		{"", "vacuum", false},
		{"", "pragma page_size=4096; pragma auto_vacuum=full; vacuum", false},
		{"", "delete from t", false},
	} {
		dir := t.TempDir()
		run(t, dir, backedUp+c.first)
		prev := readDatabase(t, dir)
		run(t, dir, c.then)
		got, err := sqlite.Supplants(bytes.NewReader(prev), bytes.NewReader(readDatabase(t, dir)), everything)
		if got != c.want || err != nil {
			t.Errorf("after %q, %q gives %v and %v", c.first, c.then, got, err)
		}
	}
}

func FuzzSupplants(f *testing.F) {
	dir := f.TempDir()
	run(f, dir, backedUp)
	prev := readDatabase(f, dir)
	run(f, dir, "vacuum")
	f.Add(prev, readDatabase(f, dir))
	f.Fuzz(func(t *testing.T, prev, next []byte) {
		there, err := sqlite.Supplants(bytes.NewReader(prev), bytes.NewReader(next), everything)
		check(t, err)
		back, err := sqlite.Supplants(bytes.NewReader(next), bytes.NewReader(prev), everything)
		if check(t, err); there != back {
			t.Fatal("two databases differ in only one direction")
		}
	})
}
