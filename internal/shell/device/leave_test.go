package device

import (
	"testing"

	"lockbox/internal/storage/identity"
)

func TestLeaverDestroysItsKeyThoughTheHubNoLongerWelcomesIt(t *testing.T) {
	_, a, b := newOrg(t)
	a.down()
	keys, destroyed := b.keysOnDisk(), func() bool { return b.keysOnDisk().Sign == nil }
	_, err := b.Owner().Leave(b.ctx())
	b.check(err)
	b.eventually("destroyed its key", destroyed)
	home := b.home.Disk
	b.down().check(keys.Save(home, identity.KeysFile, b.cfg.Secret)) // It was killed just before that.
	b.up().eventually("destroyed its key after a restart", destroyed)
}

func TestLeaverDestroysItsKeyInAnUnfinishedRenewalToo(t *testing.T) {
	_, _, b := newOrg(t)
	b.check(b.keysOnDisk().Save(b.home.Disk, identity.NextFile, b.cfg.Secret))
	_, err := b.Owner().Leave(b.ctx())
	b.check(err)
	b.eventually("destroyed its key", func() bool { return b.keysOnDisk().Sign == nil })
	if b.home.hasNextKeys() {
		t.Error("the renewal's file still has the key")
	}
}
