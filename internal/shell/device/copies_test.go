package device

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"lockbox/internal/base/disk"
	"lockbox/internal/base/must"
	"lockbox/internal/fleet/admin"
	"lockbox/internal/replica"
	"lockbox/internal/rules/org"
	"lockbox/internal/shell/drafts"
	"lockbox/internal/shell/unlock"
	"lockbox/internal/storage/identity"
)

// backUp returns a stopped node on a copy of a stopped home.
func (n *node) backUp() *node {
	backup := newNode(n.t)
	backup.cfg = n.cfg
	backup.cfg.Home = filepath.Join(n.t.TempDir(), "copy")
	n.check(os.CopyFS(backup.cfg.Home, os.DirFS(n.cfg.Home)))
	return backup
}

// backUpAsCopy is backUp, for a test in which the copy must know that it is one.
func (n *node) backUpAsCopy() *node {
	if _, born, _ := disk.ReadWithBirth(disk.Dir(n.cfg.Home), identity.KeysFile); born == 0 {
		n.t.Skip("this file system keeps no birth times")
	}
	return n.backUp()
}

func sealOf(helpdesk *admin.Admin, n *node) string {
	return must.Get(helpdesk.Evictor.Preview(n.ctx(), "user", n.ID().String())).Target.Seal
}

func TestACopyThatRenewsItsKeysDoesNotLockTheHomeOut(t *testing.T) {
	helpdesk, a, _ := newOrg(t)
	backup := a.down().backUp()
	setPolicy(helpdesk, a, org.UnlockHub)
	a.up().awaitSealed()
	a.put("later", "only here", replica.Saved)
	a.down()
	backup.up().awaitSealed()
	backup.await("counted as sealed", func() bool { return sealOf(helpdesk, backup) == admin.Sealed })
	backup.down()
	a.up().reads("later", "only here")

	// The copy's later generation must not vouch for a disk that has the share on it.
	a.eventually("reached the hub", func() bool { return a.Status().HubConnected })
	must.Get(Unlock(a.ctx(), a.cfg, new(time.Hour)))
	if seal := sealOf(helpdesk, a); seal == admin.Sealed {
		t.Error("a home with an allowance counts as sealed")
	}
	must.Get(Unlock(a.ctx(), a.down().cfg, new(time.Duration)))
	must.Get(Unlock(a.ctx(), backup.cfg, nil))

	must.Get(helpdesk.Evictor.Evict(a.ctx(), "user", "a"))
	for _, n := range []*node{a, backup} {
		_, err := Unlock(a.ctx(), n.cfg, nil)
		if refusal, ok := errors.AsType[*unlock.Refusal](err); !ok || !refusal.Removed {
			t.Errorf("after the eviction, %s gives %v", n.cfg.Home, err)
		}
	}
}

func TestAnExportOfACopyConfirmsNoLockAndWritesNothing(t *testing.T) {
	helpdesk, a, _ := newOrg(t)
	setPolicy(helpdesk, a, org.UnlockHub)
	a.awaitSealed()
	backup := a.down().backUp()
	lock := filepath.Join(backup.cfg.Home, allowanceLockFile)
	a.check(os.Remove(lock))
	a.up()
	a.check(must.Get(OpenForExport(backup.cfg)).Close())
	if _, err := os.Stat(lock); err == nil {
		t.Error("the export has made a file, which it could not on a read-only disk")
	}
	if locks := must.Get(helpdesk.Locking.Locks(a.ctx(), "user", "a")); locks[0].State != admin.Unconfirmed {
		t.Errorf("the device runs, and the hubs say %+v", locks[0])
	}
}

func TestAStartedCopyConfirmsNoLock(t *testing.T) {
	helpdesk, a, _ := newOrg(t)
	setPolicy(helpdesk, a, org.UnlockHub)
	a.awaitSealed()
	backup := a.down().backUpAsCopy()
	for range 2 {
		backup.up().down()
		if locks := must.Get(helpdesk.Locking.Locks(a.ctx(), "user", "a")); locks[0].State != admin.Unconfirmed {
			t.Fatalf("the device may be running, and the hubs say %+v", locks[0])
		}
	}
}

