package depot

import (
	"fmt"
	"os"
	"os/exec"
	"testing"

	"lockbox/internal/front/api"
	"lockbox/test/proctest"
)

func TestAMeteredDeviceFetchesWhatComesUnderItsPins(t *testing.T) {
	for name, c := range map[string]struct{ script, path string }{
		"a repository":        {`git init -q work/new; cp "$0" work/new/talk`, "work/new/talk"},
		"a bundle":            {`mkdir work/new.app; cp "$0" work/new.app/talk`, "work/new.app/talk"},
		"a moved file":        {`cp "$0" other/talk; mv other/talk work/talk`, "work/talk"},
		"a file written anew": {`mkdir source; cp "$0" source/a; cp "$0" source/single; echo >>source/a; tar cf "$0.tar" -C source a single; rm -r source; tar xf "$0.tar"`, "single"},
		"an edit":             {`cp "$0" single`, "single"},
	} {
		t.Run(name, func(t *testing.T) {
			h, data := newHome(t), proctest.Random(1_000_000)
			h.laptop.Stop()
			h.laptop.Up("--mount", h.Path("mount"))
			arrive(h.desktop)
			for _, path := range []string{"work/first", "other/first", "single"} {
				h.laptop.Put(path, "old")
			}
			h.desktop.Run("metered", "yes")
			h.desktop.Run("pin", "work")
			h.desktop.Run("pin", "single")
			h.Eventually("the folder is mounted", func() error { _, err := os.Stat(h.Path("mount/work")); return err })
			h.desktop.Run("sync", patience)

			work := exec.Command("sh", "-ec", c.script, h.WriteFile("source", data))
			work.Dir = h.Path("mount")
			if out, err := work.CombinedOutput(); err != nil {
				t.Fatalf("%v: %s", err, out)
			}
			h.laptop.Run("sync", patience)
			h.desktop.Await("has all that is pinned", func(s api.Status) bool { return s.Safe && s.Incoming == 0 })
			h.desktop.Run("pause")
			h.Eventually("the file can be read offline", func() error {
				if r := h.desktop.Try(nil, "cat", c.path); r.Stdout != data {
					return fmt.Errorf("got %.20q: %s", r.Stdout, r.Stderr)
				}
				return nil
			})

			h.desktop.Run("resume")
			h.laptop.Await("has the desktop back", func(s api.Status) bool { return s.PeersOnline == 1 })
			h.laptop.Deposit("other/large", proctest.Random(8_000_000))
			h.desktop.Run("sync", patience)
			h.desktop.Run("pin", "work")
			if s := h.desktop.Status(); s.PinnedAbsent > 0 || s.BytesReceived > 6_000_000 {
				t.Errorf("a file that is not pinned was fetched, or counted: %+v", s)
			}
		})
	}
}

func TestSyncOnAMeteredLinkBringsANewFileUnderAPin(t *testing.T) {
	h := newHome(t)
	arrive(h.desktop)
	h.laptop.Put("work/first", "old")
	h.desktop.Run("metered", "yes")
	h.desktop.Run("pin", "work")
	for i := range 3 {
		path, data := fmt.Sprint("work/", i), proctest.Random(200_000)
		h.desktop.Run("resume")
		h.desktop.Await("has the laptop", func(s api.Status) bool { return s.PeersOnline == 1 })
		h.desktop.Run("sync", patience)
		h.laptop.Run("put", h.WriteFile("source", data), path, "--wait", "saved")
		h.desktop.Run("sync", patience)
		h.desktop.Run("pause")
		if r := h.desktop.Try(nil, "cat", path); r.Stdout != data {
			t.Fatalf("%s cannot be read offline after a sync: %s", path, r.Stderr)
		}
	}
}
