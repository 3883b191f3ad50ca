package depot

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"lockbox/internal/base/must"
	"lockbox/internal/front/api"
	"lockbox/test/proctest"
)

func TestAUnitSyncsAgainAfterALostSaveThoughTheHubHasNoDepot(t *testing.T) {
	h := newHome(t)
	arrive(h.desktop)
	h.laptop.Put("doc.pages/a", "first")
	h.desktop.Stop()
	h.hub.Stop()
	says(t, h.laptop.Try(strings.NewReader(proctest.Random(100_000)), "put", "-", "doc.pages/b", "--wait=saved"), 0, "saved")
	h.laptop.Stop()
	must.Get(0, os.RemoveAll(filepath.Join(h.laptop.Home, "store/chunks")))

	h.hub.Up("--depot", "off")
	h.desktop.Up()
	h.laptop.Up()
	h.laptop.Await("has the desktop, and has caught up", func(s api.Status) bool { return s.PeersOnline == 1 && s.State == "member" })
	h.laptop.Put("doc.pages/c", "later")
	h.Eventually("the later save shows", func() error {
		names := h.desktop.Run("ls", "-R") // It is in the side that lacks b if it came before the waiver.
		if !strings.Contains(names, "doc.pages/a") || !strings.Contains(names, ".pages/c") && !strings.Contains(names, "doc.pages (incomplete)/c") {
			return errors.New(names)
		}
		return nil
	})
}
