package web

import (
	"testing"

	"lockbox/internal/front/api"
	"lockbox/test/proctest"
)

func TestUIRecoversAndDropsWhatLostDevicesLeft(t *testing.T) {
	t.Parallel()
	w := proctest.New(t)
	o := w.Org(1)
	devices := o.Circle("ada", "desktop", "laptop", "tablet", "server")
	desktop, lost := devices[0], devices[1:3]
	desktop.Stop()
	devices[3].Stop()
	lost[1].Stop()
	lost[0].Deposit("<b>thesis", "finished")
	lost[0].Kill()
	o.Admin.Run("admin", "evict", "ada", "laptop", "--yes")
	lost[1].Up()
	lost[1].Deposit("ransom", "pay")
	lost[1].Kill()
	o.Admin.Run("admin", "evict", "ada", "tablet", "--yes")
	desktop.Up()
	desktop.Await("has found what both left", func(s api.Status) bool { return len(s.Left) == 2 })
	desktop.Deposit("note", "for the server")

	b := browse(t, w, serve(t, desktop, "ui"))
	b.sees("Safe to close the lid", "in the depot", "laptop left 1 change")
	b.press("Files")
	b.sees("one copy")
	b.lacks("only here")
	b.press("Overview")
	b.press("Recover changes by laptop")
	b.sees("<b>thesis")
	b.inspect("recover")
	b.press("Take them")
	b.sees("The changes are in the folder")
	wantContent(t, desktop, "<b>thesis", "finished")

	b.press("Recover changes by tablet")
	b.sees("ransom")
	b.eval(`(document.querySelector("[name=sure]").required = false) || ""`)
	b.press("Drop them for good")
	b.sees("othing was dropped", "ransom")
	b.fill("None of these is mine", " ")
	b.press("Drop them for good")
	b.sees("The changes are dropped")
	desktop.Await("has nothing left to decide", func(s api.Status) bool { return len(s.Left) == 0 && s.Files == 2 })
}
