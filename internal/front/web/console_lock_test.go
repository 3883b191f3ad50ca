package web

import (
	"testing"
	"time"

	"lockbox/internal/front/api"
	"lockbox/test/proctest"
)

func TestConsoleSaysWhetherALaptopWasUnlocked(t *testing.T) {
	t.Parallel()
	w := proctest.New(t)
	company := w.Org(3)
	laptop := company.Circle("ana", hostile, "desktop")[0]
	company.Admin.Run("admin", "policy", "--unlock", "hub")
	laptop.Await("follows the policy", func(s api.Status) bool { return s.Unlock == "hub" })
	laptop.Run("lock")
	laptop.Run("unlock")
	laptop.Run("lock")
	company.Admin.Run("admin", "evict", "ana", laptop.ID, "--yes")

	b := browse(t, w, serve(t, company.Admin, "admin", "console"))
	b.fill("Any part", "ana")
	b.sees("1 device")
	b.press("ana")
	b.sees("It has not been unlocked since")
	b.inspect("eviction-locked")
	b.press("Compare with when it was lost")
	b.sees("Offline allowance", "taken while unlocked")
	ask := func(lost time.Duration, answer string) {
		t.Helper()
		b.eval(`document.getElementById("lost").value = "` + time.Now().Add(lost).Format("2006-01-02T15:04") + `"`)
		b.press("Answer")
		b.sees(answer)
	}
	ask(time.Minute, "No. It was locked")
	b.inspect("unlocked")
	ask(-time.Hour, "Yes. It was running")
	company.Hubs[0].Kill()
	ask(time.Minute, "Unknown. The records")
}
