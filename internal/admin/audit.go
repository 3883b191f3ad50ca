package admin

import (
	"bytes"
	"cmp"
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"lockbox/internal/admin/sheet"
	"lockbox/internal/circle"
	"lockbox/internal/hub/dossier"
	"lockbox/internal/org"
)

const (
	auditDomain = "lockbox audit\x00"
	// auditFormat is that of new reports. Format 1 has only the evictions, and
	// calls one complete when no member is left to wait for.
	auditFormat = 2
)

// The kinds of row in a report.
const (
	rowReport    = "report"    // first: who made it and when, with their certificate
	rowAbsent    = "absent"    // a hub that did not answer, which makes the report partial
	rowRemoved   = "removed"   // the progress of a device that has since stopped being a member
	rowEviction  = "eviction"  // who evicted what
	rowMember    = "member"    // one member's progress, with its signature
	rowRecord    = "record"    // one record of a log, as evidence
	rowSignature = "signature" // last: the admin's, so that no row can be dropped
)

// A Report is every eviction in the organisation, with all that is needed to
// check it offline. CSV and JSON hold the same rows.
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
func (a *Admin) Audit(ctx context.Context) (*Report, error) {
	c, err := a.takeCensus(ctx)
	if err == nil {
		err = c.fetch(ctx, a, func(*counted) bool { return true })
	}
	if err != nil {
		return nil, err
	}
	var dossiers []*dossier.Dossier
	for id := range c.circles {
		if d := a.dossier(id); d.User() != "" {
			dossiers = append(dossiers, d)
		}
	}
	rows := []Row{reportRow(a.cert, auditFormat, stamp(time.Now().Unix()))}
	if c.partial != nil {
		for _, hub := range c.partial.Absent {
			rows = append(rows, absentRow(hub))
		}
	}
	rows = append(rows, auditRows(auditFormat, dossiers)...)
	signature := Row{Kind: rowSignature, Evidence: encode(ed25519.Sign(a.key, auditMessage(rows)))}
	return &Report{append(rows, signature)}, c.partial.Err()
}

func absentRow(hub string) Row { return Row{Kind: rowAbsent, By: "hub " + hub, State: "partial"} }

func reportRow(admin *org.Cert, format int, made string) Row {
	return Row{Kind: rowReport, By: "admin " + admin.Name, State: fmt.Sprint("format ", format), Time: made, Evidence: encode(admin.Marshal())}
}

// auditRows puts what people read first, and the logs after it.
func auditRows(format int, dossiers []*dossier.Dossier) []Row {
	slices.SortFunc(dossiers, func(a, b *dossier.Dossier) int {
		return cmp.Or(cmp.Compare(a.User(), b.User()), circle.Compare(a.Log.ID(), b.Log.ID()))
	})
	var rows, records []Row
	for _, d := range dossiers {
		id := d.Log.ID().String()
		for _, r := range d.Log.Records() {
			records = append(records, Row{Kind: rowRecord, Circle: id, Evidence: encode(r.Marshal())})
			if r.Kind == circle.Evict {
				rows = append(rows, evictionRows(format, d, r)...)
			}
		}
	}
	return append(rows, records...)
}

func evictionRows(format int, d *dossier.Dossier, r *circle.Record) []Row {
	subject, _ := d.Log.Device(r.Subject)
	about := Row{User: d.User(), Device: subject.Name, Circle: d.Log.ID().String(), Eviction: r.ID.String(), DeviceID: r.Subject.String()}
	rows := []Row{about}
	rows[0].Kind, rows[0].By, rows[0].State, rows[0].Time = rowEviction, signer(d.Log, r), cmp.Or(ending(d, r.ID), "open"), stamp(r.Time)
	devices := dossier.Awaited(d.Log, r.ID)
	if format > 1 {
		devices = append(devices, removed(d.Log, r.ID)...)
	} else if rows[0].State == NoMembers {
		rows[0].State = Complete
	}
	for _, m := range devices {
		c, row := d.Confirmation(r.ID, m.ID), about
		row.Kind, row.Member, row.MemberID, row.State = rowMember, m.Name, m.ID.String(), c.Stage.String()
		if c.Stage != 0 {
			row.Time, row.Evidence = stamp(c.Time), encode(c.Proof())
		}
		if m.State != circle.Member {
			if row.Kind = rowRemoved; c.Stage == 0 {
				row.State = "never heard"
			}
		}
		rows = append(rows, row)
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

// ParseReport reads a report in either form. It checks nothing.
func ParseReport(data []byte) (*Report, error) {
	r := &Report{}
	if bytes.HasPrefix(bytes.TrimSpace(data), []byte("{")) {
		in := json.NewDecoder(bytes.NewReader(data))
		in.DisallowUnknownFields() // They would be text that nobody has checked.
		if err := in.Decode(r); err != nil || in.More() {
			return nil, fmt.Errorf("not an audit report: %w", cmp.Or(err, errors.New("text follows its end")))
		}
		return r, nil
	}
	table, err := sheet.ReadExact(bytes.NewReader(data))
	if err != nil || len(table) == 0 || !slices.Equal(table[0], auditHeader) {
		return nil, errors.Join(errors.New("not an audit report, or one that a spreadsheet has saved again: use the file as it was written"), err)
	}
	r.Rows = make([]Row, len(table)-1)
	for i, cells := range table[1:] {
		for j, field := range r.Rows[i].fields() {
			*field = cells[j]
		}
	}
	return r, nil
}
