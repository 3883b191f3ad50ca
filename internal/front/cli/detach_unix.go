//go:build unix

package cli

import "syscall"

// detached keeps a child apart from its parent's terminal and signals.
func detached() *syscall.SysProcAttr { return &syscall.SysProcAttr{Setsid: true} }
