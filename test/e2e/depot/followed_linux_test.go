package depot

import (
	"fmt"
	"os"
	"testing"

	"lockbox/internal/base/must"
	"lockbox/internal/front/api"
	"lockbox/test/proctest"
)

func TestAMeteredReaderFetchesAllThatAnEditFollows(t *testing.T) {
	h := newHome(t)
	h.laptop.Stop()
	saveAll := func(size int) (last string) {
		h.laptop.Up("--mount", h.Path("mount"))
		defer h.laptop.Stop()
		h.laptop.Deposit("x.app/first", "")
		h.Eventually("the folder is mounted", func() error { _, err := os.Stat(h.Path("mount/x.app")); return err })
		for i := range 400 {
			last = proctest.Random(size)
			if err := os.WriteFile(h.Path(fmt.Sprint("mount/x.app/", i)), []byte(last), 0o600); err != nil {
				t.Fatal(err)
			}
		}
		h.laptop.Run("sync", "--wait=deposited", patience)
		return last
	}
	saveAll(1)
	arrive(h.desktop)
	h.desktop.Await("has the files", func(s api.Status) bool { return s.Files == 401 })
	h.desktop.Run("metered", "yes")
	edit := saveAll(9000)
	h.desktop.Run("sync", "--wait=deposited", patience)
	if got := h.desktop.Cat("x.app/399"); got != edit {
		t.Errorf("got %.20q", got)
	}
}

func TestAMeteredDeviceFetchesANameThatItDoesNotList(t *testing.T) {
	h := newHome(t)
	h.desktop.Up("--mount", h.Path("there"))
	h.laptop.Stop()
	h.laptop.Up("--mount", h.Path("here"))
	h.laptop.Put("draft", "draft")
	h.laptop.Run("sync", patience)
	h.desktop.Run("metered", "yes")
	h.laptop.Await("knows of the link", noting("desktop is on a metered link"))
	for _, mount := range []string{"here", "there"} {
		h.Eventually("the folder is mounted", func() error { _, err := os.Stat(h.Path(mount + "/draft")); return err })
	}
	files := map[string]string{"final": "draft"}
	for _, name := range []string{"first", "second", "third", "unread"} { // Each follows the one before.
		if name == "third" {
			must.Get(0, os.Rename(h.Path("here/draft"), h.Path("here/final")))
		}
		files[name] = proctest.Random(50_000)
		must.Get(0, os.WriteFile(h.Path("here/"+name), []byte(files[name]), 0o600))
	}
	h.laptop.Run("sync", "--wait=deposited", patience)
	h.desktop.Run("sync", "--wait=deposited", patience)
	reads(t, h.desktop, "final", files["final"])
	if got, err := os.ReadFile(h.Path("there/third")); string(got) != files["third"] {
		t.Errorf("the mount gives %.20q and %v", got, err)
	}
	if _, err := os.Stat(h.Path("there/none")); !os.IsNotExist(err) {
		t.Errorf("a name that nobody has gives %v", err)
	}
	if s := h.laptop.Status(); s.Unsynced == 0 {
		t.Errorf("content has come unasked: %+v", s)
	}
}

func TestAMeteredDeviceGetsAllOfADirectory(t *testing.T) {
	h := newHome(t)
	h.desktop.Up()
	h.desktop.Run("metered", "yes")
	h.laptop.Stop()
	h.laptop.Up("--mount", h.Path("here"))
	h.laptop.Await("knows of the link", noting("desktop is on a metered link"))
	h.laptop.Run("mkdir", "d")
	h.Eventually("the folder is mounted", func() error { _, err := os.Stat(h.Path("here/d")); return err })
	must.Get(0, os.Mkdir(h.Path("here/d/sub"), 0o700))
	files := map[string]string{}
	for _, name := range []string{"d/first", "d/second", "d/sub/third", "d/fourth", "unread"} { // Each follows the one before.
		files[name] = proctest.Random(50_000)
		must.Get(0, os.WriteFile(h.Path("here/"+name), []byte(files[name]), 0o600))
	}
	h.laptop.Run("sync", "--wait=deposited", patience)
	h.desktop.Run("sync", "--wait=deposited", patience)
	h.desktop.Run("get", "d", h.Path("d"))
	delete(files, "unread")
	for name, want := range files {
		if got, err := os.ReadFile(h.Path(name)); string(got) != want {
			t.Errorf("%s has %.20q: %v", name, got, err)
		}
	}
	if s := h.laptop.Status(); s.Unsynced == 0 {
		t.Errorf("content has come unasked: %+v", s)
	}
}
