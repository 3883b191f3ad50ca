package web

import (
	"errors"
	"testing"

	"lockbox/internal/fleet/admin"
	"lockbox/test/proctest"
)

func TestConsoleActsOnNoWarningThatItHasNotShown(t *testing.T) {
	t.Parallel()
	for link, button := range map[string]string{"Evict laptop": "Evict it", "Offboard": "Offboard them"} {
		t.Run(link, func(t *testing.T) {
			t.Parallel()
			w := proctest.New(t)
			company := w.Org(1)
			devices := company.Circle("ada", "laptop", "desktop")
			devices[1].Stop()
			b := openPerson(t, w, company.Admin, "ada")
			b.press(link)
			b.sees("What follows")
			devices[0].Save("plans", "the only copy")
			devices[0].Stop() // A device reports at once when it connects.
			devices[0].Up()
			w.Eventually("the hub knows of the file", func() error {
				var atRisk []admin.Device
				if company.Admin.JSON(&atRisk, "admin", "devices", "--unsynced"); len(atRisk) == 0 {
					return errors.New("it does not")
				}
				return nil
			})
			b.press(button)
			b.sees("nothing was done")
			wantEvictions(t, company, 0)
		})
	}
}
