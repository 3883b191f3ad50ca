//go:build !linux

package wipe

// KeepOutOfSwap does nothing. macOS encrypts its swap, and Windows does so under BitLocker.
func KeepOutOfSwap() error { return nil }
