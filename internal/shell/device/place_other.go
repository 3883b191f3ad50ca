//go:build !linux

package device

func (*home) place() string { return "" }
