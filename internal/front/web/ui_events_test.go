package web

import (
	"testing"
	"time"

	"lockbox/internal/front/api"
	"lockbox/test/proctest"
)

func TestUIGetsReadyForAFlight(t *testing.T) {
	t.Parallel()
	w := proctest.New(t)
	homes := w.Circle("desktop", "server")
	talk := proctest.Random(3 << 20)
	homes[0].Put("talk.pptx", talk)
	laptop := w.Node("laptop")
	laptop.Join(homes[0])
	laptop.Up("--cache-size", "1MB")
	laptop.Put(".lockboxignore", "*.tmp\n")
	laptop.Save("scratch.tmp", "x")
	laptop.Await("knows both copies of the talk", func(s api.Status) bool { return s.Safe && s.Absent == 1 })
	homes[0].Stop()
	homes[1].Stop()

	b := browse(t, w, serve(t, laptop, "ui"))
	b.sees("Safe to close the lid", "apart from 1 ignored file", "with a cache of 1.0 MB")
	b.press("Files")
	b.fill("Search all files", "talk")
	b.press("Search")
	b.sees("1 found", "not on this device")
	b.press("Files")
	b.press("Pin talk.pptx")
	b.sees("pinned, not here yet", "reload the page to look again")
	b.inspect("pinned")
	b.press("Overview")
	b.sees("Keep the lid open", "yet to fetch 1 pinned file")
	b.inspect("awaited")
	homes[0].Up()
	b.sees("Safe to close the lid")
	homes[0].Stop()
	wantContent(t, laptop, "talk.pptx", talk)
	b.press("Files")
	b.sees("pinned")
	b.lacks("not here yet")
	b.press("Unpin talk.pptx")
	b.lacks("pinned")
}

func TestUIUnignores(t *testing.T) {
	t.Parallel()
	w := proctest.New(t)
	devices := w.Circle("laptop", "desktop")
	laptop := devices[0]
	laptop.Put(".lockboxignore", "out\n*.tmp\n")
	laptop.Save("out/thesis", "x")
	laptop.Save("scratch.tmp", "y")
	laptop.Put(".lockboxignore", "*.tmp\n")

	b := browse(t, w, serve(t, laptop, "ui"))
	b.press("Files")
	b.press("Unignore scratch.tmp")
	b.sees("What a rule still covers stays ignored")
	b.press("Unignore out")
	b.sees("It is no longer ignored")
	b.inspect("unignored")
	laptop.Run("sync")
	wantContent(t, devices[1], "out/thesis", "x")
	if s := laptop.Status(); s.Ignored != 1 {
		t.Errorf("%d files are ignored", s.Ignored)
	}
}

func TestUIUndoesFromTheTimeOnTheScreen(t *testing.T) {
	t.Parallel()
	w := proctest.New(t)
	devices := w.Circle("laptop", "lost")
	laptop := devices[0]
	devices[1].Put("mine", "kept")
	devices[1].Stop()
	laptop.Run("evict", "lost", "--yes")
	b := browse(t, w, serve(t, laptop, "ui"))
	b.press("Undo changes by lost")
	undo := func(shown, pressed string) {
		b.eval(`document.getElementById("since").value = "` + shown + `"`)
		b.press("Show what would change")
		b.sees("mine", "is deleted")
		b.eval(`document.getElementById("since").value = "` + pressed + `"`)
		b.press("Undo them")
	}
	undo("2020-01-01T00:00", time.Now().Add(time.Hour).Format("2006-01-02T15:04"))
	b.sees("is in the future")
	wantContent(t, laptop, "mine", "kept")
	undo("2020-01-01T00:00", "2021-01-01T00:00")
	b.sees("The changes are undone")
	if files := laptop.Status().Files; files != 0 {
		t.Errorf("%d files are left", files)
	}
}

func TestUIUsesTheCopyOfADeletedFile(t *testing.T) {
	t.Parallel()
	w := proctest.New(t)
	devices := w.Circle("laptop", "desktop")
	laptop := devices[0]
	apart(w, laptop, devices[1], "f")
	var copies []api.Entry
	laptop.JSON(&copies, "conflicts")
	want := laptop.Cat(copies[0].Path)
	laptop.Run("rm", "f")
	b := browse(t, w, serve(t, laptop, "ui"))
	b.press("Conflicts")
	b.press("Use the copy of f")
	b.sees("No conflicts")
	wantContent(t, laptop, "f", want)
}

func TestUIBringsBackTheRestOfADirectory(t *testing.T) {
	t.Parallel()
	w := proctest.New(t)
	laptop := w.Circle("laptop")[0]
	names := []string{"v1.0", "v1.1", "v1.10"}
	for _, name := range names {
		laptop.Save("d/"+name, name)
	}
	b := browse(t, w, serve(t, laptop, "ui"))
	for _, way := range []func(){
		func() { b.press("Bring back what was deleted last") },
		func() {
			b.eval(`location.href = location.href.replace("/deleted?", "/history?")`)
			b.sees("History of d")
			b.press("Bring back what was deleted last")
		},
	} {
		laptop.Run("rm", "-r", "d", "--wait", "saved")
		laptop.Run("restore", "d/v1.1", "--wait", "saved")
		b.press("Files")
		b.press("d/")
		b.press("What was deleted from here")
		way()
		b.sees("Restored")
		b.press("Files")
		b.press("d/")
		b.until(rowNames, "[v1.0,v1.1,v1.10]")
	}
}

import (
	"errors"
	"testing"

	"lockbox/internal/front/api"
	"lockbox/test/proctest"
)

func TestUIUndoesAMembersMassChange(t *testing.T) {
	t.Parallel()
	w := proctest.New(t)
	devices := w.Circle("laptop", "tower")
	laptop, tower := devices[0], devices[1]
	laptop.Run("put", w.MakeTree("tree", 200, 10), "tree")
	w.Settle(devices...)
	laptop.Stop() // It takes a last look as it stops.
	laptop.Up()
	w.Settle(devices...)
	tower.Run("rm", "-r", "tree")
	w.Eventually("the laptop tells of it", func() error {
		if laptop.Run("events", "--no-follow") == "" {
			return errors.New("it has no events")
		}
		return nil
	})
	var event api.Event
	laptop.JSON(&event, "events", "--no-follow")
	b := browse(t, w, serve(t, laptop, "ui"))
	b.sees("changed or deleted 200 files")
	b.inspect("mass-change")
	b.press("Undo changes since " + event.Since.Format("15:04"))
	b.press("Undo them")
	b.sees("The changes are undone")
	if files := laptop.Status().Files; files != 200 {
		t.Errorf("%d files are back", files)
	}
}
