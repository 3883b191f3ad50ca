package admin

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"io"
	"time"

	"lockbox/internal/fleet/admin/sheet"
	"lockbox/internal/rules/org"
	"lockbox/internal/shell/hub/dossier"
)

const (
	auditDomain = "lockbox audit\x00"
	// auditFormat is that of new reports. Format 1 has only the evictions, and
	// calls one complete when no member is left to wait for.
	auditFormat = 5
	// sealsFormat is the first whose lock rows allow for keys that have been on the disk.
	sealsFormat = 3
	// unconfirmedFormat is the first that does not take a removed device's silence to mean that it never heard.
	unconfirmedFormat = 4
	// datesFormat is the first whose lock rows count runs, and believe no time that is later than the report.
	datesFormat = 5
)

// The kinds of row in a report.
const (
	rowReport    = "report"   // first: who made it and when, with their certificate
	rowAbsent    = "absent"   // a hub that did not answer, which makes the report partial
	rowRemoved   = "removed"  // the progress of a device that has since stopped being a member
	rowEviction  = "eviction" // who evicted what
	rowMember    = "member"   // one member's progress, with its signature
	rowJoin      = "join"     // a device founded or joined a circle
	rowLeave     = "leave"
	rowPhrase    = "phrase"  // the owner phrase was replaced
	rowRequest   = "request" // a device asks for that, and no admin has approved
	rowEnrolment = "enrolment"
	rowEnding    = "ending" // of enrolments
	rowAdmin     = "admin"
	rowNotice    = "notice"    // one notice of the register, as evidence
	rowRecord    = "record"    // one record of a log, as evidence
	rowSignature = "signature" // last: the admin's, so that no row can be dropped
)

// A Report is every change of membership, phrase and enrolment in the organisation,
// with all that is needed to check it offline. CSV and JSON hold the same rows.
type Report struct {
	Rows []Row `json:"rows"`
}

// A Row is one line of a report.
type Row struct {
	Kind     string `json:"kind"`
	User     string `json:"user,omitempty"`
	Device   string `json:"device,omitempty"`
	By       string `json:"by,omitempty"`
	Member   string `json:"member,omitempty"`
	State    string `json:"state,omitempty"`
	Time     string `json:"time,omitempty"`
	Circle   string `json:"circle,omitempty"`
	Eviction string `json:"eviction,omitempty"`
	DeviceID string `json:"device_id,omitempty"`
	MemberID string `json:"member_id,omitempty"`
	Evidence string `json:"evidence,omitempty"`
}

var auditHeader = []string{"kind", "user", "device", "by", "member", "state", "time", "circle", "eviction", "device_id", "member_id", "evidence"}

func (r *Row) fields() []*string {
	return []*string{&r.Kind, &r.User, &r.Device, &r.By, &r.Member, &r.State, &r.Time, &r.Circle, &r.Eviction, &r.DeviceID, &r.MemberID, &r.Evidence}
}

// Audit makes a report from the verified logs and confirmations. The error may
// be a *Partial, and then the report says so too.
func (fl *Fleet) Audit(ctx context.Context) (*Report, error) {
	if _, err := fl.pool.consult(ctx); err != nil {
		return nil, err
	}
	c, err := fl.logs.takeCensus(ctx)
	if err == nil {
		err = c.fetch(ctx, fl.logs, func(*counted) bool { return true })
	}
	if err != nil {
		return nil, err
	}
	var dossiers []*dossier.Dossier
	for id := range c.circles {
		if d := fl.logs.dossier(id); d.User() != "" {
			dossiers = append(dossiers, d)
		}
	}
	heard, err := fl.locking.testify(ctx, evictedHomes(dossiers))
	if err != nil {
		return nil, err
	}
	now := time.Unix(time.Now().Unix(), 0)
	if heard != nil {
		heard.at, c.partial = now, cmp.Or(c.partial, heard.partial())
	}
	rows := []Row{reportRow(fl.self.cert, auditFormat, stamp(now.Unix()))}
	if c.partial != nil {
		for _, hub := range c.partial.Absent {
			rows = append(rows, absentRow(hub))
		}
	}
	rows = append(rows, auditRows(auditFormat, dossiers, fl.self.register.Notices())...)
	rows = append(rows, heard.rows(auditFormat, dossiers)...)
	signature := Row{Kind: rowSignature, Evidence: encode(ed25519.Sign(fl.self.key, auditMessage(rows)))}
	return &Report{append(rows, signature)}, c.partial.Err()
}

func absentRow(hub string) Row { return Row{Kind: rowAbsent, By: "hub " + hub, State: "partial"} }

func reportRow(admin *org.Cert, format int, made string) Row {
	return Row{Kind: rowReport, By: "admin " + admin.Name, State: fmt.Sprint("format ", format), Time: made, Evidence: encode(admin.Marshal())}
}

func stamp(unix int64) string {
	if t := when(unix); !t.IsZero() {
		return t.Format(time.RFC3339)
	}
	return ""
}

func encode(evidence []byte) string { return base64.StdEncoding.EncodeToString(evidence) }

// auditMessage returns what the admin signs: the hash of every cell as a netstring.
func auditMessage(rows []Row) []byte {
	h := sha256.New()
	for i := range rows {
		for _, field := range rows[i].fields() {
			_, _ = fmt.Fprintf(h, "%d:%s,", len(*field), *field) // A hash takes every write.
		}
	}
	return h.Sum([]byte(auditDomain))
}

// WriteJSON writes the report as one JSON object.
func (r *Report) WriteJSON(w io.Writer) error {
	out := json.NewEncoder(w)
	out.SetIndent("", " ")
	return out.Encode(r)
}

// WriteCSV writes the report for a spreadsheet.
func (r *Report) WriteCSV(w io.Writer) error {
	table := [][]string{auditHeader}
	for i := range r.Rows {
		var cells []string
		for _, field := range r.Rows[i].fields() {
			cells = append(cells, *field)
		}
		table = append(table, cells)
	}
	return sheet.Write(w, table)
}
