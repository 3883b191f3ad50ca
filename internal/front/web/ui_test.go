package web

import (
	"strings"
	"testing"
	"time"

	"lockbox/test/proctest"
)

func TestUIOverviewFollowsTheDevice(t *testing.T) {
	t.Parallel()
	w := proctest.New(t)
	devices := w.Circle("laptop", "desktop", "home-server", "old-laptop")
	laptop := devices[0]
	laptop.Run("put", w.MakeTree("tree", 1284, 100), "documents")
	devices[3].Stop()
	b := browse(t, w, serve(t, laptop, "ui"))
	b.sees("Safe to close the lid", "1,284", "offline")
	b.inspect("ui")

	b.reach("Remove desktop")
	devices[1].Stop()
	devices[2].Stop()
	laptop.Run("mkdir", "empty", "--wait", "saved")
	b.sees("Keep the lid open", "1 change only", "No other is reachable")
	laptop.Save("note", "only here")
	b.sees("1 file only")
	b.until("document.activeElement.ariaLabel", "Remove desktop")
	b.inspect("unsynced")

	laptop.Stop()
	b.sees("device is not running")
	b.lacks("lid")
	b.press("Files")
	b.sees("device is not running")
	laptop.Up()
	b.sees("documents/")
	b.lacks("not running")

	b.press("Overview")
	laptop.Pause()
	b.sees("may be out of date")
	b.inView(".when-late")
	b.lacks("lid")
	b.inspect("late")
	laptop.Resume()
	b.sees("Keep the lid open")
	b.lacks("out of date")
}

func TestUIAddsAndRemovesDevices(t *testing.T) {
	t.Parallel()
	w := proctest.New(t)
	devices := w.Circle("laptop", hostile)
	laptop, lost := devices[0], devices[1]
	b := browse(t, w, serve(t, laptop, "ui"))
	b.sees(hostile)
	b.inspect("hostile")

	b.press("Add a device")
	b.fill("Owner phrase", "not the phrase")
	b.enter()
	b.until(`document.getElementById("refusal").innerText`, "phrase")
	b.inspect("wrong-phrase")
	b.fill("Owner phrase", laptop.Phrase)
	b.enter()
	b.inspect("code")
	desktop := w.Node("desktop")
	desktop.Run("join", b.eval(`document.getElementById("code").innerText`), "--name", "desktop")
	desktop.Up()
	w.Settle(laptop, lost, desktop)

	lost.Put("ransom "+hostile, "pay")
	w.Settle(laptop, lost, desktop)
	lost.Stop()
	b.press("Done")
	b.press("Remove " + hostile)
	b.inspect("remove")
	b.fill("Owner phrase", laptop.Phrase)
	b.enter()
	b.sees("The device is removed")
	w.Settle(laptop, desktop)
	if members := desktop.Status().Members; len(members) != 2 {
		t.Errorf("the members are %v", members)
	}

	b.press("Undo changes by " + hostile)
	b.eval(`document.getElementById("since").value = "2020-01-01T00:00"`)
	b.press("Show what would change")
	b.sees("ransom "+hostile, "is deleted")
	b.inspect("undo")
	b.press("Undo them")
	if files := laptop.Status().Files; files != 0 {
		t.Errorf("%d files are left", files)
	}

	b.press("Circle")
	b.sees("Founded on laptop\n"+time.Now().Format("2 Jan 2006"), "Added desktop", "Removed "+hostile)
	b.inspect("log")
}

func TestUIConflictsAndHistory(t *testing.T) {
	t.Parallel()
	const name, shown = hostile + "\n\xff\u202e&a=%41#.html", hostile + `\n\xff\u202e&a=%41#.html`
	long := strings.Repeat("я", 127)
	w := proctest.New(t)
	devices := w.Circle("laptop", "desktop")
	laptop, desktop := devices[0], devices[1]
	laptop.Put("d/"+name, "first")
	w.Settle(devices...)
	for i, d := range devices {
		devices[1-i].Stop()
		if i > 0 {
			d.Up()
		}
		d.Save("d/"+name, d.Name)
		d.Save("d/"+long, d.Name)
	}
	laptop.Up()
	w.Settle(devices...)
	holds := func(name, want string) {
		t.Helper()
		if w.Settle(devices...); desktop.Cat("d/"+name) != want {
			t.Fatalf("%q has %q, want %q", name, desktop.Cat("d/"+name), want)
		}
	}

	b := browse(t, w, serve(t, laptop, "ui"))
	b.press("Conflicts")
	b.sees(shown, long)
	b.inspect("conflicts")
	if got := b.fetch("Download the copy of d/" + shown); got != "laptop" {
		t.Errorf("the copy has %q", got)
	}
	b.press("Use the copy of d/" + shown)
	b.press("Drop the copy of d/" + long)
	b.sees("No conflicts")
	holds(name, "laptop")
	holds(long, "desktop")

	b.press("Files")
	b.press("d/")
	b.inspect("files")
	b.press("History of " + shown)
	b.inspect("history")
	if kept := b.eval("location.href + document.title"); strings.Contains(kept, "injected") {
		t.Errorf("the browser's history would keep a name: %s", kept)
	}
	b.eval(`[...document.querySelectorAll("li button")].at(-1).focus() ?? ""`)
	b.enter()
	b.sees("Restored")
	holds(name, "first")

	laptop.Run("rm", "-r", "d")
	b.press("Deleted")
	b.press("History of d")
	b.press("Bring it back")
	holds(long, "desktop")
}

func TestUIDrawsAFork(t *testing.T) {
	t.Parallel()
	w := proctest.New(t)
	devices := w.Circle("laptop", "desktop", "old-laptop")
	laptop, desktop := devices[0], devices[1]
	desktop.Stop()
	devices[2].Stop()
	b := browse(t, w, serve(t, laptop, "ui"))
	b.press("Remove old-laptop")
	b.fill("Owner phrase", laptop.Phrase)
	b.enter()
	b.sees("The device is removed here", "No other device or hub is known to have the eviction")

	laptop.Stop()
	desktop.Up()
	w.Node("tablet").Join(desktop)
	laptop.Up()
	w.Settle(laptop, desktop)
	w.Node("home-server").Join(laptop)
	b.press("Circle")
	b.sees("Added home-server", "Added tablet", "Removed old-laptop")
	b.until(`"lanes: " + new Set([...document.querySelectorAll("circle")].map(c => c.cx.baseVal.value)).size`, "lanes: 2")
	b.inspect("fork")
}
