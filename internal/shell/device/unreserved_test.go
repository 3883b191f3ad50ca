package device

import (
	"errors"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"lockbox/internal/base/must"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/org"
	"lockbox/internal/rules/share"
	"lockbox/internal/shell/hub/wire"
	"lockbox/internal/shell/link"
	"lockbox/internal/shell/unlock"
	"lockbox/internal/storage/identity"
)

func newPlainNode(t *testing.T) *node {
	n := newNode(t)
	n.cfg.Network = link.TCP{}
	return n
}

// wantNoKeys fails if the home has a file of keys.
func (n *node) wantNoKeys() {
	for _, file := range []string{identity.KeysFile, identity.JoiningFile} {
		if _, err := os.Stat(filepath.Join(n.cfg.Home, file)); !errors.Is(err, os.ErrNotExist) {
			n.t.Errorf("%s has been written: %v", file, err)
		}
	}
}

func TestAGuestThatTheHubsRefuseWritesNoKeys(t *testing.T) {
	helpdesk, a, _ := newOrg(t)
	setPolicy(helpdesk, a, org.UnlockHub)
	a.awaitSealed()
	hubs := must.Get(a.home.keepers(a.latch.Home()))
	for err := error(nil); !wire.Refused(err, wire.Denied); { // This uses up the user's turns.
		key := org.NewKey()
		hubs.Home.Device = circle.IDOf(key)
		d := unlock.Depositor{Key: key, Share: share.Derive(key), Ticket: share.Sign(share.Ticket{Home: hubs.Home}, key)}
		_, err = hubs.Reserve(t.Context(), d, passFor(hubs.Home.Device, a.keys.Load()))
	}
	guest, skipped := newPlainNode(t), new(atomic.Int64)
	guest.cfg.Now = func() time.Time { return time.Now().Add(time.Duration(skipped.Add(int64(depositPatience)))) }
	if _, err := Join(guest.ctx(), guest.cfg, a.invite(), "n", false); err == nil || len(a.Log().Members()) != 2 {
		t.Errorf("join gives %v, and there are %d members", err, len(a.Log().Members()))
	}
	guest.wantNoKeys()
}
