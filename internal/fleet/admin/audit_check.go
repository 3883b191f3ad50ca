package admin

import (
	"cmp"
	"crypto/ed25519"
	"encoding/base64"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"runtime"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sync/errgroup"

	"lockbox/internal/fleet/hub/register"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/org"
	"lockbox/internal/rules/share"
	"lockbox/internal/shell/hub/dossier"
	"lockbox/internal/shell/hub/wire"
)

// A Verdict sums up a report that has passed its check.
type Verdict struct {
	By            string `json:"by"`
	Time          string `json:"time"`
	Evictions     int    `json:"evictions"`
	Complete      int    `json:"complete"`
	Confirmations int    `json:"confirmations"` // of having rewrapped
	// Absent are the hubs without which the report was made.
	Absent []string `json:"absent,omitempty"`
	// Forgotten is when the hubs lost their records, if no admin had vouched for them since.
	Forgotten string `json:"records_lost,omitempty"`
	// Since is set if the report has only what has changed since then.
	Since string `json:"since,omitempty"`
	// OldRoot is the root key on which the report rests, if that is not the newest that was given.
	OldRoot string `json:"replaced_root,omitempty"`
}

// Check verifies a report with nothing but the organisation's root key. It
// rebuilds every log and confirmation from the evidence, writes the report
// again from those, and requires the same rows. So not even the admin who signs
// a report can put in it what did not happen, though they can leave things out.
func (r *Report) Check(root org.Key) (Verdict, error) {
	return check([]org.Key{root}, func(add func(Row)) error {
		for _, row := range r.Rows {
			add(row)
		}
		return nil
	})
}

// CheckReport is ParseReport and Check for a file of any size. A large one needs as much room for temporary files.
// The report may rest on any of some root keys, the first first.
func CheckReport(file io.Reader, roots ...org.Key) (Verdict, error) {
	return check(roots, func(add func(Row)) error { return readReport(file, add) })
}

// A checker has a cursor in each section of a report.
type checker struct {
	trusted []org.Key // the root keys that the caller gave
	root    org.Key   // the organisation's first, once the head has been read
	format  int
	at      [sectionCount]*cursor
}

var errRowsChanged = errors.New("the admin's signature does not fit: rows have been changed or removed")

var errForeignReport = errors.New("the report was not made by an admin of the organisation with that root key; one from before a rotation needs the key of its time")

func unproven(number int, row Row) error {
	return fmt.Errorf("row %d (%s of %q) is not what the evidence says", number, row.Kind, row.User)
}

func check(roots []org.Key, read func(add func(Row)) error) (Verdict, error) {
	report := newSections("")
	defer report.close()
	var verdict Verdict
	var misplaced error
	number, last := 0, inHead
	err := read(func(row Row) {
		section, known := sectionOf[row.Kind]
		if number++; misplaced == nil && (!known || section < last) {
			misplaced = unproven(number, row)
		}
		last = section
		report[section].add(row)
		verdict.count(row)
	})
	if err := cmp.Or(err, report.err(), misplaced); err != nil {
		return Verdict{}, err
	}
	c, number := &checker{trusted: roots}, 1
	for i := range report {
		c.at[i], number = newCursor(&report[i], number), number+report[i].rows
		defer c.at[i].stop()
	}
	err = c.checkAll(&verdict, auditMessage(report))
	if err := cmp.Or(report.err(), err); err != nil {
		return Verdict{}, err
	}
	return verdict, nil
}

func everyRow(Row) bool { return true }

