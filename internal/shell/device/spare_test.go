package device

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"lockbox/internal/base/must"
	"lockbox/internal/replica"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/ignore"
	"lockbox/internal/rules/org"
	"lockbox/internal/storage/store"
)

// snapshot reads a stopped home, and returns what copies that over it again, as `cp -a` would.
func (n *node) snapshot() (copyOver func()) {
	files := map[string][]byte{}
	n.check(filepath.WalkDir(n.cfg.Home, func(name string, e fs.DirEntry, err error) error {
		if err == nil && e.Type().IsRegular() {
			files[name], err = os.ReadFile(name)
		}
		return err
	}))
	return func() {
		for name, data := range files {
			n.check(os.MkdirAll(filepath.Dir(name), 0o700))
			n.check(os.WriteFile(name, data, 0o600))
		}
	}
}

func (n *node) exports(want map[string]string) {
	n.t.Helper()
	var err error
	n.Device, err = OpenForExport(n.cfg)
	n.check(err)
	for path, text := range want {
		n.reads(path, text)
	}
	n.check(n.Shortfall(""))
	n.down()
}

func TestBackupWithEarlierKeysCopiedOverAHomeLosesNoLaterSave(t *testing.T) {
	for _, way := range []string{"join", "new circle"} {
		t.Run(way, func(t *testing.T) {
			c := newCircle(t, "a", "b")
			a, b := c[0], c[1]
			a.put(ignore.FileName, "*.key\n", replica.Synced)
			a.put("old.key", "private", replica.Saved)
			copyOver := a.down().snapshot()
			enter := func() {
				if way == "join" {
					a.join(b, "a", false)
				} else {
					_, _, err := Refound(a.cfg, "a", nil)
					a.check(err)
					a.up()
				}
				a.eventually("erased its old keys", func() bool { return len(a.keysOnDisk().OldKEM) == 0 })
			}
			if way == "join" {
				b.evict(a)
			}
			enter()
			b.down()
			a.put("thesis", "long", replica.Saved)
			a.put("new.key", "secret", replica.Saved)
			a.down()
			copyOver()
			want := map[string]string{"thesis": "long", "old.key": "private", "new.key": "secret"}
			a.exports(want)

			if s := a.up().Replica().Status(); len(s.Foreign) != 1 {
				t.Errorf("a start with the backup's keys must leave the later index alone, and leaves %v", s.Foreign)
			}
			a.down()
			b.up()
			enter()
			for path, text := range want {
				a.reads(path, text)
			}
			if s := a.Replica().Status(); s.Files != 2 || s.Conflicts+len(s.Foreign) > 0 {
				t.Errorf("%d files, %d conflicts, and %v left", s.Files, s.Conflicts, s.Foreign)
			}
		})
	}
}

func TestJoinAfterABackupKeepsTheEvictionsOfTheLaterTenure(t *testing.T) {
	c := newCircle(t, "a", "b", "thief")
	a, b, thief := c[0], c[1], c[2].down()
	copyOver := a.down().snapshot()
	b.evict(a)
	a.join(b, "a", false).awaitState(circle.Member)
	b.down()
	a.evict(thief)
	a.down()
	copyOver()
	if a.join(b.up(), "a", false).Log().Live(thief.ID()) {
		t.Error("the later tenure's files come back to a circle that has the evicted device")
	}
}

func TestASealedHomeHasNoSpareKey(t *testing.T) {
	helpdesk, a, b := newOrg(t)
	a.evict(b.down())
	if !b.join(a, "b", false).home.hasSpares() {
		t.Fatal("a home that has joined again has no spare key")
	}
	setPolicy(helpdesk, a, org.UnlockHub)
	if b.awaitSealed(); b.home.hasSpares() {
		t.Error("the local secret alone opens a key")
	}
}

// Release 0.2.0 took up the policy, and knew of no spares.
func TestAStartRemovesASpareThatASealedHomeHasKept(t *testing.T) {
	helpdesk, a, b := newOrg(t)
	before := b.keys.Load()
	setPolicy(helpdesk, a, org.UnlockHub)
	b.awaitSealed()
	b.check(before.KeepSpare(b.home.Disk, store.IndexDir(before.Tenure), b.home.Secret))
	if b.home.sealed() || !b.down().up().home.sealed() {
		t.Error("the spare goes unnoticed, or stays")
	}
}

func TestUnderThePolicyABackupCopiedOverAHomeLosesNoLaterSave(t *testing.T) {
	helpdesk, a, b := newOrg(t)
	copyOver := b.down().snapshot()
	a.evict(b)
	setPolicy(helpdesk, a, org.UnlockHub)
	a.awaitSealed()
	b.join(a, "b", false).awaitSealed()
	b.eventually("erased its old keys", func() bool { return len(b.keys.Load().OldKEM) == 0 })
	a.down()
	b.put("thesis", "long", replica.Saved)
	if !b.home.sealed() {
		t.Error("the local secret alone opens a key")
	}
	later := b.ID()
	b.down()
	copyOver()
	b.exports(map[string]string{"thesis": "long"})
	leaving := b.cfg
	leaving.LeaveOrg = true
	if _, _, err := Refound(leaving, "b", nil); !errors.Is(err, ErrNeedsRelease) {
		t.Errorf("taking those files out of the organisation gives %v", err)
	}

	spares := must.Get(filepath.Glob(filepath.Join(b.cfg.Home, "store", "index-*", "key")))
	sealedOff := b.backUp()
	b.join(a.up(), "b", false).reads("thesis", "long")

	must.Get(helpdesk.Evictor.Evict(a.ctx(), "user", later.String()))
	sealedOff.Device = must.Get(OpenForExport(sealedOff.cfg))
	defer sealedOff.down()
	if _, err := sealedOff.Files().Stat(a.ctx(), "thesis"); err == nil || len(spares) != 1 {
		t.Errorf("with the spares %v, the eviction of the later device leaves its file readable: %v", spares, err)
	}
}