func TestACopyFromBeforeTheFirstStartConfirmsNoLock(t *testing.T) {
	helpdesk, a, _ := newOrg(t)
	n := newNode(t)
	_, err := Join(n.ctx(), n.cfg, a.invite(), "n", false)
	n.check(err)
	setPolicy(helpdesk, a, org.UnlockHub)
	backup := n.backUpAsCopy().up()
	backup.awaitSealed()
	backup.down()
	if locks := must.Get(helpdesk.Locking.Locks(a.ctx(), "user", "n")); locks[0].State != admin.Unconfirmed {
		t.Fatalf("the device may be running, and the hubs say %+v", locks[0])
	}
}

func TestACopyOfAHomeOf020ConfirmsNoLock(t *testing.T) {
	helpdesk, a, _ := newOrg(t)
	setPolicy(helpdesk, a, org.UnlockHub)
	a.awaitSealed()
	a.check(os.Remove(filepath.Join(a.down().cfg.Home, birthFile))) // That release wrote none.
	backup, written := a.backUpAsCopy(), time.Now().Add(-time.Hour)
	a.check(os.Chtimes(filepath.Join(backup.cfg.Home, identity.KeysFile), written, written))
	for range 2 {
		backup.up().down()
		if locks := must.Get(helpdesk.Locking.Locks(a.ctx(), "user", "a")); locks[0].State != admin.Unconfirmed {
			t.Fatalf("the device may be running, and the hubs say %+v", locks[0])
		}
	}
	if a.up().down(); a.home.isCopy(a.id) {
		t.Error("the home that is upgraded in place takes itself for a copy")
	}
}

func TestAStartedCopyHidesNoAllowance(t *testing.T) { hidesNoAllowance(t, false) }

func TestAStartedImageHidesNoAllowance(t *testing.T) { hidesNoAllowance(t, true) }

func hidesNoAllowance(t *testing.T, image bool) {
	helpdesk, a, _ := newOrg(t)
	setPolicy(helpdesk, a, org.UnlockHub)
	a.awaitSealed()
	backup := a.down().backUpAsCopy()
	if image { // It takes itself for the original.
		a.check(os.Remove(filepath.Join(backup.cfg.Home, birthFile)))
	}
	must.Get(Unlock(a.ctx(), a.cfg, new(time.Hour)))
	backup.up()
	keys, hub := backup.keys.Load(), backup.net.Load().hub
	hubs := unlock.Hubs{Network: backup.home.Network, Home: backup.latch.Home(), List: hub.Hubs, Learn: hub.Learn}
	backup.eventually("was told of the allowance", func() bool {
		advice := backup.latch.advice.Load()
		return advice != nil && advice.Broken >= keys.Generation
	})
	a.check(backup.latch.obey(a.ctx(), hubs, backup.latch.advice.Load()))
	if seal := sealOf(helpdesk, backup); seal == admin.Sealed || backup.superseded.Load() || backup.keys.Load().Generation != keys.Generation {
		t.Errorf("the copy has taken new keys, or the seal is %q", seal)
	}
}

func TestACopyThatTakesUpThePolicyFirstDoesNotSealTheHome(t *testing.T) {
	helpdesk, a, _ := newOrg(t)
	backup := a.down().backUpAsCopy()
	setPolicy(helpdesk, a, org.UnlockHub)
	backup.up().awaitSealed()
	hubs := must.Get(backup.home.keepers(backup.latch.Home()))
	backup.eventually("said that it is sealed", func() bool {
		enough, _ := hubs.Deposit(a.ctx(), backup.latch.depositor(backup.keys.Load()), unlock.Everyone)
		return enough
	})
	if seal := sealOf(helpdesk, backup); seal != admin.Unsealed {
		t.Errorf("the home opens with its secret alone, and its seal is %q", seal)
	}
	backup.down()
	a.up().awaitSealed()
	a.eventually("counted as sealed", func() bool { return sealOf(helpdesk, a) == admin.Sealed })
}

