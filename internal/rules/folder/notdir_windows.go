package folder

import "syscall"

// ErrNotDir reports a path that leads through a file. It matches syscall.ENOTDIR, which
// it cannot be: on Windows that means a path that is missing, and matches fs.ErrNotExist.
var ErrNotDir error = notDir{}

type notDir struct{}

func (notDir) Error() string        { return "not a directory" }
func (notDir) Is(target error) bool { return target == syscall.ENOTDIR }
