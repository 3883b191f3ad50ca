package web

import (
	"os"
	"testing"

	"lockbox/internal/front/api"
	"lockbox/test/proctest"
)

func TestConsoleRefillsTheHubsBeforeAnyPageAsks(t *testing.T) {
	t.Parallel()
	w := proctest.New(t)
	company := w.Org(1)
	devices := company.Circle("ana", "desktop", "laptop")
	for _, d := range devices {
		d.Stop()
	}
	company.Admin.Run("admin", "evict", "ana", "laptop", "--yes")
	hub := company.Hubs[0]
	hub.Stop()
	check(t, os.RemoveAll(hub.Home))
	hub.Up()
	serve(t, company.Admin, "admin", "console")
	devices[0].Up()
	devices[0].Await("has heard of the eviction", func(s api.Status) bool { return len(s.Members) == 1 })
}
