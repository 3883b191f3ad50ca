package admin

import (
	"bytes"
	"context"
	"errors"
	"io"
	"slices"
	"strings"

	"lockbox/internal/fleet/admin/sheet"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/org"
	"lockbox/internal/shell/hub/dossier"
)

const rowsAtOnce = 32

// What became of a row.
const (
	Done     = "done"
	Planned  = "planned" // in a dry run
	Already  = "already" // an earlier run did it
	Repeated = "repeated"
	Bad      = "bad"
)

// An Outcome is what became of one row of a list.
type Outcome struct {
	Line     int       `json:"line"`
	User     string    `json:"user"`
	Device   string    `json:"device,omitempty"`
	Result   string    `json:"result"`
	Error    string    `json:"error,omitempty"`
	File     string    `json:"file,omitempty"`
	DeviceID string    `json:"device_id,omitempty"`
	Epoch    string    `json:"epoch,omitempty"`
	State    string    `json:"state,omitempty"`
	Warnings []string  `json:"warnings,omitempty"`
	Eviction *Eviction `json:"-"`
	Leaver   *Leaver   `json:"leaver,omitempty"`
	Preview  *Preview  `json:"-"` // of an eviction that is planned

	doubtful  bool
	unsettled *unsettled      // set if its name rests on other rows
	name      string          // the device's own
	earlier   circle.RecordID // the device's last eviction, when the row was planned
}

// Grave returns the warnings on which a confirmation rests.
func (o *Outcome) Grave() []string {
	if o.Leaver != nil {
		return o.Leaver.Grave()
	} else if o.Preview != nil {
		return o.Preview.Grave
	}
	return nil
}

func (o *Outcome) fail(err error) { o.Result, o.Error = Bad, err.Error() }

// readList returns an outcome for each row, and groups the good ones by user.
func (b base) readList(ctx context.Context, list io.Reader, columns ...string) (outcomes []Outcome, byUser [][]*Outcome, err error) {
	var read bytes.Buffer
	rows, err := sheet.Read(io.TeeReader(list, &read), b.knows, columns...)
	unknownLogin := func(r sheet.Row) bool {
		return r.Err == nil && !strings.Contains(r.Cells[0], "@") && !b.knows(r.Cells[0])
	}
	if errors.Is(err, sheet.ErrTitle) || slices.ContainsFunc(rows, unknownLogin) {
		rows, err = b.readWithUnlisted(ctx, &read, columns)
	}
	if err != nil {
		return nil, nil, err
	}
	outcomes, byUser = groupRows(rows)
	return outcomes, byUser, nil
}

// readWithUnlisted also knows the people who have a circle and no listed enrolment, as those whom 0.1.0 enrolled. That takes a census.
func (b base) readWithUnlisted(ctx context.Context, list io.Reader, columns []string) ([]sheet.Row, error) {
	c, err := b.logs.takeCensus(ctx)
	if err != nil {
		return nil, err
	}
	users := map[string]bool{}
	for _, one := range c.circles {
		users[dossier.Fold(one.User)] = true
	}
	return sheet.Read(list, func(user string) bool { return b.knows(user) || user != "" && users[dossier.Fold(user)] }, columns...)
}

// knows reports whether anyone has been enrolled under a name.
func (b base) knows(user string) bool { return user != "" && len(b.self.register.Entries(user)) > 0 }

func groupRows(rows []sheet.Row) (outcomes []Outcome, byUser [][]*Outcome) {
	outcomes = make([]Outcome, len(rows))
	groups := map[string]int{}
	for i, row := range rows {
		o := &outcomes[i]
		if o.Line, o.User = row.Line, row.Cells[0]; len(row.Cells) > 1 {
			o.Device = row.Cells[1]
		}
		if row.Err == nil {
			row.Err = org.CheckName(o.User)
		}
		if row.Err != nil {
			o.fail(row.Err)
			continue
		}
		group, ok := groups[dossier.Fold(o.User)]
		if !ok {
			group, byUser = len(byUser), append(byUser, nil)
			groups[dossier.Fold(o.User)] = group
		}
		byUser[group] = append(byUser[group], o)
	}
	return outcomes, byUser
}
