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
	"runtime"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"lockbox/internal/base/disk"
	"lockbox/internal/fleet/admin/sheet"
	"lockbox/internal/rules/org"
	"lockbox/internal/shell/hub/dossier"
)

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
func (st *Staff) EnrolAll(ctx context.Context, list io.Reader, dir string, lifetime time.Duration, dryRun bool) ([]Outcome, error) {
	rows, err := sheet.ReadNewcomers(list, st.knows, "user")
	if err == nil && !dryRun {
		err = os.MkdirAll(dir, 0o700)
	}
	if err != nil {
		return nil, err
	}
	sheet.CheckPeople(rows)
	outcomes, byUser := groupRows(rows)
	work, ctx := errgroup.WithContext(ctx)
	work.SetLimit(runtime.GOMAXPROCS(0))
	for part := range slices.Chunk(byUser, UsersInNotice) {
		work.Go(func() error {
			if ctx.Err() != nil {
				return ctx.Err()
			}
			return st.enrolRows(part, dir, lifetime, dryRun)
		})
	}
	if err := work.Wait(); err != nil || dryRun {
		return outcomes, err
	}
	return outcomes, disk.Dir(dir).SyncDir(".")
}

// enrolRows enrols some users in one notice.
func (st *Staff) enrolRows(byUser [][]*Outcome, dir string, lifetime time.Duration, dryRun bool) error {
	var planned []*Outcome
	var users []string
	// Files that an older Lockbox wrote are entered as they are: undated, and with no end.
	unlisted := org.Statement{Kind: org.Enrolled}
	for _, rows := range byUser {
		o, path := rows[0], filepath.Join(dir, enrolmentName(rows[0].User))
		_, offboardedAs := st.formerNames(o.User, nil)
		switch old, err := st.readEnrolment(path, o.User); {
		case err != nil:
			o.fail(err)
		case old == nil && st.IsOffboarded(o.User):
			o.fail(fmt.Errorf("%q has been offboarded: remove the row, or if they are back, enrol them by name", o.User))
		case old == nil && len(offboardedAs) > 0 && !st.IsEnrolled(o.User):
			o.fail(fmt.Errorf("%q has been offboarded as %q: remove the row, or if they are back or never left, enrol them by name", o.User, offboardedAs[0]))
		case old == nil:
			o.Result, o.File = Planned, path
			if st.IsSuspended(o.User) {
				o.Warnings = []string{o.User + " is suspended: see `lockbox admin suspended`."}
			}
			planned, users = append(planned, o), append(users, o.User)
		default:
			entry := st.self.register.Entry(old.Cert)
			if o.Result, o.File = Already, path; !entry.Open(time.Now()) {
				o.Warnings = []string{path + " has expired or been ended. Delete it to have a new one written."}
			}
			if entry.By == "" && old.Expires.IsZero() {
				unlisted.Users = append(unlisted.Users, entry.Enrollee)
			}
		}
		for _, repeat := range rows[1:] {
			repeat.Result, repeat.File = Repeated, o.File
		}
	}
	if !dryRun && unlisted.Users != nil {
		if err := st.self.register.Take(unlisted.SignAsAdmin(st.self.cert, st.self.key)); err != nil {
			return err
		}
	}
	if dryRun || users == nil {
		return nil
	} else if err := checkWritable(dir); err != nil {
		return err
	}
	files, err := st.EnrolEach(users, lifetime)
	if err != nil {
		return err
	}
	for i, o := range planned {
		o.Result = Done
		if err := disk.WriteFile(disk.Dir(dir), filepath.Base(o.File), files[i]); err != nil {
			o.fail(err)
		}
	}
	return nil
}

// checkWritable comes before an enrolment is recorded, since that cannot be taken back.
func checkWritable(dir string) error {
	f, err := os.CreateTemp(dir, ".probe")
	if err != nil {
		return fmt.Errorf("cannot write enrolments into %s: %w", dir, err)
	}
	return errors.Join(f.Close(), os.Remove(f.Name()))
}

// readEnrolment returns the user's enrolment at path, or nil if there is no file.
func (st *Staff) readEnrolment(path, user string) (*org.Enrolment, error) {
	data, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) || err == nil && len(data) == 0 { // A crash can leave an empty file.
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	e, err := org.ParseEnrolment(data)
	if err != nil || e.Cert.Root != st.self.cert.Root || dossier.Fold(e.Cert.Name) != dossier.Fold(user) {
		return nil, fmt.Errorf("%s exists and is not this user's enrolment: move it away", path)
	}
	return e, nil
}
