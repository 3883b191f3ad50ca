//go:build !linux

package mount

import (
	"errors"
	"io"
)

// RunHelper has work only on Linux.
func RunHelper(io.Reader, io.Writer) error { return errors.ErrUnsupported }
