package device

import (
	"errors"

	"lockbox/internal/rules/folder"
)

var (
	errIncomplete        = errors.New("this home had not caught up, or is damaged, so files may be missing or old: run `lockbox up` near another member, or export from one")
	errIgnoredIncomplete = errors.New("the store of ignored files is damaged, so some of them may be missing or old")
)

// Shortfall says why an export of a path may not be whole and current, if it may not.
func (d *Device) Shortfall(path string) error {
	path, err := folder.CleanPath(path)
	if err != nil {
		return nil //nolint:nilerr // Reading it has failed already.
	}
	err = errors.Join(d.replica.Stale(path), d.ignored.unopened)
	if d.replica.Incomplete() {
		err = errors.Join(err, errIncomplete)
	}
	if r := d.ignored.Private(); r != nil && r.Incomplete() {
		err = errors.Join(err, errIgnoredIncomplete)
	}
	return err
}
