package rescue

import (
	"crypto/rand"
	"encoding/json"
	"errors"
	"net/http"
	"os"
	"strings"
	"testing"
	"time"

	"lockbox/internal/fleet/admin"
	"lockbox/internal/front/api"
	"lockbox/internal/front/demo/machine"
	"lockbox/internal/rules/inventory"
	"lockbox/internal/rules/keepers"
	"lockbox/test/proctest"
)

func TestMain(m *testing.M) { proctest.Main(m) }

type node = proctest.Node

// A company has a helpdesk, and a user, Ada, whose circle could be rescued.
type company struct {
	*proctest.World
	*proctest.Org
	t       *testing.T
	desk    *node
	devices []*node
	phrase  string
}

func newCompany(t *testing.T, hubs int, devices ...string) *company {
	t.Parallel()
	c := &company{t: t, World: proctest.New(t)}
	c.Org, c.desk = c.World.Org(hubs), c.Node("desk")
	c.Admin.Run("admin", "add", "desk", "--role", "helpdesk", "--out", c.Path("desk.key"))
	c.desk.Run("admin", "accept", c.Path("desk.key"))
	c.devices = c.Org.Circle("ada", devices...)
	c.phrase = c.devices[0].Phrase
	ready(c.devices[0])
	c.devices[0].Await("has a complete inventory", func(s api.Status) bool { return !s.Rescue.Inventoried.IsZero() })
	return c
}

func ready(n *node) {
	n.Await("says that a rescue would work", func(s api.Status) bool { return s.Rescue != nil && s.Rescue.Works && s.Rescue.Why == "" })
}

// keeps has a device bring its inventory up to date, as it does before it sleeps.
func keeps(n *node, files int) {
	n.Await("has left its files for a rescue", func(api.Status) bool { return n.Sleep().Rescue.Kept == files })
}

func fetches(n *node) {
	n.Await("has what the hubs keep", func(s api.Status) bool { return s.Rescue != nil && s.Rescue.Fetching == 0 })
}

func (c *company) check(err error) {
	if c.t.Helper(); err != nil {
		c.t.Fatal(err)
	}
}

func (c *company) says(text string, want ...string) {
	c.t.Helper()
	for _, part := range want {
		if !strings.Contains(text, part) {
			c.t.Fatalf("want %q in %q", part, text)
		}
	}
}

// shows waits until what look returns has some text.
func (c *company) shows(want string, look func() string) {
	c.t.Helper()
	c.Eventually("there is word of "+want, func() error {
		if got := look(); !strings.Contains(got, want) {
			return errors.New(got)
		}
		return nil
	})
}

func (c *company) refuses(r machine.Result, status int, want ...string) {
	c.t.Helper()
	if r.Status != status {
		c.t.Fatalf("want exit %d with %q, got %+v", status, want, r)
	}
	c.says(r.Stderr, want...)
}

func (c *company) machine(name string) *node {
	n := c.Node(name)
	n.UsePhrase(c.phrase)
	return n
}

func (c *company) approve(code string) error {
	return c.desk.Machine.Run("admin", "approve-rescue", "ada", "--code", code, "--yes")
}

func unasked(string) error { return errors.New("a code was shown") }

func (c *company) try(n *node, call func(code string) error, flags ...string) machine.Result {
	c.t.Helper()
	r, err := n.TryRescue(c.Hubs[len(c.Hubs)-1].Addr, "ada", call, flags...)
	if err != nil {
		c.t.Fatalf("%v, after %+v", err, r)
	}
	return r
}

// listed returns each of Ada's devices, with its state.
func (c *company) listed() string {
	var devices []admin.Device
	c.check(json.Unmarshal([]byte(c.Admin.Try(nil, "--json", "admin", "devices", "ada").Stdout), &devices))
	var all []string
	for _, d := range devices {
		all = append(all, d.Name+" "+d.State)
	}
	return strings.Join(all, ", ")
}

