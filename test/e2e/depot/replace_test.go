package depot

import (
	"testing"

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
