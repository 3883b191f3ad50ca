package device

import (
	"crypto/ed25519"
	"testing"
	"time"

	"lockbox/internal/base/disk"
	"lockbox/internal/base/must"
	"lockbox/internal/rules/share"
	"lockbox/internal/shell/unlock"
)

// watchedSyncs calls a function before each sync.
type watchedSyncs struct {
	disk.FS
	before func()
}

func (w watchedSyncs) Sync(files ...disk.File) error {
	w.before()
	return w.FS.Sync(files...)
}

func TestADeviceLeavesAloneAnAllowanceThatIsBeingWritten(t *testing.T) {
	running := &home{Config: Config{Home: t.TempDir()}.withDefaults()}
	must.Get(0, running.Disk.Mkdir("identity"))
	command := running.Config
	command.Disk = watchedSyncs{running.Disk, func() {
		if running.offlineUntil().IsZero() {
			t.Error("the device takes the share to be off the disk")
		}
	}}
	until := time.Now().Add(time.Hour).Truncate(time.Second)
	asker := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	if err := command.allow(asker, share.Derive(nil), unlock.Allowance{Until: until}); err != nil {
		t.Fatal(err)
	}
	if got := running.offlineUntil(); !got.Equal(until) {
		t.Errorf("the allowance ends at %v, not %v", got, until)
	}
}