func (c *company) has(want string) {
	c.t.Helper()
	if got := c.listed(); got != want {
		c.t.Fatalf("Ada has %s, want %s", got, want)
	}
}

func TestANewLaptopGetsInWhileTheDesktopIsOff(t *testing.T) {
	c := newCompany(t, 3, "laptop", "desktop")
	laptop, desktop := c.devices[0], c.devices[1]
	laptop.Put("thesis", "chapter one")
	c.says(laptop.Run("status"), "would work")
	desktop.Stop()
	laptop.Deposit("slides", "from the train")
	keeps(laptop, 2)
	laptop.Kill()
	c.says(c.desk.Run("admin", "evict", "ada", "laptop", "--dry-run"), "It made the circle's standby on")
	c.desk.Run("admin", "evict", "ada", "laptop", "--yes")

	fresh := c.machine("fresh")
	r := c.try(fresh, func(code string) error {
		c.refuses(c.desk.Try(nil, "admin", "approve-rescue", "ada", "--code", "0000-0000", "--yes"), 1, "no waiting request has that code")
		c.refuses(c.desk.Try(nil, "admin", "approve-rescue", "ada", "--code", code), 2, "desktop is still a member", "--yes")
		return c.approve(code)
	}, "--before", "now")
	c.refuses(r, 0, "has approved")
	c.says(r.Stdout, "fresh has joined", "It lists 2 files, and fetches them")
	c.has("desktop member, fresh member, laptop evicted")
	fresh.Up()
	fetches(fresh)
	c.says(fresh.Cat("thesis"), "chapter one")
	c.says(fresh.Cat("slides"), "from the train")
	fresh.Deposit("notes", "from the hotel")
	fresh.Stop()

	desktop.Up()
	desktop.Run("sync", "--wait", "deposited")
	c.says(desktop.Cat("notes"), "from the hotel")
	c.shows("fresh has come in by a rescue", func() string { return desktop.Run("events", "--no-follow") })
	fresh.Up()
	c.Settle(fresh, desktop)
	c.says(desktop.Cat("slides"), "from the train")
	ready(fresh)

	c.Admin.Run("admin", "audit", "--out", c.Path("audit.csv"))
	c.Admin.Run("admin", "check-audit", c.Path("audit.csv"))
	c.says(string(c.ReadFile("audit.csv")), "fresh,admin desk,,rescue approved", ",rescued,", ",standby,", "standby: on")
	for _, action := range []string{"standby.add", "rescue.approve", "rescue.release"} {
		c.shows(action, func() string { return c.Admin.Run("admin", "events") })
	}
}

func TestACircleOfOneIsRescuedWithASiteDown(t *testing.T) {
	c := newCompany(t, 6, "laptop")
	laptop := c.devices[0]
	for i, hub := range c.Hubs {
		c.Admin.Run("admin", "hubs", "site", hub.Addr, []string{"east", "west", "north"}[i%3])
	}
	list, err := admin.ReadHubs(c.Admin.Home)
	c.check(err)
	laptop.Await("has a piece in each site", func(s api.Status) bool { return s.Rescue.Pieces == keepers.Count })
	laptop.Save("thesis", "chapter one")
	keeps(laptop, 1)
	lost := nextSecond()
	laptop.Try(nil, "rm", "thesis")
	laptop.Save("ransom", "pay")
	keeps(laptop, 1)
	laptop.Kill()
	for i, hub := range list.Hubs {
		if hub.Site == "east" {
			c.Hubs[i].Kill()
		}
	}
	c.says(c.desk.Try(nil, "admin", "evict", "ada", "laptop", "--dry-run").Stdout, "the circle stays")
	c.desk.Run("admin", "evict", "ada", "laptop", "--yes")

	fresh := c.machine("fresh")
	c.refuses(c.try(fresh, c.approve, "--before", "laptop="+lost), 0)
	c.has("fresh member, laptop evicted")
	fresh.Up()
	fetches(fresh)
	c.says(fresh.Cat("thesis"), "chapter one")
	fresh.Save("notes", "from the hotel")
	if listed := fresh.Run("ls"); !strings.Contains(listed, "notes") || strings.Contains(listed, "ransom") {
		t.Errorf("it lists %s", listed)
	}
	ready(fresh)
	keeps(fresh, 2)
}

