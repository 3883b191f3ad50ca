//go:build !linux

package wan

import "errors"

func (*Host) open() error { return errors.ErrUnsupported }

// Do runs f on the host, which needs Linux.
func (*Host) Do(func() error) error { return errors.ErrUnsupported }
