package admin

import (
	"bufio"
	"cmp"
	"crypto/sha256"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"io"
	"iter"
	"slices"
	"strconv"
	"time"

	"lockbox/internal/fleet/admin/sheet"
	"lockbox/internal/rules/org"
)

const (
	auditDomain = "lockbox audit\x00"
	// auditFormat is that of new reports. Format 1 has only the evictions, and
	// calls one complete when no member is left to wait for.
	auditFormat = 7
	// rescuesFormat is the first with rows for the policy on standbys, and for rescues.
	rescuesFormat = 7
	// answersFormat is the first with rows for the requests for a second admin, and their answers.
	answersFormat = 6
	// policiesFormat is the first with rows for the depots' size, the fleet policy and rotations.
	policiesFormat = 5
	// sealsFormat is the first whose lock rows allow for keys that have been on the disk.
	sealsFormat = 3
	// unconfirmedFormat is the first that does not take a removed device's silence to mean that it never heard.
	unconfirmedFormat = 4
	// datesFormat is the first whose lock rows count runs, and believe no time that is later than the report.
	datesFormat = 5
)

// The kinds of row in a report.
const (
	rowReport    = "report"    // first: who made it and when, with their certificate
	rowAbsent    = "absent"    // a hub that did not answer, which makes the report partial
	rowForgotten = "forgotten" // the hubs may have lost circles, which does too
	rowSince     = "since"     // the report leaves out what has not changed since a time
	rowRemoved   = "removed"   // the progress of a device that has since stopped being a member
	rowEviction  = "eviction"  // who evicted what
	rowMember    = "member"    // one member's progress, with its signature
	rowJoin      = "join"      // a device founded or joined a circle
	rowLeave     = "leave"
	rowPhrase    = "phrase"  // the owner phrase was replaced
	rowRequest   = "request" // a device asks for that, and no admin has approved; or a machine's rescue was approved
	rowEnrolment = "enrolment"
	rowEnding    = "ending" // of enrolments
	rowAdmin     = "admin"
	rowAsked     = "asked"     // one row of a request for a second admin
	rowAnswer    = "answer"    // to that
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

func headRows(admin *org.Cert, format int, made string, absent []string, forgotten, since string) []Row {
	rows := []Row{{Kind: rowReport, By: "admin " + admin.Name, State: fmt.Sprint("format ", format), Time: made, Evidence: encode(admin.Marshal())}}
	for _, hub := range absent {
		rows = append(rows, Row{Kind: rowAbsent, By: "hub " + hub, State: "partial"})
	}
	if forgotten != "" {
		rows = append(rows, Row{Kind: rowForgotten, State: "partial", Time: forgotten})
	}
	if since != "" {
		rows = append(rows, Row{Kind: rowSince, State: "only what has changed", Time: since})
	}
	return rows
}

func stamp(unix int64) string {
	if t := when(unix); !t.IsZero() {
		return t.Format(time.RFC3339)
	}
	return ""
}

func encode(evidence []byte) string { return base64.StdEncoding.EncodeToString(evidence) }

// auditMessage returns what the admin signs: the hash of every cell before the signature, as a netstring.
func auditMessage(report *sections) []byte {
	h := sha256.New()
	var b []byte
	for row := range report.all {
		if row.Kind == rowSignature {
			break
		}
		b = b[:0]
		for _, cell := range row.fields() {
			b = append(append(append(strconv.AppendInt(b, int64(len(*cell)), 10), ':'), *cell...), ',')
		}
		h.Write(b)
	}
	return h.Sum([]byte(auditDomain))
}

// WriteJSON writes the report as one JSON object.
func (r *Report) WriteJSON(w io.Writer) error { return writeJSON(w, slices.Values(r.Rows)) }

// WriteCSV writes the report for a spreadsheet.
func (r *Report) WriteCSV(w io.Writer) error { return writeCSV(w, slices.Values(r.Rows)) }

func writeJSON(w io.Writer, rows iter.Seq[Row]) error {
	out, comma := bufio.NewWriterSize(w, spoolBuffer), ""
	_, _ = out.WriteString("{\n \"rows\": [") // The next write repeats an error.
	for row := range rows {
		object, _ := json.MarshalIndent(row, "  ", " ") // Text always encodes.
		if _, err := fmt.Fprintf(out, "%s\n  %s", comma, object); err != nil {
			return err
		}
		comma = ","
	}
	_, _ = out.WriteString("\n ]\n}\n")
	return out.Flush()
}

func writeCSV(w io.Writer, rows iter.Seq[Row]) error {
	const rowsInTable = 1000
	out, table := bufio.NewWriterSize(w, spoolBuffer), [][]string{auditHeader}
	for row := range rows {
		cells := make([]string, 0, len(auditHeader))
		for _, field := range row.fields() {
			cells = append(cells, *field)
		}
		if table = append(table, cells); len(table) == rowsInTable {
			if err := sheet.Write(out, table); err != nil {
				return err
			}
			table = table[:0]
		}
	}
	return cmp.Or(sheet.Write(out, table), out.Flush())
}
