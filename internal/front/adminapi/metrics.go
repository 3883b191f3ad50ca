package adminapi

import (
	"context"
	"fmt"
	"net/http"
	"time"

	"lockbox/internal/fleet/admin"
)

const countWait = time.Minute

// metrics gives the fleet's counts, in Prometheus's text format. Callers that overlap share a count.
func (c *call) metrics() (any, error) {
	counts, err, _ := c.counting.Do("", func() (any, error) {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(c.ctx), countWait)
		defer cancel()
		return c.own.Fleet.Alerts(ctx)
	})
	if err != nil {
		return nil, notTheCallers(err)
	}
	return http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		a, lost := counts.(*admin.Alerts), 0
		if !a.Forgotten.IsZero() {
			lost = 1
		}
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
			{"records_lost", lost, "1 if the hubs have lost their records, so that these counts may lack sleeping circles."},
		} {
			_, _ = fmt.Fprintf(w, "# HELP lockbox_fleet_%[1]s %s\n# TYPE lockbox_fleet_%[1]s gauge\nlockbox_fleet_%[1]s %[3]d\n", gauge.name, gauge.help, gauge.value)
		}
	}), nil
}
