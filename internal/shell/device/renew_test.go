package device

import (
	"context"
	"errors"
	"io"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"lockbox/internal/base/disk"
	"lockbox/internal/fleet/admin"
	"lockbox/internal/replica"
	"lockbox/internal/rules/org"
	"lockbox/internal/rules/share"
	"lockbox/internal/shell/link"
	"lockbox/internal/shell/unlock"
	"lockbox/internal/storage/identity"
)

// freeBlocks is a disk that never forgets what has been under identity/.
type freeBlocks struct {
	disk.FS
	mu    sync.Mutex
	blobs [][]byte
}

func (f *freeBlocks) Rename(from, to string) error {
	if data, err := disk.ReadFile(f.FS, from); err == nil && strings.HasPrefix(to, "identity/") {
		f.mu.Lock()
		f.blobs = append(f.blobs, data)
		f.mu.Unlock()
	}
	return f.FS.Rename(from, to)
}

func (n *node) keepFreeBlocks() *freeBlocks {
	f := &freeBlocks{FS: disk.Dir(n.cfg.Home)}
	n.cfg.Disk = f
	return f
}

// loot returns all the keys that the blocks and the local secret give, with no hub.
func (f *freeBlocks) loot(n *node) (found []*identity.Keys) {
	scratch := disk.Dir(n.t.TempDir())
	n.check(scratch.Mkdir("identity"))
	var guarded []*identity.Guarded
	var allowances []*unlock.Allowance
	for _, blob := range f.blobs {
		n.check(errors.Join(disk.WriteFile(scratch, "blob", blob), disk.WriteFile(scratch, "identity/offline", blob)))
		keys, err := identity.Load(scratch, "blob", n.cfg.Secret)
		if g, ok := errors.AsType[*identity.Guarded](err); ok {
			guarded = append(guarded, g)
		} else if err == nil {
			found = append(found, keys)
		} else if a, _ := unlock.Allowed(scratch, time.Time{}); a != nil {
			allowances = append(allowances, a)
		}
	}
	for _, g := range guarded {
		var shares []share.Share
		for _, keys := range found {
			shares = append(shares, keys.Share())
		}
		for _, a := range allowances {
			s, _ := a.Share(g.Asker)
			shares = append(shares, s)
		}
		for _, s := range shares {
			if keys, err := g.Open(s); err == nil {
				found = append(found, keys)
			}
		}
	}
	return found
}

// opens reports whether some keys read a file from a copy of a stopped home, with no hub.
func (n *node) opens(keys *identity.Keys, path string) bool {
	cfg := Config{Home: filepath.Join(n.t.TempDir(), "copy"), Secret: n.cfg.Secret, Network: &unplugging{Network: link.TCP{}}}
	n.check(os.CopyFS(cfg.Home, os.DirFS(n.cfg.Home)))
	bare := *keys
	bare.Ticket = nil
	n.check(bare.Save(disk.Dir(cfg.Home), identity.KeysFile, cfg.Secret))
	if path != ".env" {
		n.check(os.RemoveAll(filepath.Join(cfg.Home, "ignored"))) // or failing to open it would hide the rest
	}
	d, err := OpenForExport(cfg)
	if err != nil {
		return false
	}
	defer d.Close()
	f, err := d.Files().Open(n.ctx(), path)
	if err != nil {
		return false
	}
	defer f.Close()
	_, err = io.ReadAll(io.NewSectionReader(f, 0, f.Size()))
	return err == nil
}

// await waits for a condition, and starts the device again after each renewal, as `up` does.
func (n *node) await(what string, holds func() bool) {
	n.t.Helper()
	n.eventually(what, func() bool {
		if renewal, ok := errors.AsType[*Renewal](n.Err()); ok {
			cfg := n.down().cfg
			n.cfg, _ = cfg.With(renewal.Key)
			n.up().cfg = cfg
		}
		return holds()
	})
}

func (n *node) awaitSealed() { n.await("was sealed", func() bool { return n.Latch().Sealed() }) }

func setPolicy(helpdesk *admin.Admin, n *node, policy string) {
	n.check(helpdesk.Locking.SetPolicy(n.ctx(), policy))
}

// askPolicy is for setting a scene. Policy gives up after 3 s, which a busy machine may take.
func (n *node) askPolicy(hubs unlock.Hubs) (policy *org.Notice) {
	n.t.Helper()
	n.eventually("heard the policy", func() bool {
		var err error
		policy, err = hubs.Policy(n.ctx(), "", nil, false)
		return err == nil
	})
	return policy
}

