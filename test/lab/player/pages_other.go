//go:build !linux

package player

func useHugePages(int) {}
