package web

import (
	"testing"

	"lockbox/test/proctest"
)

func TestConsoleKeepsLikeNamesApart(t *testing.T) {
	t.Parallel()
	w := proctest.New(t)
	company := w.Org(1)
	company.Circle("Ann Lee", "desktop")
	company.Circle("Ann  Lee", "laptop")
	b := browse(t, w, serve(t, company.Admin, "admin", "console"))
	b.fill("Any part", "lee")
	b.sees("Ann Lee", "Ann␣␣Lee")
	b.press("Ann␣␣Lee")
	b.press("Evict laptop")
	b.sees("Ann␣␣Lee", "This is how things stood at")
}
