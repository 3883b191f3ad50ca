package mount_test

import (
	"os"
	"testing"
)

// undumpable begins a program's Python. The system then hides its counts and its open files from its own user.
const undumpable = "import ctypes, os, sqlite3\nctypes.CDLL(None).prctl(4, 0, 0, 0, 0)\n"

// untracingPair returns two devices, of which the first has no more right to look into programs than a user has.
func untracingPair(t *testing.T, programs ...string) (a, b *device) {
	a, b = pair(t, append(programs, "python3", "setpriv")...)
	if os.Geteuid() == 0 {
		a.Stop()
		a.Wrapper = append(a.Wrapper, "setpriv", "--bounding-set", "-sys_ptrace")
		a.up()
	}
	return a, b
}

func TestAGlanceByAProgramThatHidesItsCountsIsNoReading(t *testing.T) {
	a, b := untracingPair(t)
	b.sh(`for d in part whole; do mkdir $d; (seq 2000; echo B) > $d/f; done`)
	sync(b, a)
	a.sh(`python3 -c "$1"`, undumpable+`
with open("part/f", "r+b", 0) as f: f.read(4); f.seek(0); f.truncate(); f.write(b"A")
open("whole/f").read()
with open("whole/f", "w") as f: f.write("A")`)
	a.expectKept("part", "B")
	a.expectFiles("whole", "A")
}

func TestATornDatabaseOfAProgramThatHidesItsLocksGoesBesideTheLast(t *testing.T) {
	a, b := untracingPair(t, "sqlite3")
	a.sh(`sqlite3 n.db 'create table t(x); insert into t values(1); insert into t select randomblob(3000) from generate_series(1, 200)'`)
	sync(a, b)
	a.sh(`python3 -c "$1" || true`, undumpable+`
db = sqlite3.connect("n.db", isolation_level=None)
db.executescript("pragma journal_mode=memory; pragma cache_size=5; begin; update t set x=randomblob(3100)")
os.kill(os.getpid(), 9)`)
	a.world.Eventually("the rest is set aside", func() error {
		return errIf(a.sh(`ls | grep unfinished || true`) == "", "it is not")
	})
	sync(a, b)
	b.expectOutput(`sqlite3 n.db 'select count(*) from t'`, "201\n")
}
