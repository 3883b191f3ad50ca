package device

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"lockbox/internal/base/disk"
	"lockbox/internal/replica"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/ignore"
	"lockbox/internal/storage/sidecar"
	"lockbox/internal/storage/store"
)

func TestJoinKeepsAnEvictionThatTheSponsorHasNotHeardOf(t *testing.T) {
	for name, logLost := range map[string]bool{"plain": false, "identity/log lost": true} {
		t.Run(name, func(t *testing.T) {
			c := newCircle(t, "a", "b", "stolen", "n")
			a, b, stolen, n := c[0].down(), c[1], c[2].down(), c[3]
			b.evict(stolen)
			n.eventually("heard", func() bool { return !n.Log().Live(stolen.ID()) })
			n.check(n.Replica().Merge([][]byte{n.ownLeave()}))
			b.down()
			if n.down(); logLost {
				n.check(disk.Remove(n.home.Disk, sidecar.LogName))
			}
			former := n.ID()
			_, err := Join(n.ctx(), n.cfg, a.up().invite(), "again", false)
			n.check(err)
			a.down()
			if log := n.up().Log(); log.Live(stolen.ID()) || log.Live(former) || !log.Live(n.ID()) {
				t.Errorf("the members are %v", log.Members())
			}
		})
	}
}

func (n *node) ownLeave() []byte {
	draft, err := n.Log().Leave(n.ID())
	n.check(errors.Join(err, draft.Sign(n.keysOnDisk().Sign)))
	return draft.Marshal()
}

func TestJoinRefusesASponsorThatTheHomeKnowsToBeEvicted(t *testing.T) {
	c := newCircle(t, "a", "stolen", "n")
	a, stolen, n := c[0], c[1].down(), c[2]
	a.evict(stolen)
	n.eventually("heard", func() bool { return !n.Log().Live(stolen.ID()) })
	a.down()
	n.check(n.Replica().Merge([][]byte{n.ownLeave()}))
	former := n.down().ID()
	_, err := Join(n.ctx(), n.cfg, stolen.up().invite(), "again", false)
	wantText(t, err, "makes its invite void")
	if n.keysOnDisk().ID != former {
		t.Error("the home has new keys")
	}
}

func TestRecordsOfTheHomeOutlastNewKeys(t *testing.T) {
	a, b := strandedFile(t)
	keys := func() []byte { return append(b.LastingKey("checkouts"), b.LastingKey(undosFile)...) }
	before, asker := keys(), b.keysOnDisk().LastingKey("asker")
	b.join(a, "b", false).awaitState(circle.Member)
	b.eventually("erased its old keys", func() bool { return len(b.keysOnDisk().OldKEM) == 0 })
	if now := b.keysOnDisk(); !bytes.Equal(keys(), before) || bytes.Equal(now.LastingKey("asker"), asker) || now.Former != nil {
		t.Error("after a join, the wrong keys have lasted")
	}
	former := b.down().ID()
	_, _, err := Refound(b.cfg, "b", nil)
	b.check(err)
	if ids := b.keysOnDisk().Former; len(ids) != 1 || ids[0] != former {
		t.Errorf("the former ids are %v", ids)
	}
	if b.up(); !bytes.Equal(keys(), before) {
		t.Error("after init, the keys of its records differ")
	}
}

// fullAt refuses to create the files whose names a function picks.
type fullAt struct {
	disk.FS
	picks func(name string) bool
}

func (d fullAt) Create(name string) (disk.File, error) {
	if d.picks(name) {
		return nil, syscall.ENOSPC
	}
	return d.FS.Create(name)
}

// withIgnoredFile returns a stopped home that has joined again, and has yet to rekey an ignored file.
func withIgnoredFile(t *testing.T) *node {
	c := newCircle(t, "a", "b")
	a, b := c[0], c[1]
	b.put(ignore.FileName, "*.log\n", replica.Synced)
	b.put("old.log", "private", replica.Saved)
	a.evict(b.down())
	_, err := Join(b.ctx(), b.cfg, a.invite(), "b", false)
	b.check(err)
	return b
}

