//go:build !linux

package bench

import (
	"errors"
	"os"
	"os/exec"
	"time"
)

// Run refuses other systems, so none of these is called.

func (*process) cpu() time.Duration { return 0 }
func (*process) freeze() error      { return errors.ErrUnsupported }
func (*process) thaw() error        { return errors.ErrUnsupported }
func firstCores(int) string         { return "" }
func fdatasync(*os.File) error      { return errors.ErrUnsupported }

func (*session) slowDisk() (func(*exec.Cmd) error, error) { return nil, errors.ErrUnsupported }
