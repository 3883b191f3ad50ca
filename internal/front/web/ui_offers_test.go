package web

import (
	"errors"
	"testing"

	"lockbox/test/proctest"
)

func TestUIOffersNothingThatWouldBeRefused(t *testing.T) {
	t.Parallel()
	w := proctest.New(t)
	devices := w.Circle("laptop", "desktop")
	laptop, desktop := devices[0], devices[1]
	laptop.Put("trip/ticket", "x")
	laptop.Run("pin", "trip")
	w.Settle(devices...)
	desktop.Stop()
	laptop.Save("plan", "a file")
	laptop.Stop()
	desktop.Up()
	desktop.Save("plan/part", "in a directory")
	laptop.Up()
	w.Settle(devices...)

	b := browse(t, w, serve(t, laptop, "ui"))
	b.press("Files")
	b.reach("Unpin trip")
	b.press("trip/")
	b.sees("pinned with its directory")
	b.lacks("Unpin")

	b.press("Conflicts")
	b.sees("A directory has the name")
	b.lacks("Use the copy")
	b.press("Keep both sides of plan")
	b.sees("Resolved", "No conflicts")
	b.press("Files")
	if got := b.fetch("plan (from laptop"); got != "a file" {
		t.Errorf("the copy has %q", got)
	}
	wantContent(t, laptop, "plan/part", "in a directory")
}

func TestUILeavesNoCopyOfARepositoryInItsWorkingTree(t *testing.T) {
	t.Parallel()
	w := proctest.New(t)
	devices := w.Circle("laptop", "desktop")
	devices[0].Put(".git/HEAD", "first")
	w.Settle(devices...)
	apart(w, devices[0], devices[1], ".git/HEAD")
	b := browse(t, w, serve(t, devices[0], "ui"))
	b.reloadsTo("conflicts", "Move it out of the folder")
	b.lacks("Keep both")
}

func TestUIShowsNoRawError(t *testing.T) {
	t.Parallel()
	w := proctest.New(t)
	laptop := w.Circle("laptop")[0]
	laptop.Save("trip/film", "x")
	laptop.Run("pin", "trip/film")
	b := browse(t, w, serve(t, laptop, "ui"))
	b.press("Files")
	b.press("trip/")
	laptop.Run("pin", "trip")
	b.press("Unpin film")
	b.sees("so unpin that.")
	b.lacks("invalid argument")
}

func TestErrorsLoseTheirInternals(t *testing.T) {
	for raw, want := range map[string]string{
		"open a: read chunk abafec00e738: its content is not on this device": "open a: its content is not on this device.",
		"pin a: it is a link: invalid argument":                              "pin a: it is a link.",
		"put ..: invalid argument":                                           "put ..: that name or path cannot be used.",
	} {
		if got := plainly(errors.New(raw)); got != want {
			t.Errorf("%q reads %q", raw, got)
		}
	}
}
