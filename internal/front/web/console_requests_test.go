package web

import (
	"bytes"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"lockbox/internal/fleet/admin"
	"lockbox/internal/rules/org"
	"lockbox/internal/shell/link"
	"lockbox/internal/storage/identity"
	"lockbox/test/proctest"
)

func appoint(w *proctest.World, company *proctest.Org, name, role string) *proctest.Node {
	n := w.Node(name)
	company.Admin.Run("admin", "add", name, "--role", role, "--out", w.Path(name+".key"))
	n.Run("admin", "accept", w.Path(name+".key"))
	return n
}

// spendLimit has a helpdesk evict so many devices of someone else's.
func spendLimit(company *proctest.Org, desk *proctest.Node, devices int) {
	for _, d := range company.Circle("spare", []string{"s1", "s2", "s3", "s4", "s5"}[:devices]...) {
		d.Stop()
		desk.Run("admin", "evict", "spare", d.ID, "--yes")
	}
}

// ask runs a command that becomes a request, and returns that request's id.
func ask(t *testing.T, desk *proctest.Node, args ...string) string {
	t.Helper()
	result := desk.Try(nil, append(append([]string{"admin"}, args...), "--yes")...)
	_, rest, held := strings.Cut(result.Stderr, "`lockbox admin approve ")
	if !held {
		t.Fatalf("%q made no request: %+v", args, result)
	}
	id, _, _ := strings.Cut(rest, "`")
	return id
}

// open goes to a page beside the present one.
func (b *browser) open(address string) {
	b.t.Helper()
	b.eval(fmt.Sprintf(`window.old = "old"; setTimeout(() => location.assign(%q)); ""`, address))
	b.until(`window.old ?? "new"`, "new")
}

// reloadsTo loads a page that is not live until it shows some text.
func (b *browser) reloadsTo(address, text string) {
	b.t.Helper()
	b.world.Eventually(address+" shows "+text, func() error {
		if b.open(address); !strings.Contains(b.eval("document.body.innerText"), text) {
			return fmt.Errorf("it has %q", b.eval("document.body.innerText"))
		}
		return nil
	})
}

func TestARevokedHelpdesksRequestsStayInSight(t *testing.T) {
	t.Parallel()
	w := proctest.New(t)
	company := w.Org(1)
	desk := appoint(w, company, "desk", "helpdesk")
	for _, user := range []string{"ana", "bob", "cy"} {
		company.Circle(user, user+"-laptop")
	}
	approved, refused, waiting := ask(t, desk, "offboard", "ana"), ask(t, desk, "offboard", "bob"), ask(t, desk, "offboard", "cy")
	company.Admin.Run("admin", "approve", approved, "--yes")
	company.Admin.Run("admin", "refuse", refused)
	if result := company.Admin.Try(nil, "admin", "revoke", "desk"); result.Status != 0 || !strings.Contains(result.Stderr, "not carried out: 1 request") {
		t.Fatalf("revoking gives %+v", result)
	}

	later := appoint(w, company, "later", "admin")
	b := browse(t, w, serve(t, later, "admin", "console"))
	b.press("Requests")
	b.sees("approved", "refused", "void", "revoked before anyone answered")
	b.press("Fleet")
	b.sees("Requests that nobody has answered", "offboard 1 user: cy")
	b.lacks("user: ana", "user: bob")
	b.press("Review: offboard 1 user: cy")
	b.sees("This is void", "Still has cy-laptop", "not offboarded")
	b.lacks("Approve and", "Refuse")
	b.inspect("void")
	if result := company.Admin.Try(nil, "admin", "approve", waiting, "--yes"); result.Status == 0 || !strings.Contains(result.Stderr, "has been revoked") {
		t.Errorf("approving it gives %+v", result)
	}
	wantEvictions(t, company, 1)

	b.press("Fleet")
	file := b.fetch("Download CSV")
	report, err := admin.ParseReport([]byte(file))
	check(t, err)
	var told []string
	for _, row := range report.Rows {
		if row.Kind == "asked" || row.Kind == "answer" {
			told = append(told, strings.Join([]string{row.User, row.Eviction, row.By, row.State}, ", "))
		}
	}
	slices.Sort(told)
	if want := []string{
		"ana, " + approved + ", admin desk, to offboard", "ana, " + approved + ", admin helpdesk, approved",
		"bob, " + refused + ", admin desk, to offboard", "bob, " + refused + ", admin helpdesk, refused",
		"cy, " + waiting + ", admin desk, to offboard",
	}; !slices.Equal(told, want) {
		t.Errorf("the audit tells of %q, want %q", told, want)
	}
	company.Admin.Run("admin", "check-audit", w.WriteFile("audit.csv", file))
	forged := w.WriteFile("forged.csv", strings.Replace(file, ",refused,", ",approved,", 1))
	if result := company.Admin.Try(nil, "admin", "check-audit", forged); !strings.Contains(result.Stderr, "not what the evidence says") {
		t.Errorf("checking a changed answer gives %+v", result)
	}
}

