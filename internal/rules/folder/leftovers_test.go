package folder

import (
	"slices"
	"strings"
	"testing"
	"time"

	"lockbox/internal/rules/sqlite"
)

// page pads a text to the size of a database.
func page(text string) string { return text + strings.Repeat("\x00", sqlite.MinPage-len(text)) }

func TestRestoredDirectoryHasNoJournalOrLockThatHadDoneItsWork(t *testing.T) {
	a, _ := pair(t, "d/db", "d/open", "d/.git/HEAD", "d/Cargo.lock", "d/my-journal")
	for _, path := range []string{"d/db-journal", "d/db-wal", "d/.git/HEAD.lock", "d/.git/MERGE_HEAD", "d/.git/rebase-merge/onto"} {
		a.put(path, "stale")
	}
	a.put("d/db", page("committed"))
	a.put("d/open", page("old"))
	for _, path := range []string{"d/db-journal", "d/db-wal", "d/.git/HEAD.lock", "d/.git/MERGE_HEAD", "d/.git/rebase-merge"} {
		a.remove(path)
	}
	a.put("d/open-wal", "last commit")
	a.refusesRestore("d", ErrNoEarlier)
	a.wait(time.Second)
	a.remove("d")
	a.restore("d", "")
	a.want("d/", "d/db=committed", "d/open=old", "d/open-wal=last commit", "d/.git/", "d/.git/HEAD=old", "d/Cargo.lock=old", "d/my-journal=old")
	a.restore("d/db-journal", "")
}

func TestUndoPutsNoLogBesideANewerDatabase(t *testing.T) {
	a, thief := pair(t, "db", "db-wal", "other", "other-wal")
	since := thief.clock + 1
	for _, db := range []string{"db", "other"} {
		thief.put(db, page("closed"))
		thief.remove(db + "-wal")
	}
	meet(a, thief)
	a.put("db", page("newer"))
	if report := a.undo(thief, since); !slices.Contains(report, Undone{"db-wal", LeftOut}) {
		t.Errorf("the report is %v", report)
	}
	a.want("db=newer", "other=old", "other-wal=old")
}

func TestRestoredDirectoryHasTheLogThatWentWithItsDatabase(t *testing.T) {
	for _, order := range [][]string{{"d"}, {"d/db", "d/db-wal", "d"}, {"d/db-wal", "d/db", "d"}} {
		for _, first := range []string{"", "restored", "saved again"} {
			a, _ := pair(t, "d/db-wal", "d/note")
			a.put("d/db", page("checkpointed"))
			a.wait(time.Minute)
			for _, path := range order {
				a.remove(path)
				a.wait(time.Second)
			}
			if first == "restored" {
				a.restore("d/db", "")
			} else if first != "" {
				a.put("d/db", page("checkpointed"))
			}
			a.restore("d", "")
			a.want("d/", "d/db=checkpointed", "d/db-wal=old", "d/note=old")
		}
	}
}

func TestRestoredDirectoryLacksOnlyWhatItNames(t *testing.T) {
	a, _ := pair(t, "d/travel-journal", "d/db-journal", "d/p.git/HEAD", "d/p.git/refs/heads/main.lock", "d/p.git/main/Cargo.lock", "d/q.git/Cargo.lock")
	a.put("d/travel", "newer")
	a.put("d/db", page("committed"))
	a.remove("d/db-journal")
	a.wait(time.Second)
	a.remove("d")
	var report []Undone
	a.do(func(p *Plan) error {
		p.Bound(nil, func(u Undone) { report = append(report, u) })
		return p.Restore("d", "")
	})
	if !slices.Equal(SortUndone(report), []Undone{{"d/db-journal", LeftOut}, {"d/p.git/refs/heads/main.lock", LeftOut}}) {
		t.Errorf("the report is %v", report)
	}
	for _, path := range []string{"d/travel-journal", "d/p.git/main/Cargo.lock", "d/q.git/Cargo.lock"} {
		a.stat(path)
	}
}

func TestUndoBringsBackALogThatFitsAndAFileThatIsNone(t *testing.T) {
	a, thief := pair(t, "travel", "travel-journal", "db-wal")
	a.put("db", page("rows"))
	meet(a, thief)
	since := thief.clock + 1
	thief.put("travel-journal", "junk")
	thief.remove("db")
	thief.remove("db-wal")
	meet(a, thief)
	a.put("travel", "edited")
	a.restore("db", "")
	a.undo(thief, since)
	a.want("travel=edited", "travel-journal=old", "db=rows", "db-wal=old")
}

func TestDroppedNameComesBackWithItsConflictCopy(t *testing.T) {
	a, b := pair(t, "d/f")
	a.link("d/f", "g")
	meet(a, b)
	a.put("d/f", "A")
	b.wait(1e9)
	b.put("d/f", "B")
	meet(a, b)
	a.remove("d")
	a.restore("d", "")
	names, err := a.At(DirID{}).DroppedNames("d")
	if err != nil || len(names) != 1 {
		t.Fatal(names, err)
	}
	a.do(func(p *Plan) error { return p.GiveBack(names[0]) })
	meet(a, b)
	a.want("d/", "d/f=B", "d/f~A=A", "g=B", "g~A=A")
}

func TestRestoreGivesBackTheLockFilesOfAFormerBareRepository(t *testing.T) {
	a, _ := pair(t, "p/HEAD")
	a.mkdir("p/objects")
	a.mkdir("p/refs")
	for _, name := range []string{"p/HEAD", "p/objects", "p/refs"} {
		a.remove(name)
	}
	a.mkdir("p/modules")
	a.put("p/Cargo.lock", "A")
	a.put("p/modules/yarn.lock", "B")
	a.remove("p")
	a.restore("p", "")
	a.want("p/", "p/Cargo.lock=A", "p/HEAD=old", "p/modules/", "p/modules/yarn.lock=B", "p/objects/", "p/refs/")
}