func TestNoKeyThatWorksWasEverOnTheDiskWithoutTheShare(t *testing.T) {
	allow := func(n *node, span time.Duration) {
		key, err := Unlock(n.ctx(), n.cfg, &span)
		n.check(err)
		n.Latch().Continue(key)
	}
	// Each has the node join and come under the policy, and calls early before the last step.
	for name, scene := range map[string]func(helpdesk *admin.Admin, a, n *node, early func()){
		"joins under the policy": func(helpdesk *admin.Admin, a, n *node, early func()) {
			setPolicy(helpdesk, a, org.UnlockHub)
			a.awaitSealed()
			n.join(a, "n", false)
			early()
		},
		"founds under the policy": func(helpdesk *admin.Admin, a, n *node, early func()) {
			enrolment, err := helpdesk.Staff.Enrol("other")
			a.check(err)
			setPolicy(helpdesk, a, org.UnlockHub)
			n.init("n", enrolment)
			early()
		},
		"takes it up later": func(helpdesk *admin.Admin, a, n *node, early func()) {
			n.join(a, "n", false)
			early()
			setPolicy(helpdesk, a, org.UnlockHub)
		},
		"was guarded by the release that kept its keys": func(helpdesk *admin.Admin, a, n *node, early func()) {
			n.join(a, "n", false)
			early()
			keys := n.down().keysOnDisk()
			setPolicy(helpdesk, a, org.UnlockHub)
			hubs, err := n.home.keepers(share.HomeOf(keys.Circle, keys.ID))
			n.check(err)
			n.check(keys.SignTicket(n.askPolicy(hubs)))
			_, err = hubs.Deposit(n.ctx(), unlock.Depositor{Key: keys.Sign, Share: keys.Share(), Ticket: keys.Ticket}, unlock.Everyone)
			n.check(errors.Join(err, keys.Save(n.cfg.Disk, identity.KeysFile, n.cfg.Secret)))
			n.up()
		},
		"ends an allowance": func(helpdesk *admin.Admin, a, n *node, early func()) {
			setPolicy(helpdesk, a, org.UnlockHub)
			a.awaitSealed()
			allow(n.join(a, "n", false), time.Hour)
			early()
			allow(n, 0)
		},
		"lets an allowance run out": func(helpdesk *admin.Admin, a, n *node, early func()) {
			setPolicy(helpdesk, a, org.UnlockHub)
			a.awaitSealed()
			allow(n.join(a, "n", false), time.Hour)
			early()
			allow(n, time.Second)
		},
		"sees it go off and on": func(helpdesk *admin.Admin, a, n *node, early func()) {
			setPolicy(helpdesk, a, org.UnlockHub)
			a.awaitSealed()
			n.join(a, "n", false)
			setPolicy(helpdesk, a, org.UnlockLocal)
			n.eventually("did without the hubs", func() bool { return !n.Latch().NeedsHub() })
			early()
			setPolicy(helpdesk, a, org.UnlockHub)
		},
		"joins again with its key": func(helpdesk *admin.Admin, a, n *node, early func()) {
			n.join(a, "n", false)
			early()
			a.evict(n)
			n.eventually("heard", func() bool { return !n.Log().Live(n.ID()) })
			setPolicy(helpdesk, a, org.UnlockHub)
			a.awaitSealed()
			n.down().join(a, "n", true)
		},
	} {
		t.Run(name, func(t *testing.T) {
			helpdesk, a, _ := newOrg(t)
			n := newNode(t)
			n.cfg.Network = a.cfg.Network
			blocks := n.keepFreeBlocks()
			scene(helpdesk, a, n, func() {
				n.eventually("caught up", func() bool { return n.Files().Replica().Ready(n.ctx()) == nil })
				n.put(".lockboxignore", ".env\n", replica.Saved)
				n.put("early", "1", replica.Saved)
				n.put(".env", "2", replica.Saved)
			})
			n.awaitSealed()
			n.reads("early", "1")
			n.reads(".env", "2")
			n.put("late", "3", replica.Saved)
			own := n.keys.Load()
			loot := blocks.loot(n.down())
			if strings.HasSuffix(name, "under the policy") != (len(loot) == 0) {
				t.Errorf("the disk has had %d sets of keys without their share", len(loot))
			}
			for _, path := range []string{"early", ".env", "late"} {
				if !n.opens(own, path) {
					t.Fatalf("the device's own keys do not open %s", path)
				}
				for _, keys := range loot {
					if n.opens(keys, path) {
						t.Errorf("keys of generation %d, from a free block, open %s", keys.Generation, path)
					}
				}
			}
		})
	}
}

