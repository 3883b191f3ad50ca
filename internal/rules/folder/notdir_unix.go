//go:build unix

package folder

import "syscall"

// ErrNotDir reports a path that leads through a file.
var ErrNotDir error = syscall.ENOTDIR
