package web

import (
	"testing"

	"lockbox/internal/fleet/admin"
	"lockbox/test/proctest"
)

const hubStates = `"[" + [...document.querySelectorAll("li > .pill")].map(e => e.innerText) + "]"`

// openPerson starts a console, and goes to a person's page.
func openPerson(t *testing.T, w *proctest.World, as *proctest.Node, user string) *browser {
	b := browse(t, w, serve(t, as, "admin", "console"))
	b.fill("Any part", user)
	b.until(`document.querySelector("#results a")?.innerText ?? ""`, user)
	b.press(user)
	return b
}

func wantEvictions(t *testing.T, company *proctest.Org, want int) {
	t.Helper()
	var evictions []admin.Eviction
	if company.Admin.JSON(&evictions, "admin", "evictions"); len(evictions) != want {
		t.Fatalf("the evictions are %+v, want %d", evictions, want)
	}
}

func TestConsoleSaysWhenItDidNotEvict(t *testing.T) {
	t.Parallel()
	w := proctest.New(t)
	company := w.Org(2)
	company.Circle("ada", "laptop", "desktop")
	b := openPerson(t, w, company.Admin, "ada")
	b.press("Evict laptop")
	for _, hub := range company.Hubs {
		hub.Stop()
	}
	b.press("Evict it")
	b.sees("was not evicted")
	b.inView("#refusal")
	b.inspect("not-evicted")

	for _, hub := range company.Hubs {
		hub.Up()
	}
	b.sees("What follows", "was not evicted")
	wantEvictions(t, company, 0)
	b.pressTwice("Evict it")
	b.sees("✓\u00a0Complete")
	b.lacks("not evicted")
	wantEvictions(t, company, 1)
}

func TestConsoleAsksAgainBeforeALastDevice(t *testing.T) {
	t.Parallel()
	w := proctest.New(t)
	company := w.Org(1).WithoutStandbys()
	company.Circle("ada", "laptop", "desktop")[0].Stop()
	b := openPerson(t, w, company.Admin, "ada")
	b.press("Evict laptop")
	company.Admin.Run("admin", "evict", "ada", "desktop", "--yes")
	b.press("Evict it")
	b.sees("was not evicted", askedAgain, "the last device of its circle", "The circle ends")
	b.lacks("Each other device", "new invite")
	b.inspect("last-device")
	wantEvictions(t, company, 1)
	b.press("Evict the last device")
	b.sees("No member remains", "not known to have heard: laptop")
	b.lacks("Complete")
	b.inspect("no-members")
}

func TestConsoleFindsPeopleAsTheyAreTyped(t *testing.T) {
	t.Parallel()
	w := proctest.New(t)
	company := w.Org(1)
	for _, user := range []string{"José García", "Jörg Müller", "Siobhán O’Brien", "Josephine Garcialopez"} {
		company.Circle(user, user)
	}
	b := browse(t, w, serve(t, company.Admin, "admin", "console"))
	for typed, want := range map[string]string{
		"jose garcia": "José García", "garcia jose": "José García", "muller": "Jörg Müller", "o'brien": "Siobhán O’Brien",
	} {
		b.press("People")
		b.fill("Any part", typed)
		b.until(`content.ariaBusy ? "" : document.querySelector("#results a")?.innerText ?? ""`, want)
	}

	company.Hubs[0].Stop()
	b.press("People")
	b.fill("Any part", "muller")
	b.sees("o hub answers")
	b.lacks("Nobody found")
	company.Hubs[0].Up()
	b.sees("Jörg Müller")
	b.lacks("hub answers")
	b.until(focused+" + document.activeElement.value", "Any part of their name, or a device's serial number or idmuller")
}