func TestARenewedDeviceStillSyncs(t *testing.T) {
	helpdesk, a, b := newOrg(t)
	a.put("before", "1", replica.All)
	b.down()
	setPolicy(helpdesk, a, org.UnlockHub)
	if a.awaitSealed(); a.Status().Unsynced > 0 {
		t.Error("it has forgotten that the other device has a copy")
	}
	b.up().awaitSealed()
	settle(a, b)
	a.put("there", "2", replica.All)
	b.put("back", "3", replica.All)
	b.reads("before", "1")
	b.reads("there", "2")
	a.reads("back", "3")
	if report, err := a.Verify(a.ctx()); err != nil || report.Damaged > 0 {
		t.Fatalf("verify gave %+v: %v", report, err)
	}
}

type noNewFile struct{ disk.FS }

func (noNewFile) Create(string) (disk.File, error) { return nil, syscall.ENOSPC }

func TestAnAllowanceThatOnlyTheHubsKnowOfIsRenewedToo(t *testing.T) {
	helpdesk, a, _ := newOrg(t)
	setPolicy(helpdesk, a, org.UnlockHub)
	a.awaitSealed()
	before, cfg := a.keys.Load().Generation, a.down().cfg
	cfg.Disk = noNewFile{disk.Dir(cfg.Home)}
	if _, err := Unlock(a.ctx(), cfg, new(time.Hour)); err == nil {
		t.Fatal("the allowance was written")
	}
	a.up().await("counted as sealed again", func() bool {
		devices, _ := helpdesk.Fleet.Devices(a.ctx(), "user")
		return slices.ContainsFunc(devices, func(d admin.Device) bool { return d.Name == "a" && d.Seal == admin.Sealed })
	})
	if a.keys.Load().Generation == before {
		t.Error("it has the same keys")
	}
}

// hubless is a network on which the hub cannot be dialled.
type hubless struct {
	link.TCP
	hub string
}

func (h hubless) Dial(ctx context.Context, addr string) (net.Conn, error) {
	if addr == h.hub {
		return nil, errors.New("blocked")
	}
	return h.TCP.Dial(ctx, addr)
}

func TestUnderThePolicyNoHomeIsMadeWithoutTheHubs(t *testing.T) {
	helpdesk, a, _ := newOrg(t)
	setPolicy(helpdesk, a, org.UnlockHub)
	a.awaitSealed()
	enrolment, err := helpdesk.Staff.Enrol("other")
	a.check(err)
	n, records := newNode(t), a.Log().Len()
	n.cfg.Network = hubless{hub: helpdesk.Hubs().Hubs[0].Addr}
	blocks := n.keepFreeBlocks()
	_, _, initErr := Init(n.cfg, "n", enrolment)
	_, joinErr := Join(n.ctx(), n.cfg, a.invite(), "n", false)
	for _, err := range []error{initErr, joinErr} {
		if err == nil || !strings.Contains(err.Error(), "needs the hubs") {
			t.Errorf("got %v", err)
		}
	}
	if len(blocks.blobs) > 0 || a.Log().Len() != records {
		t.Error("keys were written, or the join recorded")
	}
}

func TestAGuardedHomeDoesNotLeaveThePolicyUnseen(t *testing.T) {
	helpdesk, a, _ := newOrg(t)
	setPolicy(helpdesk, a, org.UnlockHub)
	a.awaitSealed()
	a.put("plan", "kept", replica.Saved)
	old := a.down().ID()
	a.cfg.LeaveOrg = true
	if _, _, err := Refound(a.cfg, "a", nil); !errors.Is(err, ErrNeedsRelease) {
		t.Fatalf("leaving the organisation gave %v", err)
	}
	enrolment, err := helpdesk.Staff.Enrol("user")
	a.check(err)
	_, _, err = Refound(a.cfg, "again", enrolment)
	a.check(err)
	devices, err := helpdesk.Fleet.Devices(a.ctx(), "user")
	a.check(err)
	for _, d := range devices {
		if d.ID == old.String() && d.State != "left" {
			t.Errorf("the admin still sees %+v", d)
		}
	}
	if a.up().reads("plan", "kept"); !a.Latch().Sealed() {
		t.Error("the new circle's device is not sealed")
	}
}
