package locking

import (
	"errors"
	"strings"
	"testing"

	"lockbox/internal/fleet/admin"
	"lockbox/test/proctest"
)

func TestThePolicyOutlastsTheHubsAndTheRootKeysHome(t *testing.T) {
	t.Parallel()
	for _, devices := range []string{"on", "locked"} {
		t.Run(devices, func(t *testing.T) {
			t.Parallel()
			w := proctest.New(t)
			o := &office{World: w, Org: w.Org(1), t: t}
			o.hire()
			backup := o.copy(o.Admin.Home, o.Path("backup"))
			o.policy("hub", o.laptop, o.desktop)
			if o.awaitSeal(admin.Sealed); devices == "locked" {
				o.laptop.Run("lock")
				o.stop(o.desktop)
			}
			o.stop(o.Hubs...)
			o.replace(o.Hubs[0], "")
			o.replace(o.Admin, backup)
			o.start(o.Hubs...)

			newcomer, file := o.Node("newcomer"), o.Path("bob.enrol")
			o.Admin.Try(nil, "admin", "enrol", "bob", "--out", file)
			if devices == "locked" {
				refuses(t, o.laptop, "", "unlock")
				refuses(t, newcomer, "lost the organisation's unlock policy", "init", "--name", "new", "--enrol", file)
				refuses(t, o.Admin, "admin policy --unlock hub", "admin", "refill")
				o.policy("hub")
			}
			o.Eventually("the policy is back", func() error {
				if r := o.Admin.Try(nil, "admin", "policy"); !strings.Contains(r.Stdout, "policy is hub") {
					return errors.New(r.Stdout + r.Stderr)
				}
				return nil
			})
			newcomer.Run("init", "--name", "new", "--enrol", file)
			o.stop(o.Hubs...)
			refuses(t, newcomer, "hubs", "export", o.Path("out"))
		})
	}
}
