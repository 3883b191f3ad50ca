package hubs

import (
	"errors"
	"os"
	"testing"

	"lockbox/internal/fleet/admin"
	"lockbox/internal/shell/link"
	"lockbox/test/hubtest"
	"lockbox/test/parceltest"
	"lockbox/test/proctest"
)

func TestKeepersOf031ShareParcelsWithOursThroughAnUpgrade(t *testing.T) {
	release := os.Getenv("LOCKBOX_031")
	if release == "" {
		t.Skip("only with a release in LOCKBOX_031")
	}
	w, o := newOrg(t, 3)
	restart := func(hub *proctest.Node, program string) {
		hub.Kill()
		hub.Program = program
		hub.Up()
		awaitHubs(w, o, func(admin.HubHealth) bool { return true })
	}
	restart(o.Hubs[1], release)
	restart(o.Hubs[2], release)
	o.Admin.Run("admin", "enrol", "ada", "--out", w.Path("ada.enrol"))
	desktop, err := hubtest.Found("desktop", w.ReadFile("ada.enrol"))
	must(t, err)
	laptop, err := desktop.Admit("laptop")
	must(t, err)
	desktop.Start(t.Context(), link.TCP{})
	defer desktop.Stop()
	at := func(hub *proctest.Node, d *hubtest.Device, what string, do func(*parceltest.Caller) error) {
		w.Eventually(what, func() error {
			c, err := callDepot(t, hub, d, false)
			if err != nil {
				return err
			}
			defer c.Close()
			return errors.Join(desktop.Flush(t.Context()), do(c))
		})
	}
	author := parceltest.As(laptop.Key, laptop.Log)
	for _, upgraded := range o.Hubs[1:] {
		for _, hub := range o.Hubs {
			for _, s := range []parceltest.Save{author.NewSave(1, 1000), author.NewSave(50, 60_000)} {
				at(hub, laptop, "a save is deposited", func(c *parceltest.Caller) error { return c.Deposit(s) })
				for _, other := range o.Hubs {
					at(other, desktop, "each keeper has it", func(c *parceltest.Caller) error { return c.Collect(s) })
				}
				at(hub, desktop, "it is released", func(c *parceltest.Caller) error { c.Release(s); _, err := c.Listed(); return err })
			}
		}
		for _, hub := range o.Hubs {
			at(hub, desktop, "each keeper has let all go", func(c *parceltest.Caller) error {
				listed, err := c.Listed()
				if len(listed) > 0 {
					return errors.New("it lists a parcel")
				}
				return err
			})
		}
		restart(upgraded, w.Binary)
	}
}
