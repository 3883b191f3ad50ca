//go:build !linux

package wan

import "errors"

func (*Cable) open(string, [2]string) error { return errors.ErrUnsupported }