func TestARescueNamesWhatTheHubsHaveNotKept(t *testing.T) {
	c := newCompany(t, 3, "laptop", "desktop")
	laptop, desktop := c.devices[0], c.devices[1]
	laptop.Put("thesis", "chapter one")
	laptop.Put("film", strings.Repeat(".", inventory.MaxFile+1))
	desktop.Kill()
	keeps(laptop, 1)
	laptop.Kill()

	fresh := c.machine("fresh")
	r := c.try(fresh, c.approve, "--before", "laptop=now", "--before", "desktop=now", "--yes")
	c.says(r.Stdout, "It lists 2 files, and fetches 1 of them")
	fresh.Up()
	c.shows("Lost with this or an earlier device: 1 save", func() string { return fresh.Try(nil, "status").Stdout })
	c.says(fresh.Try(nil, "verify").Stdout, "film")
	c.says(fresh.Cat("thesis"), "chapter one")
}

func TestARescueNamesAnUnsyncedSaveThatTheHubsHaveNotKept(t *testing.T) {
	c := newCompany(t, 3, "laptop", "desktop")
	laptop, desktop := c.devices[0], c.devices[1]
	c.Admin.Run("admin", "policy", "--depot-size", "4MB")
	laptop.Put("deck", "draft")
	desktop.Kill()
	keeps(laptop, 1)
	film := make([]byte, inventory.MaxFile+1)
	rand.Read(film)
	laptop.Save("deck", string(film))
	laptop.Await("has named its save", func(api.Status) bool { return laptop.Sleep().Rescue.Unlisted == 0 })
	laptop.Kill()

	fresh := c.machine("fresh")
	const named = "did not keep the latest save of 1 file (deck)"
	c.says(c.try(fresh, c.approve, "--before", "laptop=now", "--yes").Stdout, named)
	fresh.Up()
	c.shows(named, func() string { return fresh.Try(nil, "status").Stdout })
	if s := fresh.Status(); s.Safe || s.Rescue.Unkept != 1 {
		t.Errorf("its status is %+v", s)
	}
}

func TestARescueThatTakesNothingCanGoOnEmpty(t *testing.T) {
	c := newCompany(t, 3, "laptop")
	c.devices[0].Kill()
	c.refuses(c.try(c.machine("cautious"), c.approve, "--before", "laptop=24h", "--yes"), 1, "nothing has changed", "a later time", "--forgo")
	fresh := c.Rescue("fresh", "ada", c.phrase, "--before", "laptop=24h", "--forgo")
	fresh.Up()
	fresh.Run("rescue", "--empty", "--yes")
	fresh.Save("notes", "from the hotel")
	c.says(fresh.Run("ls"), "notes")
}

func TestAHomeThatIsThrownAwayBeforeItStartsLeavesNoMember(t *testing.T) {
	t.Parallel()
	c := &company{t: t, World: proctest.New(t)}
	c.Org = c.World.Org(3)
	c.Admin.Run("admin", "enrol", "ada", "--out", c.Path("enrolment"))
	laptop := c.Node("laptop")
	for range 2 {
		c.check(os.RemoveAll(laptop.Home))
		laptop.Run("init", "--name", "laptop", "--enrol", c.Path("enrolment"))
	}
	c.says(c.Admin.Run("admin", "enrolments", "--never-started"), "ada")
	laptop.Up()
	ready(laptop)
	c.has("laptop member")
}

