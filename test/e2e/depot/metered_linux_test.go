package depot

import (
	"testing"

	"lockbox/internal/front/api"
	"lockbox/test/proctest"
)

func TestNetworkManagerSaysWhetherTheLinkIsMetered(t *testing.T) {
	const yes, guessYes, guessNo = 1, 3, 4
	h := newHome(t)
	bus := h.Logind()
	set := bus.NetworkManager(guessYes)
	h.desktop.Env = append(h.desktop.Env, bus.Env)
	h.desktop.Up()
	h.laptop.Await("knows of the link", noting("desktop is on a metered link"))
	h.laptop.Deposit("report", proctest.Random(300_000))
	h.desktop.Await("has the name alone", func(s api.Status) bool { return s.Metered && s.Absent == 1 && s.Incoming == 0 })
	h.laptop.Stop()
	set(guessNo)
	h.desktop.Await("has filled up from the depot", func(s api.Status) bool { return !s.Metered && s.Absent == 0 })
	set(yes)
	h.desktop.Await("is metered again", func(s api.Status) bool { return s.Metered && s.Absent == 0 })
	says(t, h.desktop.Try(nil, "metered", "no"), 0, "does not count as metered")
	says(t, h.desktop.Try(nil, "metered", "auto"), 0, "counts as metered")
}
