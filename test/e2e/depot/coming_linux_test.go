package depot

import (
	"os"
	"testing"

	"lockbox/internal/base/must"
	"lockbox/internal/front/api"
	"lockbox/test/proctest"
)

// editWhileAway has the laptop deposit a large edit of a file that the desktop has. The desktop is left off,
// and metered, so that nothing fetches the edit until it is read.
func editWhileAway(t *testing.T) (h home, edit string) {
	h, edit = newHome(t), proctest.Random(3_000_000)
	h.laptop.Deposit("talk/slides", "old")
	arrive(h.desktop)
	h.desktop.Run("metered", "yes")
	h.desktop.Stop()
	h.laptop.Await("is alone with the depot", alone)
	h.laptop.Deposit("talk/slides", edit)
	h.laptop.Stop()
	return h, edit
}

func hasCollected(s api.Status) bool { return s.Depot == api.DepotReady && s.State == "member" }

func TestEveryReaderFetchesAnEditThatIsOnItsWay(t *testing.T) {
	for name, read := range map[string]func(*testing.T, home) string{
		"cat": func(_ *testing.T, h home) string { return h.desktop.Cat("talk/slides") },
		"get": func(_ *testing.T, h home) string {
			h.desktop.Run("get", "/", h.Path("backup"))
			return string(must.Get(os.ReadFile(h.Path("backup/talk/slides"))))
		},
		"the mount": func(t *testing.T, h home) string {
			h.Eventually("the folder is mounted", func() error { _, err := os.Stat(h.Path("mount/talk")); return err })
			dir := must.Get(os.Open(h.Path("mount/talk")))
			defer dir.Close()
			if names, err := dir.Readdirnames(0); len(names) != 1 || err != nil || h.desktop.Status().BytesReceived > 1_000_000 {
				t.Errorf("the listing gives %q and %v, after %d bytes", names, err, h.desktop.Status().BytesReceived)
			}
			data, err := os.ReadFile(h.Path("mount/talk/slides"))
			if err != nil {
				t.Error(err)
			}
			return string(data)
		},
	} {
		t.Run(name, func(t *testing.T) {
			h, edit := editWhileAway(t)
			h.desktop.Up("--mount", h.Path("mount"))
			defer h.desktop.Stop()
			h.desktop.Await("has collected", hasCollected)
			h.desktop.Run("sync", "--wait=deposited", patience)
			if got := read(t, h); got != edit {
				t.Errorf("got %.20q", got)
			}
		})
		t.Run(name+", after a pause", func(t *testing.T) {
			h, edit := editWhileAway(t)
			h.desktop.Up("--mount", h.Path("mount"))
			defer h.desktop.Stop()
			h.desktop.Await("has collected", hasCollected)
			h.desktop.Run("pause")
			h.desktop.Run("resume")
			h.desktop.Await("has collected again", hasCollected)
			h.desktop.Run("sync", "--wait=deposited", patience)
			if got := read(t, h); got != edit {
				t.Errorf("got %.20q", got)
			}
		})
	}
}

func TestTheEarlierVersionIsReadOnceItsSuccessorCannotCome(t *testing.T) {
	h, _ := editWhileAway(t)
	arrive(h.desktop)
	h.hub.Kill()
	reads(t, h.desktop, "talk/slides", "old")
}

func TestAPinOnAMeteredLinkFetchesEditsAndLaterSaves(t *testing.T) {
	h, edit := editWhileAway(t)
	arrive(h.desktop)
	h.desktop.Run("pin", "talk")
	h.desktop.Run("pause")
	reads(t, h.desktop, "talk/slides", edit)
	h.desktop.Run("resume")
	h.desktop.Stop()

	later := proctest.Random(300_000)
	arrive(h.laptop)
	h.laptop.Deposit("talk/demo", later)
	h.laptop.Stop()
	arrive(h.desktop)
	h.desktop.Await("has all that is pinned", func(s api.Status) bool { return s.Files == 2 && s.Absent == 0 })
	h.desktop.Run("pause")
	reads(t, h.desktop, "talk/demo", later)
}
