//go:build unix

package proc

import "syscall"

// Detached keeps a child apart from its parent's terminal and signals.
func Detached() *syscall.SysProcAttr { return &syscall.SysProcAttr{Setsid: true} }
