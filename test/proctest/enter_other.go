//go:build !linux

package proctest

import "errors"

// InNetwork needs Linux.
func (*Node) InNetwork(func() error) error { return errors.ErrUnsupported }