func TestFullDiskGivesNoAdviceThatLosesTheIgnoredFiles(t *testing.T) {
	b := withIgnoredFile(t)
	cfg := b.cfg
	cfg.Disk = fullAt{disk.Dir(cfg.Home), func(name string) bool { return strings.HasPrefix(name, ignoredDir+"/") }}
	if _, err := OpenOffline(cfg); !errors.Is(err, syscall.ENOSPC) || strings.Contains(err.Error(), "out of the home") {
		t.Errorf("the start gives %v", err)
	}
	b.up().reads("old.log", "private")
}

func TestExportHasTheIgnoredFilesThatAreBeingRekeyed(t *testing.T) {
	b := withIgnoredFile(t)
	cfg := b.cfg
	cfg.Disk = fullAt{disk.Dir(cfg.Home), func(name string) bool {
		return strings.HasPrefix(name, ignoredDir+"/") && strings.HasSuffix(name, ".seg")
	}}
	d, err := OpenOffline(cfg)
	if b.check(err); !d.ignored.Private().Status().Returning {
		t.Error("the full disk has stopped nothing")
	}
	_ = d.Close() // The disk is full.
	b.Device, err = OpenForExport(b.cfg)
	b.check(err)
	defer b.down()
	if _, stale, err := b.ignored.loadKeys(); stale || err != nil {
		t.Fatalf("the ignored files have no new keys: %v", err)
	}
	_, err = b.Files().Stat(b.ctx(), "old.log")
	b.check(err)
}

func TestIgnoredFileWithADamagedEnvelopeOutlastsNewKeys(t *testing.T) {
	b := withIgnoredFile(t)
	names, err := filepath.Glob(filepath.Join(b.cfg.Home, ignoredDir, "store/index-*/*.seg"))
	b.check(err)
	for _, name := range names {
		data, err := os.ReadFile(name)
		b.check(err)
		for record := range store.Records(bytes.Clone(data)) {
			if record.Kind == store.KindEnvelope {
				data[record.Off+record.Len-1] ^= 1
			}
		}
		b.check(os.WriteFile(name, data, 0o600))
	}
	_, err = b.up().ignored.Private().Verify(b.ctx())
	b.check(err)
	if files := b.ignored.Private().Status().Files; files != 1 {
		t.Errorf("%d ignored files are left", files)
	}
}

func TestFullDiskDeniesNoIgnoredFileThatIsBeingRekeyed(t *testing.T) {
	n := newCircle(t, "a")[0]
	n.put(ignore.FileName, "*.log\n", replica.Saved)
	n.put("old.log", "private", replica.Saved)
	_, _, err := Refound(n.down().cfg, "a", nil)
	n.check(err)
	n.cfg.Disk = fullAt{disk.Dir(n.cfg.Home), func(name string) bool {
		return strings.HasPrefix(name, ignoredDir+"/") && strings.HasSuffix(name, ".seg")
	}}
	n.up().awaitState(circle.Member)
	_, err = n.Files().Stat(n.ctx(), "old.log")
	wantErr(t, err, replica.ErrCatchingUp)
}

func TestFileThatHadNotLeftIsJudgedAfterJoiningAgain(t *testing.T) {
	c := newCircle(t, "a", "b")
	a, b := c[0], c[1]
	b.put("p/old.key", "synced", replica.Synced)
	a.down()
	b.down().up()
	b.put("p/.env.key", "secret", replica.Saved)
	b.put("p/notes", "text", replica.Saved)
	b.put("p/"+ignore.FileName, "*.key", replica.Saved)
	b.down()
	a.up().evict(b)
	_, err := Join(b.ctx(), b.cfg, a.invite(), "b", false)
	b.check(err)
	settle(a, b.up())
	a.reads("p/notes", "text")
	a.reads("p/old.key", "synced")
	b.reads("p/.env.key", "secret")
	_, err = a.Files().Stat(a.ctx(), "p/.env.key")
	wantErr(t, err, syscall.ENOENT)
}
