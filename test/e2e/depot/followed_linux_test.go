package depot

import (
	"fmt"
	"os"
	"testing"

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
