//go:build !unix

package link

const canPoll = false

func readable(uintptr) bool { return false }
