package proc

import (
	"syscall"

	"golang.org/x/sys/windows"
)

// Detached keeps a child apart from its parent's console, and shows none for it.
func Detached() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{CreationFlags: windows.CREATE_NO_WINDOW | windows.CREATE_NEW_PROCESS_GROUP}
}
