//go:build !linux

package fusefs

import (
	"errors"
	"io"
)

// RunHelper has work only on Linux.
func RunHelper(io.Reader, io.Writer) error { return errors.ErrUnsupported }
