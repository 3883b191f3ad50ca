package web

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"lockbox/internal/front/api"
	"lockbox/test/proctest"
)

func rescuable(w *proctest.World, user string, names ...string) (*proctest.Org, []*proctest.Node) {
	company := w.Org(3)
	devices := company.Circle(user, names...)
	devices[0].Await("could be rescued", func(s api.Status) bool { return s.Rescue.Works && s.Rescue.Pieces == 3 })
	return company, devices
}

func (b *browser) setTime(selector string, t time.Time) {
	b.eval(fmt.Sprintf(`document.querySelector(%q).value = %q`, selector, t.Format("2006-01-02T15:04:05")))
}

func TestARescueWithNoTerminalAndAHubDown(t *testing.T) {
	t.Parallel()
	w := proctest.New(t)
	company, devices := rescuable(w, "ada", hostile)
	lost, desk := devices[0], appoint(w, company, "desk", "helpdesk")
	lost.Save("thesis", "chapter one")
	lost.Await("has left it for a rescue", func(api.Status) bool { return lost.Sleep().Rescue.Kept == 1 })
	lost.Kill()
	company.Hubs[0].Kill()

	fresh := newUser(t, w, "ada")
	b := launch(t, w, "ada", fresh)
	b.inspect("welcome")
	ask := func(user string) {
		b.retype("The address of a hub", company.Hubs[1].Addr)
		b.retype("Your name", user)
		b.retype("Owner phrase", lost.Phrase)
		b.retype("What to call", "fresh "+hostile)
	}
	b.press("Get my folder back")
	ask("ada")
	b.retype("The address of a hub", "lockbox.example.com")
	b.refused("a host and a port")
	b.retype("The address of a hub", company.Hubs[0].Addr)
	b.refused("the address of another hub")
	ask("bob")
	b.refused("no circle of that user")
	b.inspect("rescue")
	ask("ada")
	b.enter()
	b.sees("Call your helpdesk")
	code := b.eval(`document.getElementById("code").innerText`)
	b.press("Cancel")
	b.press("Get my folder back")
	ask("ada")
	b.enter()
	b.sees(code)
	b.inspect("rescue-wait")

	helpdesk := openPerson(t, w, desk, "ada")
	helpdesk.sees("They could be rescued", company.Hubs[1].Addr, "Asking to be rescued", "fresh "+hostile)
	helpdesk.inspect("person-rescue")
	helpdesk.press("Evict " + hostile)
	helpdesk.sees("the circle stays")
	helpdesk.press("Evict the last device")
	helpdesk.press("Enter their code")
	helpdesk.inspect("approve-rescue")
	approve := func(code string) {
		helpdesk.lacks(code)
		helpdesk.fill("The code that they read out", code)
		helpdesk.fill("I am sure", " ")
		helpdesk.press("Approve")
	}
	approve("0000-0000")
	helpdesk.sees("Nothing was approved: no waiting request has that code")
	approve(strings.ReplaceAll(code, "-", " "))
	helpdesk.sees("The rescue is approved")

	b.sees("Which devices are lost?", "removed already")
	b.inspect("rescue-lost")
	b.reach("Finish")
	b.refused("both a date and a time")
	b.setTime("[type=datetime-local]", nextSecond())
	b.press("Finish")
	b.sees("fresh "+hostile+" is ready", "had the folder as of", "could not be asked", company.Hubs[0].Addr)
	helpdesk.sees("came in by a rescue", "Approved by desk")
	b.press("Go to the overview")
	wantContent(t, fresh, "thesis", "chapter one")
	w.WriteFile("ada/Lockbox/note", "hello")
	wantContent(t, fresh, "note", "hello")
	b.sees("would work")
}

func TestAStandbyIsMadeAndEvictedOnThePages(t *testing.T) {
	t.Parallel()
	w := proctest.New(t)
	company, devices := rescuable(w, "ada", "laptop", "desktop")
	laptop := devices[0]
	helpdesk := openPerson(t, w, appoint(w, company, "desk", "helpdesk"), "ada")
	helpdesk.press("Give up the standby")
	helpdesk.inspect("standby")
	helpdesk.press("Evict the standby")
	helpdesk.sees("They could not be rescued", "it has no standby")
	helpdesk.press("Fleet")
	helpdesk.press("Who could not be rescued")
	helpdesk.inspect("unready")
	helpdesk.press("ada")

	lost := nextSecond()
	b := browse(t, w, serve(t, laptop, "ui"))
	b.sees("would not work", "Be ready for a rescue")
	b.press("Be ready for a rescue")
	b.fill("Owner phrase", laptop.Phrase)
	b.enter()
	b.sees("Your circle has a new standby", "would work")

	helpdesk.sees("They could be rescued")
	helpdesk.press("Evict laptop")
	helpdesk.setTime("#lost", lost)
	helpdesk.press("Evict it")
	helpdesk.sees("is evicted too")
	helpdesk.lacks("has changed since")
	wantEvictions(t, company, 0)
	helpdesk.inspect("evict-since")
	helpdesk.press("Evict it")
	helpdesk.sees("has the owner phrase", "They could not be rescued")
}

