package adminapi

import (
	"context"
	"fmt"
	"net/http"
	"time"

	"golang.org/x/sync/singleflight"

	"lockbox/internal/fleet/admin"
)

const countWait = time.Minute

// MountMetrics adds the route of the fleet's counts, in Prometheus's text format. Callers that overlap share a count.
func (s *Server) MountMetrics(fleet *admin.Fleet) {
	var counting singleflight.Group
	s.Handle("GET /v1/metrics", Auditor, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		counts, err, _ := counting.Do("", func() (any, error) {
			ctx, cancel := context.WithTimeout(context.WithoutCancel(r.Context()), countWait)
			defer cancel()
			return fleet.Alerts(ctx)
		})
		if err != nil {
			unread(err).write(w)
			return
		}
		a := counts.(*admin.Alerts)
		w.Header().Set("Content-Type", "text/plain; version=0.0.4; charset=utf-8")
		for _, gauge := range []struct {
			name  string
			value int
			help  string
		}{
			{"devices", a.Devices, "Members of every circle."},
			{"online_devices", a.Online, "Members that are connected to a hub."},
			{"open_evictions", a.OpenEvictions, "Evictions that are not complete."},
			{"unsynced_devices", a.Unsynced, "Members that have the only copy of a file."},
			{"unsealed_devices", a.Unsealed, "Members that an eviction is not known to seal."},
			{"hubs", a.Hubs, "Listed hubs."},
			{"absent_hubs", a.Absent, "Hubs that are not in these counts."},
		} {
			_, _ = fmt.Fprintf(w, "# HELP lockbox_fleet_%[1]s %s\n# TYPE lockbox_fleet_%[1]s gauge\nlockbox_fleet_%[1]s %[3]d\n", gauge.name, gauge.help, gauge.value)
		}
	}))
}
