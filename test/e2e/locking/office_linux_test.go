package locking

import (
	"crypto/rand"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"lockbox/internal/base/disk"
	"lockbox/internal/fleet/admin"
	"lockbox/internal/fleet/hub/vault"
	"lockbox/internal/front/api"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/share"
	"lockbox/test/proctest"
)

// An office is an organisation under the hub policy, with one user.
type office struct {
	*proctest.World
	*proctest.Org
	t               *testing.T
	laptop, desktop *node
	home            share.Home // the laptop's
	secret          string     // the content of the file "plans"
}

func newOffice(t *testing.T, hubs int) *office {
	w := proctest.New(t)
	o := &office{World: w, Org: w.Org(hubs), t: t}
	o.hire()
	o.policy("hub", o.laptop, o.desktop)
	o.awaitPieces(min(hubs, 3))
	o.awaitSeal(admin.Sealed)
	return o
}

// hire starts the user's devices.
func (o *office) hire() {
	o.secret = rand.Text()
	devices := o.Org.Circle("ana", "laptop", "desktop")
	o.laptop, o.desktop = devices[0], devices[1]
	o.laptop.Put("plans", o.secret)
	s := o.laptop.Status()
	id, _ := hex.DecodeString(s.Circle + s.Device)
	o.home = share.HomeOf(circle.ID(id), circle.DeviceID(id[32:]))
}

func (o *office) policy(unlock string, followers ...*node) {
	o.Admin.Run("admin", "policy", "--unlock", unlock)
	for _, n := range followers {
		n.Await("follows the policy", func(s api.Status) bool { return s.Unlock == unlock })
	}
}

func (o *office) evict() {
	var e admin.Eviction
	if o.Admin.JSON(&e, "admin", "evict", "ana", "laptop", "--yes"); e.State == admin.Pending {
		o.t.Fatalf("the eviction is %+v", e)
	}
}

func (o *office) stop(nodes ...*node) {
	for _, n := range nodes {
		n.Kill()
	}
}

func (o *office) start(nodes ...*node) {
	for _, n := range nodes {
		n.Up()
	}
}

// replace replaces a stopped node's home with a copy of a directory, or with nothing.
func (o *office) replace(n *node, with string) {
	must(o.t, os.RemoveAll(n.Home))
	if with != "" {
		o.copy(with, n.Home)
	}
}

func (o *office) copy(from, to string) string {
	must(o.t, filepath.WalkDir(from, func(path string, d os.DirEntry, err error) error {
		if target := to + strings.TrimPrefix(path, from); err == nil && d.IsDir() {
			return os.MkdirAll(target, 0o700)
		} else if err == nil && d.Type().IsRegular() {
			data, _ := os.ReadFile(path) // A temporary file may go meanwhile.
			return os.WriteFile(target, data, 0o600)
		}
		return err
	}))
	return to
}

// holders returns the hubs that have a piece of the laptop's share. It looks at
// copies, since opening a vault may write to it.
func (o *office) holders() (hubs []*node) {
	for _, hub := range o.Hubs {
		if _, err := os.Stat(hub.Home + "/shares"); err != nil {
			continue
		}
		dir := o.t.TempDir()
		o.copy(hub.Home+"/shares", dir+"/shares")
		if e, _ := o.entry(dir); e != nil && e.Piece != nil {
			hubs = append(hubs, hub)
		}
	}
	return hubs
}

// entry returns what a hub's home has on the laptop. No disk here is rolled back whole.
func (o *office) entry(home string) (*vault.Entry, error) {
	return vault.New(disk.Dir(home), func() int64 { return 0 }).Get(o.home)
}

func (o *office) awaitPieces(n int) {
	o.Eventually(fmt.Sprint(n, " hubs hold pieces"), func() error {
		if got := len(o.holders()); got != n {
			return fmt.Errorf("%d do", got)
		}
		return nil
	})
}

