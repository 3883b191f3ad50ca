package sqlite_test

import (
	"bytes"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"lockbox/internal/rules/sqlite"
)

// memory is a database to edit.
type memory struct {
	bytes   []byte
	written int
}

func (m *memory) Size() int64 { return int64(len(m.bytes)) }

func (m *memory) ReadAt(p []byte, off int64) (int, error) {
	return bytes.NewReader(m.bytes).ReadAt(p, off)
}

func (m *memory) WriteAt(p []byte, off int64) (int, error) {
	m.written += len(p)
	return copy(m.bytes[off:], p), nil
}

func (m *memory) Truncate(size int64) error {
	m.bytes = append(m.bytes, make([]byte, max(0, size-m.Size()))...)[:size]
	return nil
}

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func run(t testing.TB, dir, script string) string {
	t.Helper()
	if _, err := exec.LookPath("sqlite3"); err != nil {
		t.Skip("sqlite3 is not installed")
	}
	cmd := exec.Command("sqlite3", "-bail", "db")
	cmd.Dir, cmd.Stdin = dir, strings.NewReader(script)
	out, err := cmd.CombinedOutput()
	if err != nil {
		t.Fatalf("sqlite3: %v: %s", err, out)
	}
	return string(out)
}

// A moment is a database and its log between two statements.
type moment struct {
	dir     string
	db, log []byte
}

// moments has SQLite do random work. Its small cache makes transactions write before they commit.
func moments(t testing.TB, seed uint64, count int) (suffix string, all []moment) {
	r, dir := rand.New(rand.NewPCG(seed, 0)), t.TempDir()
	pick := func(from ...string) string { return from[r.IntN(len(from))] }
	mode, suffix := "wal", sqlite.WAL
	if seed%2 == 1 {
		mode, suffix = pick("delete", "truncate", "persist"), sqlite.Journal
	}
	var script strings.Builder
	fmt.Fprintf(&script, `pragma page_size=%s; pragma auto_vacuum=%s; pragma encoding='%s'; pragma locking_mode=%s;
		pragma synchronous=%s; pragma journal_mode=%s; pragma cache_size=5; pragma wal_autocheckpoint=60;
		create table t(id integer primary key, v, pad); create index i on t(v, pad); create index p on t(v) where v > 0;
		create table w(k primary key, v) without rowid; create view s as select * from t;`+"\n",
		pick("512", "1024", "4096", "65536"), pick("none", "full", "incremental"), pick("UTF-8", "UTF-16"),
		pick("normal", "exclusive"), pick("off", "normal", "full"), mode)
	inTransaction := false
	for i := range count {
		switch n := r.IntN(10); {
		case n < 2 && inTransaction:
			script.WriteString(pick("commit", "commit", "rollback"))
			inTransaction = false
		case n < 3 && !inTransaction:
			script.WriteString("begin")
			inTransaction = true
		case n < 4 && !inTransaction:
			script.WriteString(pick("vacuum", "pragma wal_checkpoint(restart)", "pragma wal_checkpoint(truncate)"))
		default:
			fmt.Fprintf(&script, pick(
				"insert into t(v, pad) select random(), randomblob(%d) from generate_series(1, %d)",
				"insert or replace into w select randomblob(%d), 1 from generate_series(1, %d)",
				"update t set pad = randomblob(%d) where id %% 40 < %d",
				"delete from t where (id + %d) %% 80 < %d",
			), 1+r.IntN(3000), 1+r.IntN(40))
		}
		fmt.Fprintf(&script, ";\n.system mkdir %d && cp db* %[1]d\n", i)
	}
	run(t, dir, script.String())
	for i := range count {
		m := moment{dir: filepath.Join(dir, fmt.Sprint(i))}
		var err error
		m.db, err = os.ReadFile(filepath.Join(m.dir, "db"))
		check(t, err)
		m.log, _ = os.ReadFile(filepath.Join(m.dir, "db"+suffix)) // There may be none.
		all = append(all, m)
	}
	return suffix, all
}

// fold checks that the two ways to fold agree.
func fold(t testing.TB, patch sqlite.Patch, db []byte) []byte {
	t.Helper()
	edited := &memory{bytes: bytes.Clone(db)}
	check(t, patch.Apply(edited))
	view := patch.Over(bytes.NewReader(db))
	read, err := io.ReadAll(io.NewSectionReader(view, 0, view.Size()))
	if check(t, err); !bytes.Equal(read, edited.bytes) {
		t.Fatal("Over and Apply differ")
	}
	edited.written = 0
	if check(t, patch.Apply(edited)); edited.written > 0 {
		t.Fatal("a second fold has written again")
	}
	return read
}

