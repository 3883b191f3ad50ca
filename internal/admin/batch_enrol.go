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

	"golang.org/x/sync/errgroup"

	"lockbox/internal/disk"
	"lockbox/internal/hub/dossier"
	"lockbox/internal/org"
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
