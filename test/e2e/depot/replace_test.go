package depot

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"lockbox/internal/base/disk"
	"lockbox/internal/front/api"
	"lockbox/test/proctest"
)

func TestWhatWaitsInAHubIsNotLostWhenItIsReplaced(t *testing.T) {
	h := newHome(t)
	report := proctest.Random(2 << 20)
	h.laptop.Deposit("report", report)
	h.laptop.Kill()
	h.desktop.Up()
	h.desktop.Deposit("note", "for the laptop")
	code := h.Node("next").RunPersonalHub()
	h.desktop.Run("adopt", code)
	h.hub.Kill()
	reads(t, h.desktop, "report", report)
	h.desktop.Run("sync", "--wait=deposited", patience)
	h.desktop.Kill()

	h.laptop.Up()
	h.laptop.Run("adopt", code)
	h.laptop.Run("sync", "--wait=deposited", patience)
	reads(t, h.laptop, "note", "for the laptop")
}

func TestAHubThatWasGivenUpCarriesNothing(t *testing.T) {
	h := newHome(t)
	h.desktop.Up()
	h.laptop.Stop()
	h.desktop.Run("adopt", h.Node("next").RunPersonalHub())
	h.desktop.Stop()

	// The laptop cannot save the choice, and so is never sent on.
	if err := os.MkdirAll(filepath.Join(h.laptop.Home, "adoption"+disk.TempSuffix, "in the way"), 0o700); err != nil {
		t.Fatal(err)
	}
	h.laptop.Up()
	h.laptop.Await("is on the former hub", func(s api.Status) bool { return s.HubConnected })
	if r := h.laptop.Try(strings.NewReader("late"), "put", "-", "secret", "--wait=deposited", "--timeout=8s"); r.Status == 0 {
		t.Errorf("a hub that hears of no eviction has taken a deposit: %+v", r)
	}

	h.hub.Kill()
	h.desktop.Up()
	h.laptop.Stop()
	h.desktop.Run("adopt", h.hub.RunPersonalHub())
	h.desktop.Deposit("note", "it serves again")
}
