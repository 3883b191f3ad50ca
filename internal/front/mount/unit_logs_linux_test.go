package mount_test

import (
	"fmt"
	"testing"
)

// hgMidway commits, and stops once the file's revision is written, but not yet the changeset.
const hgMidway = `echo 2 >> f; exec hg commit -m cut --config 'hooks.pretxncommit=echo done; sleep 600'`

// Mercurial notes in a new, open journal how to take back each append that it is about to make.
func TestMercurialRecoversFromACommitThatWasCutOff(t *testing.T) {
	t.Parallel()
	for _, where := range []string{"here", "elsewhere"} {
		t.Run(where, func(t *testing.T) {
			a, b := pair(t, "hg")
			a.env, b.env = []string{"HGUSER=a"}, []string{"HGUSER=b"}
			a.sh(`hg init r; cd r; echo 1 > f; hg commit -Am first`)
			sync(a, b)
			b.sh(`cp r/.hg/store/data/f.i before`)
			hg := a.start(`cd r; ` + hgMidway)
			hg.await("done")
			on := a
			if where == "elsewhere" {
				on = b
				b.sh(`timeout 60 sh -c 'while cmp -s before r/.hg/store/data/f.i; do sleep 0.01; done'`)
			}
			a.kill()
			hg.kill()
			if on == a {
				a.up()
				a.awaitDrafts(0)
			}
			on.sh(`cd r; rm -f .hg/wlock .hg/store/lock; hg recover; echo 3 >> f; hg commit -m again; hg verify`)
		})
	}
}

// levelWrites does as LevelDB does with a new log: records that are not synced come before and after one that is.
const levelWrites = `
new, old = os.open("db/000004.log", os.O_WRONLY | os.O_CREAT | os.O_TRUNC), os.open("db/MANIFEST-000002", os.O_WRONLY | os.O_APPEND)
os.write(old, b"1")
os.fsync(old)
os.write(new, b"record")
os.write(old, b"2")
`

const makeLevel = `mkdir db; echo MANIFEST-000002 > db/CURRENT; printf 0 > db/MANIFEST-000002`

func TestAKillLeavesTheLogsOfAUnitWhereItsProgramFindsThem(t *testing.T) {
	a, b := pair(t, "python3")
	b.sh(makeLevel)
	sync(b, a)
	a.dieAfter(levelWrites)
	a.up()
	sync(a, b)
	b.expect("db/000004.log", "record")
	b.expect("db/MANIFEST-000002", "012")
	b.expectFiles(".")
}

func TestWritesFromBeforeAKillStayOutOfAUnitThatHasGoneOn(t *testing.T) {
	t.Parallel()
	for name, file := range map[string]string{"a new log": "000004.log", "an update": "000003.log"} {
		t.Run(name, func(t *testing.T) {
			a, b := pair(t, "python3")
			a.sh(makeLevel + `; printf earlier > db/000003.log`)
			sync(a, b)
			// The second write keeps the file from being saved as an append, however slow the machine is.
			a.dieAfter(fmt.Sprintf(`f = os.open("db/%s", os.O_WRONLY | os.O_CREAT); os.write(f, b"records"); os.pwrite(f, b"R", 0)`, file))
			b.sh(`printf 1 >> db/MANIFEST-000002`)
			a.up()
			sync(a, b)
			b.sh(`grep -rq Records .; for d in db*/; do ! { grep -rq Records "$d" && grep -q 01 "$d/MANIFEST-000002"; } || exit 1; done`)
		})
	}
}
