package folder

import "testing"

func TestRestoredDirectoryHasNoJournalOrLockThatHadDoneItsWork(t *testing.T) {
	a, _ := pair(t, "d/db", "d/open", "d/.git/HEAD", "d/Cargo.lock", "d/my-journal")
	for _, path := range []string{"d/db-journal", "d/db-wal", "d/.git/HEAD.lock", "d/.git/MERGE_HEAD", "d/.git/rebase-merge/onto"} {
		a.put(path, "stale")
	}
	a.put("d/db", "committed")
	for _, path := range []string{"d/db-journal", "d/db-wal", "d/.git/HEAD.lock", "d/.git/MERGE_HEAD", "d/.git/rebase-merge"} {
		a.remove(path)
	}
	a.put("d/open-wal", "last commit")
	a.refusesRestore("d", ErrNoEarlier)
	a.remove("d")
	a.restore("d", "")
	a.want("d/", "d/db=committed", "d/open=old", "d/open-wal=last commit", "d/.git/", "d/.git/HEAD=old", "d/Cargo.lock=old", "d/my-journal=old")
	a.restore("d/db-journal", "")
}

func TestUndoPutsNoLogBesideANewerDatabase(t *testing.T) {
	a, thief := pair(t, "db", "db-wal", "other", "other-wal")
	since := thief.clock + 1
	for _, db := range []string{"db", "other"} {
		thief.put(db, "closed")
		thief.remove(db + "-wal")
	}
	meet(a, thief)
	a.put("db", "newer")
	a.undo(thief, since)
	a.want("db=newer", "other=old", "other-wal=old")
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
