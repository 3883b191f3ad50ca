package admin_test

import (
	"strings"
	"testing"

	"lockbox/internal/fleet/admin"
	"lockbox/test/hubtest"
)

func TestAnAuditThatReadersWouldSeeDifferentlyIsRefused(t *testing.T) {
	hubtest.Run(t, 1, func(t *testing.T, o *hubtest.Org) {
		o.Circle("=ann", "desk")
		report, err := o.Admin.Fleet.Audit(t.Context())
		o.Check(err)
		var json, csv strings.Builder
		o.Check(report.WriteJSON(&json))
		o.Check(report.WriteCSV(&csv))
		forged := []string{strings.Replace(csv.String(), "'=ann", "=ann", 1)}
		for _, members := range []string{`"user": "bob", "User": "=ann"`, `"user": "bob", "user": "=ann"`, `"uſer": "=ann"`, `"user": "=ann", "user": null`} {
			forged = append(forged, strings.Replace(json.String(), `"user": "=ann"`, members, 1))
		}
		for i, file := range forged {
			if _, err := admin.ParseReport([]byte(file)); err == nil {
				t.Errorf("forgery %d is read", i)
			}
		}
	})
}