func TestARequestSaysWhichDeviceItMeansAndWhatBecameOfIt(t *testing.T) {
	t.Parallel()
	w := proctest.New(t)
	company := w.Org(1)
	desk := appoint(w, company, "desk", "helpdesk")
	devices := company.Circle("ana", "laptop", "desktop")
	lost, desktop, twin := devices[0], devices[1], w.Node("twin")
	twin.Run("join", desktop.Invite(), "--name", "laptop")
	twin.Up()
	company.GiveSerial(lost, "ana", "PF-LOST")
	twin.ID = twin.Status().Device
	awaitDevice(w, company, twin, func(admin.Device) bool { return true })
	var joined time.Time
	awaitDevice(w, company, lost, func(d admin.Device) bool {
		joined = d.Joined
		return true
	})
	spendLimit(company, desk, 5)
	id := ask(t, desk, "evict", "ana", lost.ID)

	b := openPerson(t, w, company.Admin, "ana")
	b.sees("Requests that nobody has answered", "evict 1 device of ana: laptop ("+lost.ID[:12])
	b.press("Review")
	b.sees("serial number PF-LOST", "joined "+joined.Local().Format("2 Jan 2006"), "You cannot undo this")
	b.inspect("review-device")
	lost.Stop()
	b.press("Approve and evict")
	b.sees("It was approved", "Evicted by admin helpdesk")
	b.lacks("returned")
	w.Settle(desktop, twin)
	lost.Run("join", desktop.Invite(), "--keep-key", "--name", "laptop")
	lost.Up()
	b.reloadsTo("review?id="+id, "evicted, and since returned")
	b.lacks("left out", lost.ID, "Approve and")

	ask(t, desk, "evict", "ana", desktop.ID)
	b.press("Requests")
	b.sees("ana: desktop", "waiting")
	company.Admin.Run("admin", "evict", "ana", desktop.ID, "--yes")
	b.sees("moot", "done in another way")
	b.lacks("waiting")
	b.press("Review: evict 1 device of ana: desktop")
	b.sees("nobody need")
	b.lacks("Approve and")
}

func TestARequestOfManyRowsIsCarriedOutWhole(t *testing.T) {
	t.Parallel()
	w := proctest.New(t)
	company := w.Org(1)
	desk, list := appoint(w, company, "desk", "helpdesk"), "user\n"
	for i := range pageRows + 20 {
		list += person(i) + "\n"
	}
	file := w.WriteFile("people.csv", list)
	company.Admin.Run("admin", "enrol", "--from", file, "--out", w.Path("enrolments"))
	id := ask(t, desk, "offboard", "--from", file)
	company.Admin.Run("admin", "offboard", person(0), "--yes")

	b := browse(t, w, serve(t, company.Admin, "admin", "console"))
	b.press("Requests")
	b.sees("offboard 120 users", "waiting")
	b.open("review?from=100&id=" + id)
	b.sees("101 to 120 of 120")
	b.press("Approve and offboard")
	b.sees("It was approved")
	company.Admin.Run("admin", "enrol", person(119), "--out", w.Path("again.enrol"))
	b.open("review?from=100&id=" + id)
	b.until(`"[" + [...new Set([...document.querySelectorAll("li > .pill")].map(e => e.innerText))] + "]"`, "[offboarded,offboarded, and since returned]")
	b.lacks("Approve and")
}

