package adminapi

import (
	"testing"

	"lockbox/internal/fleet/admin"
)

func FuzzParseEventsQuery(f *testing.F) {
	f.Add("cursor=00&limit=5&wait=3")
	f.Add("limit=0")
	f.Fuzz(func(t *testing.T, raw string) {
		if q, bad := parseEventsQuery(raw); bad == nil && (q.limit < 1 || q.limit > admin.MaxEvents || q.wait < 0 || q.wait > longestEventsWait) {
			t.Fatalf("%q is taken as %+v", raw, q)
		}
	})
}
