package order

import (
	"testing"

	"lockbox/internal/rules/causal"
)

func TestWhichChangesBelongTogether(t *testing.T) {
	here, there := Dir{1}, Dir{2}
	save := func(by Program, dir Dir, name string) Change {
		return Change{Program: by, Places: []Place{{dir, name}}}
	}
	with := func(c Change, edit func(*Change)) Change { edit(&c); return c }
	inRepo, deletion := func(c *Change) { c.Repos = []Dir{{9}} }, func(c *Change) { c.After = []Dir{c.Places[0].Dir} }
	for _, c := range []struct {
		name          string
		first, second Change
		follows       bool
	}{
		{"one program", save(1, here, "a"), save(1, there, "b"), true},
		{"two programs", save(1, here, "a"), save(2, here, "b"), false},
		{"two commands", save(0, here, "a"), save(0, here, "b"), false},
		{"one name", save(1, here, "a"), save(2, here, "a"), true},
		{"a log after its database", save(1, here, "db"), save(2, here, "db-wal"), true},
		{"a database after its log", save(1, here, "x.db-wal"), save(2, here, "x.db"), true},
		{"a log elsewhere", save(1, here, "db"), save(2, there, "db-wal"), false},
		{"a longer number", save(1, here, "f1"), save(2, here, "f10"), false},
		{"one repository", with(save(1, here, "a"), inRepo), with(save(2, there, "b"), inRepo), true},
		{"a deletion beside", save(1, here, "a"), with(save(2, here, "b"), deletion), true},
		{"a deletion elsewhere", save(1, here, "a"), with(save(2, there, "b"), deletion), false},
		{"a deletion after an import", with(save(0, here, "a"), func(c *Change) { c.Bulk = true }), with(save(2, here, "b"), deletion), true},
	} {
		var tracker Tracker
		d := causal.Dot{Seq: 1}
		tracker.Record(&c.first, d, nil)
		if got := tracker.Follows(&c.second, causal.SetOf(d)).Has(d); got != c.follows {
			t.Errorf("%s: follows is %v", c.name, got)
		}
	}
}

func TestDeletionFollowsEveryPendingSaveInItsDirectoryOnce(t *testing.T) {
	var tracker Tracker
	var pending causal.Set
	for i := range uint32(3000) {
		pending.Add(causal.Dot{Seq: i + 1})
		tracker.Record(&Change{Places: []Place{{Name: string(rune('a' + i))}}}, causal.Dot{Seq: i + 1}, nil)
		tracker.Sweep(pending)
	}
	deletion := &Change{Places: []Place{{Name: "gone"}}, After: []Dir{{}}}
	follows := tracker.Follows(deletion, pending)
	tracker.Record(deletion, causal.Dot{Seq: 4000}, follows)
	if next := tracker.Follows(deletion, pending); follows.Len() != 3000 || next.Len() != 1 {
		t.Errorf("the first follows %d, and the next %d", follows.Len(), next.Len())
	}
}
