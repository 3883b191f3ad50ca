package web

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"lockbox/internal/fleet/admin"
	"lockbox/test/proctest"
)

func awaitDevice(w *proctest.World, company *proctest.Org, n *proctest.Node, holds func(admin.Device) bool) {
	w.Eventually("the admin sees how "+n.Name+" stands", func() error {
		var devices []admin.Device
		if company.Admin.JSON(&devices, "admin", "devices"); !slices.ContainsFunc(devices, func(d admin.Device) bool { return d.ID == n.ID && holds(d) }) {
			return errors.New("not yet")
		}
		return nil
	})
}

func isSealed(d admin.Device) bool { return d.Seal == admin.Sealed }

func (b *browser) openPerson(user string) {
	b.t.Helper()
	b.press("People")
	b.fill("Any part", user)
	b.sees(" device")
	b.press(user)
}

// nextSecond waits for a time that the page can tell from now.
func nextSecond() time.Time {
	next := time.Now().Truncate(time.Second).Add(time.Second)
	time.Sleep(time.Until(next))
	return next
}

func TestConsoleSaysWhetherALaptopWasUnlocked(t *testing.T) {
	t.Parallel()
	w := proctest.New(t)
	company := w.Org(3)
	laptop := company.Circle("ana", hostile, "desktop")[0]
	b := browse(t, w, serve(t, company.Admin, "admin", "console"))
	b.openPerson("ana")
	b.sees("Evict")
	company.Admin.Run("admin", "policy", "--unlock", "hub") // while the console runs
	awaitDevice(w, company, laptop, isSealed)
	b.sees("eviction seals it")
	b.press("Has it been unlocked? " + hostile)
	ask := func(lost time.Time, answer string) {
		t.Helper()
		b.eval(`document.getElementById("lost").value = "` + lost.Format("2006-01-02T15:04:05") + `"`)
		b.press("Answer")
		b.sees(answer)
	}
	ask(nextSecond(), "Yes. It was running") // It has been online all along.
	laptop.Run("lock")
	lost := nextSecond()
	ask(lost, "No. It was locked")
	b.inspect("unlocked")
	b.eval(`String(document.getElementById("lost").dispatchEvent(new Event("input", {bubbles: true})))`)
	b.lacks("No. It was locked")
	ask(lost.Add(time.Hour), "has yet to come")
	b.lacks("No. It was locked")

	ask(lost, "No. It was locked")
	laptop.Run("unlock") // by the thief
	b.sees("Yes. It was running")
	laptop.Run("lock")
	company.Admin.Run("admin", "evict", "ana", laptop.ID, "--yes")
	b.openPerson("ana")
	b.sees("It may have been unlocked until", "does not take back what was read")
	if b.eval(`document.querySelector(".notice.good")?.innerText ?? ""`) != "" {
		t.Error("the page reassures, though it does not know when the laptop was lost")
	}
	b.inspect("eviction-locked")
	b.press("Compare with when it was lost")
	b.sees("Offline allowance", "taken while unlocked")
	ask(lost, "Yes. It was running")
	company.Hubs[0].Kill()
	ask(nextSecond(), "Unknown. The records")
}

func TestConsoleAndCommandsSayWhatAnEvictionSeals(t *testing.T) {
	t.Parallel()
	w := proctest.New(t)
	company := w.Org(3)
	company.Admin.Run("admin", "policy", "--unlock", "hub")
	company.Admin.Run("admin", "policy", "--depot-size", "0") // So the laptop does have the only copies.
	devices := company.Circle("ana", "laptop", "desktop")
	laptop, desktop := devices[0], devices[1]
	desktop.Run("unlock", "--offline-for=90d")
	desktop.Stop()
	for _, name := range []string{"a", "b", "c"} {
		laptop.Save(name, "only here")
	}
	awaitDevice(w, company, laptop, func(d admin.Device) bool { return isSealed(d) && d.AtRisk() && *d.Unsynced == 3 })

	b := browse(t, w, serve(t, company.Admin, "admin", "console"))
	for _, c := range []struct {
		button  string
		command []string
		says    []string
	}{
		{"Evict laptop", []string{"evict", "ana", "laptop"}, []string{"3 files on no other device. Evicting it seals the only copy.", "The files on it are sealed", "lockbox admin release"}},
		{"Evict desktop", []string{"evict", "ana", "desktop"}, []string{"does not seal its files: it has had an offline allowance", "It keeps the files that it has"}},
		{"Offboard", []string{"offboard", "ana"}, []string{"laptop: At its last contact it had 3 files", "desktop: Evicting it does not seal", "1 of the 2 devices are sealed", "lockbox admin release"}},
	} {
		b.openPerson("ana")
		b.press(c.button)
		c.says = append(c.says, admin.Uncounted)
		b.sees(c.says...)
		b.inspect("sealing-" + strings.Join(c.command, "-"))
		r := company.Admin.Try(nil, slices.Concat([]string{"admin"}, c.command, []string{"--dry-run"})...)
		for _, sentence := range c.says {
			if !strings.Contains(r.Stdout+r.Stderr, sentence) {
				t.Errorf("%q lacks %q: %+v", c.command, sentence, r)
			}
		}
	}
	b.press("Fleet")
	b.press("Devices that need attention")
	b.sees("Not sealed by an eviction", "not sealed: offline allowance until", admin.Uncounted)
	if r := company.Admin.Try(nil, "admin", "devices", "--unsynced"); !strings.Contains(r.Stderr, admin.Uncounted) {
		t.Errorf("the list does not say what it leaves out: %+v", r)
	}
	b.inspect("devices-unsealed")
	if out := company.Admin.Try(nil, "admin", "devices", "--unsealed").Stdout; !strings.Contains(out, "not sealed: offline allowance") || strings.Contains(out, "eviction seals it") {
		t.Errorf("the unsealed devices are %s", out)
	}
}

func TestConsoleAfterAnOffboarding(t *testing.T) {
	t.Parallel()
	w := proctest.New(t)
	company := w.Org(3)
	devices := company.Circle("ana", "laptop", "desktop", "tablet")
	devices[2].Stop()
	awaitDevice(w, company, devices[2], func(d admin.Device) bool { return !d.Online })
	company.Admin.Run("admin", "offboard", "ana", "--yes")

	b := browse(t, w, serve(t, company.Admin, "admin", "console"))
	b.openPerson("ana")
	b.sees("Offboarded")
	b.until(`[...document.querySelectorAll(".notice")].map(n => n.innerText).join("|") + "$"`,
		"|Removed too, and not known to have heard: tablet.$")
	b.lacks("heard: laptop", "heard: desktop", "Leaving the organisation")
	b.inspect("offboarded")
}