func (c *checker) checkAll(verdict *Verdict, signed []byte) error {
	head, last := c.at[inHead].take(everyRow), c.at[inSignature].pop()
	if len(head.rows) == 0 || head.rows[0].Kind != rowReport || last.Kind != rowSignature {
		return errors.New("the report's first or last row is missing")
	}
	admin, err := c.checkHead(head, verdict)
	if err != nil {
		return err
	}
	witnesses := c.at[inWitnesses].take(everyRow)
	heard, err := verifyWitnesses(c.root, verdict.Time, witnesses.rows)
	if heard != nil {
		err = witnesses.match(heard.witnessRows())
	}
	if err := cmp.Or(err, c.checkNotices(admin, verdict)); err != nil {
		return err
	} else if err := c.checkCircles(heard); err != nil {
		return err
	}
	for _, rest := range c.at {
		if rest.more {
			return unproven(rest.number, rest.row)
		}
	}
	if last != (Row{Kind: rowSignature, Evidence: encode(decode(last.Evidence))}) || !ed25519.Verify(admin.Key[:], signed, decode(last.Evidence)) {
		return errRowsChanged
	}
	return nil
}

func (c *checker) checkHead(head passage, verdict *Verdict) (*org.Cert, error) {
	first := head.rows[0]
	c.format, _ = strconv.Atoi(strings.TrimPrefix(first.State, "format ")) // A bad one fails the comparison below.
	if c.format > auditFormat {
		return nil, fmt.Errorf("the report was %w", org.ErrNewer)
	}
	admin, err := org.ParseCert(decode(first.Evidence))
	if err != nil || !admin.Role.Covers(org.Auditor) || first != headRows(admin, max(c.format, 1), first.Time, nil, "", "")[0] {
		return nil, errForeignReport
	}
	c.root = admin.Root
	verdict.By, verdict.Time = first.By, first.Time
	for _, row := range head.rows[1:] { // These are the admin's word alone.
		switch row.Kind {
		case rowAbsent:
			verdict.Absent = append(verdict.Absent, strings.TrimPrefix(row.By, "hub "))
		case rowForgotten:
			verdict.Forgotten = row.Time
		default:
			verdict.Since = row.Time
		}
	}
	return admin, head.match(headRows(admin, c.format, first.Time, verdict.Absent, verdict.Forgotten, verdict.Since))
}

// checkAuthor finds the newest trusted key that vouches for a report's admin. The first root key does so
// by the certificate, and a later one by a hub list: its own, or a successor's.
func (c *checker) checkAuthor(admin *org.Cert, notices []*org.Notice, verdict *Verdict) error {
	for i, key := range slices.Backward(c.trusted) {
		names := func(n *org.Notice) bool {
			return n.List != nil && slices.Contains(n.List.Roots(), key) && n.List.IsAdmin(admin)
		}
		if key == admin.Root || slices.ContainsFunc(notices, names) {
			if i < len(c.trusted)-1 {
				verdict.OldRoot = key.String()
			}
			return nil
		}
	}
	return errForeignReport
}

func (c *checker) checkNotices(admin *org.Cert, verdict *Verdict) error {
	var notices []*org.Notice
	for evidence := c.at[inNotices]; evidence.more && c.format > 1; {
		number := evidence.number
		row := evidence.pop()
		n, err := org.ParseNotice(decode(row.Evidence))
		if err != nil || n.Root() != c.root {
			return errors.Join(fmt.Errorf("row %d is not a notice of this organisation", number), err)
		} else if row != noticeRow(n) || len(notices) > 0 && register.Compare(notices[len(notices)-1], n) >= 0 {
			return unproven(number, row)
		}
		notices = append(notices, n)
	}
	if err := c.checkAuthor(admin, notices, verdict); err != nil {
		return err
	}
	for want := range noticeRows(c.format, notices) {
		if said := c.at[inRegister]; want.Kind != rowNotice {
			if !said.more {
				return errRowsChanged
			} else if said.row != want {
				return unproven(said.number, said.row)
			}
			said.pop()
		}
	}
	return nil
}

