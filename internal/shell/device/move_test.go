package device

import (
	"os"
	"path/filepath"
	"testing"

	"lockbox/internal/replica"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/ignore"
)

func TestNewCircleKeepsWhatOnlyTheTableKnows(t *testing.T) {
	for _, state := range []string{"member", "evicted"} {
		t.Run(state, func(t *testing.T) {
			c := newCircle(t, "a", "b")
			n := c[0]
			n.put(ignore.FileName, "*.key\n", replica.Synced)
			n.put("notes", "first", replica.Synced)
			n.put("old.key", "private", replica.Saved)
			n.down().up().awaitState(circle.Member)
			n.put("notes", "second", replica.Synced)
			n.put("thesis", "long", replica.Synced)
			n.put("new.key", "secret", replica.Saved)
			if state == "evicted" {
				c[1].evict(n)
				n.awaitState(circle.Evicted)
			}
			n.down()
			for _, dir := range []string{"", ignoredDir} {
				names, err := filepath.Glob(filepath.Join(n.cfg.Home, dir, "store/index-*/*.seg"))
				n.check(err)
				n.check(os.Truncate(names[len(names)-1], 0))
			}
			cfg := n.cfg
			cfg.Confirm = func(warning string) error { t.Error(warning); return nil }
			_, _, err := Refound(cfg, "a", nil)
			n.check(err)
			n.up().awaitState(circle.Member)
			for path, text := range map[string]string{"notes": "second", "thesis": "long", "old.key": "private", "new.key": "secret"} {
				n.reads(path, text)
			}
			if s := n.Replica().Status(); s.Files != 3 || s.Conflicts+s.Damaged > 0 {
				t.Errorf("%d files, %d conflicts, %d damaged", s.Files, s.Conflicts, s.Damaged)
			}
		})
	}
}

func TestJoiningAgainKeepsWhatOnlyTheTableKnows(t *testing.T) {
	c := newCircle(t, "a", "b")
	a, b := c[0], c[1]
	a.put("notes", "first", replica.Synced)
	a.down().up().awaitState(circle.Member)
	for _, path := range []string{"kept", "edited", "deleted"} {
		a.put(path, "old", replica.Synced)
	}
	b.down()
	a.put("notes", "second", replica.Saved)
	a.put("thesis", "long", replica.Saved)
	a.down()
	names, err := filepath.Glob(filepath.Join(a.cfg.Home, "store/index-*/*.seg"))
	a.check(err)
	a.check(os.Truncate(names[len(names)-1], 0))
	b.up().evict(a)
	b.put("edited", "new", replica.Saved)
	_, err = b.Files().Remove(b.ctx(), "deleted", false)
	b.check(err)
	a.cfg.Confirm = func(warning string) error { t.Error(warning); return nil }
	a.join(b, "a", false).eventually("brought its files back", func() bool { return !a.Status().Returning })
	settle(a, b)
	for path, text := range map[string]string{"kept": "old", "edited": "new", "notes": "first", "thesis": "long"} {
		b.reads(path, text)
	}
	if s := b.Replica().Status(); s.Files != 5 || s.Conflicts != 1 || s.Damaged > 0 { // The second notes are a copy.
		t.Errorf("%d files, %d conflicts, %d damaged", s.Files, s.Conflicts, s.Damaged)
	}
}
