package depot

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"lockbox/internal/base/must"
	"lockbox/internal/front/api"
	"lockbox/test/proctest"
)

// recovers waits until recover ends with some status, and says something or does not.
func recovers(w *proctest.World, n *node, status int, words string, said bool) {
	w.Eventually("recover has the answer", func() error {
		r := n.Try(nil, "recover", "laptop", "--yes")
		if all := r.Stdout + r.Stderr; r.Status != status || strings.Contains(all, words) != said {
			return errors.New(all)
		}
		return nil
	})
}

func startHub(w *proctest.World, h *node) { h.RunHub(w.Path(h.Name + ".config")) }

func TestRecoverTakesWhatIsThereWhileAKeeperStaysDown(t *testing.T) {
	t.Parallel()
	w := proctest.New(t)
	o := w.Org(3)
	ready := func(n int) {
		w.Eventually("the hubs are ready", func() error {
			if out := o.Admin.Try(nil, "admin", "hubs", "--json").Stdout; strings.Count(out, `"ready"`) != n {
				return errors.New(out)
			}
			return nil
		})
	}
	ready(3)
	o.Hubs[2].Kill()
	for _, h := range o.Hubs[:2] {
		h.Stop()
		startHub(w, h)
		ready(2)
	}
	devices := o.Circle("ada", "laptop", "desktop")
	laptop, desktop := devices[0], devices[1]
	desktop.Stop()
	laptop.Deposit("thesis", "finished")
	laptop.Kill()
	o.Admin.Try(nil, "admin", "evict", "ada", laptop.ID, "--yes") // Its answer is partial.
	desktop.Up()
	recovers(w, desktop, 0, "could not be asked", true)
	reads(t, desktop, "thesis", "finished")

	o.Hubs[0].Stop() // Now neither can vouch for the other's logs.
	o.Hubs[1].Stop()
	startHub(w, o.Hubs[0])
	startHub(w, o.Hubs[1])
	recovers(w, desktop, 1, "start it or take it off the list", true)
	startHub(w, o.Hubs[2])
	recovers(w, desktop, 0, "could not be asked", false)
}

func TestRecoverBlamesDamageAtTheOnlyHubOnNothingElse(t *testing.T) {
	t.Parallel()
	for _, labelRead := range []bool{false, true} {
		t.Run(fmt.Sprint("label read: ", labelRead), func(t *testing.T) {
			t.Parallel()
			o := proctest.New(t).Org(1)
			devices := o.Circle("ada", "laptop", "desktop")
			laptop, desktop, hub := devices[0], devices[1], o.Hubs[0]
			desktop.Stop()
			laptop.Await("is alone with the depot", alone)
			laptop.Deposit("early", "sound")
			sound := packsOf(hub)
			laptop.Deposit("late", "spoilt")
			laptop.Kill()
			o.Admin.Run("admin", "evict", "ada", "laptop", "--yes")
			all := packsOf(hub)
			if labelRead {
				desktop.Up()
				desktop.Await("has counted what is left", func(s api.Status) bool { return s.LeftBy(laptop.ID) == 2 })
			}
			for name, data := range all { // What the second deposit wrote becomes zeros.
				clear(data)
				copy(data, sound[name])
				f := must.Get(os.OpenFile(name, os.O_WRONLY, 0))
				must.Get(f.Write(data))
				must.Get(0, f.Close())
			}
			if !labelRead {
				desktop.Up()
				desktop.Await("has found what is left", func(s api.Status) bool { return s.LeftBy(laptop.ID) > 0 })
			}
			for range 2 {
				says(t, desktop.Try(nil, "recover", "laptop", "--yes"), 1, "neither the depot nor this device has")
			}
			reads(t, desktop, "early", "sound")
			says(t, desktop.Try(nil, "recover", "laptop", "--discard", "--yes"), 0, "Dropped 1 change")
			says(t, desktop.Try(nil, "recover", "laptop", "--yes"), 0, "has nothing from laptop")
		})
	}
}

func packsOf(hub *node) map[string][]byte {
	packs := map[string][]byte{}
	for _, name := range must.Get(filepath.Glob(hub.Home + "/depot/packs/*")) {
		packs[name] = must.Get(os.ReadFile(name))
	}
	return packs
}
