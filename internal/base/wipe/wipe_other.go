//go:build !linux || !(amd64 || arm64)

package wipe

import "errors"

// Hold fails, since only Linux lets a child share a process's memory.
func Hold() (pid int, err error) { return 0, errors.ErrUnsupported }

// Erase fails likewise.
func Erase(int) error { return errors.ErrUnsupported }

// Exit returns, since it needs Hold.
func Exit(int) {}

// FinishExit has nothing to finish.
func FinishExit() {}
