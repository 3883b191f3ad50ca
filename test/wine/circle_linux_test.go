package wine

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"

	"lockbox/internal/front/api"
	"lockbox/test/proctest"
)

func newPair(t *testing.T) (*proctest.World, laptop, *proctest.Node) {
	w := newWorld(t)
	l, desktop := newLaptop(t, w, "laptop"), w.Circle("desktop")[0]
	l.join(desktop)
	return w, l, desktop
}

func TestSavesCrossAndAConflictKeepsBothSides(t *testing.T) {
	w, l, desktop := newPair(t)
	large := proctest.Random(3 << 20)
	l.Put(`work\large`, large)
	arrives(w, desktop, "work/large", large)
	desktop.Put("notes/note", "first")
	arrives(w, l.Node, "notes/note", "first")
	contains(t, l.Try(nil, "cat", "notes/note/below").Stderr, "not a directory")

	desktop.Stop()
	l.Save("notes/note", "from Windows")
	l.down()
	desktop.Up()
	desktop.Save("notes/note", "from Linux")
	l.Up()
	for _, n := range []*proctest.Node{l.Node, desktop} {
		w.Eventually(n.Name+" has both sides", func() error {
			var entries []api.Entry
			err := n.Machine.JSON(&entries, "ls", "notes")
			var sides []string
			for _, e := range entries {
				sides = append(sides, n.Try(nil, "cat", e.Path).Stdout)
			}
			if slices.Sort(sides); err == nil && !slices.Equal(sides, []string{"from Linux", "from Windows"}) {
				err = fmt.Errorf("it has %q", sides)
			}
			return err
		})
	}
}

func TestAKillLosesNothingThatWasSaved(t *testing.T) {
	w, l, desktop := newPair(t)
	desktop.Stop()
	l.Save("saved", "before the kill")
	ctx, cancel := context.WithTimeout(t.Context(), 2*proctest.Patience)
	defer cancel()
	var said strings.Builder
	put := l.Command(ctx, "put", "-", "saved")
	put.Stderr = &said
	input, err := put.StdinPipe()
	must(t, errors.Join(err, put.Start()))
	_, err = io.WriteString(input, proctest.Random(4<<20)) // It is more than the pipes hold, so the device has begun.
	must(t, err)
	l.Kill()
	w.Eventually("the device has died with the process that was started", func() error {
		if r := l.Try(nil, "status"); !strings.Contains(r.Stderr, "not running") {
			return fmt.Errorf("status gives %+v", r)
		}
		return nil
	})
	if errors.Join(input.Close(), put.Wait()) == nil {
		t.Error("the put succeeded")
	}
	contains(t, said.String(), "the device stopped before it answered")
	l.Run("down") // It waits for the home.
	l.Up()
	desktop.Up()
	arrives(w, desktop, "saved", "before the kill")
	l.meet(desktop)
	l.Run("verify")
}

func TestWindowsEvictsLinux(t *testing.T) {
	_, l, desktop := newPair(t)
	l.Put("before", "shared")
	l.Run("evict", "desktop", "--yes")
	l.Save("after", "private")
	l.await("has rewrapped", func(s api.Status) bool { return len(s.Members) == 1 && s.StaleEnvelopes == 0 })
	desktop.Await("has heard", inState("evicted"))
	if r := desktop.Try(nil, "cat", "after"); r.Status == 0 {
		t.Errorf("the evicted device reads %q", r.Stdout)
	}
}

func TestTheDepotCarriesSavesBothWays(t *testing.T) {
	w, l, desktop := newPair(t)
	alone := func(s api.Status) bool { return s.PeersOnline == 0 && s.Depot == api.DepotReady }
	desktop.Run("adopt", w.Node("hub").RunPersonalHub())
	l.await("is on the hub", func(s api.Status) bool { return s.HubConnected })
	desktop.Stop()
	l.await("is alone with the depot", alone)
	report := proctest.Random(300_000)
	l.Deposit("report", report)
	l.down()

	desktop.Up()
	desktop.Await("is alone with the depot", alone)
	arrives(w, desktop, "report", report)
	desktop.Deposit("answer", "read it")
	desktop.Stop()
	l.Up()
	arrives(w, l.Node, "answer", "read it")
}

func TestANewPhraseGoesToAPipeOrAConsoleButNotToNUL(t *testing.T) {
	w := newWorld(t)
	l := newLaptop(t, w, "laptop")
	l.Init()
	l.Up()
	var changed struct{ Phrase string }
	l.JSON(&changed, "phrase")
	l.UsePhrase(changed.Phrase)
	l.Wrapper = []string{"sh", "-c", `wine cmd /c "Z:$0 $1 >NUL"`}
	contains(t, l.Try(nil, "phrase").Stderr, "discarded")
	l.Wrapper = []string{"sh", "-c", `script --quiet --return --command "stty cols 200 rows 50; wine '$0' $1 --yes" /dev/null`}
	l.Run("phrase")
}

func TestAFileIsPutUnderTheNameThatItsDiskLists(t *testing.T) {
	w, l, desktop := newPair(t)
	l.Put("d/.lockboxignore", ".env\n")
	w.WriteFile("local/.env", "secret")
	l.Run("put", dos(w.Path("local/.ENV")), "d/")
	l.Put("d/last", "last")
	arrives(w, desktop, "d/last", "last")
	if listing := desktop.Run("ls", "d"); strings.Contains(strings.ToLower(listing), ".env") {
		t.Errorf("another device has %q", listing)
	}
}
