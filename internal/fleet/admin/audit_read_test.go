package admin_test

import (
	"bytes"
	"encoding/base64"
	"slices"
	"strings"
	"testing"

	"lockbox/internal/fleet/admin"
	"lockbox/internal/rules/org"
	"lockbox/test/hubtest"
)

func TestAnAuditWithALargeRequestIsRead(t *testing.T) {
	hubtest.Run(t, 1, func(t *testing.T, o *hubtest.Org) {
		report, err := o.Admin.Fleet.Audit(t.Context())
		o.Check(err)
		report.Rows = append(report.Rows, admin.Row{Kind: "notice", Evidence: base64.StdEncoding.EncodeToString(make([]byte, org.MaxNotice))})
		var csv bytes.Buffer
		o.Check(report.WriteCSV(&csv))
		if read, err := admin.ParseReport(csv.Bytes()); err != nil || !slices.Equal(read.Rows, report.Rows) {
			t.Errorf("a report with the largest notice is not read as it was written: %v", err)
		}
	})
}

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
