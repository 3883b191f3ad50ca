package web

import (
	"net/http"
	"net/http/httptest"
	"os"
	"testing"

	"lockbox/internal/front/api"
	"lockbox/test/proctest"
)

func TestUIShowsTheListForAnEditedTimeBeforeItUndoes(t *testing.T) {
	t.Parallel()
	w := proctest.New(t)
	devices := w.Circle("laptop", "lost")
	laptop := devices[0]
	devices[1].Put("thesis", "honest")
	laptop.Run("evict", "lost", "--yes")
	b := browse(t, w, serve(t, laptop, "ui"))
	b.press("Undo changes by lost")
	b.eval(`document.getElementById("since").value = "2020-01-01T00:00"`)
	b.press("Show what would change")
	// The button is now for another list and time than the field's, as after an edit of the field.
	b.eval(`{ const button = document.querySelector("[formaction]");
		button.formAction = button.getAttribute("formaction").replace(/since=[^&]*&for=/, "since=2026-01-01T00:00&for=other"); "" }`)
	b.press("Undo them")
	b.sees(askedAgain, "thesis", "is deleted")
	wantContent(t, laptop, "thesis", "honest")
	b.press("Undo them")
	b.sees("The changes are undone")
}

func TestUIBringsBackOnlyWhatItListed(t *testing.T) {
	t.Parallel()
	w := proctest.New(t)
	laptop := w.Circle("laptop")[0]
	rm := func(path string) { laptop.Run("rm", "-r", path, "--wait=saved") }
	laptop.Save("notes/in", "inside")
	rm("notes")
	laptop.Save("notes", "old")
	laptop.Save("notes", "newest")
	b := browse(t, w, serve(t, laptop, "ui"))
	b.press("Deleted")
	b.press("notes/")
	b.press("Bring back what was deleted last")
	b.sees("rename that file first")
	wantContent(t, laptop, "notes", "newest")
	rm("notes")
	b.press("Deleted")
	b.press("notes/")
	b.press("Bring back what was deleted last")
	wantContent(t, laptop, "notes/in", "inside")

	b.press("Deleted")
	b.press("History of notes") // The file is listed, though a directory has its name.

	laptop.Save("notes/more", "text")
	rm("notes/in")
	b.press("Files")
	b.press("notes/")
	b.press("What was deleted from here")
	rm("notes/more")
	b.press("Bring back what was deleted last")
	b.sees(askedAgain, "2 deleted items")
}

func TestSlowFormHoldsUpNoOtherPage(t *testing.T) {
	var all forms
	submit := func(path string, act func()) {
		_, err := all.submit(httptest.NewRequestWithContext(t.Context(), http.MethodPost, path+"?once=x", nil), func(*http.Request) (string, error) {
			act()
			return "", nil
		})
		check(t, err)
	}
	removed := false
	submit("/history", func() { submit("/remove", func() { removed = true }) })
	if !removed {
		t.Error("the second form did not run")
	}
}

func TestUITakesNoFileForAPage(t *testing.T) {
	t.Parallel()
	w := proctest.New(t)
	laptop := w.Circle("laptop")[0]
	laptop.Save("f.html", `<div id="content"><h1>Forged</h1></div>`)
	b := browse(t, w, serve(t, laptop, "ui"))
	b.press("Files")
	// This is how the error page of a failed download stands, once the guard has emptied it.
	b.eval(`history.replaceState(null, "", document.querySelector("a[href^=download]").href);
		document.getElementById("content").replaceChildren(); document.getElementById("content").toggleAttribute("data-live", true); ""`)
	b.until(`document.querySelector("#content h1, #content li") ? "drawn" : ""`, "drawn")
	b.lacks("Forged")
}

func TestUIRemovesADeviceWhileCatchingUp(t *testing.T) {
	t.Parallel()
	w := proctest.New(t)
	devices := w.Circle("desktop", "lost")
	desktop := devices[0]
	desktop.Put("f", "text")
	devices[1].Stop()
	desktop.Stop()
	check(t, os.RemoveAll(desktop.Home+"/store"))
	desktop.Up()
	b := browse(t, w, serve(t, desktop, "ui"))
	b.press("Remove lost")
	b.fill("Owner phrase", desktop.Phrase)
	b.enter()
	b.sees("The device is removed")
}

func TestUINamesTheCopyInACopysHistory(t *testing.T) {
	t.Parallel()
	w := proctest.New(t)
	devices := w.Circle("laptop", "desktop")
	apart(w, devices[0], devices[1], "a")
	var copies []api.Entry
	devices[0].JSON(&copies, "conflicts")
	b := browse(t, w, serve(t, devices[0], "ui"))
	b.press("Files")
	b.press("History of " + copies[0].Path)
	b.until(`document.querySelector("li:has(.pill.warn)").innerText`, "saved on "+copies[0].Device)
}

func TestUIPagesThroughTheListForACorrectedTime(t *testing.T) {
	t.Parallel()
	w := proctest.New(t)
	devices := w.Circle("laptop", "lost")
	laptop, lost := devices[0], devices[1]
	laptop.Run("put", w.MakeTree("tree", 120, 1), "tree")
	laptop.Put("a", "renamed")
	w.Settle(devices...)
	lost.Run("rm", "-r", "tree")
	lost.Run("mv", "a", "hidden")
	lost.Put("y", "made")
	lost.Put("zebra", "made")
	lost.Stop()
	laptop.Run("evict", "lost", "--yes")
	b := browse(t, w, serve(t, laptop, "ui"))
	b.press("Undo changes by lost")
	b.eval(`document.getElementById("since").value = "2020-01-01T00:00"`)
	b.press("Show what would change")
	b.sees("2 deletions", "zebra", "now hidden")
	b.eval(`document.getElementById("since").value = "2021-01-01T00:00"`)
	laptop.Run("rm", "y", "--wait", "saved") // So the new time has another list.
	b.press("Undo them")
	b.sees(askedAgain, "1 deletion")
	b.press("Next")
	b.until(`(location.search.includes("from=") ? document.getElementById("since").value : "")`, "2021-01-01T00:00")
}
