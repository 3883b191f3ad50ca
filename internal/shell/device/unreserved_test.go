package device

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"lockbox/internal/base/must"
	"lockbox/internal/fleet/admin"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/org"
	"lockbox/internal/rules/share"
	"lockbox/internal/shell/hub/wire"
	"lockbox/internal/shell/link"
	"lockbox/internal/shell/unlock"
	"lockbox/internal/storage/identity"
)

// newOldOrg has one hub, of release 0.2.1, which reserves nothing.
func newOldOrg(t *testing.T) *admin.Admin {
	program := os.Getenv("LOCKBOX_FORMAT3")
	if program == "" {
		t.Skip("only with release 0.2.1 in LOCKBOX_FORMAT3")
	}
	t.Parallel()
	dir, free := t.TempDir(), must.Get(link.TCP{}.Listen(fmt.Sprintf("127.%d.%d.2:0", 1+rand.IntN(250), rand.IntN(250))))
	addr, config := free.Addr().String(), filepath.Join(dir, "config")
	helpdesk := must.Get(admin.Init(admin.Config{Home: t.TempDir(), Secret: identity.RawKey([32]byte{}), Network: link.TCP{}}, "org", []string{addr}))
	t.Cleanup(func() { _ = helpdesk.Close() })
	hub := exec.CommandContext(t.Context(), program, "hub", "--home", filepath.Join(dir, "hub"), "--config", config, "--listen", addr)
	must.Get(0, errors.Join(os.WriteFile(config, must.Get(helpdesk.Operator.HubConfig(addr)), 0o600), free.Close(), hub.Start()))
	t.Cleanup(func() { _ = hub.Wait() }) // The test's end kills it.
	newNode(t).eventually("the hub is ready", func() bool { return helpdesk.Fleet.Health(t.Context())[0].State == "ready" })
	return helpdesk
}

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

func TestUnderThePolicyNoDeviceEntersAtAnOldHub(t *testing.T) {
	helpdesk, a := newOldOrg(t), newPlainNode(t)
	a.init("a", must.Get(helpdesk.Staff.Enrol("user")))
	setPolicy(helpdesk, a, org.UnlockHub)
	a.awaitSealed()
	founder, guest := newPlainNode(t), newPlainNode(t)
	if _, _, err := Init(founder.cfg, "n", must.Get(helpdesk.Staff.Enrol("other"))); !errors.Is(err, wire.ErrNoReserving) {
		t.Errorf("init gives %v", err)
	}
	if _, err := Join(guest.ctx(), guest.cfg, a.invite(), "n", false); !errors.Is(err, wire.ErrNoReserving) {
		t.Errorf("join gives %v", err)
	}
	founder.wantNoKeys()
	guest.wantNoKeys()
	if listed, _ := helpdesk.Fleet.Devices(a.ctx(), ""); len(listed) != 1 || len(a.Log().Members()) != 1 {
		t.Errorf("the hub lists %+v", listed)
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
