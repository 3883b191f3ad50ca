//go:build linux

package transfer

import (
	"bytes"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

// Each commit leaves one value in all rows.
func TestDatabaseThatIsBeingWrittenIsReadWholeOrNotAtAll(t *testing.T) {
	if _, err := exec.LookPath("sqlite3"); err != nil {
		t.Skip("sqlite3 is not installed")
	}
	for _, mode := range []string{"wal", "delete", "persist"} {
		db, read := filepath.Join(t.TempDir(), "db"), filepath.Join(t.TempDir(), "db")
		start := "pragma synchronous=off; pragma cache_size=5; pragma wal_autocheckpoint=100; pragma journal_mode=" + mode + ";"
		must(t, exec.Command("sqlite3", db, start+"create table t as select 0 v, zeroblob(3000) from generate_series(1, 30)").Run())
		writer := exec.Command("sqlite3", db)
		writer.Stdin = strings.NewReader(start + strings.Repeat("begin; update t set v = v + 1;\n.system sleep 0.03\ncommit;\n.system sleep 0.03\n", 10))
		done := make(chan error, 1)
		go func() { done <- writer.Run() }()
		for writing := true; writing; {
			writing = len(done) == 0
			it := scanLeaf(db, "db", 0)
			if errors.Is(it.Err, errChanged) && writing {
				continue
			}
			must(t, it.Err)
			must(t, os.WriteFile(read, it.Data, 0o600))
			said, err := exec.Command("sqlite3", read, "pragma integrity_check; select count(distinct v) from t").CombinedOutput()
			if !bytes.Equal(said, []byte("ok\n1\n")) {
				t.Errorf("with %s SQLite says %q, %v", mode, said, err)
			}
		}
		must(t, <-done)
	}
}

func TestDatabaseGetsItsLogByAnyLink(t *testing.T) {
	if _, err := exec.LookPath("sqlite3"); err != nil {
		t.Skip("sqlite3 is not installed")
	}
	dir, links := t.TempDir(), t.TempDir()
	must(t, exec.Command("sqlite3", dir+"/db", ".dbconfig no_ckpt_on_close on", "pragma journal_mode=wal; create table t as select 'logged' v").Run())
	must(t, errors.Join(os.Symlink(dir, links+"/dir"), os.Symlink(dir+"/db", links+"/file"), os.Chtimes(dir+"/db", time.Time{}, time.Unix(1e9, 0))))
	if bare, err := os.ReadFile(dir + "/db"); err != nil || bytes.Contains(bare, []byte("logged")) {
		t.Fatalf("the commit is not only in the log: %v", err)
	}
	for _, local := range []string{dir + "/db", links + "/dir/db", links + "/file"} {
		if it := scanLeaf(local, "db", 0); it.Err != nil || !bytes.Contains(it.Data, []byte("logged")) {
			t.Errorf("%s lacks its commit: %v", local, it.Err)
		}
	}
}