func TestFoldingGivesWhatSQLiteRecovers(t *testing.T) {
	for seed := range uint64(16) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			suffix, all := moments(t, seed, 25)
			for i, m := range all {
				patch, err := sqlite.Read(suffix, bytes.NewReader(m.log))
				check(t, err)
				if said := run(t, m.dir, "pragma synchronous=off; pragma integrity_check"); said != "ok\n" {
					t.Fatalf("at %d SQLite says %s", i, said)
				}
				want, err := os.ReadFile(filepath.Join(m.dir, "db"))
				if check(t, err); !bytes.Equal(fold(t, patch, m.db), want) {
					t.Errorf("at %d the folded database is not the one that SQLite recovers", i)
				}
				if fits, err := patch.Fits(bytes.NewReader(m.db)); !fits {
					t.Errorf("at %d the log does not fit its own database: %v", i, err)
				}
			}
		})
	}
}

func TestFoldingInStepsGivesTheSame(t *testing.T) {
	_, all := moments(t, 2, 25)
	r := rand.New(rand.NewPCG(1, 1))
	for i, m := range all {
		var tail sqlite.Tail
		stepped := &memory{bytes: bytes.Clone(m.db)}
		for end := 0; end < len(m.log); {
			end = min(len(m.log), end+1+r.IntN(20000))
			patch, next, err := tail.Next(bytes.NewReader(m.log[:end]), 0)
			check(t, err)
			check(t, patch.Apply(stepped))
			tail = next
		}
		whole, err := sqlite.Read(sqlite.WAL, bytes.NewReader(m.log))
		if check(t, err); !bytes.Equal(stepped.bytes, fold(t, whole, m.db)) {
			t.Errorf("at %d the steps give another database", i)
		}
	}
}

func TestLogOfAnotherDatabaseDoesNotFit(t *testing.T) {
	const (
		start = "pragma journal_mode=wal; create table t(x); create index i on t(x);"
		add   = "insert into t select zeroblob(300) from generate_series(1, %d);"
	)
	read := func(rows int, name string) *bytes.Reader {
		dir := t.TempDir()
		run(t, dir, start+fmt.Sprintf(add, rows))
		run(t, dir, ".dbconfig no_ckpt_on_close on\n"+fmt.Sprintf(add, 3))
		data, err := os.ReadFile(filepath.Join(dir, name))
		check(t, err)
		return bytes.NewReader(data)
	}
	patch, err := sqlite.Read(sqlite.WAL, read(200, "db-wal"))
	check(t, err)
	for _, rows := range []int{0, 100, 200, 300} {
		if fits, err := patch.Fits(read(rows, "db")); err != nil || fits != (rows == 200) {
			t.Errorf("with %d rows: %v, %v", rows, fits, err)
		}
	}
}

func FuzzFold(f *testing.F) {
	const work = `pragma page_size=512; pragma journal_mode=%s; pragma cache_size=1;
		create table t(x); create index i on t(x);
		insert into t values(zeroblob(3000)), (1); pragma wal_checkpoint(truncate); delete from t where x = 1;
		begin; update t set x = zeroblob(9000);` + "\n.system mkdir at && cp db* at\n"
	for mode, suffix := range map[string]string{"wal": sqlite.WAL, "delete": sqlite.Journal} {
		dir := f.TempDir()
		run(f, dir, fmt.Sprintf(work, mode))
		db, err := os.ReadFile(filepath.Join(dir, "at", "db"))
		check(f, err)
		log, err := os.ReadFile(filepath.Join(dir, "at", "db"+suffix))
		check(f, err)
		f.Add(db, log)
	}
	f.Fuzz(func(t *testing.T, db, log []byte) {
		_, err := sqlite.SuperJournal(bytes.NewReader(log))
		check(t, err)
		_, err = new(sqlite.Watch).Wrote(bytes.NewReader(log), int64(len(log)/2), int64(len(log)))
		check(t, err)
		_, err = sqlite.Indexed(bytes.NewReader(log), bytes.NewReader(db))
		check(t, err)
		_, err = sqlite.ReadLive(sqlite.WAL, bytes.NewReader(log), int64(len(db)))
		check(t, err)
		for _, suffix := range sqlite.Logs {
			look, err := sqlite.LookAt(suffix, bytes.NewReader(log))
			check(t, err)
			patch, err := sqlite.Read(suffix, bytes.NewReader(log))
			if check(t, err); look != sqlite.Begun && !patch.Empty() {
				t.Fatal("a file that is no log changes its database")
			}
			_, err = sqlite.IsPair(bytes.NewReader(db), suffix, bytes.NewReader(log))
			check(t, err)
			_, err = sqlite.Supplants(bytes.NewReader(db), patch.Over(bytes.NewReader(db)), patch.Covers)
			check(t, err)
			fits, err := patch.Fits(bytes.NewReader(db))
			if check(t, err); fits || patch.Over(bytes.NewReader(db)).Size() < 1<<20 {
				fold(t, patch, db)
			}
		}
	})
}
