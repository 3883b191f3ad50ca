//go:build !windows

package link

func systemProxy(string) string { return "" }
