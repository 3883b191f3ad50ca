package web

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
	b.lacks("at once")
	if files := laptop.Status().Files; files != 200 {
		t.Errorf("%d files are back", files)
	}
}