func TestALimitThatRunsOutUnderAnOpenPageMakesARequest(t *testing.T) {
	t.Parallel()
	w := proctest.New(t)
	company := w.Org(1)
	desk := appoint(w, company, "desk", "helpdesk")
	company.Circle("ana", "laptop")
	b := openPerson(t, w, desk, "ana")
	b.press("Evict laptop")
	b.lacks("second admin")
	spendLimit(company, desk, 5)
	b.press("Evict the last device")
	b.sees("desk asks to evict 1 device of ana: laptop", "waits for a second admin")
	wantEvictions(t, company, 5)
}

func TestTheConsoleCallsNoEvictionMoreOrLessThanItIs(t *testing.T) {
	t.Parallel()
	w := proctest.New(t)
	company := w.Org(2)
	desk, second, third := appoint(w, company, "desk", "helpdesk"), appoint(w, company, "second", "admin"), appoint(w, company, "third", "admin")
	for _, d := range slices.Concat(company.Circle("ana", "laptop", "desktop"), company.Circle("bob", "tablet", "phone")) {
		d.Stop()
	}
	spendLimit(company, desk, 5)
	id := ask(t, desk, "evict", "bob", "tablet")
	company.Admin.Run("admin", "evict", "ana", "laptop", "--yes")
	const openPills = `"[" + [...document.querySelectorAll("#open li")].filter(e => !e.innerText.startsWith("spare")).map(e => e.querySelector(".pill").innerText).sort() + "]"`
	b := browse(t, w, serve(t, second, "admin", "console"))
	b.press("Fleet")
	b.until(openPills, "[accepted]")

	company.Hubs[1].Stop()
	b.open("review?id=" + id)
	b.press("Approve and evict")
	b.sees("signed, not yet accepted")
	b.press("Fleet")
	b.until(openPills, "[accepted,pending]")

	b = browse(t, w, serve(t, third, "admin", "console")) // It has seen neither on two hubs.
	b.open("review?id=" + id)
	b.sees("signed, not known to be accepted")
	b.press("Fleet")
	b.until(openPills, "not known to be accepted")
	b.lacks("pending")
	company.Hubs[1].Up()
	b.until(openPills, "[accepted,accepted]")
	b.open("review?id=" + id)
	b.until(hubStates, "[evicted]")
}

// Hubs that take turns are, to the admins, hubs that are cut apart.
func TestAnswersGivenAtHubsThatAreApartReadCrossed(t *testing.T) {
	t.Parallel()
	w := proctest.New(t)
	company := w.Org(2)
	desk, second := appoint(w, company, "desk", "helpdesk"), appoint(w, company, "second", "admin")
	company.Circle("ana", "laptop")[0].Stop()
	id := ask(t, desk, "offboard", "ana")
	second.Run("admin", "approvals")

	company.Hubs[1].Stop()
	company.Admin.Try(nil, "admin", "approve", id, "--yes")
	company.Hubs[0].Stop()
	company.Hubs[1].Up()
	b := browse(t, w, serve(t, second, "admin", "console"))
	b.reloadsTo("review?id="+id, "waits for a second admin")
	b.press("Refuse")
	b.sees("second has refused this, but too few hubs answer to confirm that", company.Hubs[0].Addr)
	company.Hubs[0].Up()
	b.reloadsTo("review?id="+id, "It was refused by second while helpdesk approved it")
	b.reloadsTo("review?id="+id, "Offboarded by admin helpdesk")
	b.lacks("Approve and")
}

