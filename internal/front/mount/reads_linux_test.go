package mount_test

import (
	"testing"
)

// The folder has what programs leave after working apart: a conflict, a database and a repository.
func TestNoReadChangesTheFolder(t *testing.T) {
	a, b := pair(t, "git", "python3", "sqlite3", "tar")
	a.sh(`echo first > f; ln f link; sqlite3 n.db 'pragma journal_mode=wal; create table t(v)'
		git init -q --template= r; git -C r commit -q --allow-empty -m first`)
	work := func(d *device) func() {
		return func() {
			d.sh(`echo "$1" >> f; git -C r commit -q --allow-empty -m "$1"; python3 -c '
import os, sqlite3, sys
db = sqlite3.connect("n.db")
db.execute("insert into t values (?)", sys.argv[1:])
db.commit()
os._exit(0)' "$1"`, d.Name)
		}
	}
	apart(a, b, work(a), work(b))
	state := func() string {
		sync(a, b)
		return a.Run("ls", "-lR", "--json") + a.Run("history", "f", "--json") + a.Run("history", "n.db", "--json")
	}
	before := state()
	for _, d := range []*device{a, b} {
		d.sh(`ls -lR; tar cf - . | wc -c; find . -type f -exec cksum {} +; git -C r log; : <> f
			for db in *.db; do sqlite3 "$db" 'select * from t'; done`)
	}
	if after := state(); after != before {
		t.Errorf("the folder was\n%s\nand is\n%s", before, after)
	}
}
