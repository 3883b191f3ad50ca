package admin

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"

	"golang.org/x/sync/errgroup"

	"lockbox/internal/admin/sheet"
	"lockbox/internal/circle"
	"lockbox/internal/disk"
	"lockbox/internal/hub/dossier"
	"lockbox/internal/hub/wire"
	"lockbox/internal/org"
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
	Eviction *Eviction `json:"-"`
}

func (o *Outcome) fail(err error) { o.Result, o.Error = Bad, err.Error() }

// readList returns an outcome for each row, and groups the good ones by user.
func readList(list io.Reader, columns ...string) (outcomes []Outcome, byUser [][]*Outcome, err error) {
	rows, err := sheet.Read(list, columns...)
	if err != nil {
		return nil, nil, err
	}
	outcomes = make([]Outcome, len(rows))
	groups := map[string]int{}
	for i, row := range rows {
		o := &outcomes[i]
		if o.Line, o.User = row.Line, row.Cells[0]; len(columns) > 1 {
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
	return outcomes, byUser, nil
}

var (
	plainName  = regexp.MustCompile(`^[a-z0-9][a-z0-9._@+-]{0,99}$`)
	deviceName = regexp.MustCompile(`^(con|prn|aux|nul|com\d|lpt\d)(\.|$)`) // on Windows
	unsafeRun  = regexp.MustCompile(`[^a-z0-9]+`)
)

// enrolmentName returns a file name that is safe anywhere, and is this user's alone.
func enrolmentName(user string) string {
	name := dossier.Fold(user)
	if !plainName.MatchString(name) || deviceName.MatchString(name) {
		sum := sha256.Sum256([]byte(name))
		name = fmt.Sprintf("%.60s~%x", unsafeRun.ReplaceAllString(name, "_"), sum[:6])
	}
	return name + ".enrol"
}

// EnrolAll writes an enrolment into dir for each row of a staff list. A bad row
// does not stop the others, and a file from an earlier run is left as it is.
func (a *Admin) EnrolAll(ctx context.Context, list io.Reader, dir string, dryRun bool) ([]Outcome, error) {
	outcomes, byUser, err := readList(list, "user")
	if err == nil && !dryRun {
		err = os.MkdirAll(dir, 0o700)
	}
	if err != nil {
		return nil, err
	}
	var work errgroup.Group
	work.SetLimit(rowsAtOnce)
	for _, rows := range byUser {
		work.Go(func() error {
			if err := a.enrolRow(rows[0], dir, dryRun); err != nil {
				rows[0].fail(err)
			}
			for _, o := range rows[1:] {
				o.Result, o.File = Repeated, rows[0].File
			}
			return nil
		})
		if ctx.Err() != nil {
			break
		}
	}
	if err := errors.Join(work.Wait(), ctx.Err()); err != nil || dryRun {
		return outcomes, err
	}
	return outcomes, disk.Dir(dir).SyncDir(".")
}

func (a *Admin) enrolRow(o *Outcome, dir string, dryRun bool) error {
	path := filepath.Join(dir, enrolmentName(o.User))
	old, err := os.ReadFile(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if len(old) > 0 { // A crash can leave an empty file.
		e, err := org.ParseEnrolment(old)
		if err != nil || e.Cert.Root != a.cert.Root || dossier.Fold(e.Cert.Name) != dossier.Fold(o.User) {
			return fmt.Errorf("%s exists and is not this user's enrolment: move it away", path)
		}
		o.Result, o.File = Already, path
		return nil
	}
	file, err := a.Enrol(o.User)
	if o.Result = Planned; err == nil && !dryRun {
		o.Result, err = Done, os.WriteFile(path, file, 0o600)
	}
	if err == nil {
		o.File = path
	}
	return err
}

// A Plan is a list of evictions, checked and not yet signed.
type Plan struct {
	Outcomes []Outcome

	byUser [][]*Outcome
}

// PlanEvictions finds the device of each row of a list. It changes nothing.
func (a *Admin) PlanEvictions(ctx context.Context, list io.Reader) (*Plan, error) {
	outcomes, byUser, err := readList(list, "user", "device")
	if err != nil {
		return nil, err
	}
	p := &Plan{outcomes, byUser}
	return p, p.eachUser(ctx, func(ctx context.Context, rows []*Outcome) error {
		views, err := a.gather(ctx, rows[0].User)
		if err != nil && !errors.Is(err, ErrNoUser) {
			return err
		}
		for i, o := range rows {
			if err != nil {
				o.fail(err)
			} else if err := o.plan(views); err != nil {
				o.fail(err)
			} else if slices.ContainsFunc(rows[:i], func(other *Outcome) bool { return other.DeviceID == o.DeviceID }) {
				o.Result = Repeated
			}
		}
		return nil
	})
}

// plan refuses a row that may be left over from an eviction that is done: a
// replacement laptop often takes its predecessor's name.
func (o *Outcome) plan(views []*view) error {
	found := matches(views, o.Device)
	t, err := choose(o.User, o.Device, found)
	switch {
	case err != nil:
		return err
	case t.device.State == circle.Evicted:
		o.Result = Already
	case t.lastEviction() != circle.RecordID{}:
		return fmt.Errorf("%q was evicted and has joined again: if it is lost again, evict it by itself", o.Device)
	case slices.ContainsFunc(found, func(other target) bool { return other.lastEviction() != circle.RecordID{} }):
		return fmt.Errorf("a device called %q was evicted before, and this may be its replacement: give the id, %s", o.Device, ids(found))
	default:
		o.Result = Planned
	}
	o.DeviceID, o.Epoch = t.device.ID.String(), t.Log.EpochString()
	return nil
}

func (p *Plan) eachUser(ctx context.Context, f func(context.Context, []*Outcome) error) error {
	work, ctx := errgroup.WithContext(ctx)
	work.SetLimit(rowsAtOnce)
	for _, rows := range p.byUser {
		work.Go(func() error { return f(ctx, rows) })
	}
	return work.Wait()
}

// EvictAll carries out a plan, and updates its outcomes. It also sends again
// what an earlier run signed, in case that is still pending.
func (a *Admin) EvictAll(ctx context.Context, p *Plan) error {
	return p.eachUser(ctx, func(ctx context.Context, rows []*Outcome) error {
		for _, o := range rows {
			if o.Result != Planned && o.Result != Already {
				continue
			}
			e, err := a.Evict(ctx, o.User, o.DeviceID)
			if ctx.Err() != nil || errors.Is(err, ErrNoHub) || wire.Refused(err, wire.Denied) {
				return errors.Join(err, ctx.Err())
			} else if err != nil {
				o.fail(err)
				continue
			}
			if o.Eviction, o.Epoch, o.State = &e, e.Epoch, e.State; o.Result == Planned {
				o.Result = Done
			}
		}
		return nil
	})
}
