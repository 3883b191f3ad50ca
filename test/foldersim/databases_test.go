package foldersim

import (
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"lockbox/internal/replica"
	"lockbox/internal/shell/files"
)

// A database is as SQLite has left it with a commit in its log, and as it is once SQLite has folded that in.
type database struct{ unfolded, log, folded string }

func newDatabase(t *testing.T) database {
	if _, err := exec.LookPath("sqlite3"); err != nil {
		t.Skip("sqlite3 is not installed")
	}
	name := filepath.Join(t.TempDir(), "db")
	after := func(suffix string, commands ...string) string {
		if out, err := exec.Command("sqlite3", append([]string{name}, commands...)...).CombinedOutput(); err != nil {
			t.Fatalf("%v: %s", err, out)
		}
		data, err := os.ReadFile(name + suffix)
		if err != nil {
			t.Fatal(err)
		}
		return string(data)
	}
	return database{
		unfolded: after("", "pragma journal_mode=wal; create table t(x)"),
		log:      after("-wal", ".dbconfig no_ckpt_on_close on", "insert into t values(zeroblob(9000))"),
		folded:   after("", "select 1 from t"),
	}
}

// contents returns the files at the top of a device's folder.
func (s *schedule) contents(d *device) map[string]string {
	all := map[string]string{}
	s.check(s.call(func() error {
		return d.files.Walk(s.ctx, "", false, func(e files.Entry, _ files.Presence) error {
			file, err := d.files.Open(s.ctx, e.Path)
			if err != nil {
				return err
			}
			defer file.Close()
			data, err := io.ReadAll(file.Body())
			all[e.Path] = string(data)
			return err
		})
	}, s.step))
	return all
}

func (s *schedule) wantOnlyDatabase(want string) {
	s.settle()
	for _, d := range s.devices {
		if all := s.contents(d); len(all) != 1 || all["db"] != want {
			s.fail("%s has %d files, and a database of %d bytes", d.name, len(all), len(all["db"]))
		}
	}
}

func TestSavedLogIsInItsDatabaseAfterAPowerCut(t *testing.T) {
	db := newDatabase(t)
	scene(t, func(s *schedule, a, _ *device) {
		parts := [][2]string{{"db", db.unfolded}, {"db-wal", db.log}}
		for _, i := range s.Perm(2) {
			s.put(a, parts[i][0], parts[i][1], true)
		}
		s.cutPower(a)
		s.start(a)
		s.wantOnlyDatabase(db.folded)
	})
}

func TestUpgradesThatAreCutShortAndMadeApartLeaveOneDatabase(t *testing.T) {
	db := newDatabase(t)
	for steps := range 8 {
		scene(t, func(s *schedule, a, _ *device) {
			s.check(s.call(func() error { // as the mount of format 3 saved them
				for _, part := range [][2]string{{"db", db.unfolded}, {"db-wal", db.log}} {
					if _, err := a.files.ForPrograms().Put(s.ctx, part[0], strings.NewReader(part[1]), files.PutOptions{}); err != nil {
						return err
					}
				}
				return a.files.Sync(s.ctx, replica.Saved, 0)
			}, s.step))
			s.settle()
			for _, d := range s.devices {
				s.isolate(d)
			}
			for _, d := range s.devices {
				s.upgradeUntil(d, steps)
				s.check(s.call(func() error { return d.files.FoldOldLogs(s.ctx) }, s.step))
			}
			want := db.folded
			if s.IntN(2) == 0 {
				want = "saved since"
				s.put(a, "db", want, true)
			}
			s.wantOnlyDatabase(want)
		})
	}
}

// upgradeUntil cuts a device's power after it has done some jobs for its upgrade.
func (s *schedule) upgradeUntil(d *device, jobs int) {
	folder := d.files
	_ = s.call(func() error { return folder.FoldOldLogs(s.ctx) }, func() { // It fails if the power goes.
		if jobs--; jobs == -1 {
			s.cutPower(d)
		} else if jobs >= 0 {
			s.doJob(d)
		}
	})
	if jobs >= 0 {
		s.cutPower(d)
	}
	s.start(d)
}