func TestARefusedRescueChangesNothing(t *testing.T) {
	c := newCompany(t, 3, "laptop", "desktop")
	stranger := c.Node("stranger")
	stranger.Init()
	fresh := c.Node("fresh")
	fresh.UsePhrase(stranger.Phrase)
	c.refuses(c.try(fresh, unasked), 1, "no circle of that user with that owner phrase")
	fresh.UsePhrase("nine words that are no phrase")
	c.refuses(c.try(fresh, unasked), 1, "phrase")
	fresh.UsePhrase(c.phrase)
	c.refuses(c.desk.Try(nil, "admin", "approve-rescue", "ada", "--code", "1234-5678", "--yes"), 1, "no machine")
	for _, flags := range [][]string{{"--before", "laptop="}, {"--before", "laptop=2999-01-01"}, {"--before", "1h", "--before", "2h"}, {"--empty"}} {
		c.refuses(c.try(fresh, unasked, flags...), 2)
	}

	var first string
	c.Eventually("the wait ends after the code has been shown", func() error {
		r := c.try(fresh, func(code string) error { first = code; return nil }, "--timeout", "3s")
		if r.Status != 3 || !strings.Contains(r.Stderr, "has not approved this machine, so nothing has changed") {
			return errors.New(r.Stderr)
		}
		return nil
	})
	c.refuses(c.try(fresh, func(code string) error {
		c.says(code, first)
		return c.approve(code)
	}, "--before", "tablet=1h"), 2, "nothing has changed", "laptop (", "desktop (")
	c.refuses(c.try(fresh, unasked, "--before", "1h"), 2, "which device")
	c.refuses(c.try(fresh, unasked, "--before", "laptop=now"), 2, "--yes")
	c.refuses(c.devices[0].Try(nil, "rescue", "--empty", "--yes"), 1, "not waiting")
	c.has("desktop member, laptop member")

	server := c.Admin.ServeAPI()
	if status, answer := server.Call(server.Token("okta", "scim"), "POST", "/scim/v2/Users", `{"userName":"ada","active":false}`); status != http.StatusCreated {
		t.Fatalf("the directory is told %d %s", status, answer)
	}
	c.shows("ada", func() string { return c.Admin.Run("admin", "suspended") })
	c.refuses(c.try(fresh, unasked, "--yes"), 1, "suspended")
	c.refuses(c.desk.Try(nil, "admin", "approve-rescue", "ada", "--code", first, "--yes"), 1, "suspended")
	c.has("desktop member, laptop member")

	c.Admin.Run("admin", "offboard", "ada", "--yes")
	c.refuses(c.try(fresh, unasked, "--yes"), 1, "offboarded")
	c.refuses(c.desk.Try(nil, "admin", "evict", "ada", "--standby", "--yes"), 1, "has no standby")
	c.has("desktop evicted, laptop evicted")
}

func TestTheHelpdeskEvictsTheStandbyThatAThiefHasMade(t *testing.T) {
	c := newCompany(t, 3, "laptop", "desktop")
	laptop, desktop := c.devices[0], c.devices[1]
	id := laptop.Status().Rescue.Standby
	c.refuses(c.desk.Try(nil, "admin", "evict", "ada", "standby (for rescues)", "--yes"), 1, "has no device")
	c.refuses(c.desk.Try(nil, "admin", "evict", "ada", id, "--yes"), 1, "--standby")
	c.refuses(c.desk.Try(nil, "admin", "evict", "--from", c.WriteFile("lost.csv", "user,device\nada,"+id+"\n"), "--yes"), 1)
	ready(desktop)

	lost := nextSecond()
	laptop.Run("standby", "on")
	c.Node("accomplice").Join(laptop)
	c.Settle(laptop, desktop)
	c.shows("accomplice", c.listed)
	laptop.Kill()
	c.says(c.desk.Run("admin", "evict", "ada", "laptop", "--since", lost, "--yes"), "Also evicted: standby", "Also evicted: accomplice", "has the owner phrase")
	c.has("accomplice evicted, desktop member, laptop evicted")
	c.refuses(c.try(c.machine("thief"), unasked), 1, "no standby")
	c.says(c.Admin.Run("admin", "devices", "--no-standby"), "desktop", "it has no standby")

	desktop.Await("has heard", func(s api.Status) bool { return s.Rescue.Standby == "" && len(s.Members) == 1 })
	c.says(desktop.Run("status"), "would not work")
	desktop.Run("standby", "on")
	ready(desktop)
	if listed := c.Admin.Run("admin", "devices", "--no-standby"); strings.Contains(listed, "ada") {
		t.Errorf("these could not be rescued: %s", listed)
	}
	c.desk.Run("admin", "evict", "ada", "--standby", "--yes")
	c.refuses(c.try(c.machine("late"), unasked), 1, "no standby")
}

