package mount_test

import (
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"lockbox/internal/front/api"
)

var cuts = flag.Int("cuts", 2, "how many times each writer is cut off for good")

// cutOff runs a script without end on a laptop with a thin uplink, and kills the laptop at
// a random moment after the first round has arrived. check then runs on each other device,
// before and after the laptop is evicted.
func cutOff(t *testing.T, program, setup, round, check string) {
	for i := range *cuts {
		t.Run(fmt.Sprint(i), func(t *testing.T) {
			a, b := pair(t, program)
			c := newDevice(t, a.world, "server")
			c.Join(a.Node)
			c.up()
			a.sh(setup)
			a.sh(round, "0")
			sync(a, b, c)
			a.Stop()
			a.Up("--mount", a.dir, "--upload-limit", "2MB")
			a.world.Settle(a.Node, b.Node, c.Node)

			before := b.Status().BytesReceived + c.Status().BytesReceived
			writer := a.start(`i=0; while i=$((i+1)); do (set -- $i; ` + round + `) > /dev/null 2>&1; done`)
			due := before + rand.Int64N(6<<20)
			a.world.Eventually("enough has been sent", func() error {
				return errIf(b.Status().BytesReceived+c.Status().BytesReceived < due, "too little")
			})
			time.Sleep(rand.N(50 * time.Millisecond)) // Any moment will do.
			a.kill()
			writer.kill()

			for _, evict := range []bool{false, true} {
				if evict {
					b.UsePhrase(a.Phrase)
					b.Run("evict", "laptop", "--yes")
				}
				a.world.Eventually("the two have the same", func() error { return sameAndQuiet(b, c) })
				for _, d := range []*device{b, c} {
					// The checks may write, so they get a copy of what the mount shows.
					if out := d.sh(`cp -r work "$1"; cd "$1/work"; `+check, t.TempDir()); strings.TrimSpace(out) != "ok" {
						t.Errorf("on %s, cut off after %d bytes: %s", d.Name, due-before, out)
					}
				}
			}
		})
	}
}

func sameAndQuiet(devices ...*device) error {
	var listings []string
	for _, d := range devices {
		var entries []api.Entry
		d.JSON(&entries, "ls", "-R")
		listing := ""
		for _, e := range entries {
			listing += e.Path + e.Version
		}
		if s := d.Status(); s.Incoming+s.UnsyncedChanges > 0 || s.PeersOnline != 1 {
			return fmt.Errorf("%s has %d incoming, %d unsynced and %d peers", d.Name, s.Incoming, s.UnsyncedChanges, s.PeersOnline)
		}
		listings = append(listings, listing)
	}
	return errors.Join(errIf(listings[0] != listings[1], "the listings differ"))
}

func TestGitFindsAStateThatExistedAfterItsWriterIsLost(t *testing.T) {
	cutOff(t, "git", `git init -q work`,
		`cd work; head -c $(($1 % 3 * 700000 + 100)) /dev/urandom > big; echo $1 > small-$1; git add .; git commit -qm $1
		 [ $(($1 % 3)) != 2 ] || git gc -q --prune=now`,
		`git fsck --full --no-dangling --no-progress 2>&1; git log --stat > /dev/null; echo ok`)
}

func TestSQLiteFindsAStateThatExistedAfterItsWriterIsLost(t *testing.T) {
	for _, mode := range []string{"delete", "wal"} {
		t.Run(mode, func(t *testing.T) {
			// Each transaction adds a row to both tables, so a mix of two states shows.
			cutOff(t, "sqlite3", `mkdir work; sqlite3 work/db "pragma journal_mode=`+mode+`; create table a(n, x); create table b(n); create index i on a(n)"`,
				`sqlite3 work/db "begin; insert into a values($1, randomblob($1 % 3 * 700000)); insert into b values($1); commit;
				 update a set x = randomblob(9000) where n = $1 / 2; pragma wal_checkpoint(truncate); insert into b values(-1); delete from b where n < 0"`,
				`sqlite3 db "pragma integrity_check; select 'rows differ' where (select count(*) from a) != (select count(*) from b where n >= 0) or not exists (select 1 from a)"`)
		})
	}
}
