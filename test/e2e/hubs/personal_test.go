package hubs

import (
	"encoding/hex"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"lockbox/internal/front/api"
	"lockbox/internal/rules/adoption"
	"lockbox/internal/rules/circle"
	"lockbox/test/proctest"
)

func onHub(hub *proctest.Node) func(api.Status) bool {
	return func(s api.Status) bool { return s.HubConnected && s.PersonalHub == hub.Addr }
}

func onNoHub(s api.Status) bool { return s.PersonalHub == "" && !s.HubConnected && s.HubError == "" }

func refuses(t *testing.T, n *proctest.Node, why string, args ...string) {
	t.Helper()
	if r := n.Try(nil, args...); r.Status == 0 || !strings.Contains(r.Stderr, why) {
		t.Errorf("%s: %q gives %+v, and not %q", n.Name, args, r, why)
	}
}

func TestACircleAdoptsAPersonalHub(t *testing.T) {
	t.Parallel()
	w := proctest.New(t)
	devices, hub := w.Circle("laptop", "desktop", "server", "lost"), w.Node("hub")
	laptop, desktop, server, lost := devices[0], devices[1], devices[2], devices[3]
	laptop.Put("note", "first")
	laptop.Put("note", "second")
	w.Settle(devices...)
	epoch, history := laptop.Status().Epoch, laptop.Run("history", "note")
	server.Stop()
	lost.Stop()

	code := hub.RunPersonalHub()
	if out := laptop.Run("adopt", code); !strings.Contains(out, "server") || !strings.Contains(out, "lost") {
		t.Errorf("adopt does not name the absent: %s", out)
	}
	desktop.Await("has heard of the hub from the laptop", onHub(hub))
	if s := laptop.Status(); s.Epoch != epoch || laptop.Cat("note") != "second" || strings.Count(laptop.Run("history", "note"), "\n") != strings.Count(history, "\n") {
		t.Errorf("the circle has changed: %+v", s)
	}

	// The server is never on with the others, and gets their eviction from the hub, which has restarted.
	laptop.Run("evict", "lost", "--yes")
	laptop.Run("adopt", code) // It returns once the hub has the log.
	epoch = laptop.Status().Epoch
	laptop.Stop()
	desktop.Stop()
	hub.Kill()
	if again := hub.RunPersonalHub(); again != code {
		t.Errorf("the hub's code has changed to %s", again)
	}
	server.Up()
	server.Run("adopt", code)
	server.Await("has the eviction", func(s api.Status) bool { return s.Epoch == epoch })
	server.Stop()
	server.Up()
	server.Await("remembers the hub", onHub(hub))
}

func TestOnlyTheOwnerChoosesAHubAndOnlyOneCircleUsesIt(t *testing.T) {
	t.Parallel()
	w := proctest.New(t)
	laptop, stranger, hub := w.Circle("laptop")[0], w.Circle("stranger")[0], w.Node("hub")
	code, phrase := hub.RunPersonalHub(), laptop.Phrase
	guess, err := adoption.ParseCode(code)
	must(t, err)
	guess.Secret[0]++
	refuses(t, stranger, "did not print that code", "adopt", guess.String())
	refuses(t, laptop, "not a whole hub code", "adopt", code[:len(code)-3])
	refuses(t, laptop, "or else --none", "adopt")
	laptop.Run("adopt", code)
	refuses(t, stranger, "another circle has adopted it", "adopt", code)

	laptop.UsePhrase(stranger.Phrase)
	refuses(t, laptop, "phrase", "adopt", "--none")
	refuses(t, laptop, "phrase", "adopt", w.Node("other").RunPersonalHub())
	laptop.UsePhrase(phrase)
	refuses(t, laptop, "no admin to ask", "phrase", "--forgotten")
	if ours, theirs := laptop.Status(), stranger.Status(); ours.PersonalHub != hub.Addr || !onNoHub(theirs) {
		t.Errorf("a refusal has changed something: %+v, %+v", ours, theirs)
	}

	// A circle that has signed for the hub, though the hub never took it.
	id, err := hex.DecodeString(stranger.Status().Circle)
	must(t, err)
	owner, err := circle.OwnerKey(stranger.Phrase)
	must(t, err)
	stranger.Stop()
	signed, err := adoption.Choice{Circle: circle.ID(id), Hub: guess.Hub}.Sign(owner)
	must(t, err)
	must(t, os.WriteFile(filepath.Join(stranger.Home, "adoption"), signed.Marshal(), 0o600))
	stranger.Up()
	stranger.Await("is turned away", func(s api.Status) bool { return strings.Contains(s.HubError, "serves only the circle") })
	if hub.DiskHolds(id) {
		t.Error("the hub has stored something of the stranger's")
	}
}

