package admin

import (
	"crypto/ed25519"
	"encoding/base64"
	"encoding/hex"
	"errors"
	"fmt"
	"maps"
	"runtime"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sync/errgroup"

	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/org"
	"lockbox/internal/shell/hub/dossier"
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
}

// Check verifies a report with nothing but the organisation's root key. It
// rebuilds every log and confirmation from the evidence, writes the report
// again from those, and requires the same rows. So not even the admin who signs
// a report can put in it what did not happen, though they can leave things out.
func (r *Report) Check(root org.Key) (Verdict, error) {
	if len(r.Rows) < 2 || r.Rows[0].Kind != rowReport || r.Rows[len(r.Rows)-1].Kind != rowSignature {
		return Verdict{}, errors.New("the report's first or last row is missing")
	}
	first, body, last := r.Rows[0], r.Rows[1:len(r.Rows)-1], r.Rows[len(r.Rows)-1]
	format, _ := strconv.Atoi(strings.TrimPrefix(first.State, "format ")) // A bad one fails the comparison below.
	if format > auditFormat {
		return Verdict{}, fmt.Errorf("the report was %w", org.ErrNewer)
	}
	admin, err := org.ParseCert(decode(first.Evidence))
	if err != nil || admin.Root != root || admin.Role != org.Admin || first != reportRow(admin, max(format, 1), first.Time) {
		return Verdict{}, errors.New("the report was not made by an admin of the organisation with that root key")
	}
	verdict := Verdict{By: first.By, Time: first.Time}
	var proven []Row
	for _, row := range body {
		if row.Kind == rowAbsent { // These are the admin's word alone.
			hub := strings.TrimPrefix(row.By, "hub ")
			verdict.Absent, proven = append(verdict.Absent, hub), append(proven, absentRow(hub))
		}
	}
	dossiers, err := rebuild(root, body)
	if err != nil {
		return Verdict{}, err
	}
	notices, err := verifyNotices(root, body)
	if err != nil {
		return Verdict{}, err
	}
	heard, err := verifyTestimony(root, first.Time, body)
	if err != nil {
		return Verdict{}, err
	}
	proven = slices.Concat(proven, auditRows(format, dossiers, notices), heard.rows(format, dossiers))
	for i, row := range body {
		if i >= len(proven) || row != proven[i] {
			return Verdict{}, fmt.Errorf("row %d (%s of %q) is not what the evidence says", i+2, row.Kind, row.User)
		}
		verdict.count(row)
	}
	if len(proven) > len(body) || last != (Row{Kind: rowSignature, Evidence: encode(decode(last.Evidence))}) ||
		!ed25519.Verify(admin.Key[:], auditMessage(r.Rows[:len(r.Rows)-1]), decode(last.Evidence)) {
		return Verdict{}, errors.New("the admin's signature does not fit: rows have been changed or removed")
	}
	return verdict, nil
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

// rebuild verifies the evidence in some rows.
func rebuild(root org.Key, rows []Row) ([]*dossier.Dossier, error) {
	byCircle := map[string]*dossier.Update{}
	for i, row := range rows {
		u := byCircle[row.Circle]
		if u == nil {
			u = &dossier.Update{Circle: decodeID(row.Circle)}
			byCircle[row.Circle] = u
		}
		switch {
		case row.Kind == rowRecord:
			u.Records = append(u.Records, decode(row.Evidence))
		case row.Kind == rowRequest:
			u.Requests = append(u.Requests, decode(row.Evidence))
		case row.Kind != rowNotice && !slices.Contains(lockEvidence, row.Kind) && row.Evidence != "":
			c, err := dossier.FromProof(circle.RecordID(decodeID(row.Eviction)), decodeID(row.MemberID), decode(row.Evidence))
			if err != nil {
				return nil, fmt.Errorf("row %d: %w", i+2, err)
			}
			u.Confirmations = append(u.Confirmations, c)
		}
	}
	dossiers := make([]*dossier.Dossier, len(byCircle))
	var checks errgroup.Group
	checks.SetLimit(runtime.GOMAXPROCS(0))
	for i, u := range slices.Collect(maps.Values(byCircle)) {
		checks.Go(func() (err error) {
			if dossiers[i], _, err = dossier.New(u.Circle).Merge(root, *u); err != nil {
				return fmt.Errorf("the evidence for circle %.16s fails: %w", u.Circle, err)
			}
			return nil
		})
	}
	return dossiers, checks.Wait()
}

func verifyNotices(root org.Key, rows []Row) (notices []*org.Notice, err error) {
	for i, row := range rows {
		if row.Kind != rowNotice {
			continue
		}
		n, err := org.ParseNotice(decode(row.Evidence))
		if err != nil || n.Root() != root {
			return nil, errors.Join(fmt.Errorf("row %d is not a notice of this organisation", i+2), err)
		}
		notices = append(notices, n)
	}
	return notices, nil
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
