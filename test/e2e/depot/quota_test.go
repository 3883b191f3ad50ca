package depot

import (
	"errors"
	"regexp"
	"strings"
	"testing"

	"lockbox/test/proctest"
)

func TestAnAdminFindsWorkAtRiskAndGivesItRoom(t *testing.T) {
	t.Parallel()
	w := proctest.New(t)
	o := w.Org(1)
	o.Admin.Run("admin", "policy", "--depot-size", "3MB")
	devices := o.Circle("ada", "laptop", "desktop")
	laptop, desktop := devices[0], devices[1]
	desktop.Stop()
	laptop.Await("is alone with the depot", alone)
	laptop.Deposit("note", "small")
	video := proctest.Random(8 << 20)
	laptop.Save("video", video)
	lists := func(pattern string, flags ...string) {
		w.Eventually("the admin sees "+pattern, func() error {
			if table := o.Admin.Run(append([]string{"admin", "devices"}, flags...)...); !regexp.MustCompile(pattern).MatchString(table) {
				return errors.New(table)
			}
			return nil
		})
	}
	lists(`OLDEST +SIZE +DEPOT *\nada +laptop .* 1 \(\+1 deposited\) +(just now|.* ago) +[5-8]\.\d MB +full *\n$`, "--at-risk")

	says(t, o.Admin.Try(nil, "admin", "quota", "ada", "2MB"), 1, "must be larger")
	says(t, o.Admin.Try(nil, "admin", "quota", "", "20MB"), 2, "empty")
	says(t, o.Admin.Try(nil, "admin", "quota", "nobody", "20MB"), 1)
	says(t, o.Admin.Try(nil, "admin", "quota", "ada", "20MB"), 0, "may hold 20")
	says(t, o.Admin.Try(nil, "admin", "quota"), 0, "ada")
	lists(`laptop .* 0 \(\+2 deposited\)`)
	if table := o.Admin.Run("admin", "devices", "--at-risk"); strings.Contains(table, "laptop") {
		t.Errorf("still at risk: %s", table)
	}
	laptop.Kill()
	arrive(desktop)
	reads(t, desktop, "video", video)
}