// awaitSeal waits until the admin's listings say so of the laptop.
func (o *office) awaitSeal(want string) {
	o.t.Helper()
	for _, command := range [][]string{{"admin", "devices"}, {"admin", "devices", "ana"}} {
		o.Eventually("the laptop's seal is "+want, func() error {
			var devices []admin.Device
			r := o.Admin.Try(nil, append(command, "--json")...)
			_ = json.Unmarshal([]byte(r.Stdout), &devices)
			if !slices.ContainsFunc(devices, func(d admin.Device) bool { return d.ID == o.home.Device.String() && d.Seal == want }) {
				return fmt.Errorf("%q gives %+v", command, r)
			}
			return nil
		})
	}
}

// lock asks about the laptop. A hub may be down.
func (o *office) lock(lost time.Time) admin.Lock {
	o.t.Helper()
	var locks []admin.Lock
	r := o.Admin.Try(nil, "--json", "admin", "locks", "ana", "laptop", "--since", lost.Format(time.RFC3339Nano))
	if err := json.Unmarshal([]byte(r.Stdout), &locks); err != nil || len(locks) != 1 {
		o.t.Fatalf("admin locks gave %+v", r)
	}
	return locks[0]
}

func (o *office) awaitLock(state string) {
	o.Eventually("the laptop counts as "+state, func() error {
		if l := o.lock(time.Now()); l.State != state {
			return errors.New(l.Summary)
		}
		return nil
	})
}

// steal locks the laptop, and copies its disk to a machine that has its secret too.
func (o *office) steal() *node {
	o.laptop.Run("lock")
	thief := o.Node("thief")
	o.copy(o.laptop.Home, thief.Home)
	return thief
}

// opensNothing tries the home in the ways that the program opens one.
func (o *office) opensNothing(thief *node) {
	o.t.Helper()
	out := o.Path("loot")
	if r := thief.Try(nil, "export", out); r.Status == 0 || !strings.Contains(r.Stderr, "hubs") {
		o.t.Fatalf("export gave %+v", r)
	}
	if _, err := os.Stat(out); err == nil {
		o.t.Fatal("export wrote something")
	}
	thief.Up()
	awaitLocked(o.World, thief)
	refuses(o.t, thief, "locked", "cat", "plans")
	thief.Stop()
}

func (o *office) unlocks(n *node) {
	o.t.Helper()
	o.Eventually(n.Name+" unlocks", func() error { return n.Machine.Run("unlock") })
	if got := n.Cat("plans"); got != o.secret {
		o.t.Fatalf("the file holds %q", got)
	}
}

// release has the evicted laptop unlock with a release, and stops it.
func (o *office) release() {
	o.t.Helper()
	o.Eventually("the laptop is released", func() error {
		refuses(o.t, o.laptop, "", "unlock")
		return o.Admin.Machine.Run("admin", "release", "ana", "laptop", "--yes")
	})
	o.laptop.Run("unlock")
	if left := len(o.holders()); left > 0 {
		o.t.Errorf("%d hubs still hold a piece of the release", left)
	}
	o.laptop.Stop()
}

// ownerGetsIn releases the evicted laptop for an export, and again to take its files back into the circle.
func (o *office) ownerGetsIn() {
	o.t.Helper()
	o.release()
	o.laptop.Run("export", o.Path("returned"))
	if got, err := os.ReadFile(o.Path("returned/plans")); string(got) != o.secret {
		o.t.Fatalf("the owner got %q: %v", got, err)
	}
	refuses(o.t, o.laptop, "hubs", "export", o.Path("again"))
	o.laptop.Up()
	awaitLocked(o.World, o.laptop)
	o.release()
	o.laptop.Join(o.desktop)
	o.laptop.Up()
	awaitAcrossLock(o.World, o.laptop, "is under the policy again", func(s api.Status) bool { return s.State == "member" && s.Unlock == "hub" })
}

// nextSecond waits for a time that differs from now in whole seconds, as hubs and notices count.
func nextSecond() { time.Sleep(time.Until(time.Now().Truncate(time.Second).Add(time.Second))) }
