package rescue

import (
	"testing"

	"lockbox/internal/front/api"
)

func TestAMachineWithNoFolderSendsNothingThatTheFoldersRulesCover(t *testing.T) {
	c := newCompany(t, 3, "laptop")
	laptop := c.devices[0]
	laptop.Save(".lockboxignore", ".env\n")
	keeps(laptop, 1)
	id := laptop.Status().Device
	laptop.Kill()
	c.Admin.Run("admin", "evict", id, "--yes")
	fresh := c.Rescue("fresh", "ada", c.phrase)
	fresh.Up()
	fresh.Save("project/.env", "secret")
	fresh.Save("project/main.c", "code")
	fresh.Stop()
	if r := c.try(fresh, c.approve, "--before", "laptop=now", "--yes"); r.Status != 0 {
		t.Fatalf("%+v", r)
	}
	fresh.Up()
	fresh.Await("has taken the file back", func(s api.Status) bool { return s.Ignored == 1 })
	c.says(fresh.Cat("project/.env")+fresh.Cat("project/main.c"), "secretcode")
}
