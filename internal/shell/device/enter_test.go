package device

import (
	"errors"
	"sync/atomic"
	"testing"

	"lockbox/internal/base/disk"
	"lockbox/internal/replica"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/ignore"
	"lockbox/internal/rules/org"
	"lockbox/internal/shell/files"
	"lockbox/internal/storage/shelf"
	"lockbox/internal/storage/store"
)

var errCrash = errors.New("crashed")

// crashing is a disk on which the process dies after so many changes of names.
type crashing struct {
	disk.FS
	left atomic.Int64
}

func (c *crashing) step(do func() error) error {
	if c.left.Add(-1) < 0 {
		return errCrash
	}
	return do()
}

func (c *crashing) Rename(from, to string) error {
	return c.step(func() error { return c.FS.Rename(from, to) })
}
func (c *crashing) Remove(name string) error {
	return c.step(func() error { return c.FS.Remove(name) })
}
func (c *crashing) Mkdir(dir string) error { return c.step(func() error { return c.FS.Mkdir(dir) }) }

// untilItSurvives crashes a command at its first step, then at its second, and
// so on, each time on what the last crash left.
func (n *node) untilItSurvives(command func(Config) error) {
	n.t.Helper()
	for steps := 0; ; steps++ {
		cfg := n.cfg
		dying := &crashing{FS: disk.Dir(cfg.Home)}
		dying.left.Store(int64(steps))
		cfg.Disk = dying
		if err := command(cfg); !errors.Is(err, errCrash) {
			n.check(err)
			if steps < 4 {
				n.t.Fatalf("only %d steps could crash", steps)
			}
			return
		}
	}
}

// strandedFile returns a member, and an evicted home that alone has a file.
func strandedFile(t *testing.T) (member, evicted *node) {
	c := newCircle(t, "a", "b")
	a, b := c[0].down(), c[1]
	b.put("note", "only on b", replica.Saved)
	b.down()
	a.up().evict(b)
	return a, b
}

func TestCrashesInJoinLeaveOneMemberAndEveryFile(t *testing.T) {
	for name, keepKey := range map[string]bool{"new key": false, "kept key": true} {
		t.Run(name, func(t *testing.T) {
			a, b := strandedFile(t)
			code := a.invite()
			b.untilItSurvives(func(cfg Config) error {
				_, err := Join(b.ctx(), cfg, code, "b", keepKey)
				return err
			})
			b.up().reads("note", "only on b")
			if members := a.Log().Members(); len(members) != 2 || !a.Log().Live(b.ID()) {
				t.Errorf("%d members", len(members))
			}
		})
	}
}

func TestCrashesInJoinUnderThePolicyLeaveOneMember(t *testing.T) {
	helpdesk, a, _ := newOrg(t)
	setPolicy(helpdesk, a, org.UnlockHub)
	a.awaitSealed()
	n := newNode(t)
	n.cfg.Network = a.cfg.Network
	n.untilItSurvives(func(cfg Config) error {
		_, err := Join(n.ctx(), cfg, a.invite(), "n", false)
		return err
	})
	n.up().eventually("is the only new member", func() bool { return a.Log().Live(n.ID()) && len(a.Log().Members()) == 3 })
	if left := n.home.retractions(); left != nil {
		t.Errorf("the home still has %v", left)
	}
}

func TestCrashesInInitLoseNothing(t *testing.T) {
	_, b := strandedFile(t)
	b.untilItSurvives(func(cfg Config) error { _, _, err := Refound(cfg, "b", nil); return err })
	b.up().reads("note", "only on b")

	fresh := newNode(t)
	fresh.untilItSurvives(func(cfg Config) error { _, _, err := Init(cfg, "c", nil); return err })
	fresh.up().awaitState(circle.Member)
}

func TestHeldDeviceIsAdmittedWithItsFiles(t *testing.T) {
	c := newCircle(t, "a", "lost")
	a, lost := c[0].down(), c[1]
	child := newNode(t).join(lost, "child", false)
	child.put("note", "on the child", replica.Synced)
	lost.down()
	child.down()
	a.up().evict(lost)
	child.up().awaitState(circle.Held)
	child.down().join(a, "child", true)
	a.reads("note", "on the child")
}

func TestIgnoredFilesGetNewKeysWithTheDevice(t *testing.T) {
	c := newCircle(t, "a", "b")
	a, b := c[0], c[1]
	b.put("d/"+ignore.FileName, "*.log\nout/\n", replica.Synced)
	b.put("d/old.log", "before", replica.Saved)
	b.put("d/out/deep/f", "deep", replica.Saved)
	stolen, _, err := b.ignored.loadKeys()
	b.check(err)
	a.evict(b.down())
	_, err = Join(b.ctx(), b.cfg, a.invite(), "b", false)
	b.check(err)
	b.untilItSurvives(func(cfg Config) error {
		d, err := OpenOffline(cfg)
		if err == nil {
			err = d.Close()
		}
		return err
	})
	settle(a, b.up())
	b.put("d/new.log", "after", replica.Saved)
	_, err = a.Files().Rename(a.ctx(), "d", "e", files.RenameOptions{})
	a.check(err)
	b.check(errors.Join(a.Files().Sync(a.ctx(), replica.All, 0), b.Files().Sync(b.ctx(), replica.All, 0)))
	b.reads("e/old.log", "before")
	b.reads("e/out/deep/f", "deep")
	b.reads("e/new.log", "after")
	if keys, _, err := b.ignored.loadKeys(); err != nil || len(keys.OldKEM) > 0 || keys.ID == stolen.ID || a.Status().Files != 1 {
		t.Fatalf("the old keys are kept, or a file was sent: %v", err)
	}
	b.down()
	dirs, err := store.IndexDirs(b.ignored.disk())
	b.check(err)
	for _, dir := range dirs {
		b.check(store.EachSegment(b.ignored.disk(), dir, func(name string, data []byte) error {
			c, err := shelf.Parse(0, data, stolen.KEM)
			if c.Unwrap(); len(c.Items) > 0 {
				t.Errorf("the stolen key opens %s", name)
			}
			return err
		}))
	}
}