func TestARescueReplacesAPhraseThatAThiefHas(t *testing.T) {
	c := newCompany(t, 3, "laptop")
	laptop, lost := c.devices[0], nextSecond()
	c.Node("accomplice").Join(laptop)
	c.shows("accomplice", c.listed)
	laptop.Kill()
	fresh := c.Rescue("fresh", "ada", c.phrase, "--before", "laptop="+lost)
	c.has("accomplice evicted, fresh member, laptop evicted")
	if fresh.Phrase == c.phrase {
		t.Fatal("the phrase is the old one")
	}
	c.refuses(c.try(c.machine("thief"), unasked), 1, "owner phrase")
	fresh.Up()
	ready(fresh)
	fresh.Invite()
}

func TestARescueReplacesThePhraseThoughTheHelpdeskHasEvictedTheThief(t *testing.T) {
	c := newCompany(t, 3, "laptop")
	laptop, lost := c.devices[0], nextSecond()
	c.Node("accomplice").Join(laptop)
	c.shows("accomplice", c.listed)
	laptop.Kill()
	evicted := c.desk.Try(nil, "admin", "evict", "ada", "laptop", "--since", lost, "--yes")
	c.says(evicted.Stderr, "A rescue still gets those that the hubs keep")
	c.says(evicted.Stdout, "Also evicted: accomplice")
	rescued := c.try(c.machine("fresh"), c.approve, "--before", "laptop="+lost, "--yes")
	c.says(rescued.Stdout, "The old phrase no longer works")
	if said := evicted.Stdout + rescued.Stdout; strings.Contains(said, "rewrap: accomplice") || strings.Contains(said, "taken from accomplice") {
		t.Errorf("the thief's device passes for the user's: %s", said)
	}
}

func TestARescueWorksAfterARotationAndUnderTheHubPolicy(t *testing.T) {
	c := newCompany(t, 3, "laptop")
	laptop := c.devices[0]
	c.Admin.Run("admin", "policy", "--standby", "off")
	laptop.Await("has heard", func(s api.Status) bool { return !s.Rescue.Allowed })
	c.refuses(laptop.Try(nil, "standby", "on"), 1, "--standby on")
	c.says(c.Admin.Run("admin", "policy", "--standby", "on", "--standby-size", "2GB"), "2.0 GB", "Neither a hub nor an admin")
	ready(laptop)
	laptop.Kill()
	c.Admin.Run("admin", "policy", "--unlock", "hub")
	c.Admin.Run("admin", "root", "rotate", "--yes")
	c.says(c.Admin.Run("admin", "policy"), "Standbys are on, with 2.0 GB")

	fresh := c.Rescue("fresh", "ada", c.phrase, "--before", "laptop=now")
	fresh.Up()
	fresh.Await("asks for a new standby", func(s api.Status) bool {
		return s.Unlock == "hub" && s.Rescue != nil && s.Rescue.Works && strings.Contains(s.Rescue.Why, "root key")
	})
	c.says(fresh.Run("status"), "should be replaced")
	c.says(c.Admin.Run("admin", "devices", "--no-standby"), "fresh", "a former root key")
	fresh.Run("standby", "on")
	ready(fresh)
}

// nextSecond returns a time that is later than all that has happened, and earlier than the whole seconds of what follows.
func nextSecond() string {
	lost := time.Now().Truncate(time.Second).Add(time.Second)
	time.Sleep(time.Until(lost.Add(time.Second)))
	return lost.Format(time.RFC3339)
}