func TestConsoleShowsTheHubsAsTheyAre(t *testing.T) {
	t.Parallel()
	w := proctest.New(t)
	company, sam := w.Org(3), w.Node("sam")
	company.Circle("ada", "laptop", "desktop")
	company.Admin.Run("admin", "add", "sam", "--out", w.Path("sam.key"))
	sam.Run("admin", "accept", w.Path("sam.key"))
	b := browse(t, w, serve(t, sam, "admin", "console"))
	b.sees("Acting as sam, with the role admin")
	b.press("Fleet")
	b.until(hubStates, "[ready,ready,ready]")

	for _, hub := range company.Hubs {
		hub.Stop()
	}
	b.until(hubStates, "[down,down,down]")
	b.lacks("Online")
	b.inspect("hubs-down")
	company.Hubs[0].Up()
	company.Hubs[1].Up()
	b.until(hubStates, "[ready,ready,down]")
	b.lacks("not answering")
	b.inspect("two-hubs")
	company.Hubs[2].Up()
	b.until(hubStates, "[ready,ready,ready]")
	b.sees("Online")

	for _, hub := range company.Hubs {
		hub.Pause()
	}
	b.until(hubStates, "[down,down,down]")
	b.lacks("Online")
	for _, hub := range company.Hubs {
		hub.Resume()
	}
	b.until(hubStates, "[ready,ready,ready]")

	company.Admin.Run("admin", "revoke", "sam")
	b.until(hubStates, "[refused,refused,refused]")
	b.sees("Hubs refuse this admin")
	b.lacks("Online", "not answering")
	b.inspect("revoked")
}

func TestConsoleTellsNamesakesApart(t *testing.T) {
	t.Parallel()
	const name = "MacBook Pro"
	w := proctest.New(t)
	company := w.Org(1)
	first, second, other := company.Circle("ada", name)[0], w.Node("second"), w.Node("other")
	second.Name, other.Name = name, name
	second.Join(first)
	other.Init("--enrol", w.Path("ada.enrol"))
	other.Up()
	label := func(n *proctest.Node) string { return name + " (" + n.ID[:12] + ", joined " }
	second.Up()
	w.Settle(first, second)
	second.Stop()

	b := openPerson(t, w, company.Admin, "ada")
	b.sees("Devices in circle "+first.Status().Circle[:12], "Devices in circle "+other.Status().Circle[:12], "sponsored by "+label(first))
	b.reach("Evict " + label(other))
	b.press("Evict " + label(first))
	b.sees("Evict "+label(first), label(second))
	b.press("Evict it")
	b.sees("Eviction of " + label(first))
	b.inView(".steps")
	b.inspect("namesakes")
	b.press("Fleet")
	b.sees("ada: "+label(first), "waits for "+label(second))
	b.inspect("namesakes-fleet")
}

func TestConsoleKeepsTheFocusAsTheFleetChanges(t *testing.T) {
	t.Parallel()
	w := proctest.New(t)
	company := w.Org(1)
	for _, n := range company.Circle("ada", "laptop", "desktop") {
		n.Stop()
	}
	company.Admin.Run("admin", "evict", "ada", "laptop", "--yes")
	bob := company.Circle("bob", "bob-laptop")[0]
	b := browse(t, w, serve(t, company.Admin, "admin", "console"))
	b.press("Fleet")
	if tabs := b.reach("Download CSV"); tabs > 5 {
		t.Errorf("the audit is %d tabs away", tabs)
	}

	// Ada is listed twice, and the focus is on the second.
	b.eval(`(window.link = document.querySelector("#alone a")).focus() ?? ""`)
	const place = `[document.activeElement == link, link.isConnected, Math.round(link.getBoundingClientRect().top)].join()`
	before := b.eval(place)
	bob.Stop()
	b.sees("Online\n0")
	if after := b.eval(place); after != before {
		t.Errorf("the focus and its place were %s, and are %s", before, after)
	}
	b.eval(`scrollTo(0, 0), ""`)
	bob.Up()
	b.sees("Online\n1")
	if got := b.eval(`[document.activeElement == link, scrollY].join()`); got != "true,0" {
		t.Errorf("the focus and the scroll are %s", got)
	}
}
