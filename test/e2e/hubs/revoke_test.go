package hubs

import "testing"

func TestRevokeNamesTheAbsentHubThoughTheRestHaveRestarted(t *testing.T) {
	w, o := newOrg(t, 3)
	o.Admin.Run("admin", "add", "sam", "--out", w.Path("sam.key"))
	for _, hub := range o.Hubs {
		hub.Stop()
	}
	o.Hubs[0].Up()
	o.Hubs[1].Up()
	wantExit(t, o.Admin.Try(nil, "admin", "revoke", "sam"), 3, o.Hubs[2].Addr)
}
