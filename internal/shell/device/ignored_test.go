package device

import (
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"lockbox/internal/base/disk"
	"lockbox/internal/replica"
	"lockbox/internal/rules/ignore"
	"lockbox/internal/storage/identity"
)

func stoppedWithBothKinds(t *testing.T) *node {
	n := newCircle(t, "a")[0]
	n.put(ignore.FileName, "*.log\n", replica.Saved)
	n.put("thesis", "synced", replica.Saved)
	n.put("old.log", "private", replica.Saved)
	return n.down()
}

func TestIgnoredFilesWithoutTheirKeysAreNotDenied(t *testing.T) {
	n := stoppedWithBothKinds(t)
	keys := filepath.Join(n.cfg.Home, ignoredDir, identity.KeysFile)
	n.check(os.Rename(keys, keys+".away"))
	if d, err := OpenOffline(n.cfg); err == nil {
		n.check(d.Close())
		t.Error("the device starts")
	} else if !strings.Contains(err.Error(), "ignored/identity/keys") {
		t.Errorf("the start gives %v", err)
	}
	d, err := OpenForExport(n.cfg)
	n.check(err)
	_, err = d.Files().Stat(n.ctx(), "thesis")
	if n.check(err); d.Shortfall("") == nil {
		t.Error("the export counts as whole")
	}
	n.check(d.Close())
	n.check(os.Rename(keys+".away", keys))
	n.up().reads("old.log", "private")
}

// rottenDisk cannot read the files that it picks.
type rottenDisk struct {
	disk.FS
	picks func(name string) bool
}

type rottenFile struct{ disk.File }

func (rottenFile) ReadAt([]byte, int64) (int, error) { return 0, syscall.EIO }

func (d rottenDisk) Open(name string) (disk.File, error) {
	f, err := d.FS.Open(name)
	if err == nil && d.picks(name) {
		f = rottenFile{f}
	}
	return f, err
}

func (d rottenDisk) Sync(files ...disk.File) error {
	for i, f := range files {
		if rotten, ok := f.(rottenFile); ok {
			files[i] = rotten.File
		}
	}
	return d.FS.Sync(files...)
}

func TestBadBlockAmongTheIgnoredFilesStopsNoStart(t *testing.T) {
	n := stoppedWithBothKinds(t)
	n.cfg.Disk = rottenDisk{disk.Dir(n.cfg.Home), func(name string) bool {
		return strings.HasPrefix(name, ignoredDir+"/") && strings.HasSuffix(name, "00000001.seg")
	}}
	n.up().reads("thesis", "synced")
	n.reads("old.log", "private")
}

func TestMembersAreNotToldOfAUnitsScratch(t *testing.T) {
	nodes := newCircle(t, "a", "b")
	a, b := nodes[0], nodes[1]
	a.put(ignore.FileName, "*.log\n", replica.Synced)
	for _, name := range []string{"project/.git/HEAD", "project/.git/COMMIT_EDITMSG", "old.log"} {
		a.put(name, "text", replica.Saved)
	}
	if a.ignored.Count() != 2 {
		t.Fatalf("it keeps %d files to itself", a.ignored.Count())
	}
	a.down().up()
	settle(a, b)
	if plan, err := b.Owner().PlanEviction(b.ctx(), a.ID()); err != nil || plan.Ignored != 1 {
		t.Errorf("an eviction warns of %d ignored files, %v", plan.Ignored, err)
	}
	if told := a.condition().Ignored; told != 1 {
		t.Errorf("admins are told of %d", told)
	}
}
