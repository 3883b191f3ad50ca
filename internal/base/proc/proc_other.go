//go:build !linux && !darwin && !windows

package proc

// Describe finds no process on this system.
func Describe(uint32) Info { return Info{} }