func TestAnOrganisationKeepsItsOwnHubs(t *testing.T) {
	w, o := newOrg(t, 1)
	laptop, hub := o.Circle("user", "laptop")[0], w.Node("hub")
	refuses(t, laptop, "organisation's hubs", "adopt", hub.RunPersonalHub())
	refuses(t, laptop, "organisation's hubs", "adopt", "--none")
	hub.Stop()
	o.Hubs[0].Stop()
	refuses(t, hub, "belongs to a personal hub", o.Hubs[0].Serve...)
	refuses(t, o.Hubs[0], "belongs to an organisation", hub.Serve...)
}

func TestAPersonalHubIsReplacedAndDropped(t *testing.T) {
	t.Parallel()
	w := proctest.New(t)
	devices, first, second := w.Circle("laptop", "desktop"), w.Node("first"), w.Node("second")
	laptop, desktop := devices[0], devices[1]
	laptop.Run("adopt", first.RunPersonalHub())
	desktop.Await("is on the first hub", onHub(first))

	desktop.Stop()
	var change api.HubChange
	if laptop.JSON(&change, "adopt", second.RunPersonalHub()); change.Former != first.Addr || !change.Forwarded {
		t.Fatalf("the first hub was not told: %+v", change)
	}
	laptop.Stop()
	desktop.Up()
	desktop.Await("is sent on by the first hub", onHub(second))

	second.Kill()
	laptop.Up()
	if r := laptop.Try(nil, "doctor"); !strings.Contains(r.Stdout, "adopt --none") {
		t.Errorf("doctor shows no way out: %+v", r)
	}
	laptop.Run("adopt", "--none")
	desktop.Await("has dropped the hub", onNoHub)
	w.Settle(laptop, desktop)
	laptop.Put("note", "still syncing")
}

func TestAnAdoptionOutlastsItsPhraseAndItsFile(t *testing.T) {
	t.Parallel()
	w := proctest.New(t)
	devices, hub := w.Circle("laptop", "desktop"), w.Node("hub")
	laptop, desktop := devices[0], devices[1]
	desktop.Stop()
	laptop.Run("adopt", hub.RunPersonalHub())
	laptop.Run("phrase", "--yes")
	desktop.Up()
	desktop.Await("takes the choice under the new phrase", onHub(hub))

	laptop.Stop()
	desktop.Stop()
	must(t, os.Truncate(filepath.Join(desktop.Home, "adoption"), 100))
	desktop.Up()
	if s := desktop.Status(); !strings.Contains(strings.Join(s.Problems, ""), "lost the address") {
		t.Errorf("the damage goes unmentioned: %+v", s)
	}
	laptop.Up()
	desktop.Await("has the choice again", func(s api.Status) bool { return onHub(hub)(s) && len(s.Problems) == 0 })

	desktop.Stop()
	desktop.Init("--new-circle")
	desktop.Up()
	if s := desktop.Status(); !onNoHub(s) {
		t.Errorf("a new circle has the old one's hub: %+v", s)
	}
}
