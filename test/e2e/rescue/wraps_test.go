package rescue

import (
	"errors"
	"slices"
	"testing"

	"lockbox/internal/front/api"
)

func TestWrapsThat031HasMadeForAStandbyGoAtTheUpgrade(t *testing.T) {
	release := release031(t)
	c := newCompany(t, 1, "laptop")
	laptop := c.devices[0]
	restartAs(release, laptop)
	laptop.Save("diary", "on the old release")
	restartAs(c.Binary, laptop)
	c.Eventually("only the member has a wrap", func() error {
		var stored api.Inspection
		laptop.JSON(&stored, "inspect", "diary")
		if !slices.Equal(stored.Recipients, laptop.Status().Members) {
			return errors.New("the standby has one too")
		}
		return nil
	})
}
