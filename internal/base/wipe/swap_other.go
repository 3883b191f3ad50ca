//go:build !linux && !windows

package wipe

// KeepOutOfSwap does nothing. macOS encrypts its swap.
func KeepOutOfSwap() error { return nil }
