package device

import (
	"context"
	"errors"
	"fmt"
	"path"

	"lockbox/internal/replica"
	"lockbox/internal/storage/identity"
)

// Verify is the replica's, and covers the keys, the pins and the ignored files too.
func (d *Device) Verify(ctx context.Context) (replica.Report, error) {
	mended, err := d.mendKeys()
	if err != nil {
		return replica.Report{}, err
	}
	report, err := d.replica.Verify(ctx)
	if err == nil {
		var damaged bool
		if damaged, err = d.replica.Pins().Mend(); damaged {
			mended++
		}
	}
	if r := d.ignored.Private(); r != nil && err == nil {
		var more replica.Report
		more, err = r.Verify(ctx)
		report.Checked, report.Damaged, report.Repaired = report.Checked+more.Checked, report.Damaged+more.Damaged, report.Repaired+more.Repaired
		report.Lost, report.Flawed = append(report.Lost, more.Lost...), report.Flawed || more.Flawed
	}
	report.Damaged, report.Repaired = report.Damaged+mended, report.Repaired+mended
	return report, err
}

// mendKeys writes the files of keys that are damaged again from memory, and counts them.
func (d *Device) mendKeys() (mended int, err error) {
	d.saving.Lock()
	defer d.saving.Unlock()
	if d.superseded.Load() {
		return 0, nil
	}
	mend := func(dir string, keys *identity.Keys, secret identity.Secret) error {
		name := path.Join(dir, identity.KeysFile)
		damaged, err := identity.Damaged(d.home.Disk, name, secret)
		if damaged {
			mended, err = mended+1, keys.Save(d.home.Disk, name, secret)
		}
		if err != nil {
			return fmt.Errorf("check %s, without which this home does not open: %w", name, err)
		}
		return nil
	}
	err = mend(".", d.keys.Load(), d.home.Secret)
	if stored := d.ignored.stored.Load(); stored != nil && d.ignored.Private() != nil {
		err = errors.Join(err, mend(ignoredDir, &stored.keys, stored.secret))
	}
	return mended, err
}