func TestTheLastStandbyGoesOnlyOnceTheFilesAreGivenUp(t *testing.T) {
	t.Parallel()
	w := proctest.New(t)
	company, _ := rescuable(w, "ada", "laptop")
	company.Admin.Run("admin", "evict", "ada", "laptop", "--yes")
	helpdesk := openPerson(t, w, appoint(w, company, "desk", "helpdesk"), "ada")
	helpdesk.press("Give up the standby")
	helpdesk.sees("loses all that the hubs keep of them, for good")
	helpdesk.eval(`String(document.querySelector("[name=forgo]").required = false)`)
	helpdesk.reach("Evict the standby")
	helpdesk.refused("was not evicted")
	helpdesk.fill("Give up their files", " ")
	helpdesk.press("Evict the standby")
	if r := company.Admin.Try(nil, "admin", "evict", "ada", "--standby", "--dry-run"); !strings.Contains(r.Stderr, "has no standby") {
		t.Errorf("afterwards a dry run gives %+v", r)
	}
}

func TestARescueThatPassedOverTheLaptopIsRunAgain(t *testing.T) {
	t.Parallel()
	w := proctest.New(t)
	company, devices := rescuable(w, "ada", "laptop")
	lost := devices[0]
	lost.Save("thesis", "chapter one")
	lost.Await("has left it for a rescue", func(api.Status) bool { return lost.Sleep().Rescue.Kept == 1 })
	lost.Kill()
	company.Admin.Run("admin", "evict", "ada", "laptop", "--yes")

	fresh := newUser(t, w, "ada")
	b := launch(t, w, "ada", fresh)
	ask := func(button string) {
		b.press(button)
		b.retype("The address of a hub", company.Hubs[0].Addr)
		b.retype("Your name", "ada")
		b.retype("Owner phrase", lost.Phrase)
		b.retype("What to call", "fresh")
		b.enter()
	}
	ask("Get my folder back")
	b.sees("Call your helpdesk")
	company.Admin.Run("admin", "approve-rescue", "ada", "--yes", "--code", b.eval(`document.getElementById("code").innerText`))
	b.sees("Which devices are lost?")
	b.fill("laptop", " ")
	b.setTime("[type=datetime-local]", nextSecond())
	b.reach("Finish")
	b.refused("tick that it is lost")
	b.eval(`document.querySelector("[type=datetime-local]").value = ""`)
	b.press("Finish")
	b.sees("has no folder yet")
	b.press("Go to the overview")
	b.sees("Go on without it")

	ask("Run the rescue again")
	b.sees("Which devices are lost?")
	b.lacks("fresh")
	b.setTime("[type=datetime-local]", nextSecond())
	b.press("Finish")
	b.sees("fresh is ready")
	b.lacks("has no folder yet")
	wantContent(t, fresh, "thesis", "chapter one")
}

func TestARescueThatWasGivenTooEarlyATimeSaysSoAndIsRunAgain(t *testing.T) {
	t.Parallel()
	w := proctest.New(t)
	company, devices := rescuable(w, "ada", "laptop", "desktop")
	lost := devices[0]
	lost.Put("thesis", "chapter one")
	lost.Await("has left it for a rescue", func(api.Status) bool { return lost.Sleep().Rescue.Kept == 1 })
	devices[1].Stop()
	early := nextSecond()
	lost.Save("slides", "from the train")
	lost.Await("has left that too", func(api.Status) bool { return lost.Sleep().Rescue.Kept == 2 })
	film := strings.Repeat("a long film ", 30<<20/12) // Too large to be kept for a rescue.
	lost.Deposit("film", film)
	lost.Await("has named it", func(api.Status) bool { return lost.Sleep().Rescue.Unlisted == 0 })
	lost.Kill()
	company.Admin.Run("admin", "evict", "ada", "laptop", "--yes")

	fresh := newUser(t, w, "ada")
	b := launch(t, w, "ada", fresh)
	ask := func(button string) {
		b.press(button)
		b.retype("The address of a hub", company.Hubs[0].Addr)
		b.retype("Your name", "ada")
		b.retype("Owner phrase", lost.Phrase)
		b.retype("What to call", "fresh")
		b.enter()
	}
	ask("Get my folder back")
	b.sees("Call your helpdesk")
	company.Admin.Run("admin", "approve-rescue", "ada", "--yes", "--code", b.eval(`document.getElementById("code").innerText`))
	b.sees("Which devices are lost?")
	b.setTime("#when-"+lost.ID, early)
	b.press("Finish")
	b.sees("fresh is ready", "The hubs had the folder as of", "It was not taken")
	b.lacks("--before")

	ask("run the rescue again")
	b.sees("Which devices are lost?")
	b.eval(fmt.Sprintf(`String(document.querySelector("[name=all-%s]").checked = true)`, lost.ID))
	b.press("Finish")
	b.sees("fresh is ready", "The hubs had the folder as of")
	b.lacks("It was not taken")
	b.lacks("did not keep")
	wantContent(t, fresh, "slides", "from the train")
	wantContent(t, fresh, "film", film)
}

func TestTheConsolePromisesNoRescueOnceTheHubsHaveLostTheShare(t *testing.T) {
	t.Parallel()
	w := proctest.New(t)
	company, devices := rescuable(w, "ada", "laptop")
	devices[0].Kill()
	desk := appoint(w, company, "desk", "helpdesk")
	for _, hub := range company.Hubs {
		hub.Kill()
	}
	for _, hub := range company.Hubs {
		if err := os.RemoveAll(filepath.Join(hub.Home, "standbys")); err != nil {
			t.Fatal(err)
		}
		hub.Up()
	}
	helpdesk := openPerson(t, w, desk, "ada")
	helpdesk.sees("They could not be rescued")
	helpdesk.press("Evict laptop")
	helpdesk.sees("No member would be left")
	helpdesk.lacks("A rescue still gets")
	helpdesk.press("Evict the last device")
	helpdesk.press("Fleet")
	helpdesk.press("Who could not be rescued")
	helpdesk.sees("ada", "have a piece of its standby's share")
}