// checkCircles takes each circle's rows from every section, a batch of circles at a time.
func (c *checker) checkCircles(heard *testimony) error {
	var last wire.Named
	for records := c.at[inRecords]; records.more; {
		var checks errgroup.Group
		checks.SetLimit(runtime.GOMAXPROCS(0))
		names, failures, n := make([]wire.Named, auditBatch), make([]error, auditBatch), 0
		for ; n < auditBatch && records.more; n++ {
			var said [sectionCount]passage
			id, i := records.row.Circle, n
			for _, section := range append([]int{inLocks}, circleSections...) {
				said[section] = c.at[section].take(func(row Row) bool { return row.Circle == id })
			}
			checks.Go(func() error { names[i], failures[i] = c.checkCircle(&said, heard); return nil })
		}
		if err := cmp.Or(checks.Wait(), cmp.Or(failures...)); err != nil {
			return err
		}
		for _, name := range names[:n] {
			if compareNamed(last, name) >= 0 {
				return fmt.Errorf("circle %.16s is repeated, or out of its place", name.Circle)
			}
			last = name
		}
	}
	return nil
}

func (c *checker) checkCircle(said *[sectionCount]passage, witnesses *testimony) (name wire.Named, err error) {
	d, err := rebuild(c.root, said)
	if err != nil {
		return name, err
	}
	var proven sectionRows
	proven.addCircle(c.format, d)
	if c.format >= rescuesFormat {
		proven.addApprovals(d, approvalsIn(said[inChanges].rows, d.Log.ID(), c.root))
	}
	if witnesses != nil {
		heard := *witnesses
		heard.accounts = map[share.Home][]share.Signed[share.Account]{}
		for _, row := range said[inLocks].rows {
			if row.Kind == rowAccount {
				heard.add(decode(row.Evidence))
			}
		}
		for _, bare := range bareLockRows(c.format, d) {
			proven[inLocks] = append(proven[inLocks], heard.lockRows(c.format, bare)...)
		}
	}
	for i := range said {
		err = cmp.Or(err, said[i].match(proven[i]))
	}
	return wire.Named{Circle: d.Log.ID(), User: d.User()}, err
}

// match fails unless a passage has just the rows that the evidence gives.
func (p passage) match(proven []Row) error {
	for i, row := range p.rows {
		if i >= len(proven) || row != proven[i] {
			return unproven(p.first+i, row)
		}
	}
	if len(proven) > len(p.rows) {
		return errRowsChanged
	}
	return nil
}

func (v *Verdict) count(row Row) {
	if row.Kind == rowEviction {
		v.Evictions++
	}
	switch row.State {
	case Complete:
		v.Complete++
	case dossier.Rewrapped.String():
		v.Confirmations++
	}
}

// rebuild verifies the evidence for one circle.
func rebuild(root org.Key, said *[sectionCount]passage) (*dossier.Dossier, error) {
	u := dossier.Update{Circle: decodeID(said[inRecords].rows[0].Circle)}
	for _, row := range said[inRecords].rows {
		u.Records = append(u.Records, decode(row.Evidence))
	}
	for _, row := range said[inChanges].rows {
		if row.Kind == rowRequest && row.State != rescueApproved {
			u.Requests = append(u.Requests, decode(row.Evidence))
		}
	}
	for i, row := range said[inEvictions].rows {
		if row.Evidence == "" {
			continue
		}
		c, err := dossier.FromProof(circle.RecordID(decodeID(row.Eviction)), decodeID(row.MemberID), decode(row.Evidence))
		if err != nil {
			return nil, fmt.Errorf("row %d: %w", said[inEvictions].first+i, err)
		}
		u.Confirmations = append(u.Confirmations, c)
	}
	d, _, err := dossier.New(u.Circle).Merge(root, u)
	if err != nil {
		return nil, fmt.Errorf("the evidence for circle %.16s fails: %w", u.Circle, err)
	}
	return d, nil
}

// What these two cannot decode comes out wrong, and fails the comparison of rows.

func decode(evidence string) []byte {
	data, _ := base64.StdEncoding.DecodeString(evidence)
	return data
}

func decodeID(text string) (id [32]byte) {
	data, _ := hex.DecodeString(text)
	copy(id[:], data)
	return id
}
