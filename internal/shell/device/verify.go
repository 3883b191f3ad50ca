package device

import (
	"context"
	"fmt"

	"lockbox/internal/replica"
	"lockbox/internal/storage/identity"
)

// Verify is the replica's, and covers the keys and the ignored files too.
func (d *Device) Verify(ctx context.Context) (replica.Report, error) {
	mended, err := d.mendKeys()
	if err != nil {
		return replica.Report{}, fmt.Errorf("check %s, without which this home does not open: %w", identity.KeysFile, err)
	}
	report, err := d.replica.Verify(ctx)
	if r := d.ignored.Private(); r != nil && err == nil {
		var more replica.Report
		more, err = r.Verify(ctx)
		report.Checked, report.Damaged, report.Repaired = report.Checked+more.Checked, report.Damaged+more.Damaged, report.Repaired+more.Repaired
		report.Lost = append(report.Lost, more.Lost...)
	}
	if mended {
		report.Damaged, report.Repaired = report.Damaged+1, report.Repaired+1
	}
	return report, err
}

// mendKeys writes the keys again from memory if their file is damaged, and reports whether it did.
func (d *Device) mendKeys() (bool, error) {
	d.saving.Lock()
	defer d.saving.Unlock()
	if d.superseded.Load() {
		return false, nil
	}
	h := d.home
	if damaged, err := identity.Damaged(h.Disk, identity.KeysFile, h.Secret); !damaged {
		return false, err
	}
	return true, d.keys.Load().Save(h.Disk, identity.KeysFile, h.Secret)
}