func TestReadingABackupHidesNoAllowance(t *testing.T) {
	helpdesk, a, _ := newOrg(t)
	setPolicy(helpdesk, a, org.UnlockHub)
	a.awaitSealed()
	backup := a.down().backUpAsCopy()
	must.Get(Unlock(a.ctx(), a.cfg, new(time.Hour)))
	for _, offline := range []*time.Duration{nil, new(time.Duration)} {
		must.Get(Unlock(a.ctx(), backup.cfg, offline))
		if seal := sealOf(helpdesk, a); seal != admin.Allowed {
			t.Fatalf("the home has an allowance, and its seal is %q", seal)
		}
	}
	must.Get(Unlock(a.ctx(), a.cfg, new(time.Duration)))
	if seal := sealOf(helpdesk, a); seal != admin.Unsealed {
		t.Errorf("the home has ended its allowance, and its seal is %q", seal)
	}
}

func TestABackupOpensAfterThePolicyHasEnded(t *testing.T) {
	helpdesk, a, _ := newOrg(t)
	setPolicy(helpdesk, a, org.UnlockHub)
	a.awaitSealed()
	backup := a.down().backUp()
	setPolicy(helpdesk, a.up(), org.UnlockLocal)
	a.eventually("followed the policy", func() bool { return !a.Latch().NeedsHub() })
	a.latch.advise(a.latch.advice.Load()) // It takes this only once it has obeyed the first.
	a.eventually("has no more to do", func() bool { return len(a.latch.advised) == 0 })
	must.Get(Unlock(a.ctx(), backup.cfg, nil))
	must.Get(helpdesk.Evictor.Evict(a.ctx(), "user", "a"))
	if _, err := Unlock(a.ctx(), backup.cfg, nil); err == nil {
		t.Error("the backup opens after the eviction")
	}
}

func TestAnAdminIsToldOfWritesToAnOpenFile(t *testing.T) {
	helpdesk, a, _ := newOrg(t)
	a.put("ledger", "old rows", replica.All)
	e := must.Get(a.Files().Stat(a.ctx(), "ledger"))
	state := drafts.State{Dir: e.Parent, Name: e.Name, Path: e.Path, File: e.File, Base: e.Content, Size: e.Content.Size, Mode: e.Mode}
	written := drafts.Changes{Written: []drafts.Span{{To: 3}}}
	a.check(drafts.New(a.home.Disk, drafts.NewSealer(draftKeys(a.keys.Load())[0])).Write(&state, strings.NewReader("new rows"), written, written))
	if a.down(); !warns(helpdesk, a, "1 file on no other device") {
		t.Error("no warning of the file")
	}
}

func warns(helpdesk *admin.Admin, n *node, text string) bool {
	warnings := must.Get(helpdesk.Evictor.Preview(n.ctx(), "user", n.ID().String())).Warnings
	return slices.ContainsFunc(warnings, func(warning string) bool { return strings.Contains(warning, text) })
}

func TestAnAdminIsToldOfWhatADeviceStoppedWith(t *testing.T) {
	helpdesk, a, b := newOrg(t)
	a.check(helpdesk.Operator.SetDepotSize(a.ctx(), 0)) // Or the last save might be deposited.
	a.put(".lockboxignore", "*.key\n", replica.All)
	b.down()
	a.put("wallet.key", "ignored", replica.Saved)
	a.put("thesis", "saved at the last moment", replica.Saved)
	a.down()
	for _, text := range []string{"1 ignored file", "1 file on no other device"} {
		if !warns(helpdesk, a, text) {
			t.Errorf("no warning of %s", text)
		}
	}
}

func TestAnAdminIsToldThatTheSecondCopyHasBeenEvicted(t *testing.T) {
	helpdesk, a, b := newOrg(t)
	desk := newNode(t)
	desk.cfg.Network = a.cfg.Network
	settle(a, b, desk.join(a, "desk", false))
	desk.down()
	a.put("work", "on two devices", replica.Synced)
	a.down()
	b.down()
	const text = "shared only with b"
	if warns(helpdesk, a, text) {
		t.Error("it warns while the other holder is a member")
	}
	plan := must.Get(helpdesk.Evictor.PlanEvictions(a.ctx(), strings.NewReader("user,device\nuser,a\nuser,b\n")))
	if warnings := plan.Outcomes[0].Warnings; !strings.Contains(strings.Join(warnings, " "), text) {
		t.Errorf("a list with both warns only %q", warnings)
	}
	must.Get(helpdesk.Evictor.Evict(a.ctx(), "user", "b"))
	a.eventually("was warned of", func() bool { return warns(helpdesk, a, text) })
}