func TestAnAuditorIsOfferedNoForm(t *testing.T) {
	t.Parallel()
	w := proctest.New(t)
	company := w.Org(1)
	auditor, laptop := appoint(w, company, "audrey", "auditor"), company.Circle("ana", "laptop")[0]
	var asked struct{ Code string }
	laptop.JSON(&asked, "phrase", "--forgotten")
	b := openPerson(t, w, auditor, "ana")
	b.sees("Asks for a new phrase")
	b.lacks("Evict", "Offboard")
	for _, page := range []string{"evict", "offboard", "phrase"} {
		b.open(page + "?user=ana&device=" + laptop.ID)
		b.sees("You cannot do this", "audrey has the role auditor")
		b.until(`"forms: " + document.forms.length`, "forms: 0")
	}
	answer := b.eval(`fetch(location.href, {method: "POST", body: new URLSearchParams({sure: "on", code: "` + asked.Code + `"})}).then(r => r.text())`)
	if !strings.Contains(answer, "nothing was approved: that needs the role admin") {
		t.Errorf("the answer to the right code is %s", answer)
	}
}

func TestTheConsoleOfAnExpiredKeyWorksOnceThatIsRenewed(t *testing.T) {
	t.Parallel()
	w := proctest.New(t)
	company, desk := w.Org(1), w.Node("desk")
	company.Circle("ana", "laptop")
	a, err := admin.Open(admin.Config{Home: company.Admin.Home, Secret: identity.Passphrase(bytes.TrimSpace(w.ReadFile("unlock"))), Network: link.TCP{}})
	check(t, err)
	err = a.Colleagues.Appoint(t.Context(), "desk", org.Helpdesk, time.Now().Add(-time.Hour), func(file []byte) error { return os.WriteFile(w.Path("desk.key"), file, 0o600) })
	a.Close()
	check(t, err)
	desk.Try(nil, "admin", "accept", w.Path("desk.key"))

	b := browse(t, w, serve(t, desk, "admin", "console"))
	b.open("person?user=ana")
	b.sees("has expired")
	b.lacks("Evict")
	b.press("Fleet")
	b.sees("has expired")
	b.lacks("may have been revoked")
	company.Admin.Run("admin", "renew", "desk")
	b.open("person?user=ana")
	b.sees("Evict")
	b.press("Evict laptop")
	b.press("Evict the last device")
	wantEvictions(t, company, 1)
}

func TestAConsoleThatRunsThroughARotationAsksForARestart(t *testing.T) {
	t.Parallel()
	w := proctest.New(t)
	company := w.Org(1)
	company.Circle("ana", "laptop")
	b := openPerson(t, w, company.Admin, "ana")
	company.Admin.Run("admin", "root", "rotate", "--yes")
	b.sees("has been rotated", "start this command again")
	b.press("Fleet")
	b.sees("start this command again")
	b.lacks("may have been revoked")
	openPerson(t, w, company.Admin, "ana").sees("Evict")
}

func TestGoingBackShowsTheQuestionThatWasAnswered(t *testing.T) {
	t.Parallel()
	w := proctest.New(t)
	company := w.Org(1)
	laptop := company.Circle("ana", "laptop")[0]
	earlier := nextSecond().Format("2006-01-02T15:04:05")
	company.Admin.Run("admin", "policy", "--unlock", "hub")
	awaitDevice(w, company, laptop, isSealed)
	laptop.Run("lock")
	later := nextSecond().Format("2006-01-02T15:04:05")
	b := browse(t, w, serve(t, company.Admin, "admin", "console"))
	b.open("unlocked?user=ana&device=" + laptop.ID + "&lost=" + later)
	b.sees("No. It was locked")
	b.eval(`(f => { f.value = "` + earlier + `"; f.dispatchEvent(new Event("input", {bubbles: true})); return "" })(document.getElementById("lost"))`)
	b.press("Answer")
	b.sees("Yes. It was running")
	b.eval(`setTimeout(() => history.back()); ""`)
	b.sees("No. It was locked")
	if got := b.eval(`document.getElementById("lost").value`); got != later && got+":00" != later {
		t.Errorf("the answer for %s stands under %s", later, got)
	}
}
