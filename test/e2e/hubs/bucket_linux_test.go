package hubs

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"lockbox/internal/rules/org"
	"lockbox/internal/rules/parcel"
	"lockbox/internal/shell/hub/wire"
	"lockbox/internal/shell/link"
	"lockbox/test/hubtest"
	"lockbox/test/parceltest"
	"lockbox/test/proctest"
	"lockbox/test/weed"
)

func callDepot(t testing.TB, hub *proctest.Node, d *hubtest.Device, bulk bool) (*parceltest.Caller, error) {
	pipe, err := wire.DialPipe(t.Context(), link.TCP{}, d.Key, org.Hub{Addr: hub.Addr}, &wire.Depot{Circle: d.Log().ID()})
	if err != nil {
		return nil, err
	}
	return parceltest.As(d.Key, d.Log).Call(pipe, bulk), nil
}

func TestAHubKeepsItsDepotInABucket(t *testing.T) {
	w, o := newOrg(t, 1)
	hub, cluster := o.Hubs[0], weed.Start(t)
	for name, value := range cluster.Env {
		hub.Env = append(hub.Env, name+"="+value)
	}
	restart := func() {
		hub.Kill()
		hub.Up("--depot", "s3://"+weed.Bucket+"/fleet")
	}
	restart()
	o.Admin.Run("admin", "enrol", "ada", "--out", w.Path("ada.enrol"))
	desktop, err := hubtest.Found("desktop", w.ReadFile("ada.enrol"))
	must(t, err)
	laptop, err := desktop.Admit("laptop")
	must(t, err)
	desktop.Start(t.Context(), link.TCP{})
	defer desktop.Stop()
	// On a loaded machine one try can run out of time, and repeating it is safe.
	as := func(d *hubtest.Device, what string, do func(*parceltest.Caller) error) {
		w.Eventually(what, func() error {
			c, err := callDepot(t, hub, d, true)
			if err != nil {
				return err
			}
			defer c.Close()
			return errors.Join(desktop.Flush(t.Context()), do(c))
		})
	}
	author := parceltest.As(laptop.Key, laptop.Log)
	first, second := author.NewSave(50, 60_000), author.NewSave(2, 1000)
	homeIsEmpty := func() error {
		if packs, err := os.ReadDir(filepath.Join(hub.Home, "depot", "packs")); err != nil || len(packs) > 0 {
			return errors.Join(err, fmt.Errorf("it has %v", packs))
		}
		return nil
	}
	as(laptop, "a save is deposited", func(c *parceltest.Caller) error { return c.Deposit(first) })
	restart() // That seals its packs.
	w.Eventually("the packs have left the home", homeIsEmpty)

	_ = cluster.Gateway.Signal(syscall.SIGSTOP)
	as(laptop, "a save is deposited while the bucket is frozen", func(c *parceltest.Caller) error { return c.Deposit(second) })
	restart()
	as(desktop, "it is collected", func(c *parceltest.Caller) error { return c.Collect(second) })
	_ = cluster.Gateway.Signal(syscall.SIGCONT)
	w.Eventually("its packs have left the home too", homeIsEmpty)

	for size, code := range map[string]parcel.Code{"1MB": parcel.Full, "0": parcel.Off} {
		insist(w, o, "admin", "policy", "--depot-size", size)
		as(laptop, "a deposit is refused", func(c *parceltest.Caller) error {
			err := c.Deposit(author.NewSave(1, 1000))
			if refusal, ok := errors.AsType[*parcel.Refusal](err); ok && refusal.Code == code {
				return nil
			} else if err == nil {
				t.Fatalf("a depot of size %s has taken more", size)
			}
			return err
		})
	}
	as(desktop, "both are collected from the bucket", func(c *parceltest.Caller) error { return errors.Join(c.Collect(first), c.Collect(second)) })

	insist(w, o, "admin", "evict", "ada", "laptop", "--yes")
	w.Eventually("the admin sees the laptop's work", func() error {
		if r := o.Admin.Try(nil, "admin", "evictions", "ada"); !strings.Contains(r.Stdout, "laptop left 2 parcels") {
			return fmt.Errorf("%+v", r)
		}
		return nil
	})

	hub.Stop()
	for place, want := range map[string]string{"": "its packs are in s3://depot/fleet/hub-", w.Path("absent"): "a directory that exists", "s3://": "cannot be a bucket"} {
		if r := hub.Try(nil, append(hub.Serve, "--depot="+place)...); r.Status == 0 || !strings.Contains(r.Stderr, want) {
			t.Errorf("--depot=%s gives %+v", place, r)
		}
	}
}
