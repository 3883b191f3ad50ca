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

func TestAdoptAsksBeforeItGivesUpAHubThatMayHaveLeftWork(t *testing.T) {
	h := newHome(t)
	h.desktop.Up()
	h.desktop.Run("pause")
	h.desktop.Stop()
	h.laptop.Deposit("thesis", "the last chapter")
	h.laptop.Kill()
	h.desktop.Run("evict", "laptop", "--yes")
	h.desktop.Up()
	code := h.Node("next").RunPersonalHub()
	refuses := func(reason string) {
		t.Helper()
		says(t, h.desktop.Try(nil, "adopt", code), 2, reason)
		says(t, h.desktop.Try(nil, "adopt", "--none"), 2, reason)
	}
	refuses("is paused")
	h.hub.Kill()
	h.desktop.Run("resume")
	refuses("has not said")
	h.hub.RunPersonalHub()
	h.desktop.Await("lists the laptop's work", func(s api.Status) bool { return len(s.Left) > 0 })
	refuses("laptop left 1 change")
	h.desktop.Run("recover", "laptop", "--yes")
	h.desktop.Run("adopt", code)
	reads(t, h.desktop, "thesis", "the last chapter")
}

func TestAHubThatIsGoneCanBeGivenUpAfterAnEviction(t *testing.T) {
	h := newHome(t)
	h.hub.Kill()
	h.laptop.Run("evict", "desktop", "--yes")
	says(t, h.laptop.Try(nil, "adopt", "--none", "--yes"), 0, "has not said", "no hub now")
}
